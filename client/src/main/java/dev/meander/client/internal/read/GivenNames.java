package dev.meander.client.internal.read;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.SipHash;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The names that one walk of the ground has given. All are added before any is looked up, and few are looked up, so it
 * only appends, and sorts a bucket when that is first searched. That takes a third of the memory of a search's table.
 *
 * <p>A name is kept as 64 bits of its {@link SipHash}, under a key that never leaves the process, in a bucket of some
 * thousands that its home key chooses. So a name that was not given passes for one that was once in 2^52 times.
 *
 * <p>With {@link NameFiles}, the buckets are divided into <em>parts</em>, and only the part that is being looked up is in memory.
 */
final class GivenNames {
    /** With the buckets' spare room. */
    static final int BYTES_PER_NAME = 10;

    private static final int BUCKET_NAMES = 4096;
    private static final long[] EMPTY = {};

    private final SipHash hash;
    private final long start;
    private final long end;
    private final @Nullable NameFiles files;
    private final int bucketsPerPart;
    private final long bucketWidth;
    private final int firstRoom;
    private final long[][] buckets;
    private final int[] sizes;
    private final BitSet sorted = new BitSet();

    /** For about so many names, whose home keys are in the span. */
    GivenNames(SipHash hash, Span homes, long expected, @Nullable NameFiles files) {
        this.files = files;
        this.end = homes.end().cell();
        this.hash = hash;
        this.start = homes.start().cell();
        this.buckets = new long[(int) (1 + expected / BUCKET_NAMES)][];
        this.sizes = new int[buckets.length];
        this.bucketWidth = 1 + (end - start) / buckets.length;
        this.firstRoom = (int) (8 + expected * 11 / 10 / buckets.length);
        this.bucketsPerPart = files == null ? buckets.length : 1 + buckets.length / NameFiles.MAX_PARTS;
        Arrays.fill(buckets, EMPTY);
    }

    void add(ItemName name) throws IOException {
        int bucket = bucketOf(name);
        if (files == null) {
            add(bucket, hashOf(name));
        } else {
            files.write(bucket / bucketsPerPart, bucket, hashOf(name));
        }
    }

    int parts() {
        return (buckets.length + bucketsPerPart - 1) / bucketsPerPart;
    }

    /** Once all are added. Returns the home keys for which {@link #contains} can answer from now on. */
    Span load(int part) throws IOException {
        if (files != null) {
            Arrays.fill(buckets, EMPTY);
            files.take(part, this::add);
        }
        long width = bucketsPerPart * bucketWidth;
        return new Span(
                new Key(start + part * width, 0), new Key(start + Math.min(end - start, (part + 1) * width), 0));
    }

    private void add(int bucket, long nameHash) {
        int size = sizes[bucket]++;
        if (size == buckets[bucket].length) {
            buckets[bucket] = Arrays.copyOf(buckets[bucket], Math.max(firstRoom, size + size / 4));
        }
        buckets[bucket][size] = nameHash;
    }

    boolean contains(ItemName name) {
        int bucket = bucketOf(name);
        return Arrays.binarySearch(inOrder(bucket), 0, sizes[bucket], hashOf(name)) >= 0;
    }

    /** Whether some name has been added twice to the buckets of these home keys. */
    boolean hasRepeatAround(Span homes) {
        int last = bucketOf(homes.end().cell() - 1);
        for (int bucket = bucketOf(homes.start().cell()); bucket <= last; bucket++) {
            long[] hashes = inOrder(bucket);
            for (int i = 1; i < sizes[bucket]; i++) {
                if (hashes[i] == hashes[i - 1]) {
                    return true;
                }
            }
        }
        return false;
    }

    private long[] inOrder(int bucket) {
        if (!sorted.get(bucket)) {
            sorted.set(bucket);
            Arrays.sort(buckets[bucket], 0, sizes[bucket]);
        }
        return buckets[bucket];
    }

    private int bucketOf(ItemName name) {
        return bucketOf(name.homeKey().cell());
    }

    private int bucketOf(long homeCell) {
        return (int) ((homeCell - start) / bucketWidth);
    }

    private long hashOf(ItemName name) {
        return hash.first(name.bytes(), 0, name.bytes().length);
    }
}
