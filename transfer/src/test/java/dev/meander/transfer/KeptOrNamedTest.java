package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an import keeps is as the file has it, and what it cannot find or keep is named. {@code `} is a double quote. */
class KeptOrNamedTest {
    private static final String POINT = "`geometry`:{`type`:`Point`,`coordinates`:[2,1]}";
    private static final String TAGGED = "{`id`:`a`,`lat`:1,`lon`:2,`tags`:{`name`:`Shop`}}\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{`id`:`a`,`lat`:1,`lon`:2,%s}",
                "{`id`:`a`," + POINT + ",%s}",
                "{`type`:`Feature`,`id`:`a`," + POINT + ",`properties`:{%s}}"
            })
    void theRestOfAJsonItemKeepsItsTypesAndDigits(String item) {
        String rest =
                "`type`:`dock`,`n`:12,`t`:`12`,`iccid`:89490200001234567890,`price`:1.50,`b`:false,`none`:null,`empty`:``,`tags`:{`roof`:true},`list`:[`a`,1],`value`:7";
        assertThat(rest(item.formatted(rest))).isEqualTo("{" + rest + "}");
    }

    @Test
    void theRestIsStrictJson() {
        assertThat(
                        rest(
                                "{`id`:`a`,`lat`:1,`lon`:2,`n`:NaN,`far`:[Infinity],`m`:{`$numberLong`:`7`},`d`:{`$numberDouble`:`-Infinity`}}"))
                .isEqualTo("{`n`:null,`far`:[`Infinity`],`m`:7,`d`:`-Infinity`}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--value-column", "--ttl-column", "--layer-column", "--fields-column", "--side-column"})
    void aPathThatNoRowHasStopsTheImport(String option) {
        for (String text : new String[] {TAGGED, "id,lat,lon,tags\na,1,2,`{``name``:1}`\n"}) {
            assertThatThrownBy(() -> Reading.with("a", text, option + "=tags.title"))
                    .isInstanceOf(BadFileException.class)
                    .hasMessage("no row has " + option + " \"tags.title\"");
        }
    }

    @Test
    void aPathThatOnlySomeRowsLackIsNoted() {
        Reading reading = Reading.with("a", TAGGED.replace("name", "title") + TAGGED, "--value-column=tags.name");
        assertThat(reading.items()).containsExactly("default/a 1.0 2.0 ", "default/a 1.0 2.0 Shop");
        assertThat(reading.notes).anyMatch(note -> note.startsWith("line 1 has nothing at --value-column"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "`{``type``:``Point``,``coordinates``:[2,1,12.5]}`",
                "POINT Z (2 1 12.5)",
                "01E90300000000000000000040000000000000F03F0000000000002940",
                "`{``x``:2,``y``:1,``height``:12.5}`"
            })
    void aHeightIsNoted(String cell) {
        Reading reading = Reading.with("a", "id,geometry\na," + cell + "\n");
        assertThat(reading.items()).containsExactly("default/a 1.0 2.0 ");
        assertThat(reading.notes).singleElement().asString().contains("height");
    }

    @Test
    void aMemberThatAPropertyReplacesIsNoted() {
        assertThat(Reading.with("a", "{`type`:`Feature`,`id`:7," + POINT + ",`properties`:{`id`:`a`}}").notes)
                .singleElement()
                .asString()
                .contains("own \"id\"");
    }

    @Test
    void columnsThatAreTooManyToNameAreCounted() {
        String names = IntStream.range(0, 35).mapToObj(i -> ",c" + i).collect(Collectors.joining());
        assertThat(Reading.with("a", "id,lat,lon" + names + "\na,1,2" + ",x".repeat(35) + "\n").notes)
                .singleElement()
                .asString()
                .contains("\"c29\" and 5 more");
    }

    @Test
    void aMemberIsNamedHoweverManyShapesComeBeforeIt() {
        String shapes = IntStream.range(0, 25)
                .mapToObj(i -> "{`id`:`a`,`lat`:1,`lon`:2,`p%d`:0,`q%d`:0}\n".formatted(i / 5, i % 5))
                .collect(Collectors.joining());
        assertThat(Reading.with("a", shapes + TAGGED).notes).anyMatch(note -> note.startsWith("left out: \"tags\""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--assume-wgs84", "--id-column=id", "--id-column=1 --lat-column=2 --lon-column=3"})
    void spacesBetweenCellsAreNamedAsTheCause(String options) {
        assertThatThrownBy(() -> Reading.with(
                        "a", "id  lat    lon    name\nw1  47.25  11.35  Sonnblick, Gipfel\n", options.split(" ")))
                .hasMessageContaining("separated by spaces");
    }

    @Test
    void aTitleWithNumbersIsNoSignOfSpacesBetweenCells() {
        assertThatThrownBy(() -> Reading.with("a", "Survey 2026 2027\nnr;breite;laenge\nw1;47°15';11°21'\n"))
                .hasMessageContaining("there is no id");
    }

    private static String rest(String item) {
        return new String(
                        Reading.with("a", item, "--rest-as-value")
                                .rows
                                .getFirst()
                                .value(),
                        UTF_8)
                .replace('"', '`');
    }
}
