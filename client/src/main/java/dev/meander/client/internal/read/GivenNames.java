package dev.meander.client.internal.read;

import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.SipHash;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The names that one walk of the ground has given. All are added before any is looked up, and few are looked up, so it
 * only appends, and sorts a bucket when that is first searched. That takes a third of the memory of a search's table.
 *
 * <p>A name is kept as 64 bits of its {@link SipHash}, under a key that never leaves the process, in a bucket of some
 * thousands that its home key chooses. So a name that was not given passes for one that was once in 2^52 times.
 */
final class GivenNames {
    /** With the buckets' spare room. */
    static final int BYTES_PER_NAME = 10;

    private static final int BUCKET_NAMES = 4096;
    private static final long[] EMPTY = {};

    private final SipHash hash;
    private final long start;
    private final long bucketWidth;
    private final int firstRoom;
    private final long[][] buckets;
    private final int[] sizes;
    private final BitSet sorted = new BitSet();

    /** For about so many names, whose home keys are in the span. */
    GivenNames(SipHash hash, Span homes, long expected) {
        this.hash = hash;
        this.start = homes.start().cell();
        this.buckets = new long[(int) (1 + expected / BUCKET_NAMES)][];
        this.sizes = new int[buckets.length];
        this.bucketWidth = 1 + (homes.end().cell() - start) / buckets.length;
        this.firstRoom = (int) (8 + expected * 11 / 10 / buckets.length);
        Arrays.fill(buckets, EMPTY);
    }

    void add(ItemName name) {
        int bucket = bucketOf(name);
        int size = sizes[bucket]++;
        if (size == buckets[bucket].length) {
            buckets[bucket] = Arrays.copyOf(buckets[bucket], Math.max(firstRoom, size + size / 4));
        }
        buckets[bucket][size] = hashOf(name);
    }

    boolean contains(ItemName name) {
        int bucket = bucketOf(name);
        if (!sorted.get(bucket)) {
            sorted.set(bucket);
            Arrays.sort(buckets[bucket], 0, sizes[bucket]);
        }
        return Arrays.binarySearch(buckets[bucket], 0, sizes[bucket], hashOf(name)) >= 0;
    }

    private int bucketOf(ItemName name) {
        return (int) ((name.homeKey().cell() - start) / bucketWidth);
    }

    private long hashOf(ItemName name) {
        return hash.first(name.bytes(), 0, name.bytes().length);
    }
}
