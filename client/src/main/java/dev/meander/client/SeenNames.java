package dev.meander.client;

import dev.meander.protocol.IdHash;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Packs;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The names that a query has delivered, in about 13 bytes each. It keeps 77 bits of two hashes under random seeds, so
 * the chance that an answer of five million items mistakes any name for another is below one in ten billion.
 */
final class SeenNames {
    /** Growing one segment at a time keeps each pause, and the memory held twice, small. */
    private static final int SEGMENTS = 32;

    /** Below this a segment grows fourfold: its bytes do not matter yet, and its time does. */
    private static final int SMALL_BUCKETS = 1024;

    private static final long ODD = 0x9E3779B97F4A7C15L;

    private record Hashes(IdHash print, IdHash extra) {}

    private final long seed;
    private final Segment[] segments = new Segment[SEGMENTS];
    private final Map<String, Hashes> byLayer = new HashMap<>();
    private final long[] rowPrints = new long[Packs.MAX_ROWS];
    private final int[] rowExtras = new int[Packs.MAX_ROWS];
    private byte[] ids = {};

    /** Never read: it only keeps the compiler from dropping the loads that warm the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** Starts with room for over three times the first names, since growing costs as much as adding. */
    SeenNames(long seed, int first) {
        this.seed = seed;
        for (int i = 0; i < SEGMENTS; i++) {
            segments[i] = new Segment(1 + first / (2 * SEGMENTS), SMALL_BUCKETS + i * SMALL_BUCKETS / (2 * SEGMENTS));
        }
    }

    /** Adds every name of the chunk, and gives the positions of the rows whose names were there already. */
    BitSet addAll(Chunk chunk) {
        BitSet repeats = new BitSet(0);
        Hashes hashes = hashesOf(chunk.layer);
        ids = chunk.ids(ids);
        int at = 0;
        for (int row = 0; row < chunk.count; row++) {
            int end = at + chunk.idBytes(row);
            rowPrints[row] = hashes.print.of(ids, at, end);
            rowExtras[row] = (int) hashes.extra.of(ids, at, end);
            at = end;
        }
        // With no branch between them, the rows' cache misses overlap instead of coming one after another.
        long sum = 0;
        for (int row = 0; row < chunk.count; row++) {
            sum += segment(rowExtras[row]).touch(rowPrints[row]);
        }
        touched += sum;
        for (int row = 0; row < chunk.count; row++) {
            if (!segment(rowExtras[row]).add(rowPrints[row], tag(rowExtras[row]))) {
                repeats.set(row);
            }
        }
        return repeats;
    }

    boolean contains(ItemName name) {
        Hashes hashes = hashesOf(name.layer());
        long print = hashes.print.of(name.bytes(), name.idOffset(), name.bytes().length);
        int extra = (int) hashes.extra.of(name.bytes(), name.idOffset(), name.bytes().length);
        return segment(extra).contains(print, tag(extra));
    }

    long bytes() {
        long slots = 0;
        for (Segment segment : segments) {
            slots += segment.prints.length;
        }
        return slots * (Long.BYTES + 1);
    }

    private Segment segment(int extra) {
        return segments[extra >>> 27];
    }

    /** Keeps the same id in two layers apart. */
    private Hashes hashesOf(String layer) {
        long own = seed + 2L * byLayer.size() * ODD;
        return byLayer.computeIfAbsent(layer, key -> new Hashes(new IdHash(own), new IdHash(own + ODD)));
    }

    private static int tag(int extra) {
        return Math.max(1, extra & 0xFF);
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
        long[] prints;
        int room;

        Segment(int buckets, int largeBuckets) {
            this.largeBuckets = largeBuckets;
            tags = new long[buckets];
            prints = new long[buckets * SLOTS];
            room = (int) (MAX_LOAD * prints.length);
        }

        boolean add(long print, int tag) {
            int bucket = home(print);
            long word = tags[bucket];
            if ((matches(word, tag) | word >>> 56) == 0) {
                fill(bucket, word, print, tag);
            } else if (contains(print, tag)) {
                return false;
            } else {
                put(print, tag);
            }
            if (room == 0) {
                grow();
            }
            return true;
        }

        boolean contains(long print, int tag) {
            for (int bucket = home(print); ; bucket = after(bucket)) {
                long word = tags[bucket];
                for (long marks = matches(word, tag); marks != 0; marks &= marks - 1) {
                    int slot = Long.numberOfTrailingZeros(marks) / 8;
                    if (prints[bucket * SLOTS + slot] == print && tagAt(word, slot) == tag) {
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

        private void put(long print, int tag) {
            int bucket = home(print);
            while (used(tags[bucket]) == SLOTS) {
                bucket = after(bucket);
            }
            fill(bucket, tags[bucket], print, tag);
        }

        private void fill(int bucket, long word, long print, int tag) {
            int slot = used(word);
            tags[bucket] = word | (long) tag << (8 * slot);
            prints[bucket * SLOTS + slot] = print;
            room--;
        }

        /** Buckets follow the order of the fingerprints, so this reads and writes in sequence. */
        private void grow() {
            int buckets = tags.length < largeBuckets ? Math.min(largeBuckets, 4 * tags.length) : tags.length * 3 / 2;
            Segment grown = new Segment(buckets, largeBuckets);
            for (int bucket = 0; bucket < tags.length; bucket++) {
                for (int slot = 0; slot < used(tags[bucket]); slot++) {
                    grown.put(prints[bucket * SLOTS + slot], tagAt(tags[bucket], slot));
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

        private static int tagAt(long word, int slot) {
            return (int) (word >>> (8 * slot)) & 0xFF;
        }
    }
}
