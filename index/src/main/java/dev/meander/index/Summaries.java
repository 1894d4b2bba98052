package dev.meander.index;

import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Order;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What fields the rows under a node have, so that a search can skip a node in which nothing matches. For each name a
 * <em>summary</em> has the least and greatest number (a zone map), and a bit for each other value (a Bloom filter of one
 * hash). It may claim more than the rows hold, never less. Null stands for no fields at all.
 *
 * <p>It is one array: how many rows have left since it was made, then four words for each name.
 */
final class Summaries {
    /** Past this many names, a summary claims everything. */
    private static final int MAX_NAMES = 2 * Attributes.MAX_FIELDS;

    /** So many rows may leave before a summary is made anew, which reads all that remain. */
    private static final int MAX_LOST = 32;

    private static final int LOST = 0;
    private static final int FIRST = 1;

    private static final int LEAST = 1;
    private static final int GREATEST = 2;
    private static final int OTHERS = 3;
    private static final int WORDS = 4;

    private Summaries() {}

    /** With these {@link Attributes} of one or more rows. */
    static long @Nullable [] with(long @Nullable [] summary, byte[] attributes, int from, int to) {
        long[] grown = summary;
        for (int at = from; at < to; at = Attributes.next(attributes, at)) {
            int name = Attributes.nameHash(attributes, at);
            if (Attributes.isNumber(attributes, at)) {
                double number = Attributes.number(attributes, at);
                grown = with(grown, name, number, number, 0);
            } else {
                grown = with(grown, name, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, bit(attributes, at));
            }
        }
        return grown;
    }

    static long @Nullable [] with(long @Nullable [] summary, long @Nullable [] other) {
        if (other == null) {
            return summary;
        }
        long[] grown = claimsAll(other) ? new long[FIRST] : summary;
        for (int at = FIRST; at < other.length; at += WORDS) {
            grown = with(grown, other[at], least(other, at), greatest(other, at), other[at + OTHERS]);
        }
        return grown;
    }

    /** Counts a row that has left. True if it is time for a new summary. */
    static boolean lose(long[] summary) {
        return ++summary[LOST] >= MAX_LOST;
    }

    static int memoryBytes(long @Nullable [] summary) {
        return summary == null ? 0 : Node.ARRAY_HEADER_BYTES + Long.BYTES * summary.length;
    }

    /** False only if no row matches. */
    static boolean mayMatch(long @Nullable [] summary, Filter filter) {
        if (summary == null) {
            return filter.matches(Attributes.NONE, 0, 0);
        }
        return claimsAll(summary) || filter.passes((operator, entry, at) -> mayHold(summary, operator, entry, at));
    }

    /** No row has a lesser rank by the field whose name has this hash. */
    static double leastRank(long @Nullable [] summary, int name, Order order) {
        if (summary != null && claimsAll(summary)) {
            return Double.NEGATIVE_INFINITY;
        }
        int at = summary == null ? 0 : find(summary, name);
        return summary == null || at == summary.length
                ? Order.LAST
                : order.signed(order.isDescending() ? greatest(summary, at) : least(summary, at));
    }

    private static boolean mayHold(long[] summary, Filter.Operator operator, byte[] entry, int entryAt) {
        int at = find(summary, Attributes.nameHash(entry, entryAt));
        if (at == summary.length || !operator.hasValue()) {
            // A summary does not say whether every row has a field.
            return at < summary.length || operator == Filter.Operator.IS_NULL;
        }
        long others = summary[at + OTHERS];
        if (!Attributes.isNumber(entry, entryAt)) {
            return switch (operator) {
                case EQUAL -> (others & bit(entry, entryAt)) != 0;
                case NOT_EQUAL -> true;
                default -> others != 0;
            };
        }
        double number = Attributes.number(entry, entryAt);
        // From 2^53 on several whole numbers round to one double, so a bound that equals it may lie on either side.
        boolean rounded = Math.abs(number) >= 0x1p53;
        double least = least(summary, at) - (rounded ? Math.nextUp(number) : number);
        double greatest = greatest(summary, at) - (rounded ? Math.nextDown(number) : number);
        return switch (operator) {
            case EQUAL -> least <= 0 && greatest >= 0;
            case NOT_EQUAL -> others != 0 || least != 0 || greatest != 0;
            case LESS, AT_MOST -> operator.holds(least);
            default -> operator.holds(greatest);
        };
    }

    private static long[] with(long @Nullable [] summary, long name, double least, double greatest, long others) {
        if (summary != null && claimsAll(summary)) {
            return summary;
        }
        long[] grown = summary == null ? new long[FIRST] : summary;
        int at = find(grown, name);
        boolean fresh = at == grown.length;
        if (fresh) {
            if (at == FIRST + WORDS * MAX_NAMES) {
                return new long[FIRST];
            }
            grown = Arrays.copyOf(grown, at + WORDS);
            grown[at] = name;
        }
        if (fresh || least < least(grown, at)) {
            grown[at + LEAST] = Double.doubleToRawLongBits(least);
        }
        if (fresh || greatest > greatest(grown, at)) {
            grown[at + GREATEST] = Double.doubleToRawLongBits(greatest);
        }
        grown[at + OTHERS] |= others;
        return grown;
    }

    private static boolean claimsAll(long[] summary) {
        return summary.length == FIRST;
    }

    /** Where the name's words start, or the summary's end. Names that share a hash share their words. */
    private static int find(long[] summary, long name) {
        int at = FIRST;
        while (at < summary.length && summary[at] != name) {
            at += WORDS;
        }
        return at;
    }

    private static double least(long[] summary, int at) {
        return Double.longBitsToDouble(summary[at + LEAST]);
    }

    private static double greatest(long[] summary, int at) {
        return Double.longBitsToDouble(summary[at + GREATEST]);
    }

    private static long bit(byte[] attributes, int at) {
        return 1L << (Attributes.valueHash(attributes, at) >>> 26);
    }
}
