package dev.meander.index;

import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import java.util.ArrayList;
import java.util.List;

/** A {@link Filter} made ready for blocks. It decides by their {@link Sketches}, and reads only the rows that those leave in doubt. */
final class RowFilter {
    private static final int COMPARISONS_PER_WORK = 16;

    private final Filter filter;
    private final List<Comparison> comparisons = new ArrayList<>(2);
    private final boolean matchesBareRows;

    /** For each comparison, and then for a match and for none: the rows that have come to it. */
    private final long[] arrived;

    private int work;

    RowFilter(Filter filter) {
        this.filter = filter;
        this.matchesBareRows = filter.matches(Attributes.NONE, 0, 0);
        this.arrived = new long[filter.size() + 2];
        filter.forEach((operator, entry, at) -> comparisons.add(new Comparison(operator, entry, at)));
    }

    /** Those of the candidate rows that match. A row in doubt goes on as if it had met the comparison, and is read at the end. */
    long select(Block block, long candidates) {
        work += Block.FILTER_WORK;
        byte[] attributes = block.attributes;
        if (attributes == null) {
            return matchesBareRows ? candidates : 0;
        }
        int size = filter.size();
        long doubtful = size == 0 ? candidates : 0;
        arrived[size] = 0;
        arrived[0] = candidates;
        for (int i = 0; i < size; i++) {
            long rows = arrived[i];
            if (rows != 0) {
                Comparison comparison = comparisons.get(i);
                long meeting = rows & comparison.mayHold(block, attributes, rows);
                doubtful |= comparison.doubtful;
                arrived[i] = 0;
                arrived[filter.next(i, true)] |= meeting;
                arrived[filter.next(i, false)] |= rows & ~meeting;
            }
        }
        doubtful &= arrived[size];
        work += size / COMPARISONS_PER_WORK * (1 + Long.bitCount(doubtful));
        return (arrived[size] & ~doubtful) | AttributeColumn.select(attributes, block.size, doubtful, filter);
    }

    /** So far, in the units of {@link Sieve#work}. */
    int work() {
        return work;
    }

    private final class Comparison {
        final Filter.Operator operator;
        final int at;
        final long[] name;
        final int code;
        final boolean number;
        final boolean exact;

        /** Of the last block: the rows on which {@link #mayHold} was not sure. */
        long doubtful;

        Comparison(Filter.Operator operator, byte[] entry, int at) {
            this.operator = operator;
            this.at = at;
            this.name = Sketches.name(entry, at);
            this.code = Sketches.code(entry, at);
            this.number = Attributes.isNumber(entry, at);
            this.exact = number && Sketches.isExact(entry, at);
        }

        long mayHold(Block block, byte[] attributes, long candidates) {
            long[] sketch = block.sketch;
            int column = Sketches.find(sketch, name);
            if (sketch == null || column < 0) {
                doubtful = sketch != null && Sketches.isFull(sketch) ? candidates : 0;
                return operator == Filter.Operator.IS_NULL ? candidates : doubtful;
            }
            if (!operator.hasValue()) {
                long present = sketch[column + Sketches.NUMBERS] | sketch[column + Sketches.OTHERS];
                doubtful = 0;
                return operator == Filter.Operator.IS_NULL ? ~present : present;
            }
            long comparable = candidates & sketch[column + (number ? Sketches.NUMBERS : Sketches.OTHERS)];
            long sure = when(Double.NaN, sketch[column + (number ? Sketches.OTHERS : Sketches.NUMBERS)]);
            if (comparable == 0) {
                doubtful = 0;
                return sure;
            }
            long tied = comparable & Sketches.equal(sketch, column, code);
            long known = tied & sketch[column + Sketches.EXACT];
            if (number) {
                long above = comparable & Sketches.above(sketch, column, code);
                sure |= when(1, above) | when(-1, comparable & ~above & ~tied) | (exact ? when(0, known) : 0);
                doubtful = exact ? tied & ~known : tied;
            } else if (operator == Filter.Operator.EQUAL || operator == Filter.Operator.NOT_EQUAL) {
                // One of the rows that are known to be alike answers for them all.
                int row = Long.numberOfTrailingZeros(known);
                boolean holds = known != 0
                        && filter.holds(
                                at,
                                attributes,
                                AttributeColumn.start(attributes, block.size, row),
                                AttributeColumn.start(attributes, block.size, row + 1));
                sure |= when(Double.NaN, comparable & ~tied) | (holds ? known : 0);
                doubtful = tied & ~known;
            } else {
                doubtful = comparable;
            }
            return sure | doubtful;
        }

        /** These rows, if the comparison holds for a value that differs so from its own. */
        private long when(double difference, long rows) {
            return operator.holds(difference) ? rows : 0;
        }
    }
}
