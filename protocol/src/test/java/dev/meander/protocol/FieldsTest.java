package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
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
        assertThat(Attributes.of(Map.of("e", (1L << 56) + 2), false))
                .containsExactly(1, 'e', 5, 2, 0, 0, 0, 0, 0, 0, 1);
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
                    "state>\"5\"",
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
    void anUnquotedValueHasTheTypeOfTheField() {
        for (Object user : List.of(12345, "12345")) {
            assertThat(List.of("user=12345", "user!=12346")).allMatch(condition -> holds(condition, "user", user));
            assertThat(List.of("user!=12345", "user=12346", "user>12345"))
                    .noneMatch(condition -> holds(condition, "user", user));
        }
        assertThat(holds("free=True", "free", true)).isTrue();
        assertThat(holds("free!=TRUE", "free", true)).isFalse();
        assertThat(holds("free=True", "free", "True")).isTrue();
        assertThat(holds("free=True", "free", "true")).isFalse();
        assertThat(holds("zip=01234", "zip", 1234)).isTrue();
        assertThat(holds("price=1.50", "price", "1.50")).isTrue();
        assertThat(holds("price=1.50", "price", "1.5")).isFalse();
    }

    @Test
    void aQuotedOrTypedValueHasOnlyItsOwnType() {
        for (String text :
                List.of("free", "12345", "true", "", " a", "=1", "a AND b=c", "say \"hi\"", "c:\\t", "'a'")) {
            assertThat(holds("f=\"" + text + "\"", "f", text)).as(text).isTrue();
            assertThat(holds("f!=\"" + text + "\"", "f", text)).as(text).isFalse();
        }
        assertThat(holds("f=\"12345\"", "f", 12345)).isFalse();
        assertThat(holds("f=\"true\"", "f", true)).isFalse();
        assertThat(holds(Filter.ALL.and("f", "=", 12345), "f", "12345")).isFalse();
    }

    @Test
    void aConditionThatSeemsToMeanSomethingElseIsRefused() {
        for (String condition : List.of(
                "a==80",
                "a=>30",
                "a=<30",
                "a<>30",
                "a> 30",
                "a>30 ",
                "a>30 AND b=c",
                "a=x OR y",
                "a>30 and b = c",
                "a>30&&b=c",
                "a=\"x\" AND b=\"y\"",
                "a=\"x\" or b!=\"y\"",
                "a=\"x",
                "a=\"",
                "a='x'",
                "a>18446744073709551615")) {
            assertThatIllegalArgumentException().as(condition).isThrownBy(() -> Filter.ALL.and(condition));
        }
        for (String text : List.of("fish and chips", "5\"", "'t Zand", "a=b", "ANDORRA", "x?a=1&b=2")) {
            assertThat(holds("f=" + text, "f", text)).as(text).isTrue();
        }
    }

    @Test
    void thirtyTwoConditionsAreAllowedHoweverManyReadingsTheyHave() {
        Filter filter = Filter.ALL;
        for (int i = 0; i < Filter.MAX_CONDITIONS; i++) {
            filter = filter.and("f!=" + i);
        }
        Filter full = filter;
        assertThat(holds(full, "f", 32)).isTrue();
        assertThatThrownBy(() -> full.and("f=x")).isInstanceOf(TooLargeException.class);
    }

    @Test
    void numbersAreHeldExactlyOrRefused() {
        Map<String, Number> held = Map.ofEntries(
                Map.entry("9007199254740991", 9007199254740991.0),
                Map.entry("9007199254740992", 9007199254740992L),
                Map.entry("-9007199254740993", -9007199254740993L),
                Map.entry("9007199254740993.0", 9007199254740993L),
                Map.entry("9.007199254740993e15", 9007199254740993L),
                Map.entry("9223372036854775807", Long.MAX_VALUE),
                Map.entry("-9223372036854775808", Long.MIN_VALUE),
                Map.entry("0.1", 0.1),
                Map.entry("0.10000000000000001", 0.1),
                Map.entry("0.10000000000000000555", 0.1),
                Map.entry("0.10000000000000000000", 0.1),
                Map.entry("33.3333333333333333", 100.0 / 3),
                Map.entry("0.3333333333333333333333333333", 1.0 / 3),
                Map.entry("0.9999999999999999999999999999", 1.0),
                Map.entry("100000000000000000000", 1e20),
                Map.entry("-9.223372036854776E18", Long.MIN_VALUE),
                Map.entry("6.02e23", 6.02e23),
                Map.entry("-0", 0.0));
        held.forEach((text, number) -> {
            assertThat(FieldValues.number(text)).as(text).isEqualTo(number);
            assertThat(fields(Attributes.of(Map.of("n", new BigDecimal(text)), false)))
                    .containsEntry("n", number);
        });
        for (String text : List.of(
                "9223372036854775808",
                "-9223372036854775809",
                "-9223372036854775809.0",
                "18446744073709551615.0",
                "9007199254740992.5",
                "1e999",
                "1e-999",
                "1e-99999999999")) {
            assertThatIllegalArgumentException()
                    .as(text)
                    .isThrownBy(() -> FieldValues.number(text))
                    .withMessageContaining("exactly");
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Attributes.of(Map.of("n", BigInteger.TWO.pow(64)), false));
    }

    @Test
    void everyNumberThatIsPrintedIsReadBack() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 100_000; i++) {
            double any = i < 2098 ? Math.scalb(Double.MIN_VALUE, i) : Double.longBitsToDouble(random.nextLong());
            for (Number number : List.<Number>of(Double.isFinite(any) ? any : 1, random.nextLong() >> (i % 64))) {
                Number held = FieldValues.of(number);
                assertThat(FieldValues.number(held.toString())).isEqualTo(held);
            }
        }
    }

    @Test
    void longsAndDoublesCompareExactly() {
        List<byte[]> entries = new ArrayList<>();
        List<BigDecimal> exact = new ArrayList<>();
        for (long middle : new long[] {0, 1L << 53, -(1L << 53), 1L << 60, Long.MAX_VALUE}) {
            for (long whole = middle - 3; whole != middle + 4; whole++) {
                entries.add(Attributes.of(Map.of("n", whole), false));
                exact.add(BigDecimal.valueOf(whole));
            }
        }
        int unrounded = entries.size();
        for (BigDecimal whole : List.copyOf(exact)) {
            entries.add(asDouble("n", whole.doubleValue()));
            exact.add(new BigDecimal(whole.doubleValue()));
        }
        for (int i = 0; i < entries.size(); i++) {
            for (int j = 0; j < entries.size(); j++) {
                assertThat((int) Math.signum(Attributes.compareValues(entries.get(i), 0, entries.get(j), 0)))
                        .as("%s and %s", exact.get(i), exact.get(j))
                        .isEqualTo(
                                i < unrounded || exact.get(i).doubleValue() == 0x1p63
                                        ? exact.get(i).compareTo(exact.get(j))
                                        : Double.compare(
                                                exact.get(i).doubleValue(),
                                                exact.get(j).doubleValue()));
            }
        }
    }

    @Test
    void aNumberThatWasRoundedAsItWasStoredStillEqualsTheTextThatWroteIt() {
        for (long written :
                new long[] {1700000000123456800L, 1700000000123456789L, -9007199254740993L, Long.MAX_VALUE - 512}) {
            ByteString stored = ByteString.copyFrom(asDouble("n", (double) written));
            assertThat(List.of("=", "!=", "<", "<=", ">", ">="))
                    .filteredOn(symbol -> Filter.ALL.and("n" + symbol + written).matches(stored))
                    .containsExactly("=", "<=", ">=");
            assertThat(Filter.ALL.and("n>" + (written - 2048)).matches(stored)).isTrue();
        }
    }

    @Test
    void twoToThe63IsAboveEveryLong() {
        for (long below : new long[] {Long.MAX_VALUE, Long.MAX_VALUE - 511}) {
            assertThat(List.of("=", "!=", "<", "<=", ">", ">="))
                    .filteredOn(symbol -> holds(Filter.ALL.and("n" + symbol + below), "n", 0x1p63))
                    .containsExactly("!=", ">", ">=");
            assertThat(holds(Filter.ALL.and("n", "<", 0x1p63), "n", below)).isTrue();
        }
        assertThat(holds(Filter.ALL.and("n", "=", 0x1p63), "n", 0x1p63)).isTrue();
    }

    @Test
    void aTextThatIsTakenMayStillSayMoreThanItsNumber() {
        assertThat(List.of("0.1", "0.10000000000000000555", "9007199254740993", "6.02e23"))
                .allMatch(FieldValues::keepsAllDigits);
        assertThat(List.of("89493702585470340000", "1.0000000000000001", "0.12345678901234567890123"))
                .noneMatch(FieldValues::keepsAllDigits);
    }

    /** The bytes are those that release 0.5.0 put into its cursors' fingerprints. */
    @Test
    void storedCursorsStillKnowTheirConditions() {
        Filter filter =
                Filter.ALL.and("b>30").and("z=01").and("f!=True").and("n=2").andCql("x = 1", List.of());

        assertThat(filter.identity())
                .isEqualTo(
                        ByteString.fromHex(
                                "40040162223330040162031e00424000017a03010000017a223031420101660101016624547275654000016e213200016e03020042000178030100"));
    }

    @Test
    void aNumberIsNeitherAboveNorBelowAText() {
        for (String text : List.of("unknown", "4", "100", "30", "")) {
            assertThat(List.of("battery>30", "battery>=30", "battery<30", "battery<=30", "battery>false"))
                    .noneMatch(condition -> holds(condition, "battery", text));
        }
        assertThat(holds("battery>\"30\"", "battery", "unknown")).isTrue();
        assertThat(holds("zip>01000", "zip", "01234")).isTrue();
    }

    @Test
    void digitsThatNoNumberHoldsStillFindTheirText() {
        for (String text : List.of("00340434161094015902123", "89014103211118510720", "0123e456")) {
            assertThat(holds("parcel=" + text, "parcel", text)).isTrue();
            assertThat(holds("parcel!=" + text, "parcel", text)).isFalse();
        }
    }

    /** As release 0.4.0 stored every large number. */
    private static byte[] asDouble(String name, double number) {
        byte[] entry = Attributes.of(Map.of(name, 0.5), false);
        ByteBuffer.wrap(entry).order(ByteOrder.LITTLE_ENDIAN).putDouble(entry.length - Double.BYTES, number);
        return entry;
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

    private static boolean holds(String condition, String field, Object value) {
        return holds(Filter.ALL.and(condition), field, value);
    }

    private static boolean holds(Filter filter, String field, Object value) {
        return Filter.of(filter.toWire()).matches(ByteString.copyFrom(Attributes.of(Map.of(field, value), false)));
    }

    private static boolean holds(String condition) {
        return Filter.of(Filter.ALL.and(condition).toWire()).matches(BYTES, 0, BYTES.length);
    }

    private static Map<String, Object> fields(byte[] bytes) {
        return Attributes.fields(bytes, 0, bytes.length);
    }
}
