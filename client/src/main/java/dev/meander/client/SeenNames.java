package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Packs;
import dev.meander.protocol.SipHash;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The names that a query has delivered, in about 24 bytes each. It keeps each name's 128-bit {@link SipHash}, under a
 * key that is drawn for this query and never leaves the process.
 */
final class SeenNames {
    /** Growing one segment at a time keeps each pause, and the memory held twice, small. */
    private static final int SEGMENTS = 32;

    /** Below this a segment grows fourfold: its bytes do not matter yet, and its time does. */
    private static final int SMALL_BUCKETS = 1024;

    private final long key0;
    private final long key1;
    private final Segment[] segments = new Segment[SEGMENTS];
    private final Map<String, SipHash> byLayer = new HashMap<>();
    private final long[] rowPrints = new long[Packs.MAX_ROWS];
    private final long[] rowExtras = new long[Packs.MAX_ROWS];
    private byte[] ids = {};

    /** Never read: it only keeps the compiler from dropping the loads that warm the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** Starts with room for over three times the first names, since growing costs as much as adding. */
    SeenNames(long key0, long key1, int first) {
        this.key0 = key0;
        this.key1 = key1;
        for (int i = 0; i < SEGMENTS; i++) {
            segments[i] = new Segment(1 + first / (2 * SEGMENTS), SMALL_BUCKETS + i * SMALL_BUCKETS / (2 * SEGMENTS));
        }
    }

    /** Adds every name of the chunk, and gives the positions of the rows whose names were there already. */
    BitSet addAll(Chunk chunk) {
        BitSet repeats = new BitSet(0);
        SipHash hash = hashOf(chunk.layer);
        ids = chunk.ids(ids);
        int at = 0;
        for (int row = 0; row < chunk.count; row++) {
            int end = at + chunk.idBytes(row);
            rowPrints[row] = hash.first(ids, at, end);
            rowExtras[row] = hash.second();
            at = end;
        }
        // With no branch between them, the rows' cache misses overlap instead of coming one after another.
        long sum = 0;
        for (int row = 0; row < chunk.count; row++) {
            sum += segment(rowExtras[row]).touch(rowPrints[row]);
        }
        touched += sum;
        for (int row = 0; row < chunk.count; row++) {
            if (!segment(rowExtras[row]).add(rowPrints[row], rowExtras[row])) {
                repeats.set(row);
            }
        }
        return repeats;
    }

    boolean contains(ItemName name) {
        SipHash hash = hashOf(name.layer());
        long print = hash.first(name.bytes(), name.idOffset(), name.bytes().length);
        return segment(hash.second()).contains(print, hash.second());
    }

    long bytes() {
        long slots = 0;
        for (Segment segment : segments) {
            slots += (long) Segment.SLOTS * segment.tags.length;
        }
        return slots * (2 * Long.BYTES + 1);
    }

    private Segment segment(long extra) {
        return segments[(int) (extra >>> 59)];
    }

    /** Each layer has a key of its own, which keeps the same id in two layers apart. */
    private SipHash hashOf(String layer) {
        return byLayer.computeIfAbsent(layer, absent -> {
            SipHash keys = new SipHash(key0, key1);
            byte[] bytes = layer.getBytes(UTF_8);
            return new SipHash(keys.first(bytes, 0, bytes.length), keys.second());
        });
    }

    private static int tag(long extra) {
        return Math.max(1, (int) extra & 0xFF);
    }

    /**
     * Buckets of eight slots. One word holds a bucket's eight one-byte tags, so a new name is compared with all of them
     * at once, and reads a fingerprint only where a tag matches. Tag 0 marks a free slot.
     */
    private static final class Segment {
        private static final long ONES = 0x0101010101010101L;
        private static final long HIGHS = 0x8080808080808080L;
        private static final int SLOTS = Long.BYTES;
        private static final double MAX_LOAD = 0.85;

        /** Where that ends. It differs between segments, or they would all grow within the same few pages. */
        final int largeBuckets;

        long[] tags;
        /** For each slot, the two halves of its hash: the print, which chooses the bucket, and the extra. */
        long[] prints;

        int room;

        Segment(int buckets, int largeBuckets) {
            this.largeBuckets = largeBuckets;
            tags = new long[buckets];
            prints = new long[2 * buckets * SLOTS];
            room = (int) (MAX_LOAD * buckets * SLOTS);
        }

        boolean add(long print, long extra) {
            int bucket = home(print);
            long word = tags[bucket];
            if ((matches(word, tag(extra)) | word >>> 56) == 0) {
                fill(bucket, word, print, extra);
            } else if (contains(print, extra)) {
                return false;
            } else {
                put(print, extra);
            }
            if (room == 0) {
                grow();
            }
            return true;
        }

        boolean contains(long print, long extra) {
            for (int bucket = home(print); ; bucket = after(bucket)) {
                long word = tags[bucket];
                for (long marks = matches(word, tag(extra)); marks != 0; marks &= marks - 1) {
                    int at = 2 * (bucket * SLOTS + Long.numberOfTrailingZeros(marks) / 8);
                    if (prints[at] == print && prints[at + 1] == extra) {
                        return true;
                    }
                }
                if (used(word) < SLOTS) {
                    return false;
                }
            }
        }

        /** Fingerprints are mostly only written, and the processor does not wait for a write. */
        long touch(long print) {
            return tags[home(print)];
        }

        private void put(long print, long extra) {
            int bucket = home(print);
            while (used(tags[bucket]) == SLOTS) {
                bucket = after(bucket);
            }
            fill(bucket, tags[bucket], print, extra);
        }

        private void fill(int bucket, long word, long print, long extra) {
            int slot = used(word);
            tags[bucket] = word | (long) tag(extra) << (8 * slot);
            prints[2 * (bucket * SLOTS + slot)] = print;
            prints[2 * (bucket * SLOTS + slot) + 1] = extra;
            room--;
        }

        /** Buckets follow the order of the fingerprints, so this reads and writes in sequence. */
        private void grow() {
            int buckets = tags.length < largeBuckets ? Math.min(largeBuckets, 4 * tags.length) : tags.length * 3 / 2;
            Segment grown = new Segment(buckets, largeBuckets);
            for (int bucket = 0; bucket < tags.length; bucket++) {
                for (int slot = 0; slot < used(tags[bucket]); slot++) {
                    int at = 2 * (bucket * SLOTS + slot);
                    grown.put(prints[at], prints[at + 1]);
                }
            }
            tags = grown.tags;
            prints = grown.prints;
            room = grown.room;
        }

        private int home(long print) {
            return (int) (((print >>> 32) * tags.length) >>> 32);
        }

        private int after(int bucket) {
            return bucket + 1 == tags.length ? 0 : bucket + 1;
        }

        /** Marks each byte that holds the tag, and at times one above it. */
        private static long matches(long word, int tag) {
            long differing = word ^ (tag * ONES);
            return (differing - ONES) & ~differing & HIGHS;
        }

        private static int used(long word) {
            return SLOTS - Long.numberOfLeadingZeros(word) / 8;
        }
    }
}
