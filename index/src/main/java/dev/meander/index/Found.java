package dev.meander.index;

import dev.meander.geo.SpanSet;
import dev.meander.wire.Place;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The outcome of a {@link Search}. Its rows are still in their blocks, so they must be copied before any of those changes. */
public final class Found {
    final Hits hits;
    final SpanSet answered = new SpanSet();
    double radiusMeters;
    boolean pageFull;
    boolean mayRepeat;
    boolean gaveUp;

    @Nullable
    Place readUpTo;

    Found(Search search) {
        hits = new Hits(search.withValues(), search.withAttributes());
    }

    /** It and the following are as in a {@link dev.meander.wire.QueryReply}. */
    public boolean pageFull() {
        return pageFull;
    }

    public boolean mayRepeat() {
        return mayRepeat;
    }

    public boolean gaveUp() {
        return gaveUp;
    }

    public SpanSet answered() {
        return answered;
    }

    public @Nullable Place readUpTo() {
        return readUpTo;
    }

    /** Whether it may have rows of any of these. */
    public boolean hasAnyLayer(Predicate<String> layers) {
        for (int i = 0; i < hits.size; i++) {
            if (layers.test(hits.layers[i].name)) {
                return true;
            }
        }
        return false;
    }

    /** No less than {@link #copyTo} writes. */
    public int mostBytes() {
        return Math.toIntExact(hits.bytes());
    }

    /** Writes a {@link dev.meander.protocol.RowGroup} for each layer that has rows, from the buffer's position on. */
    public void copyTo(ByteBuffer out) {
        RowWriter.write(hits, out);
    }
}
