package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FieldsTest {
    private static final Map<String, Object> BIKE =
            Map.of("battery", 80.0, "km", 12345.678, "state", "free", "ok", true, "zip", "01234", "note", "");
    private static final byte[] BYTES = Attributes.of(BIKE, false);

    @Test
    void fieldsComeBackAsGiven() {
        assertThat(fields(BYTES)).isEqualTo(BIKE);
        assertThat(Attributes.of(Map.of(), false)).isEmpty();
    }

    /** Stored rows hold this layout. */
    @Test
    void theLayoutIsFixed() {
        assertThat(Attributes.of(Map.of("b", "é", "a", -2, "d", 0.5, "c", true), false))
                .containsExactly(
                        1, 'a', 3, -2, -1, 1, 'b', 34, 0xC3, 0xA9, 1, 'c', 1, 1, 'd', 4, 0, 0, 0, 0, 0, 0, 0xE0, 0x3F);
    }

    @Test
    void conditionsCompareLikeWithLike() {
        assertThat(new String[] {
                    "battery=80",
                    "battery=8e1",
                    "battery>79.5",
                    "battery<=80",
                    "battery!=81",
                    "battery!=full",
                    "km>=12345.678",
                    "state=free",
                    "state<g",
                    "state>f",
                    "state!=5",
                    "ok=true",
                    "ok!=false",
                    "zip=01234",
                    "note="
                })
                .allMatch(FieldsTest::holds);
        assertThat(new String[] {
                    "battery>80",
                    "battery<full",
                    "battery!=80",
                    "state>5",
                    "state<5",
                    "state=fre",
                    "ok=1",
                    "zip=1234",
                    "missing!=1",
                    "missing=",
                    "batter>0",
                    "batteryy>0"
                })
                .noneMatch(FieldsTest::holds);
        assertThat(Filter.ALL.and("battery>30").and("state=taken").matches(BYTES, 0, BYTES.length))
                .isFalse();
    }

    @Test
    void aPatchReplacesAddsAndRemoves() {
        Map<String, @Nullable Object> patch = new HashMap<>(Map.of("battery", "flat", "a", 1.0, "zz", false));
        patch.put("km", null);
        patch.put("never", null);
        Map<String, @Nullable Object> expected = new HashMap<>(BIKE);
        expected.putAll(patch);
        expected.values().removeIf(value -> value == null);

        assertThat(fields(Attributes.merge(BYTES, Attributes.of(patch, true)))).isEqualTo(expected);
    }

    @Test
    void limitsAreNamed() {
        Map<String, Integer> many = IntStream.range(0, 17).boxed().collect(Collectors.toMap(i -> "f" + i, i -> i));
        tooLarge(many, "16 fields");
        tooLarge(Map.of("n".repeat(33), 1), "32");
        tooLarge(Map.of("n", "é".repeat(33)), "64 bytes");
        for (Map<String, ?> bad : List.of(
                Map.of("", 1),
                Map.of("a b", 1),
                Map.of("é", 1),
                Map.of("a", Double.NaN),
                Map.of("a", "\uD800"),
                Map.of("a", new int[0]))) {
            assertThatIllegalArgumentException().isThrownBy(() -> Attributes.of(bad, false));
        }
        for (String bad : new String[] {"", "battery", "=5", "a b>1", "a>1e999", "a!5"}) {
            assertThatIllegalArgumentException().isThrownBy(() -> Filter.ALL.and(bad));
        }
    }

    @Test
    void damagedBytesAreRefusedOrSafeToRead() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] conditions =
                Filter.ALL.and("battery>30.5").and("state=free").toWire().toByteArray();
        int refused = 0;
        for (int i = 0; i < 50_000; i++) {
            byte[] source = i % 2 == 0 ? BYTES : conditions;
            byte[] bytes = Arrays.copyOf(source, source.length - random.nextInt(2) * random.nextInt(source.length));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            try {
                if (i % 2 == 0) {
                    Attributes.check(bytes, false);
                    assertThat(fields(Attributes.of(fields(bytes), false))).hasSameSizeAs(fields(bytes));
                } else {
                    Filter.of(ByteString.copyFrom(bytes)).matches(BYTES, 0, BYTES.length);
                }
            } catch (IllegalArgumentException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(25_000, 49_000);
    }

    private static void tooLarge(Map<String, ?> fields, String limit) {
        assertThatThrownBy(() -> Attributes.of(fields, false))
                .isInstanceOf(TooLargeException.class)
                .hasMessageContaining(limit);
    }

    private static boolean holds(String condition) {
        return Filter.of(Filter.ALL.and(condition).toWire()).matches(BYTES, 0, BYTES.length);
    }

    private static Map<String, Object> fields(byte[] bytes) {
        return Attributes.fields(bytes, 0, bytes.length);
    }
}
