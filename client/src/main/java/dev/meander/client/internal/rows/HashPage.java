package dev.meander.client.internal.rows;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A few thousand 128-bit hashes, in buckets of eight slots. One word holds a bucket's eight one-byte tags, so a new hash
 * is compared with all of them at once, and reads a whole one only where a tag matches. Tag 0 marks a free slot. The hashes themselves lie
 * in the order in which they came, so that adding one writes next to the last, and the rest stays in the cache.
 */
public final class HashPage {
    private static final int BUCKETS = 512;
    private static final int SLOTS = Long.BYTES;
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGHS = 0x8080808080808080L;

    static final int CAPACITY = BUCKETS * SLOTS * 85 / 100;
    static final int BYTES = BUCKETS * SLOTS * (1 + Character.BYTES) + CAPACITY * 2 * Long.BYTES;

    /**
     * Spare pages, for any thread. New ones would live just long enough to be copied by the collector, in pauses that
     * stop every other call. It takes these back when memory is short.
     */
    public static final class Pool {
        private SoftReference<ArrayDeque<HashPage>> spare = new SoftReference<>(new ArrayDeque<>());

        HashPage take(int depth) {
            HashPage page;
            synchronized (this) {
                page = spare().poll();
            }
            page = page == null ? new HashPage() : page;
            Arrays.fill(page.tags, 0);
            page.size = 0;
            page.depth = depth;
            return page;
        }

        synchronized void give(HashPage page) {
            spare().push(page);
        }

        private ArrayDeque<HashPage> spare() {
            ArrayDeque<HashPage> pages = spare.get();
            if (pages == null) {
                pages = new ArrayDeque<>();
                spare = new SoftReference<>(pages);
            }
            return pages;
        }
    }

    /** How many first bits of the second half all its hashes share. */
    int depth;

    private final long[] tags = new long[BUCKETS];
    /** For each slot, where its hash is. */
    private final char[] places = new char[BUCKETS * SLOTS];
    /** The two halves of each hash. The first chooses the bucket and the tag. */
    private final long[] halves = new long[2 * CAPACITY];

    private int size;

    private HashPage() {}

    boolean isFull() {
        return size >= CAPACITY;
    }

    /** False if it was there already. */
    boolean add(long first, long second) {
        long word = tags[home(first)];
        if ((matches(word, tag(first)) | word >>> 56) != 0 && contains(first, second)) {
            return false;
        }
        put(first, second);
        return true;
    }

    boolean contains(long first, long second) {
        for (int bucket = home(first); ; bucket = (bucket + 1) % BUCKETS) {
            long word = tags[bucket];
            for (long marks = matches(word, tag(first)); marks != 0; marks &= marks - 1) {
                int slot = Long.numberOfTrailingZeros(marks) / 8;
                int at = places[bucket * SLOTS + slot];
                if (slot < used(word) && halves[at] == first && halves[at + 1] == second) {
                    return true;
                }
            }
            if (used(word) < SLOTS) {
                return false;
            }
        }
    }

    /** The rest is mostly only written, and the processor does not wait for a write. */
    long touch(long first) {
        return tags[home(first)];
    }

    /** Copies each hash to one of the two, by the next bit of its second half. */
    void dealTo(HashPage low, HashPage high) {
        HashPage[] byBit = {low, high};
        for (int at = 0; at < 2 * size; at += 2) {
            byBit[(int) (halves[at + 1] << depth >>> 63)].put(halves[at], halves[at + 1]);
        }
    }

    private void put(long first, long second) {
        int bucket = home(first);
        while (used(tags[bucket]) == SLOTS) {
            bucket = (bucket + 1) % BUCKETS;
        }
        int slot = used(tags[bucket]);
        tags[bucket] |= (long) tag(first) << (8 * slot);
        places[bucket * SLOTS + slot] = (char) (2 * size);
        halves[2 * size] = first;
        halves[2 * size + 1] = second;
        size++;
    }

    private static int home(long first) {
        return (int) (first >>> 32) & (BUCKETS - 1);
    }

    private static int tag(long first) {
        return Math.max(1, (int) first & 0xFF);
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
