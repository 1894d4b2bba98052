package dev.meander.index;

import java.util.Arrays;

/**
 * Lower bounds in numbered places, from which the least is taken again and again. Each level holds the minimum of
 * every eight below it. Unlike in a heap, adding a bound that is never taken costs next to nothing, and no step
 * branches on the data.
 */
final class Tournament {
    static final int GROUP = 8;

    private static final long EMPTY = Long.MAX_VALUE;
    private static final int FIRST_LEVELS = 4;
    private static final int KEPT_LEVELS = 5;

    /** An entry is a bound's float bits, then its place. */
    private long[][] levels = empty(FIRST_LEVELS);

    private int used;
    private int height = 1;
    private long least = EMPTY;

    void clear() {
        if (levels.length > KEPT_LEVELS) {
            levels = empty(FIRST_LEVELS);
        } else {
            int count = used;
            for (int level = 0; level < height; level++, count = count / GROUP + 1) {
                Arrays.fill(levels[level], 0, Math.min(count, levels[level].length), EMPTY);
            }
        }
        used = 0;
        height = 1;
        least = EMPTY;
    }

    /** Makes empty places, starting a group, and returns the first. {@link #settle} must follow their filling. */
    int reserve(int places) {
        int first = used;
        used += (places + GROUP - 1) & -GROUP;
        if (used > levels[0].length) {
            long[][] larger = empty(levels.length + 1);
            for (int level = 0; level < levels.length; level++) {
                System.arraycopy(levels[level], 0, larger[level], 0, levels[level].length);
            }
            levels = larger;
        }
        for (; used > 1 << (3 * height); height++) {
            levels[height][0] = least;
        }
        return first;
    }

    /** A negative bound counts as 0. */
    void set(int place, float bound) {
        levels[0][place] = (long) Math.max(0, Float.floatToRawIntBits(bound)) << 32 | place;
    }

    /** Takes in what was set from this place on. */
    void settle(int first) {
        replay(first, used - 1);
    }

    /** Infinite if there is none. */
    float leastBound() {
        return least == EMPTY ? Float.POSITIVE_INFINITY : Float.intBitsToFloat((int) (least >>> 32));
    }

    /** Removes the least bound, and returns its place. */
    int take() {
        int place = (int) least;
        levels[0][place] = EMPTY;
        replay(place, place);
        return place;
    }

    /** As a set of bits, which of these places hold a bound below the given one. */
    long below(int first, int places, float bound) {
        long limit = (long) Float.floatToRawIntBits(bound) << 32;
        long found = 0;
        for (int i = 0; i < places; i++) {
            found |= (levels[0][first + i] - limit) >>> 63 << i;
        }
        return found;
    }

    private void replay(int firstPlace, int lastPlace) {
        int first = firstPlace;
        int last = lastPlace;
        for (int level = 1; level < height; level++) {
            first >>= 3;
            last >>= 3;
            for (int group = first; group <= last; group++) {
                levels[level][group] = min(levels[level - 1], group * GROUP);
            }
        }
        least = min(levels[height - 1], 0);
    }

    private static long min(long[] level, int at) {
        return Math.min(
                Math.min(Math.min(level[at], level[at + 1]), Math.min(level[at + 2], level[at + 3])),
                Math.min(Math.min(level[at + 4], level[at + 5]), Math.min(level[at + 6], level[at + 7])));
    }

    private static long[][] empty(int count) {
        long[][] levels = new long[count][];
        for (int level = 0; level < count; level++) {
            levels[level] = new long[1 << (3 * (count - level))];
            Arrays.fill(levels[level], EMPTY);
        }
        return levels;
    }
}
