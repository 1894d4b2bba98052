package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as other programs write them. In the samples, {@code `} is a double quote. */
class OrdinaryFilesTest {
    private static final String POINT = "`geometry`:{`type`:`Point`,`coordinates`:[2,1]}";
    private static final String ITEM = "{`id`:`a`,`lat`:1,`lon`:2}";
    private static final Map<Field, String> NUMBERED = Map.of(Field.ID, "1", Field.LAT, "2", Field.LON, "3");

    private static Reading read(String name, String text, Map<Field, String> columns) {
        return Reading.of(
                name, text.replace('`', '"').getBytes(UTF_8), new ReadOptions(null, UTF_8, "l", columns, false, false));
    }

    private static Reading read(String text) {
        return read("a.txt", text, Map.of());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "`lat`, `lon`, `id`\n1, 2, `a`\n",
                "`lat` ; `lon` ; `id`\n1 ; 2 ; `a`\n",
                "lat,lon,id\n1, 2, `a`\n",
                "id,@id,lat,lon\na,a,1,2\n",
                "id,the_geom\na,POINT (2 1)\n",
                "WKT,id\n`SRID=4326;Point Z(2 1 30)`,a\n",
                "id,location,geometry\na,Main St,MULTIPOINT ((2 1))\n",
                "id,lat_lng\na,`(1, 2)`\n",
                "id;Lon/Lat\na;2 1\n",
                "id,geom\na,`{``type``:``Point``,``coordinates``:[2,1]}`\n",
                "id,lat,lon,location\na,1,2,Main St\n",
                "{`_id`:{`$oid`:`a`},`lat`:{`$numberDouble`:`1.0`},`lon`:{`$numberInt`:`2`}}",
                "{`id`:`a`,`location`:{`lng`:2,`lat`:1}}",
                "{`id`:`a`,`loc`:{`type`:`Point`,`coordinates`:[2,1]}}",
                "{`id`:`a`,`properties`:{`@id`:`a`}," + POINT + "}",
                "{`id`:`a`,`properties`:{`id`:null}," + POINT + "}",
                "{`id`:null,`properties`:{`ID`:`a`}," + POINT + "}",
                "{`id`:`a`,`properties`:{`layer`:`-1`}," + POINT + "}",
                "{`id`:`a`,`geometry`:{`coordinates`:[[2,1]],`type`:`MultiPoint`}}",
                "{`id`:`a`,`geometry`:{`type`:`GeometryCollection`,`geometries`:[{`type`:`Point`,`coordinates`:[2,1]}]}}",
                "{`type`:`Feature`,`id`:`a`,`items`:[1,2]," + POINT + "}",
                "id,geom\na,0101000020E61000000000000000000040000000000000F03F\n",
                "id,geom\na,000000000140000000000000003FF0000000000000\n",
                "id,wkb_geometry\na,\\x0101000020e61000000000000000000040000000000000f03f\n",
                "id,geog\na,0104000020E61000000100000001010000000000000000000040000000000000F03F\n",
                "id,`Latitude, Longitude`\na,`1, 2`\n",
                "id,longitude_latitude\na,2 1\n",
                "{`geometryType`:`esriGeometryPoint`,`features`:[{`attributes`:{`ID`:`a`,`x`:7},`geometry`:{`x`:2,`y`:1}}]}",
                "{`id`:`a`,`geometry`:{`x`:2,`y`:1,`spatialReference`:{`wkid`:4326}}}",
                "{`id`:`a`,`geometry`:{`location`:{`lat`:1,`lng`:2}}}",
                "{`features`:[`wifi`],`id`:`a`,`lat`:1,`lon`:2}",
                "{`ttl`:60,`links`:[{`rel`:`next`}],`data`:{`tags`:[1],`stations`:[" + ITEM + "]}}",
                "{`id`:`a`,`lat`:1,`lon`:2,`value`:NaN,`sizes`:[NaN,-Infinity],} // edited",
                "{`value`:[" + ITEM + "]}",
                "{`features`:[]}\n{`results`:[" + ITEM + "]}",
                "\u001e{`id`:`a`,\n" + POINT + "}\n"
            })
    void eachGivesItsOneItem(String text) {
        for (String name : text.startsWith("{") ? new String[] {"a.json", "a.jsonl"} : new String[] {"a.txt"}) {
            Reading reading = read(name, text, Map.of());
            assertThat(reading.bad).isEmpty();
            assertThat(reading.items()).containsExactly("l/a 1.0 2.0 ");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,@id,lat,lon\na,b,1,2\n",
                "id,position\na,`1, 2`\n",
                "id,geom\na,0101000020110F00000000000000000040000000000000F03F\n",
                "id,geom\na,0104000020110F00000100000001010000000000000000000040000000000000F03F\n",
                "id,geom\na,0104000020E61000000200000001010000000000000000000040000000000000F03F\n",
                "id,geom\na,0101000020E61000000000000000000040000000000000F03F00\n",
                "id,wkt\na,SRID=3857;POINT (2 1)\n",
                "id,wkt\na,`MULTIPOINT (2 1, 4 3)`\n",
                "{`id`:NaN,`lat`:1,`lon`:2}",
                "{`id`:`a`,`lat`:Infinity,`lon`:2}",
                "{`id`:{`shop`:1},`lat`:1,`lon`:2}",
                "{`id`:`a`,`geometry`:{`type`:`MultiPoint`,`coordinates`:[[2,1],[4,3]]}}",
                "{`data`:{`stations`:[{`id`:`a`}]}}"
            })
    void whatIsAmbiguousIsABadRow(String text) {
        Reading reading = read(text);
        assertThat(reading.bad).hasSize(1);
        assertThat(reading.rows).isEmpty();
    }

    @Test
    void aStrayQuoteInATsvCellIsText() {
        Reading reading = read("""
                id\tvalue\tlat\tlon
                a\t`Old Mill\t1\t2
                b\t`Sunrise` camp\t3\t4
                c\t`Pipe\t5\t6
                d\tPipe 6`\t7\t8
                e\t`two\r
                ``lines```\t9\t10
                f\t`open\t11\t12""");
        assertThat(reading.bad).isEmpty();
        assertThat(reading.items())
                .containsExactly(
                        "l/a 1.0 2.0 \"Old Mill",
                        "l/b 3.0 4.0 \"Sunrise\" camp",
                        "l/c 5.0 6.0 \"Pipe",
                        "l/d 7.0 8.0 Pipe 6\"",
                        "l/e 9.0 10.0 two\r\n\"lines\"",
                        "l/f 11.0 12.0 \"open");
        assertThat(reading.rows).extracting(Row::line).containsExactly(2L, 3L, 4L, 5L, 6L, 8L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"501\t\t20.5", "x\t\t", "501\tn/a\tn/a", "501\t11"})
    void aBadFirstRowIsNoHeader(String first) {
        Reading reading = read("a.tsv", first + "\na\t1\t2\n", NUMBERED);
        assertThat(reading.bad).singleElement().asString().startsWith("1:");
        assertThat(reading.items()).containsExactly("l/a 1.0 2.0 ");
    }

    @Test
    void withoutAHeaderTheSeparatorIsTheOneThatGivesPositions() {
        assertThat(read("a.txt", "a\t1\t2\tu,v,w,x,y,z\n", NUMBERED).items()).containsExactly("l/a 1.0 2.0 ");
        assertThat(read("k;a;1;2;u,v,w,x,y,z\n").items()).containsExactly("l/a 1.0 2.0 u,v,w,x,y,z");
        Reading headed = read("a.txt", "Title\nNr;Breite;Länge\na;1;2\n", NUMBERED);
        assertThat(headed.bad).isEmpty();
        assertThat(headed.items()).containsExactly("l/a 1.0 2.0 ");
    }

    @Test
    void aLayerColumnThatIsAskedForBeatsTheLayerGiven() {
        assertThat(read("a.csv", "layer,id,lat,lon\nk,a,1,2\n,b,3,4\n", Map.of(Field.LAYER, "layer"))
                        .items())
                .containsExactly("k/a 1.0 2.0 ", "l/b 3.0 4.0 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"OBJECTID", "attributes.OBJECTID"})
    void theAttributesOfAnArcGisFeatureAreColumns(String id) {
        String feature = "{`attributes`:{`OBJECTID`:7,`NAME`:`well`},`geometry`:{`x`:2,`y`:1}}";
        assertThat(Reading.with("a.json", "{`features`:[" + feature + "]}", "--id-column=" + id, "--value-column=NAME")
                        .items())
                .containsExactly("default/7 1.0 2.0 well");
    }

    @Test
    void aPathWithDotsReachesIntoAnObject() {
        Map<Field, String> paths = Map.of(Field.ID, "key.n", Field.LAT, "at.gps.1", Field.LON, "at.gps.0");
        assertThat(read("a.jsonl", "{`key`:{`n`:1.10},`at`:{`x`:[[]],`gps`:[2,1]}}", paths)
                        .items())
                .containsExactly("l/1.10 1.0 2.0 ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"id;Geo point\na;1, 2\n", "{`id`:`a`,`loc`:`1,2`}", "{`id`:`a`,`geometry`:{`coordinates`:[1,2]}}"
            })
    void thePathsThatAMessageAdvisesReadAPair(String text) {
        String message = Reading.with("a", text).bad.getFirst();
        assertThat(Reading.with(
                                "a",
                                text,
                                Reading.advised("--lat-column", message)[0],
                                Reading.advised("--lon-column", message)[0])
                        .items())
                .containsExactly("default/a 1.0 2.0 ");
    }

    @ParameterizedTest
    @CsvSource({
        "3C3F786D6C20,KML",
        "504152311504,Parquet",
        "425A6839314159265359,bzip2",
        "6667620366676201,FlatGeobuf",
        "53514C69746520666F726D6174203300,-preserve_fid",
        "28B52FFD,zstd",
        "1F8B08,gzip",
        "0000270A,shapefile"
    })
    void anotherFormatIsNamed(String start, String format) {
        assertThatThrownBy(() -> Reading.of("a.csv", HexFormat.of().parseHex(start), ReadOptions.DEFAULTS))
                .hasMessageContaining(format);
    }

    @Test
    void aLongWrappedListIsStreamedWithItsLines() {
        Reading reading = read("{`data`:{`bikes`:[\n{`id`:`x`},\n" + (ITEM + ",\n").repeat(10_000) + "7]}}");
        assertThat(reading.rows).hasSize(10_000);
        assertThat(reading.bad).extracting(why -> why.replaceFirst(":.*", "")).containsExactly("2", "10003");
    }

    @Test
    void aBrokenRecordOfASequenceCostsNoOther() {
        Reading reading = read("a.geojsonseq", "\u001e{`id`:\n\u001e{\n`id`:1}\n\u001e" + ITEM + "\n", Map.of());
        assertThat(reading.bad).extracting(why -> why.charAt(0)).containsExactly('1', '2');
        assertThat(reading.rows).extracting(Row::line).containsExactly(4L);
    }
}
