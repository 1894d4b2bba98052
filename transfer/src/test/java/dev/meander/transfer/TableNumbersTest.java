package dev.meander.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
