package dev.meander.transfer;

import static dev.meander.transfer.Reading.advised;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON that could be an item is read or reported, with an option that settles it. {@code `} is a double quote. */
class LeftOutItemsTest {
    private static final String ITEM = "{`id`:`a`,`lat`:45.5,`lon`:9.2}";

    private static Reading read(String text, String... options) {
        return Reading.with("a.json", text, options);
    }

    /** Ids from {@code prefix}0 up, and more than are held in memory at once. */
    private static String many(String prefix) {
        return IntStream.range(0, 80_000)
                .mapToObj(i -> "{`id`:`" + prefix + i + "`,`lat`:45.5,`lon`:9.2}")
                .collect(Collectors.joining(",", "[", "]"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[{`id`:`b`,`street`:`Via Roma`}]",
                "[{`stopId`:7}]",
                "[{`name`:`b`,`street`:`Via Roma`}]",
                "[{`name`:`b`,`plus_code`:`8FQFF57Q+MX`,`hours`:[{`day`:`Mon`}]}]",
                "[{`from`:1700000000,`to`:1700000900}]",
                "[[`b`,`Via Roma`]]",
                "{`b`:{`street`:`Via Roma`},`c`:{`street`:`Via Dante`}}",
                "{`north`:{`old`:[{`name`:`b`}]}}",
                "[{`name`:`b`,`rechtswert`:391234.5,`hochwert`:5820123.25}]",
                "[{`name`:`b`,`utm`:[391234,5820123]}]",
                "[[`b`,391234,5820123]]",
                "[{`plate`:`b`,`geohash`:`u33dc0`}]",
                "`[{\\`id\\`:\\`b\\`,\\`lat\\`:1,\\`lon\\`:2}]`",
                "[{`codice`:`b`,`nord`:45.46,`est`:9.19}]",
                "[{`codice`:`b`,`nord`:`45,46`,`est`:`9,19`}]",
                "[{`codice`:`b`,`position`:{`nord`:45.46,`est`:9.19}}]",
                "[{`name`:`b`,`center`:{`lat`:45,`lon`:9}}]",
                "[{`name`:`b`,`latitudeE7`:454600000,`longitudeE7`:91900000}]",
                "[{`name`:`b`,`where`:`POINT (9 45)`}]",
                "[{`name`:`b`,`where`:`45.46, 9.19`}]",
                "[{`name`:`b`,`where`:[9.19,45.46]}]",
                "[{`lat`:45.46,`lon`:9.19}]",
                "[[`b`,45.46,9.19]]",
                "[{`name`:`b`,`where`:`45°28'N 9°11'E`}]",
                "{`b`:{`lat`:45,`lon`:9}}",
                "{`b`:{`lat`:45,`lon`:9},`c`:{`lat`:46,`lon`:9}}",
                "{`b`:{`center`:{`lat`:45,`lon`:9}},`c`:{`center`:{`lat`:46,`lon`:9}}}",
                "{`b`:{`location`:{`lat`:45,`lon`:9}}}",
                "{`b`:[45.46,9.19]}",
                "{`b`:`45.46 9.19`}",
                "{`b`:{`id`:`b`,`street`:`Via Roma`}}",
                "{`id`:`b`,`lat`:45,`lon`:9}",
                "{`id`:[`b`,`c`],`lat`:[45.46,45.47],`lon`:[9.19,9.2]}",
                "{`north`:{`old`:[{`id`:`b`}]}}",
                "{`type`:`Feature`,`properties`:{`id`:`b`},`geometry`:null}"
            })
    void whatCouldBeAnItemIsReportedUntilItIsSkipped(String other) {
        for (String file : List.of("{`docks`:[%1$s],`other`:%2$s}", "{`pages`:[{`other`:%2$s,`docks`:[%1$s]}]}")) {
            String text = file.formatted(ITEM, other);
            Reading reading = read(text);
            assertThat(reading.rows).extracting(Row::id).containsExactly("a");
            assertThat(reading.bad).isNotEmpty().allMatch(why -> why.contains("other"));
            assertThat(read(text, advised("--skip", reading.bad.getFirst())).cleanIds())
                    .containsExactly("a");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{`docks`:[" + ITEM + "],`bikes`:{`b`:{`lat`:1,`lon`:2},`c`:{`lat`:3,`lon`:4}}}",
                "{`docks`:[" + ITEM + "],`location`:{`b`:{`lat`:1,`lon`:2},`c`:{`lat`:3,`lon`:4}}}",
                "{`data`:{`bikes`:{`b`:{`loc`:{`lat`:1,`lon`:2}},`x`:{`id`:`c`,`lat`:3,`lon`:4}}}}",
                "{`b`:{`lat`:1,`lon`:2},`c`:{`lat`:3,`lon`:4}}",
                "{`towns`:[{`id`:`t`,`lat`:1,`lon`:2,`stops`:[{`id`:`b`,`lat`:1,`lon`:2},{`id`:`c`,`lat`:3,`lon`:4}]}]}",
                "[{`name`:`t`,`lat`:1,`lon`:2,`in`:{`stops`:{`b`:{`lat`:1,`lon`:2},`c`:{`lat`:3,`lon`:4}}}}]",
                "{`town`:{`id`:`t`,`lat`:1,`lon`:2,`stops`:[{`id`:`b`,`lat`:1,`lon`:2},{`id`:`c`,`lat`:3,`lon`:4}]}}",
                "{`type`:`Feature`,`id`:`t`,`geometry`:{`type`:`Point`,`coordinates`:[2,1]},"
                        + "`properties`:{`stops`:[{`id`:`b`,`lat`:1,`lon`:2},{`id`:`c`,`lat`:3,`lon`:4}]}}"
            })
    void theAdvisedPathReadsWhatWasLeftOut(String text) {
        assertThat(read(text, advised("--items", read(text).bad.getFirst())).cleanIds())
                .containsExactly("b", "c");
    }

    @Test
    void aListOfAnotherShapeIsReadByItsPathAndColumns() {
        String text = "{`docks`:[" + ITEM + "],`bici`:[{`codice`:`b`,`nord`:45.5,`est`:9.5}],`rows`:[[`c`,45.5,9.5]]}";
        assertThat(read(text, "--items=bici", "--id-column=codice", "--lat-column=nord", "--lon-column=est")
                        .items())
                .containsExactly("default/b 45.5 9.5 ");
        assertThat(read(text, "--items=r*", "--id-column=1", "--lat-column=2", "--lon-column=3")
                        .items())
                .containsExactly("default/c 45.5 9.5 ");
        assertThatThrownBy(() -> read(text, "--items=docks", "--items=bikes")).hasMessageContaining("\"bikes\"");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[{`id`:`b`,`lat`:1,`lon`:2}]",
                "[{`name`:`b`,`lat`:1,`lon`:2}]",
                "{`b1`:{`lat`:1,`lon`:2}}",
                "[`45.46,9.19`,`45.47,9.18`]",
                "[`POINT (2 1)`,`POINT (4 3)`]",
                "[{`id`:`b`,`easting`:391234.5,`northing`:5820123.5}]",
                "[{`ref`:`b`,`location`:`POINT (2 1)`}]",
                "[{`codice`:`b`,`nord`:45.46,`est`:9.19},{`codice`:`c`,`nord`:45.47,`est`:9.18}]",
                "[[`b`,45.46,9.19],[`c`,45.47,9.18]]",
                "{`id`:`b`,`lat`:1,`lon`:2}",
                "{`floors`:[{`doors`:[{`door_id`:`b`,`geom`:`POINT (2 1)`}]}]}"
            })
    void anItemThatHoldsOthersIsBadUntilTheyAreSkipped(String inner) {
        String text = "[{`id`:`a`,`inner`:" + inner + ",`lat`:45.5,`lon`:9.2}]";
        Reading reading = read(text);
        assertThat(reading.rows).isEmpty();
        assertThat(read(text, advised("--skip", reading.bad.getFirst())).cleanIds())
                .containsExactly("a");
        assertThat(read(text, "--value-column=inner").cleanIds()).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{`businesses`:[" + ITEM + "],`total`:1,`region`:{`center`:{`latitude`:45.5,`longitude`:9.2}}}",
                "{`network`:{`id`:`bici`,`location`:{`city`:`Milano`,`latitude`:45.4,`longitude`:9.1},`stations`:["
                        + ITEM + "]}}",
                "{`version`:0.6,`took`:1.25,`bounds`:{`minlat`:45.1,`minlon`:9.1,`maxlat`:45.9,`maxlon`:9.9},`elements`:["
                        + ITEM + "]}",
                "{`lat`:45.5,`lon`:9.2,`radius`:500,`request_id`:`r1`,`results`:[" + ITEM + "]}",
                "{`query`:[9.25,45.5],`bbox`:[9.1,45.1,9.9,45.9],`features`:[" + ITEM + "]}",
                "{`query`:{`point`:{`lat`:45.5,`lon`:9.2}},`timing`:{`parse`:0.02,`total`:0.31},`hits`:[" + ITEM + "]}",
                "{`result`:{`fields`:[{`id`:`lat`,`type`:`numeric`},{`id`:`crs`,`type`:`text`}],`records`:[" + ITEM
                        + "]}}",
                "{`rows`:[" + ITEM + "],`fields`:{`the_geom_webmercator`:{`type`:`geometry`,`srid`:3857}}}",
                "{`links`:[{`rel`:`next`,`href`:`/stops?lat=45.5&lon=9.2`}],`viewport`:[{`lat`:45,`lng`:9},{`lat`:46,`lng`:10}],`data`:["
                        + ITEM + "]}",
                "{`@context`:[`https://example.org/context`,{`lat`:{`@id`:`geo:lat`},`id`:`@id`}],`@graph`:[" + ITEM
                        + "]}",
                "{`areas`:[{`center`:{`lat`:1,`lon`:2},`stops`:[" + ITEM + "]},{`id`:`empty`,`stops`:[]}]}",
                "{`meta`:{`total`:50000,`offset`:20000,`runs`:[{`from`:1700000000,`to`:1700000900}]},`data`:[" + ITEM
                        + "]}",
                "[{`page`:1,`stops`:[" + ITEM + "]}]",
                "{`results`:[{`id`:`a`,`geometry`:{`location`:{`lat`:45.5,`lng`:9.2},`viewport`:{`northeast`:{`lat`:46,`lng`:10},`southwest`:{`lat`:45,`lng`:9}}}}]}",
                "[{`id`:`a`,`lat`:45.5,`lon`:9.2,`access`:[{`lat`:45.5,`lng`:9.2}],`center`:[9.2,45.5],`boundingbox`:[`45.1`,`45.9`,`9.1`,`9.9`]}]",
                "[{`id`:`a`,`lat`:45.5,`lon`:9.2,`fuels`:[{`id`:1,`price`:1.79,`was`:1.82},{`id`:2,`price`:1.69,`was`:1.72}],`owner`:{`id`:5}}]",
                "[{`id`:`a`,`lat`:45.5,`lon`:9.2,`area`:{`type`:`Polygon`,`coordinates`:[[[9.1,45.1],[9.2,45.2],[9.3,45.1]]]}}]"
            })
    void ordinaryRepliesNeedNoOption(String text) {
        assertThat(read(text).cleanIds()).containsExactly("a");
    }

    @Test
    void aListOfItemsIsOneUnderAnyName() {
        assertThat(read("{`@context`:[" + ITEM + "]}").cleanIds()).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"{`center`:{`lat`:1,`lon`:2}}", "{`name`:`a`,`position`:{`nord`:45.5,`est`:9.2}}", "{`data`:{}}"
            })
    void aValueWithoutAnyItemIsBad(String text) {
        assertThat(read(text).bad).hasSize(1);
    }

    @Test
    void everyOmissionIsCountedInFewMessages() {
        String lists = IntStream.range(0, 5000)
                .mapToObj(i -> "`s" + i + "`:[{`id`:1},{`id`:2}],")
                .collect(Collectors.joining());
        Reading reading = read("{" + lists + "`docks`:[" + ITEM + "]}");
        assertThat(reading.bad).hasSize(10_000);
        assertThat(reading.bad.stream().distinct()).hasSize(20);
    }

    @Test
    void anIdInTwoListsStopsTheImport() {
        String text =
                "{`docks`:[" + ITEM + "," + ITEM + "],`stops`:[{`id`:`b`,`lat`:1,`lon`:2}],`bikes`:[" + ITEM + "]}";
        String[] each = advised("--items", catchThrowable(() -> read(text)).getMessage());
        assertThat(each).containsExactly("--items=docks", "--items=bikes");
        assertThat(read(text, each[1]).cleanIds()).containsExactly("a");
        assertThatThrownBy(() -> read(text, each)).hasMessageContaining("would replace");
        assertThat(read("{`docks`:[" + ITEM + "],`bikes`:[{`layer`:`bikes`,`id`:`a`,`lat`:1,`lon`:2}]}")
                        .cleanIds())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{`towns`:[{`stops`:[%1$s]},{`stops`:[%1$s]}]}",
                "{`stops`:[%1$s]}\n{`stops`:[%1$s]}",
                "[[%1$s],[%1$s]]"
            })
    void soDoesOneInTwoGroupsUnlessTheyAreReadAsOneList(String file) {
        String text = file.formatted(ITEM);
        assertThat(read(
                                text,
                                advised(
                                        "--items",
                                        catchThrowable(() -> read(text)).getMessage()))
                        .cleanIds())
                .containsExactly("a", "a");
    }

    @Test
    void whatIsTooLargeToHoldFollowsTheSameRules() {
        Reading groups = read("{`towns`:[{`stops`:" + many("a") + ",`old`:[{`id`:1}]},{`stops`:" + many("b") + "}]}");
        assertThat(groups.rows).hasSize(160_000);
        assertThat(groups.bad).singleElement().asString().contains("towns.old");

        for (String town : List.of("{`id`:`t`,`lat`:1,`lon`:2,`stops`:%s}", "{`stops`:%s,`id`:`t`,`lat`:1,`lon`:2}")) {
            String text = "{`towns`:[" + town.formatted(many("a")) + "]}";
            assertThat(read(text, advised("--items", read(text).bad.getFirst())).cleanIds())
                    .hasSize(80_000);
        }

        String late = "{`stops`:[" + "{`id`:`x`},".repeat(150_000) + ITEM + "]}";
        assertThat(read(late).bad).hasSize(150_000);
    }
}
