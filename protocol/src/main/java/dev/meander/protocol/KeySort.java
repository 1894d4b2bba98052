package dev.meander.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Sorts longs in place of objects, which is several times faster, and leaves only near ties to compare. */
public final class KeySort {
    private KeySort() {}

    /** {@code order} must put a lower key first. */
    public static <T> void sort(List<T> list, ToDoubleFunction<T> key, Comparator<T> order) {
        List<T> given = new ArrayList<>(list);
        long indexMask = -1L >>> Long.numberOfLeadingZeros(given.size() | 1);
        long[] keys = new long[given.size()];
        for (int i = 0; i < keys.length; i++) {
            long bits = Double.doubleToRawLongBits(key.applyAsDouble(given.get(i)) + 0.0);
            // A negative number's bits rise as it falls.
            keys[i] = ((bits < 0 ? bits ^ Long.MAX_VALUE : bits) & ~indexMask) | i;
        }
        Arrays.sort(keys);
        for (int from = 0, to = 0; from < keys.length; from = to) {
            for (; to < keys.length && ((keys[to] ^ keys[from]) & ~indexMask) == 0; to++) {
                list.set(to, given.get((int) (keys[to] & indexMask)));
            }
            if (to - from > 1) {
                list.subList(from, to).sort(order);
            }
        }
    }
}
