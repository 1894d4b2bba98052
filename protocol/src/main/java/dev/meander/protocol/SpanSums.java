package dev.meander.protocol;

import com.google.common.hash.Hashing;
import dev.meander.geo.Key;
import dev.meander.geo.Span;

/**
 * Gives each span a number, such that those of its parts add up to it. So a few sums show whether many spans cover some
 * keys exactly once. They are wrong for one seed in 2^64.
 */
public final class SpanSums {
    private SpanSums() {}

    public static long of(Span span, long seed) {
        return of(span.end(), seed) - of(span.start(), seed);
    }

    private static long of(Key key, long seed) {
        return Hashing.sipHash24(seed, 0)
                .newHasher()
                .putLong(key.cell())
                .putLong(key.hash())
                .hash()
                .asLong();
    }
}
