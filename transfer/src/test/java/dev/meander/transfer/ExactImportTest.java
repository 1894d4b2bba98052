package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row is read as it was written, or is reported. In the samples, {@code `} is a double quote. */
class ExactImportTest {
    private static final String ED50 = "`crs`:{`type`:`name`,`properties`:{`name`:`EPSG:4230`}}";
    private static final Map<Field, String> NUMBERED = Map.of(Field.ID, "1", Field.LAT, "2", Field.LON, "3");

    @Test
    void rowsAboveTheHeaderAreRows() {
        Reading reading = read("a.csv", """
                Stations
                bikes,a,1,2,x
                bikes,b,n/a,2,x
                bikes,c,3,4
                layer,id,lat,lon,value
                shops,d,5,6,y
                """);
        assertThat(reading.items()).containsExactly("bikes/a 1.0 2.0 x", "bikes/c 3.0 4.0 ", "shops/d 5.0 6.0 y");
        assertThat(reading.bad).singleElement().asString().startsWith("3:");
    }

    @Test
    void aRowThatSpellsTheNumbersOfItsColumnsIsARow() {
        assertThat(numbered("1,2,3\n4,5,6\n").rows).extracting(Row::id).containsExactly("1", "4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k1,n/a,n/a",
                "k1,NULL,null",
                "k1,-,?",
                "k1,52°31'N,13°24'E",
                "k1,N52.5,E13.4",
                "k1,S 33 52,E 151 12",
                "k1,lat=52.5,lon=13.4"
            })
    void aFirstRowWithoutAPositionIsBadWhateverItsId(String first) {
        Reading reading = numbered(first + "\nk2,10.5,20.5\n");
        assertThat(reading.bad).singleElement().asString().startsWith("1:");
        assertThat(reading.rows).extracting(Row::id).containsExactly("k2");
    }

    @Test
    void aQuotedTsvCellMayHaveTabsOnItsLaterLines() {
        Reading reading = read("a.tsv", "id\tlat\tlon\tvalue\na\t1\t2\t`{\n\t``doors``: 12\n}`\nb\t3\t4\t`x\ny\tz`\n");
        assertThat(reading.bad).isEmpty();
        assertThat(reading.items())
                .containsExactly("default/a 1.0 2.0 {\n\t\"doors\": 12\n}", "default/b 3.0 4.0 x\ny\tz");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\tnote\t"})
    void aStrayTsvQuoteSwallowsNoRowOfAnyWidth(String end) {
        Reading reading = read(
                "a.tsv",
                "id\tvalue\tlat\tlon\tnote\n"
                        + String.join(end + "\n", "a\t`Old\t1\t2", "b\tx\t3\t4", "c\tPipe 6`\t5\t6", ""));
        assertThat(reading.items())
                .containsExactly("default/a 1.0 2.0 \"Old", "default/b 3.0 4.0 x", "default/c 5.0 6.0 Pipe 6\"");
    }

    @Test
    void theRestAsAValueKeepsColumnsOfOneNameAndOfNone() {
        Reading reading = Reading.of(
                "a.csv",
                "id,lat,lon,name,name,,\na,1,2,Depot,Lager,x,\n".getBytes(UTF_8),
                new ReadOptions(null, UTF_8, null, Map.of(), true, false));
        assertThat(reading.items())
                .containsExactly("default/a 1.0 2.0 {\"name\":\"Depot\",\"name (5)\":\"Lager\",\"(6)\":\"x\"}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lat,Longitude (W)",
                "Latitude [°S],lon",
                "lat,lon (degrees west)",
                "lat,lon (dec. deg. W)",
                "lat,lon (ºW)",
                "lat (S WGS84),lon",
                "lat,lon (+W/-E)",
                "lat,lon (W+ E-)",
                "lat (N- S+),lon",
                "lat,lon (W/E +/-)",
                "lat,lon (W=+ E=-)",
                "lat,lon (east negative; west positive; e.g. 71.06)",
                "lat,lon (E-; W+; +/- 5 m)",
                "lat,lon (west positive; east negative; GPS position)",
                "lat,lon (degrees west: east negative west positive)",
                "lat,lon (positive west negative east)",
                "lat,lon (West Positive East Negative)",
                "lat,lon (West Positive)",
                "lat,lon (positive westward)",
                "lat,lon (degW)",
                "lat,lon (DegreesWest)",
                "lat,lon (decimal degrees - W)",
                "lat,lon (West - decimal degrees)",
                "lat,lon (E - W +)",
                "lat,lon (W; e.g. 71.06)",
                "lat,lon (deg W; N/A if unknown)",
                "lat,lon (degrees West Longitude)",
                "lat,lon (degrees west; no minus sign)",
                "lat,lon (west positive and east negative)",
                "lat,lon (deg W / negative = E)",
                "lat,lon (dec-deg west of Greenwich)",
                "lat,lon (east - negative)",
                "lat,lon (negative - east)",
                "lat,lon (E - negative)",
                "lat,lon (east – negative)",
                "lat,lon (east; negative)",
                "lat,lon (east < 0)",
                "lat,lon (east is -ve)",
                "lat,lon (degrees -E)",
                "lat,lon (E=-1; W=+1)",
                "lat,lon (West- decimal degrees)",
                "lat,lon (Degrees West From Greenwich)",
                "lat,lon (east to west)",
                "lat,lon (east not positive)",
                "lat,lon (W/E; +/-)",
                "lat,lon (degrees east; sign reversed)",
                "lat,lon (absolute value)",
                "lat,lon (times -1)",
                "lat,lon (negative)",
                "lat,lon (degw)",
                "lat,lon (øW)",
                "lat,lon (ᵒW)",
                "lat (øS),lon",
                "lat,lon (grados oeste)"
            })
    void aHeaderThatCountsWestOrSouthIsRefused(String names) {
        assertThatThrownBy(() -> read("a.csv", "id," + names + "\na,40.7,74\n"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("negative");
        assertThat(read("a.csv", "id,Latitude (N/S),Longitude (WGS 84)\na,40.7,-74\n")
                        .items())
                .containsExactly("default/a 40.7 -74.0 ");
    }

    @Test
    void radiansAreRefusedBesideARemark() {
        assertThatThrownBy(() -> read("a.csv", "id,lat,lon (radians; WGS84)\na,0.7,1.2\n"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("radians");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(rad) (converted from degrees)",
                "(m)",
                "[gon]",
                "(arcsec)",
                "(DD.MMSS)",
                "(D M S)",
                "(DM)",
                "(degmin)"
            })
    void anotherUnitIsRefused(String unit) {
        assertThatThrownBy(() -> read("a.csv", "id,lat,lon " + unit + "\na,0.7,1.2\n"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("convert");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lat_lon (rad)",
                "lat_lon (°N °W)",
                "lon_lat (west positive)",
                "lat_lon (E N)",
                "lon_lat (lat lon)",
                "geometry (lat lon)"
            })
    void theHeadingOfAPositionInOneCellCountsToo(String name) {
        assertThatThrownBy(() -> read("a.csv", "id," + name + "\na,0.7 1.2\n"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining(name);
        assertThat(read("a.csv", "id,lat_lon (°N °E)\na,0.7 1.2\n").items()).containsExactly("default/a 0.7 1.2 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"X (latitude),Y (longitude)", "X (north),Y (east)"})
    void aHeadingThatNamesTheOtherCoordinateIsRefused(String names) {
        assertThatThrownBy(() -> read("a.csv", "id," + names + "\na,1,2\n"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("other coordinate");
    }

    @Test
    void aListInsideAnElementIsNotHeldWhole() throws IOException {
        String stations = String.join(",", Collections.nCopies(1_000_000, "{`id`:`b`,`lat`:3,`lon`:4}"));
        byte[] file = ("{`regions`:[{`name`:`x`,`stations`:[" + stations + "]}]}")
                .replace('`', '"')
                .getBytes(UTF_8);
        ByteArrayInputStream in = new ByteArrayInputStream(file);
        AtomicInteger unreadAtFirstRow = new AtomicInteger(-1);

        ItemReader.read(
                "a.json",
                in,
                new ReadOptions(null, UTF_8, null, Map.of(), false, false),
                new Reading(),
                _ -> unreadAtFirstRow.compareAndSet(-1, in.available()));

        assertThat(unreadAtFirstRow).hasValueGreaterThan(file.length / 2);
    }

    @Test
    void listsOfItemsAreFoundInsideOtherLists() {
        assertThat(read(
                                "a.json",
                                "{`bikes`:[{`id`:`a`,`lat`:1,`lon`:2}],`regions`:[{`name`:`x`,`stations`:"
                                        + "[{`id`:`b`,`lat`:3,`lon`:4}]},{`stations`:[{`id`:`c`,`lat`:5,`lon`:6}]}]}")
                        .rows)
                .extracting(Row::id)
                .containsExactly("a", "b", "c");
    }

    @Test
    void listsOfItemsAreFoundAsElementsOfLists() {
        Reading reading = read(
                "a.json",
                "{`depots`:[{`id`:`a`,`lat`:1,`lon`:2}],`bounds`:[[1,2],[3,4]],"
                        + "`routes`:[[{`id`:`b`,`lat`:3,`lon`:4}],[[{`id`:`c`,`lat`:5,`lon`:6}]]]}");
        assertThat(reading.rows).extracting(Row::id).containsExactly("a", "b", "c");
        assertThat(reading.bad).isEmpty();
    }

    @Test
    void aListWhoseFirstItemComesLateIsNotPassedOver() {
        Reading reading = read(
                "a.json",
                "{`depots`:[{`id`:`a`,`lat`:1,`lon`:2}],`bikes`:[" + "{`id`:`x`},".repeat(2500)
                        + "{`id`:`b`,`lat`:3,`lon`:4}]}");
        assertThat(reading.rows).extracting(Row::id).containsExactly("a", "b");
        assertThat(reading.bad).hasSize(2500);
    }

    @ParameterizedTest
    @CsvSource({"[%s],2", "{`items`:[%s]},3", "{`shops`:[%s]},2"})
    void badRowsAreReportedThoughOneHasAListOfItems(String file, int bad) {
        String shops = "{`id`:`s1`},{`id`:`s2`,`doors`:[{`id`:`d`,`lat`:1,`lon`:2}]},{`id`:`s3`}";
        assertThat(read("a.json", file.formatted(shops)).bad).hasSize(bad);
    }

    @Test
    void anEmptyGroupIsNoBadRow() {
        Reading reading = read(
                "a.json",
                "{`regions`:[{`id`:`x`,`stations`:[]},{`id`:`y`,`stations`:[{`id`:`a`,`lat`:1,`lon`:2}]},"
                        + "{`id`:`z`,`stations`:null}]}");
        assertThat(reading.rows).extracting(Row::id).containsExactly("a");
        assertThat(reading.bad).isEmpty();
    }

    @Test
    void aGroupsOnlyItemIsReadOrReportedThoughItIsNoList() {
        String list = "{`stations`:[{`id`:`a`,`lat`:1,`lon`:2}]}";
        String single = "{`stations`:{`id`:`b`,`lat`:1,`lon`:2}}";
        assertThat(read("a.json", "{`r`:[" + list + "," + single + "]}").rows)
                .extracting(Row::id)
                .containsExactly("a", "b");
        assertThat(read("a.json", "{`r`:[" + single + "," + list + "]}").bad).hasSize(1);
    }

    @Test
    void theOnlyItemOfAnOnlyGroupIsRead() {
        Reading reading = read(
                "a.json",
                "{`countries`:[{`region`:[{`station`:[{`id`:`a`,`lat`:1,`lon`:2}]}]},"
                        + "{`region`:{`station`:{`id`:`b`,`lat`:1,`lon`:2}}}]}");
        assertThat(reading.rows).extracting(Row::id).containsExactly("a", "b");
        assertThat(reading.bad).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{`stations`:[{`id`:`b`}]}",
                "{`stations`:{`id`:`b`}}",
                "{`stations`:{`id`:`b`,`lat`:1,`lon`:2}}",
                "{`id`:`b`,`lat`:1,`lon`:2}",
                "{`type`:`Feature`,`geometry`:{`type`:`Point`,`coordinates`:[2,1]},`properties`:{`id`:`b`}}"
            })
    void aGroupUnderAKeyOfItsOwnHidesNoRow(String south) {
        String north = "{`stations`:[{`id`:`a`,`lat`:1,`lon`:2}]}";
        for (String file : List.of("{`north`:%1$s,`south`:%2$s}", "{`south`:%2$s,`north`:%1$s}")) {
            Reading reading = read("a.json", file.formatted(north, south));
            assertThat(reading.rows).extracting(Row::id).containsExactly("a");
            assertThat(reading.bad).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "`meta`:{`stations`:{`count`:1}}",
                "`meta`:{`stations`:[`id`,`lat`,`lon`]}",
                "`meta`:{`id`:`reply`,`location`:`Berlin`}",
                "`fields`:{`id`:{`type`:`number`},`lat`:{`type`:`number`,`pgtype`:`float8`},`lon`:{`type`:`number`}}",
                "`fields`:{`id`:{`type`:`number`},`the_geom`:{`type`:`geometry`,`dims`:2,`srid`:4326}}",
                "`@context`:{`id`:`@id`,`geometry`:{`@id`:`geojson:geometry`},`properties`:`geojson:properties`}",
                "`labels`:{`id`:`ID`,`lat`:`Latitude`,`lon`:`float64`}",
                "`center`:{`lat`:1,`lon`:2}"
            })
    void whatElseAWrapperHasIsNoBadRow(String member) {
        String data = "`data`:{`id`:`city`,`location`:{`lat`:1,`lon`:2},`stations`:[{`id`:`a`,`lat`:1,`lon`:2}]}";
        for (String file : List.of("{%1$s,%2$s}", "{%2$s,%1$s}")) {
            Reading reading = read("a.json", file.formatted(data, member));
            assertThat(reading.rows).extracting(Row::id).containsExactly("a");
            assertThat(reading.bad).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "`lat`:`1`,`lon`:`-2.5`",
                "`lat`:{`$numberDouble`:`1`},`lon`:{`$numberDouble`:`2`}",
                "`location`:{`lat`:1,`lon`:2}",
                "`location`:`POINT (2 1)`",
                "`geometry`:{`type`:`Point`,`coordinates`:[2,1]}"
            })
    void everyItemOutsideTheListsIsABadRow(String position) {
        String groups = String.join(",", Collections.nCopies(3, "{`station`:{`id`:`b`," + position + "}}"));
        Reading reading = read("a.json", "{`lockers`:[{`id`:`a`,`lat`:1,`lon`:2}],`g`:[" + groups + "]}");
        assertThat(reading.bad).hasSize(3);
        assertThat(reading.notes).noneMatch(note -> note.contains("no id"));
    }

    @Test
    void aHeadingInAnotherEncodingIsRefusedForThat() {
        byte[] file = "id,Latitude (°N),Longitude (°E)\na,1,2\n".getBytes(ISO_8859_1);
        assertThatThrownBy(() -> Reading.of("a.csv", file, ReadOptions.DEFAULTS))
                .hasMessageContaining("--encoding");
        assertThat(Reading.of("a.csv", file, new ReadOptions(null, ISO_8859_1, null, Map.of(), false, false))
                        .items())
                .containsExactly("default/a 1.0 2.0 ");
    }

    @Test
    void radiansAreRefusedOutsideBrackets() {
        assertThatThrownBy(() -> numbered("id,lat_rad,lon_rad\na,0.7,1.2\n")).hasMessageContaining("radians");
    }

    @ParameterizedTest
    @CsvSource({"lat_lon (west is negative),1 2", "lon_lat (E N),2 1", "geometry (lon lat),POINT (2 1)"})
    void aRemarkThatLeavesTheOrderAsItIsPasses(String name, String cell) {
        assertThat(read("a.csv", "id," + name + "\na," + cell + "\n").items()).containsExactly("default/a 1.0 2.0 ");
    }

    @Test
    void manyKeysBeforeAGroupDoNotHideIt() {
        String keys = IntStream.range(0, 3000)
                .mapToObj(i -> "`k" + i + "`:{`id`:1,`m" + i % 2 + "`:0}")
                .collect(Collectors.joining(","));
        String file = "{`index`:{" + keys + "},`r`:[%s{`stations`:[{`id`:`a`,`lat`:1,`lon`:2}]}]}";
        assertThat(read("a.json", file.formatted("{`stations`:[{`id`:`b`}]},")).bad)
                .hasSize(1);
        assertThat(read("a.json", file.formatted("")).bad).isEmpty();
    }

    @Test
    void aGroupComesBeforeTheCollectionAfterIt() {
        Reading reading = read(
                "a.json",
                "{`r`:[{`stations`:[{`id`:`a`,`lat`:1,`lon`:2}]},"
                        + "{`type`:`FeatureCollection`,`features`:[{`id`:`b`,`lat`:1,`lon`:2}]}]}");
        assertThat(reading.rows).extracting(Row::id).containsExactly("a", "b");
    }

    @Test
    void aGroupInAnotherCrsStopsTheImport() {
        assertThatThrownBy(() -> read("a.json", "{`r`:[{`crs`:`EPSG:4267`,`stations`:[{`id`:`a`,`lat`:1,`lon`:2}]}]}"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining(Crs.FOREIGN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",{`id`:`b`,`lat`:3,`lon`:4}"})
    void aCollectionInAListIsNoBadRow(String more) {
        Reading reading = read(
                "a.json",
                "{`layers`:[{`type`:`FeatureCollection`,`features`:[{`type`:`Feature`,`id`:`a`,"
                        + "`geometry`:{`type`:`Point`,`coordinates`:[2,1]}}]}" + more + "]}");
        assertThat(reading.rows).hasSize(more.isEmpty() ? 1 : 2);
        assertThat(reading.bad).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{`regions`:[%1$s,%2$s]}", "{`regions`:[%2$s,%1$s]}"})
    void aGroupWhoseItemsAllLackAPositionIsReported(String file) {
        Reading reading = read(
                "a.json", file.formatted("{`stations`:[{`id`:`a`,`lat`:1,`lon`:2}]}", "{`stations`:[{`id`:`b`}]}"));
        assertThat(reading.rows).extracting(Row::id).containsExactly("a");
        assertThat(reading.bad).hasSize(1);
    }

    @Test
    void theListsOfABadItemAreNotItems() {
        Reading reading = read(
                "a.json", "{`bikes`:[{`id`:`a`,`history`:[{`id`:`h`,`lat`:1,`lon`:2}]},{`id`:`b`,`lat`:3,`lon`:4}]}");
        assertThat(reading.rows).extracting(Row::id).containsExactly("b");
        assertThat(reading.bad).hasSize(1);
    }

    @Test
    void aDamagedGzipMemberIsNotTheEnd() throws IOException {
        byte[] first = gzip("id,lat,lon\na,1,2\n");
        byte[] whole = Bytes.concat(first, gzip("b,3,4\n"));
        assertThat(Reading.of("a.csv.gz", whole, ReadOptions.DEFAULTS).rows).hasSize(2);

        byte[] zeroed = whole.clone();
        Arrays.fill(zeroed, first.length, first.length + 4, (byte) 0);
        for (byte[] damaged : List.of(zeroed, Arrays.copyOf(whole, first.length + 5))) {
            assertThatThrownBy(() -> Reading.of("a.csv.gz", damaged, ReadOptions.DEFAULTS))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("gzip");
        }
    }

    @Test
    void aJsonDocumentThatIsCutShortFailsAsAFileDoes() throws IOException {
        byte[] whole = gzip(IntStream.range(0, 50_000)
                .mapToObj(i -> "{\"id\":" + i + ",\"lat\":1,\"lon\":2}")
                .collect(Collectors.joining(",\n", "[", "]")));
        assertThatThrownBy(
                        () -> Reading.of("a.geojson.gz", Arrays.copyOf(whole, whole.length / 2), ReadOptions.DEFAULTS))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("line ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{`id`:`a`,`geometry`:{`type`:`Point`," + ED50 + ",`coordinates`:[2,1]}}",
                "{`id`:`a`,`geometry`:{`type`:`GeometryCollection`," + ED50
                        + ",`geometries`:[{`type`:`Point`,`coordinates`:[2,1]}]}}",
                "{`status`:`ok`,`data`:{" + ED50 + ",`features`:[{`id`:`a`,`lat`:1,`lon`:2}]}}",
                "{`status`:`ok`,`data`:{`features`:[{`id`:`a`,`lat`:1,`lon`:2}],`crs`:`EPSG:4230`}}",
                "{`crs`:`EPSG:4230`,`features`:[{`id`:`a`,`lat`:1,`lon`:2}]}"
            })
    void anotherDatumStopsTheImportWhereverItIsNamed(String text) {
        assertThatThrownBy(() -> read("a.geojson", text))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("WGS 84");
        assertThat(read("a.geojson", text.replace("4230", "4326")).items()).containsExactly("default/a 1.0 2.0 ");
    }

    @Test
    void onlyAFeaturesPropertiesTakeThePlaceOfItsOwnMembers() {
        assertThat(read("a.jsonl", """
                        {`id`:`a`,`lat`:1,`lon`:2,`properties`:{`id`:`venue`,`lat`:3,`value`:`x`}}
                        {`id`:`b`,`geometry`:{`type`:`Point`,`coordinates`:[2,1]},`properties`:{`id`:`venue`}}
                        """).items()).containsExactly("default/a 1.0 2.0 x", "default/venue 1.0 2.0 ");
    }

    @Test
    void anotherDatumBeforeAWrappedListStopsTheImportBeforeThatIsRead() {
        assertThatThrownBy(() ->
                        read("a.geojson", "{`data`:{`crs`:`EPSG:4230`,`features`:[\n{`id`:`a`,`lat`:1,`lon`:2}]}}"))
                .hasMessageStartingWith("line 1: \"data.crs\"");
    }

    @Test
    void aSecondHeaderInAnotherOrderStopsTheImport() {
        assertThatThrownBy(() -> read("a.csv", "id,lat,lon\na,1,2\nid,lon,lat\nb,4,3\n"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("line 3 is another header");
        assertThat(read("a.csv", "id,lat,lon\na,1,2\nID,Lat,Lon\nb,3,4\n").items())
                .containsExactly("default/a 1.0 2.0 ", "default/b 3.0 4.0 ");
    }

    @Test
    void soDoesOneThatOnlyChangesOtherColumns() {
        assertThatThrownBy(() -> read("a.csv", "id,lat,lon,price,age\na,1,2,5,70\nid,lat,lon,age,price\nb,3,4,70,5\n"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("line 3 is another header");
        assertThat(read("a.csv", "id,lat,lon,age\na,1,2,5\nID,Lat,Lon, Age\nb,3,4,6\n")
                        .items())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,lon\na,1,2\nname,longitude,latitude\n",
                "id,lat_lon\na,`1,2`\nid,lon_lat\n",
                "id,lat,lon (E)\na,1,2\nid,lat,lon (W)\n",
                "id,lat,lon\na,1,2\nid,lat (rad),lon (rad)\n"
            })
    void soDoesOneThatChangesTheOrderOrUnitOfThePosition(String text) {
        assertThatThrownBy(() -> read("a.csv", text)).hasMessageContaining("line 3 is another header");
    }

    @Test
    void butNotTheSameOneBehindAByteOrderMark() {
        String file = "\uFEFFname,id,lat,lon\nx,%s,1,2\n";
        assertThat(read("a.csv", file.formatted("a") + file.formatted("b")).items())
                .hasSize(2);
    }

    @Test
    void soDoesOneWhoseColumnsAreNamedByOptions() {
        Map<Field, String> chosen = Map.of(Field.ID, "stop", Field.LAT, "up", Field.LON, "across", Field.VALUE, "name");
        ReadOptions options = new ReadOptions(null, UTF_8, null, chosen, false, false);
        Function<String, Reading> joined = second -> Reading.of(
                "a.csv", ("stop,up,across,name\na,1,2,Al\n" + second + "\nb,3,4,Bea\n").getBytes(UTF_8), options);

        for (String second : List.of("stop,across,up,name", "stop,up,across,phone")) {
            assertThatThrownBy(() -> joined.apply(second)).hasMessageContaining("line 3 is another header");
        }
        assertThat(joined.apply("Stop,Up,Across,Name").items()).hasSize(2);
    }

    @Test
    void radiansAreNotTakenForDegrees() {
        assertThatThrownBy(() -> read("a.csv", "id,Latitude (rad),Longitude [radians]\na,0.9,0.2\n"))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining("radians");
    }

    @Test
    void aCellWithAnotherDatumStopsTheImport() {
        assertThatThrownBy(() -> read("a.tsv", "id\tgeom\na\t{`type`:`Point`," + ED50 + ",`coordinates`:[2,1]}\n"))
                .hasMessageContaining("WGS 84");
    }

    @Test
    void aMissingNumberIsNullAtAnyDepth() {
        Reading json = read("a.jsonl", "{`id`:`a`,`lat`:1,`lon`:2,`fields`:{`x`:NaN,`y`:1},`value`:[NaN,-0.0,1e5]}");
        assertThat(json.items()).containsExactly("default/a 1.0 2.0 [null,-0.0,1e5]");
        assertThat(json.rows).extracting(Row::fields).containsExactly(Map.of("y", 1.0));
        assertThat(read("a.tsv", "id\tlat\tlon\tfields\na\t1\t2\t{`x`:NaN,`y`:1}\n").rows)
                .extracting(Row::fields)
                .containsExactly(Map.of("y", 1.0));
        assertThat(read("a.jsonl", "{`id`:`a`,`lat`:1,`lon`:2,`fields`:{`x`:Infinity}}").bad)
                .hasSize(1);
    }

    @Test
    void aFieldsColumnIsFoundAsOtherColumnsAre() {
        Reading reading = Reading.of(
                "a.csv",
                "id, lat, lon, Battery\na, 1, 2, 80\n".getBytes(UTF_8),
                new ReadOptions(null, UTF_8, null, Map.of(), false, false, List.of("battery"), Overrides.NONE));
        assertThat(reading.rows).extracting(Row::fields).containsExactly(Map.of("battery", 80.0));
        assertThat(reading.notes).isEmpty();
    }

    @Test
    void anEncodedIdThatIsNotTextIsABadRow() {
        Reading reading = read("a.csv", "id,lat,lon\n'base64:/w==,1,2\n'base64:/g==,3,4\n");
        assertThat(reading.rows).isEmpty();
        assertThat(reading.bad).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\0=6*7", "a,\0=1+6", " \0\0@x"})
    void noCellHasANulWhichASpreadsheetWouldDrop(String text) {
        for (boolean amidTabs : new boolean[] {false, true}) {
            String cell = Guard.add(text, amidTabs);
            assertThat(cell).matches("'base64:[\\w+/=]+");
            assertThat(Guard.remove(cell)).asString(UTF_8).isEqualTo(text);
        }
    }

    private static Reading read(String name, String text) {
        return Reading.of(name, text.replace('`', '"'));
    }

    private static Reading numbered(String text) {
        return Reading.of("a.csv", text.getBytes(UTF_8), new ReadOptions(null, UTF_8, null, NUMBERED, false, false));
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(text.getBytes(UTF_8));
        }
        return packed.toByteArray();
    }
}
