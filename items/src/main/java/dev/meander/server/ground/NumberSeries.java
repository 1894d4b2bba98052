package dev.meander.server.ground;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Note numbers at rising points, such as times. One array, since an object for each would outlive young collections.
 */
final class NumberSeries {
    private long[] pairs = new long[8];
    private int size;

    int size() {
        return size;
    }

    void add(long point, long number) {
        if (2 * size == pairs.length) {
            pairs = Arrays.copyOf(pairs, 2 * pairs.length);
        }
        set(size++, point, number);
    }

    /** Reads where the next will go. */
    long touch() {
        return pairs[Math.min(2 * size, pairs.length - 1)];
    }

    void removeLast() {
        size--;
    }

    /** The number at the last point before this one, or 0. */
    long lastBefore(long point) {
        int last = size - 1;
        while (last >= 0 && point(last) >= point) {
            last--;
        }
        return last < 0 ? 0 : number(last);
    }

    /** Removes all up to this point, and returns the last number removed, or 0. */
    long takeUpTo(long point) {
        int taken = 0;
        while (taken < size && point(taken) <= point) {
            taken++;
        }
        if (taken == 0) {
            return 0;
        }
        long number = number(taken - 1);
        size -= taken;
        System.arraycopy(pairs, 2 * taken, pairs, 0, 2 * size);
        return number;
    }

    void thinOlderHalf() {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (i % 2 == 0 || i >= size / 2) {
                set(kept++, point(i), number(i));
            }
        }
        size = kept;
    }

    LongStream points() {
        return IntStream.range(0, size).mapToLong(this::point);
    }

    NumberSeries copy() {
        NumberSeries copy = new NumberSeries();
        copy.pairs = pairs.clone();
        copy.size = size;
        return copy;
    }

    private long point(int i) {
        return pairs[2 * i];
    }

    private long number(int i) {
        return pairs[2 * i + 1];
    }

    private void set(int i, long point, long number) {
        pairs[2 * i] = point;
        pairs[2 * i + 1] = number;
    }
}
