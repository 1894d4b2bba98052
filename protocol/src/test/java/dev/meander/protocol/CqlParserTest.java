package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CqlParserTest {
    private static final ByteString BIKE = ByteString.copyFrom(Attributes.of(
            Map.of("battery", 80, "size", "M", "docked", true, "in", "Joe's", "24h", "c:\\", "user", (1L << 53) + 1),
            false));

    @Test
    void theseHold() {
        assertThat(List.of(
                        "size IN ('M','L') AND (battery > 90 OR docked = true)",
                        "size='M' or size='S' and battery<0",
                        "not size = 'S' AND NOT NOT battery>=8e1",
                        "NOT (battery < 10 OR size <> 'M')",
                        "NOT (battery < 10 AND missing = 1)",
                        "battery BETWEEN -80.5 AND +80 AND battery NOT BETWEEN 81 AND 90",
                        "size NOT IN ('S', 1, TRUE)",
                        "missing IS NULL AND size is not null",
                        "79 < battery AND 'M' = size AND true = docked",
                        "\"in\" = 'Joe''s' AND 24h = 'c:\\'",
                        "user = 9007199254740993",
                        "\ttrue\nAND NOT false "))
                .allMatch(CqlParserTest::holds);
    }

    @Test
    void theseDoNot() {
        assertThat(List.of(
                        "(size='M' or size='S') and battery<0",
                        "battery = '80'",
                        "size = 'm'",
                        "missing <> 1",
                        "NOT missing = 1",
                        "missing NOT IN (1)",
                        "missing NOT BETWEEN 1 AND 2",
                        "NOT (battery < 10 OR missing = 1)",
                        "NOT size > 1",
                        "NOT missing IS NULL",
                        "battery BETWEEN 90 AND 70",
                        "user = 9007199254740992",
                        "false"))
                .noneMatch(CqlParserTest::holds);
    }

    @Test
    void badSyntaxIsRefusedWithItsPosition() {
        for (String marked : List.of(
                "^",
                "size = ^M",
                "size = ^\"M\"",
                "a =^= 1",
                "a = 1 AND^",
                "(a = 1^",
                "a = 1^)",
                "a = ^'x",
                "a IN (^)",
                "a IN (1,^)",
                "a ^LIKE 'x%'",
                "a = ^NULL",
                "a BETWEEN 1 ^OR 2",
                "docked^",
                "a IS ^1",
                "a = '😀' ^b",
                "^größe = 1",
                "a = ^1e999",
                "a = ^1.2.3",
                "1 = ^1",
                "a = ^?",
                "a = 1 ^&& b = 2",
                "S_INTERSECTS^(a, b)")) {
            assertThatIllegalArgumentException()
                    .as(marked)
                    .isThrownBy(() -> parse(marked.replace("^", "")))
                    .withMessageContaining("position " + (marked.codePointCount(0, marked.indexOf('^')) + 1) + ":");
        }
    }

    @Test
    void argumentsAreValuesAndNeverSyntax() {
        assertThat(parse("size IN (?) AND battery > ?", List.of("S", "M"), 30).matches(BIKE))
                .isTrue();
        assertThat(parse("size = ?", "x' OR size = 'M").matches(BIKE)).isFalse();
        assertThatIllegalArgumentException().isThrownBy(() -> parse("size = ?", "M", "L"));
        assertThatIllegalArgumentException().isThrownBy(() -> parse("size = ?", List.of("M")));
        assertThatIllegalArgumentException().isThrownBy(() -> parse("size IN (?)", List.of()));
    }

    /** As a conjunction of alternatives, this would have 2^128 clauses. */
    @Test
    void aFilterIsNoLargerThanItsText() {
        String pairs = String.join(" OR ", Collections.nCopies(128, "battery = 80 AND size = 'S'"));
        assertThat(parse(pairs).toWire().size()).isLessThan(pairs.length());
        assertThat(holds(pairs)).isFalse();
        assertThat(holds("NOT (" + pairs + ")")).isTrue();
        for (String tooLarge : List.of(pairs + " OR a = 1", "(".repeat(100_000), "a IN (" + "1,".repeat(100_000))) {
            assertThatThrownBy(() -> parse(tooLarge))
                    .isInstanceOf(TooLargeException.class)
                    .hasMessageContaining("256");
        }
    }

    @Test
    void damagedGroupsAreRefusedOrSafeToRead() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] sound = parse("a = 1 OR b IS NULL AND (c = 2 OR d = 3)").toWire().toByteArray();
        int refused = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] bytes = Arrays.copyOf(sound, sound.length - random.nextInt(3));
            bytes[random.nextInt(bytes.length)] = (byte) (Filter.ANY_OF + random.nextInt(4));
            try {
                Filter filter = Filter.of(ByteString.copyFrom(bytes));
                assertThat(filter.clauses().stream()
                                .allMatch(clause -> Filter.of(clause.wire()).matches(BIKE)))
                        .isEqualTo(filter.matches(BIKE));
            } catch (IllegalArgumentException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(10_000, 19_900);
    }

    private static boolean holds(String text) {
        return Filter.of(parse(text).toWire()).matches(BIKE);
    }

    private static Filter parse(String text, Object... arguments) {
        return Filter.ALL.andCql(text, List.of(arguments));
    }
}
