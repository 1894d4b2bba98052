package dev.meander.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block's sketch must choose the rows that testing each would, also where different values share a code. */
class RowFilterTest {
    private static final List<String> OPERATORS = List.of("=", "!=", "<", "<=", ">", ">=");

    private final Random random = new Random(1);
    private final List<Object> values = new ArrayList<>(List.of(
            0.0,
            1e-30,
            -1e-30,
            30.0,
            30.001,
            29.999,
            -30.0,
            -30.001,
            2048.0,
            2049.0,
            65504.0,
            65520.0,
            1e300,
            -1e300,
            1e9,
            1e9 + 1,
            true,
            false,
            "",
            "free",
            "30.0",
            "true",
            1L << 53,
            (1L << 53) + 1,
            -(1L << 53) - 1,
            Long.MAX_VALUE,
            Long.MAX_VALUE - 1,
            0x1p63));

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 30})
    void itAgreesWithTheFilterWhileRowsComeChangeAndGo(int names) {
        addTextsOfOneCode();
        Block block =
                new Block(NameHash.forLayerOf(Item.of("bikes", "b", 0, 0, 1, 0).name()));
        long matched = 0;
        for (int step = 0; step < 20_000; step++) {
            change(block, names);
            Filter filter = Filter.ALL;
            for (int i = random.nextInt(2); i < 2; i++) {
                filter = withCondition(filter, names);
            }
            long candidates = RowSets.first(block.size) & (random.nextBoolean() ? -1 : random.nextLong());
            long expected = 0;
            for (int at = 0; at < block.size; at++) {
                byte[] row = block.copy(at);
                expected |= filter.matches(row, Rows.attributesAt(row), row.length) ? 1L << at : 0;
            }
            assertThat(new RowFilter(filter).select(block, candidates))
                    .as("%s", filter)
                    .isEqualTo(expected & candidates);
            matched += Long.bitCount(expected);
        }
        assertThat(matched).isGreaterThan(1000);
    }

    @Test
    void aSummaryNeverRulesOutARowThatMatches() {
        int skipped = 0;
        for (int step = 0; step < 100_000; step++) {
            Filter filter = withCondition(Filter.ALL, 1);
            long[] summary = null;
            boolean matches = false;
            for (int rows = random.nextInt(1, 3); rows > 0; rows--) {
                byte[] attributes = Attributes.of(Map.of(name(1), pick(values)), false);
                summary = Summaries.with(summary, attributes, 0, attributes.length);
                matches |= filter.matches(attributes, 0, attributes.length);
            }
            if (!Summaries.mayMatch(summary, filter)) {
                assertThat(matches).as("%s", filter).isFalse();
                skipped++;
            }
        }
        assertThat(skipped).isGreaterThan(10_000);
    }

    private Filter withCondition(Filter filter, int names) {
        if (random.nextInt(3) == 0) {
            List<Object> arguments = new ArrayList<>();
            return filter.andCql(expression(3, names, arguments), arguments);
        }
        return random.nextBoolean()
                ? filter.and(name(names), pick(OPERATORS), pick(values))
                : filter.and(name(names) + pick(OPERATORS) + pick(values));
    }

    private String expression(int depth, int names, List<Object> arguments) {
        String not = random.nextInt(4) == 0 ? "NOT " : "";
        if (depth > 0 && random.nextInt(4) > 0) {
            return not + "(" + expression(depth - 1, names, arguments) + pick(List.of(" AND ", " OR "))
                    + expression(depth - 1, names, arguments) + ")";
        }
        if (random.nextInt(5) == 0) {
            return not + name(names) + " IS NULL";
        }
        arguments.add(pick(values));
        return not + name(names) + pick(OPERATORS) + "?";
    }

    private void change(Block block, int names) {
        Map<String, Object> fields = new HashMap<>();
        for (int i = random.nextInt(4); i > 0; i--) {
            fields.put(name(names), pick(values));
        }
        NewRow row = Item.of("bikes", "b", 0, 0, 1, 0).with(fields).newRow();
        int roll = random.nextInt(100);
        if (block.size == 0 || (roll < 50 && block.hasRoom(row))) {
            block.insert(random.nextInt(block.size + 1), 0, row);
        } else if (roll < 75) {
            block.overwrite(random.nextInt(block.size), row);
        } else if (roll < 99) {
            block.remove(random.nextInt(block.size));
        } else {
            block.absorb(block.cut(random.nextInt(block.size)));
        }
    }

    private void addTextsOfOneCode() {
        for (int i = 0, found = 0; found < 3; i++) {
            if (code("t" + i) == code("free")) {
                values.add("t" + i);
                found++;
            }
        }
    }

    private static int code(String text) {
        return Sketches.code(Attributes.of(Map.of("a", text), false), 0);
    }

    /** They differ only in their last word. */
    private String name(int names) {
        return "n".repeat(30) + random.nextInt(names);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
