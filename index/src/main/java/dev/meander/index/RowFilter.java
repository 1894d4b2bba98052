package dev.meander.index;

import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import java.util.ArrayList;
import java.util.List;

/** A {@link Filter} made ready for blocks. It decides by their {@link Sketches}, and reads only the rows that those leave in doubt. */
final class RowFilter {
    private final Filter filter;
    private final List<Comparison> comparisons = new ArrayList<>(2);

    RowFilter(Filter filter) {
        this.filter = filter;
        filter.forEach((operator, entry, at, last) -> comparisons.add(new Comparison(operator, entry, at, last)));
    }

    /** Those of the candidate rows that match. */
    long select(Block block, long candidates) {
        byte[] attributes = block.attributes;
        if (attributes == null) {
            return 0;
        }
        long rows = candidates;
        long doubtful = comparisons.isEmpty() ? candidates : 0;
        // Of the clause so far: the rows that may meet it, and those that surely do.
        long possible = 0;
        long sure = 0;
        for (int i = 0; i < comparisons.size() && rows != 0; i++) {
            Comparison comparison = comparisons.get(i);
            long meeting = comparison.mayHold(block, attributes, rows);
            possible |= meeting;
            sure |= meeting & ~comparison.doubtful;
            if (comparison.endsClause) {
                rows &= possible;
                doubtful |= possible & ~sure;
                possible = 0;
                sure = 0;
            }
        }
        return (rows & ~doubtful) | AttributeColumn.select(attributes, block.size, rows & doubtful, filter);
    }

    private final class Comparison {
        final Filter.Operator operator;
        final int at;
        final boolean endsClause;
        final long[] name;
        final int code;
        final boolean number;
        final boolean exact;

        /** Of the last block: the rows on which {@link #mayHold} was not sure. */
        long doubtful;

        Comparison(Filter.Operator operator, byte[] entry, int at, boolean endsClause) {
            this.endsClause = endsClause;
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
                return doubtful;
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
