package dev.meander.index;

import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import java.util.ArrayList;
import java.util.List;

/** A {@link Filter} made ready for blocks. It decides by their {@link Sketches}, and reads only the rows that those leave in doubt. */
final class RowFilter {
    private final Filter filter;
    private final List<Condition> conditions = new ArrayList<>(2);

    RowFilter(Filter filter) {
        this.filter = filter;
        filter.allPass((operator, entry, at) -> conditions.add(new Condition(operator, entry, at)));
    }

    /** Those of the candidate rows that match. */
    long select(Block block, long candidates) {
        byte[] attributes = block.attributes;
        if (attributes == null) {
            return 0;
        }
        long rows = candidates;
        long doubtful = conditions.isEmpty() ? candidates : 0;
        for (int i = 0; i < conditions.size() && rows != 0; i++) {
            Condition condition = conditions.get(i);
            rows &= condition.mayHold(block, attributes, rows);
            doubtful |= condition.doubtful;
        }
        return (rows & ~doubtful) | AttributeColumn.select(attributes, block.size, rows & doubtful, filter);
    }

    private final class Condition {
        final Filter.Operator operator;
        final int at;
        final long[] name;
        final int code;
        final boolean number;
        final boolean exact;

        /** Of the last block: the rows on which {@link #mayHold} was not sure. */
        long doubtful;

        Condition(Filter.Operator operator, byte[] entry, int at) {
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
            long tied = comparable & Sketches.equal(sketch, column, code);
            long known = tied & sketch[column + Sketches.EXACT];
            long sure = when(Double.NaN, sketch[column + (number ? Sketches.OTHERS : Sketches.NUMBERS)]);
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

        /** These rows, if the condition holds for a value that differs so from its own. */
        private long when(double difference, long rows) {
            return operator.holds(difference) ? rows : 0;
        }
    }
}
