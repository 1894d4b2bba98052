package dev.meander.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the samples, {@code `} is a double quote. */
class TableNumbersTest {
    private static final String HEADER = "id;lat;lon;f;g\n";
    private static final String FIELD = "--field-column=f";

    @ParameterizedTest
    @ValueSource(strings = {"a;52;13;1.200;35,5\nb;52;13,25;1.200;35,5", "a;52;13,25;1.200;35,5\nb;0;0;1.200;35,5\n"})
    void theOrderOfRowsChangesNoNumber(String rows) {
        assertThat(Reading.with("a", HEADER + rows, FIELD, "--field-column=g").rows)
                .hasSize(2)
                .extracting(Row::fields)
                .containsOnly(Map.of("f", 1200.0, "g", 35.5));
    }

    @Test
    void aTimeToLiveIsReadAsTheFieldsAre() {
        assertThat(Reading.with("a", "id;lat;lon;ttl_s\na;1,5;2;3.600\nb;1;2;1,5\n").rows)
                .extracting(Row::ttl)
                .containsExactly(Duration.ofHours(1), Duration.ofMillis(1500));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + "a;52;13;1.200;x\n",
                HEADER + "a;52.5;13.4;1.200;35,5\n",
                HEADER + "a;52.5;13.4;1.200;x\nb;52.5;13.4;1.200.000;x\n",
                HEADER + "a;52,5;13,4;1.200;x\nb;52,5;13,4;2.5;x\n",
                HEADER + "a;52.5;13.4;1.200;x\nb;52,5;13,4;7;x\n",
                "id;lat;lon;f;value\na;52.5;13.4;1.200;3,5\n",
                "id;wkt;f\na;POINT (13.4 52.5);1.200\n",
                "id,wkt,f,g\na,POINT (13.4 52.5),1.200,`35,5`\n",
                "id,lat,lon,f\na,52,13,1.200\nb,52,13,`35,5`\n"
            })
    void aNumberThatTheTableLeavesInDoubtNeedsTheOption(String table) {
        assertThatThrownBy(() -> Reading.with("a", table, FIELD))
                .isInstanceOf(BadFileException.class)
                .hasMessageContainingAll("line 2", "1.200", "--decimal-mark");
        assertThat(Reading.with("a", table, FIELD, "--decimal-mark=,")
                        .rows
                        .getFirst()
                        .fields())
                .containsEntry("f", 1200.0);
        assertThat(Reading.with("a", table, FIELD, "--decimal-mark=.")
                        .rows
                        .getFirst()
                        .fields())
                .containsEntry("f", 1.2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a;52.5;13;1.200;x\n", "a;52;13;35,5;x\n"})
    void aMarkThatFirstShowsFarDownStopsTheImport(String row) {
        assertThatThrownBy(() -> Reading.with("a", HEADER + row.repeat(10_000) + "b;52;13,25;1;x\n", FIELD))
                .hasMessageContainingAll("line 2:", "line 10002", "--decimal-mark");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,lon,f,lines\na,52.5,13,1.200,`1,2`\n",
                "id;wkt;f\na;POINT (13 52);1.200\nb;POINT (13 52);0.125\n"
            })
    void decimalPointsNeedNoOption(String table) {
        assertThat(Reading.with("a", table, FIELD).rows.getFirst().fields()).containsEntry("f", 1.2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "192.168.1.20|192.168.100.200",
                "192.168.100.200|172.116.100.201",
                "1.200|1.2.3|1.200.300",
                "612 345 678|06 12 34 56 78",
                "1,2|1,2,3",
                "0,12345678901234567890123|89 490 200 001 234 567 890|007,5|+1,5"
            })
    void cellsThatOnlyLookLikeNumbersWithDecimalCommasStayAsWritten(String cells) {
        assertThat(withCommas(cells, FIELD).rows)
                .extracting(row -> row.fields().get("f"))
                .containsExactly((Object[]) cells.split("\\|", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ':', quoteCharacter = '`', textBlock = """
                    2,5e-05          : 0.000025
                    1,5E+03          : 1500
                    -,5              : -0.5
                    5,               : 5
                    ` 80`            : 80
                    `80\u00a0`       : 80
                    −2,5             : -2.5
                    1\u202f200,5     : 1200.5
                    """)
    void everySpellingOfANumberWithADecimalCommaIsThatNumber(String cell, double number) {
        assertThat(withCommas(cell, FIELD).rows.getFirst().fields()).containsEntry("f", number);
        String points = "id;lat;lon;f\na;1.5;2;" + cell.replace(',', '.').replace("\u202f", "") + "\n";
        assertThat(Reading.with("a", points, FIELD).rows.getFirst().fields()).containsEntry("f", number);
    }

    @Test
    void anAmountThatLooksLikeAnAddressIsANumberAmongOtherAmounts() {
        assertThat(withCommas("120.100.200.100|3.400.000|2,5|01.05.2024,5", FIELD).rows)
                .extracting(row -> row.fields().get("f"))
                .containsExactly(120100200100.0, 3400000.0, 2.5, "01.05.2024,5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"612 345 678", "1.200", "1'200", "80%", "€5", "(5)", "5-", "01067", "80|n/a", "yes|true"})
    void aNoteNamesAColumnWhoseTypeMaySurpriseAndAnOptionKeepsItsTexts(String cells) {
        String note = Iterables.getOnlyElement(withCommas(cells, FIELD).notes);
        Reading texts = withCommas(cells, FIELD, Reading.advised("--text-column", note)[0]);
        assertThat(texts.notes).isEmpty();
        assertThat(texts.rows).extracting(row -> row.fields().get("f")).containsExactly((Object[])
                cells.split("\\|", -1));
    }

    @Test
    void aCodeThatFirstShowsFarDownStopsTheImport() {
        assertThatThrownBy(() -> withCommas("1.200.300|".repeat(10_000) + "1.2.3", FIELD))
                .hasMessageContainingAll("line 2:", "line 10002", "--text-column");
    }

    @Test
    void anAddressCastsNoDoubtOnADecimalPoint() {
        String table = HEADER + "a;52.5;13.4;1.250;192.168.100.200\n";
        assertThat(Reading.with("a", table, FIELD, "--field-column=g")
                        .rows
                        .getFirst()
                        .fields())
                .isEqualTo(Map.of("f", 1.25, "g", "192.168.100.200"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ttl_s (hours)", "TTL_S [ms]", "ttl_ms", "ttlMinutes", "days to live"})
    void timesToLiveInAnotherUnitAreRefused(String heading) {
        assertThatThrownBy(() -> Reading.with("a", "id,lat,lon," + heading + "\na,1,2,3\n", "--ttl-column=4"))
                .hasMessageContainingAll(heading, "does not hold seconds");
        assertThatThrownBy(() ->
                        Reading.with("a", "{`id`:`a`,`lat`:1,`lon`:2,`" + heading + "`:3}", "--ttl-column=" + heading))
                .hasMessageContainingAll(heading, "does not hold seconds");
    }

    @Test
    void anUnknownRemarkOnTimesToLiveNeedsTheOption() {
        String table = "id,lat,lon,ttl_s (ore)\na,1,2,3\n";
        assertThatThrownBy(() -> Reading.with("a", table)).hasMessageContaining("--ttl-column");
        assertThat(Reading.with("a", table, "--ttl-column=4").rows).hasSize(1);
        assertThat(Reading.with("a", table.replace("ore", "in seconds")).rows).hasSize(1);
    }

    /** A table whose positions have decimal commas, with a row for each of the cells between bars. */
    private static Reading withCommas(String cells, String... options) {
        return Reading.with("a", "id;lat;lon;f\na;1,5;2;" + cells.replace("|", "\na;1,5;2;") + "\n", options);
    }

    @Test
    void aNumberWithinAQuotedValueSaysNothingOfTheMark() {
        String table = """
                layer\tid\tlat\tlon\tvalue\tfields\tttl_s
                t\ta\t1\t2\t\t\t896.840
                t\tb\t1.5\t2\t`Brot\tStück\t1,5\tEUR`\t\t
                """;
        assertThat(Reading.with("a.tsv", table).rows).hasSize(2);
    }
}
