package dev.meander.index;

import java.util.Arrays;

/**
 * A growing list of entries, each a {@link Ruler} score and a number in one {@code long}, and all different. Nothing here
 * branches on a comparison of scores, which the processor would guess wrongly half the time.
 */
final class Scored {
    private long[] entries;
    private int size;

    /** Chooses pivots. Fixed places would be slow for rows along a road through the centre. */
    private int random;

    Scored(int capacity) {
        entries = new long[capacity];
    }

    int size() {
        return size;
    }

    int score(int at) {
        return (int) (entries[at] >>> Integer.SIZE);
    }

    int number(int at) {
        return (int) entries[at];
    }

    void set(int at, int score, int number) {
        entries[at] = (long) score << Integer.SIZE | number;
    }

    void truncate(int newSize) {
        size = newSize;
    }

    /** There must be room, as after {@link #truncate}. */
    void add(int score, int number) {
        set(size++, score, number);
    }

    /** Adds the chosen scores, but for those above the most. Each one's number is the first plus its place. */
    void addUpTo(int most, int[] scores, long chosen, int firstNumber) {
        if (size + Long.bitCount(chosen) > entries.length) {
            entries = Arrays.copyOf(entries, 2 * size + Long.bitCount(chosen));
        }
        int end = size;
        for (long rest = chosen; rest != 0; rest &= rest - 1) {
            int place = Long.numberOfTrailingZeros(rest);
            set(end, scores[place], firstNumber + place);
            end += (scores[place] - most - 1) >>> 31;
        }
        size = end;
    }

    /** Of the entries from {@code from} to {@code to}, puts first those that score at most this, and returns their end. */
    int partition(int from, int to, int most) {
        return partitionBelow(from, to, (most + 1L) << Integer.SIZE);
    }

    /** Puts the entry of this rank in its place, and the lower ones before it. */
    void select(int rank) {
        for (int low = 0, high = size - 1; low < high; ) {
            random = random * 1_664_525 + 1_013_904_223;
            swap(low + (int) ((Integer.toUnsignedLong(random) * (high - low + 1)) >>> Integer.SIZE), high);
            int place = partitionBelow(low, high, entries[high]);
            swap(place, high);
            low = place <= rank ? place + 1 : low;
            high = place >= rank ? place - 1 : high;
        }
    }

    /** Moves the lowest entry to the end. */
    void putLeastLast() {
        long[] all = entries;
        long least = all[0];
        for (int i = 1; i < size; i++) {
            long excess = all[i] - least;
            long gain = excess & (excess >> 63);
            all[i - 1] = all[i] - gain;
            least += gain;
        }
        all[size - 1] = least;
    }

    private int partitionBelow(int from, int to, long pivot) {
        long[] all = entries;
        int end = from;
        for (int i = from; i < to; i++) {
            long entry = all[i];
            all[i] = all[end];
            all[end] = entry;
            end += (int) ((entry - pivot) >>> 63);
        }
        return end;
    }

    private void swap(int one, int other) {
        long entry = entries[one];
        entries[one] = entries[other];
        entries[other] = entry;
    }
}
