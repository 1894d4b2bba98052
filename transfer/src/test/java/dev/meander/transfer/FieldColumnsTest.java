package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In the samples, {@code `} is a double quote. */
class FieldColumnsTest {
    private static Map<String, Object> fields(String text, String... options) {
        Reading reading = Reading.with("a", text, options);
        assertThat(reading.bad).isEmpty();
        return reading.rows.getLast().fields();
    }

    private static Object ofCell(String cell) {
        return fields("id,lat,lon,f\na,1,2," + cell + "\n", "--field-column=f").get("f");
    }

    private static Object ofJson(String value) {
        return fields("{`id`:`a`,`lat`:1,`lon`:2,`f`:" + value + "}", "--field-column=f")
                .get("f");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "+4930123",
                "00420",
                "12E3",
                "89493702585470340000",
                "89490200001234567890",
                "0.12345678901234567890123"
            })
    void aCellThatANumberWouldChangeIsAText(String cell) {
        assertThat(ofCell(cell)).isEqualTo(cell);
    }

    @Test
    void otherCellsAreReadAsWhatTheySpell() {
        assertThat(ofCell("9007199254740993")).isEqualTo(9007199254740993L);
        assertThat(ofCell("-2.50")).isEqualTo(-2.5);
        assertThat(ofCell("1e-05")).isEqualTo(1e-5);
        assertThat(ofCell("true")).isEqualTo(true);
        assertThat(ofCell("TRUE")).isEqualTo(true);
        assertThat(ofCell("False")).isEqualTo(false);
        assertThat(ofCell("")).isNull();
    }

    @Test
    void thePositionsTellWhetherACommaIsADecimalOne() {
        assertThat(Reading.with("a", "id;lat;lon;f\na;1,5;2;35,5\nb;1;2;1.200\nc;1;2;007\nd;1;2\n", "--field-column=f")
                        .rows)
                .extracting(row -> row.fields().get("f"))
                .containsExactly(35.5, 1200.0, "007", null);
        Reading points = Reading.with("a", "id;lat;lon;f\na;1.5;2;1,200\nb;1;2;1.200\n", "--field-column=f");
        assertThat(points.rows).extracting(row -> row.fields().get("f")).containsExactly("1,200", 1.2);
        assertThat(points.notes).singleElement().asString().contains("1,200");
    }

    @Test
    void aColumnThatAllRowsEndBeforeIsThere() {
        assertThat(fields("id,lat,lon,f\na,1,2\n", "--field-column=f")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"`12.5`", "`n/a`"})
    void aNoteNamesAJsonTextAmongNumbersAndAnOptionMakesThemAllTexts(String text) {
        String file = "{`id`:`a`,`lat`:1,`lon`:2,`f`:1.50}\n{`id`:`b`,`lat`:1,`lon`:2,`f`:" + text + "}";
        String note = Reading.with("a", file, "--field-column=g=f").notes.getFirst();
        assertThat(Reading.with("a", file, Reading.advised("--text-column", note)).rows)
                .extracting(row -> row.fields().get("g"))
                .containsExactly("1.50", text.replace("`", ""));
    }

    @Test
    void jsonKeepsItsTypes() {
        assertThat(ofJson("`12345`")).isEqualTo("12345");
        assertThat(ofJson("`true`")).isEqualTo("true");
        assertThat(ofJson("``")).isEqualTo("");
        assertThat(ofJson("12345")).isEqualTo(12345.0);
        assertThat(ofJson("false")).isEqualTo(false);
        assertThat(ofJson("{`$numberLong`:`9007199254740993`}")).isEqualTo(9007199254740993L);
        assertThat(ofJson("null")).isNull();
        assertThat(fields("id\tlat\tlon\tfields\na\t1\t2\t{`f`:9007199254740993.0}\n"))
                .isEqualTo(Map.of("f", 9007199254740993L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"89490200001234567890", "[1]", "{`a`:1}"})
    void jsonThatNoFieldCanHoldIsABadRow(String value) {
        assertThat(Reading.with("a", "{`id`:`a`,`lat`:1,`lon`:2,`f`:" + value + "}", "--field-column=f").bad)
                .hasSize(1);
        assertThat(Reading.with("a", "{`id`:`a`,`lat`:1,`lon`:2,`fields`:{`f`:" + value + "}}").bad)
                .hasSize(1);
    }

    @Test
    void aColumnIsChosenByNameNumberOrPath() {
        assertThat(fields(
                        "id,lat,lon,Battery Level (%),Plugs,tags\na,1,2,80,2,`{``zip``:``10115``}`\n",
                        "--field-column=Battery Level (%)", "--field-column=5", "--field-column=zip=tags.zip"))
                .isEqualTo(Map.of("Battery_Level", 80.0, "Plugs", 2.0, "zip", "10115"));
        assertThat(fields(
                        "{`id`:`a`,`lat`:1,`lon`:2,`properties`:{`kind`:{`main`:`cafe`},`sizes`:[3,4]}}",
                        "--field-column=kind.main",
                        "--field-column=properties.sizes.1"))
                .isEqualTo(Map.of("kind_main", "cafe", "properties_sizes_1", 4.0));
    }

    @Test
    void twoColumnsDoNotMakeOneField() {
        assertThat(Reading.with("a", "id,lat,lon,a b,a-b\na,1,2,3,4\n", "--field-column=a b", "--field-column=a-b").bad)
                .singleElement()
                .asString()
                .contains("other=a-b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,lon,other\na,1,2,3\n",
                "{`id`:`a`,`lat`:1,`lon`:2}",
                "{`id`:`a`,`lat`:1,`lon`:2,`f`:{`x`:1}}"
            })
    void aColumnThatNoRowHasStopsTheImport(String text) {
        assertThatThrownBy(() -> Reading.with("a", text, "--field-column=f.g"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("--field-column \"f.g\"");
    }

    @Test
    void aMissingMemberIsFoundBeforehandAndOneThatIsThereEndsTheSearch() {
        byte[] file =
                "{\"id\":\"a\",\"lat\":1,\"lon\":2,\"f\":null}\n".repeat(50_000).getBytes(UTF_8);
        assertThatThrownBy(
                        () -> ItemReader.requireNamedColumns("a.jsonl", new ByteArrayInputStream(file), wanting("g")))
                .hasMessageContaining("--field-column \"g\"");

        ByteArrayInputStream bytes = new ByteArrayInputStream(file);
        ItemReader.requireNamedColumns("a.jsonl", bytes, wanting("f"));
        assertThat(bytes.available()).isGreaterThan(file.length / 2);
    }

    private static ReadOptions wanting(String column) {
        return new ReadOptions(null, UTF_8, null, Map.of(), false, false, List.of(column), Overrides.NONE);
    }

    @Test
    void aJsonMemberMayFirstComeLate() {
        String text = "{`id`:`a`,`lat`:1,`lon`:2}\n".repeat(1500) + "{`id`:`b`,`lat`:1,`lon`:2,`f`:1}";
        assertThat(fields(text, "--field-column=f")).isEqualTo(Map.of("f", 1.0));
    }
}
