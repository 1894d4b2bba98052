package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ItemReaderTest {
    private static final String CLEAN = "layer,id,lat,lon,value\nbikes,007,52.5,13.25,Zürich\nshops,b,-33.5,-70.0,\n";
    private static final List<String> ITEMS = List.of("bikes/007 52.5 13.25 Zürich", "shops/b -33.5 -70.0 ");

    @ParameterizedTest
    @ValueSource(
            strings = {
                CLEAN,
                "\uFEFF" + CLEAN,
                "Stations, March\n\n,,,,\n" + CLEAN + ",,,,\n\n",
                "sep=;\r\nlayer;id;lat;lon;value\r\nbikes;007;52,5;13,25;Zürich\r\nshops;b;-33,5;-70;",
                "layer\tid\tlat\tlon\tvalue\rbikes\t007\t52.5\t13.25\tZürich\rshops\tb\t-33.5\t-70\t\r",
                "LNG,Note,Latitude (deg), ID ,Value,Layer\n13.25,x,52.5,007,Zürich,bikes\n-70,y,-33.5,b,,shops\n",
                "layer, id, lat, lon, value\nbikes, 007, 52.5, 13.25, \"Zürich\"\nshops, b, -33.5, -70, \n",
                "layer,id,y,x,value,,\nbikes,007,\"52,5\",1.325E1,Zürich,,\nshops,b,33.5° S,−70\n",
                "layer,id,lat,lon,value\nbikes,007,52.5,13.25,Zürich\nlayer,id,lat,lon,value\nshops,b,-33.5,-70,\n",
                "bikes,007,52.5,13.25,Zürich\nshops,b,-33.5,-70.0,\n",
                """
                {"layer":"bikes","id":"007","lat":52.5,"lon":13.25,"value":"Zürich"}
                {"Longitude":"-70","Latitude":-33.5,"id":"b","layer":"shops","value":null,"tags":[1]}""",
                """
                {"features":[
                 {"properties":{"layer":"bikes","id":"007","value":"Zürich","lat":1},"id":"other",
                  "geometry":{"coordinates":[13.25,52.5,30],"type":"Point"},"type":"Feature"},
                 {"type":"Feature","id":"b","geometry":{"type":"Point","coordinates":[-70,-33.5]},
                  "properties":{"layer":"shops"}}],"type":"FeatureCollection"}"""
            })
    void filesAsPeopleSaveThemGiveTheSameItems(String text) {
        Reading reading = Reading.of("places.txt", text);
        assertThat(reading.bad).isEmpty();
        assertThat(reading.items()).isEqualTo(ITEMS);
    }

    @Test
    void aCleanFileNeedsNoNotes() {
        assertThat(Reading.of("a.csv", CLEAN).notes).isEmpty();
    }

    @Test
    void otherEncodingsAreReadOrNamedButNeverGarbled() {
        assertThat(Reading.of("a.csv", ("\uFEFF" + CLEAN).getBytes(UTF_16LE), ReadOptions.DEFAULTS)
                        .items())
                .isEqualTo(ITEMS);
        Reading wrong = Reading.of("a.csv", CLEAN.getBytes(ISO_8859_1), ReadOptions.DEFAULTS);
        assertThat(wrong.items()).containsExactly(ITEMS.get(1));
        assertThat(wrong.bad).singleElement().asString().startsWith("2:").contains("--encoding");
        ReadOptions latin = new ReadOptions(null, ISO_8859_1, null, Map.of(), false, false);
        assertThat(Reading.of("a.csv", CLEAN.getBytes(ISO_8859_1), latin).items())
                .isEqualTo(ITEMS);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a,181,0,|latitude must be",
                "a,120,30,|swapped",
                "a,NaN,0,|not a number",
                "a,1d,0,|not a number",
                "a,1e999,0,|latitude must be",
                "a,5E,0,|compass letter",
                "a,,0,|latitude is empty",
                ",1,2,|id must not be empty",
                "a,52,5,13,25,v|6 cells under 4 columns",
                "Total: 2|latitude is empty"
            })
    void aBadRowIsReportedByLineAndCostsNoOther(String row, String cause) {
        Reading reading = Reading.of("a.csv", "Title\nid,lat,lon,value\nx,1,2,\"two\nlines\"\n" + row + "\ny,3,4,\n");
        assertThat(reading.bad).singleElement().asString().startsWith("5:").contains(cause);
        assertThat(reading.rows).extracting(Row::id).containsExactly("x", "y");
    }

    @Test
    void badJsonLinesAreReportedByLine() {
        Reading reading = Reading.of("a.jsonl", """
                {"id":1.10,"lat":1,"lon":2,"value":{"price":1.10}}

                {"id":2,"lat":1,
                {"id":3,"lat":1}
                {"id":4,"geometry":{"type":"LineString","coordinates":[[1,2],[3,4]]}}
                {"id":5,"lat":1,"lon":2,"value":"\\ud800"}
                {"id":6,"lat":true,"lon":2}
                7
                """);
        assertThat(reading.items()).containsExactly("default/1.10 1.0 2.0 {\"price\":1.10}");
        assertThat(reading.bad).extracting(why -> why.charAt(0)).containsExactly('3', '4', '5', '6', '7', '8');
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "a.csv|name,lat,lon~a,1,2|--id-column",
                "a.csv|id,breite,laenge~a,1,2|--lat-column",
                "a.csv|id,lat,latitude,lon~a,1,2,3|both \"lat\" and \"latitude\"",
                "a.csv|id,lat,lon,value~a,1,2,\"open~b,3,4,|line 2",
                "a.csv|~|empty",
                "a.geojson|{\"features\":[~{\"id\":1,|line 2",
                "a.geojson|{\"crs\":{\"properties\":{\"name\":\"EPSG:3857\"}},\"features\":[]}|WGS 84"
            })
    void aFileThatCannotBeReadSaysWhy(String name, String text, String cause) {
        assertThatThrownBy(() -> Reading.of(name, text.replace('~', '\n')))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void flagsChooseColumnsByNameOrNumber() {
        Map<Field, String> names = Map.of(Field.ID, "nr", Field.LAT, "Breite", Field.LON, "Länge");
        assertThat(Reading.of(
                                "a.csv",
                                "Nr;Länge;Breite;Ort\n7;2;1;Bonn\n".getBytes(UTF_8),
                                new ReadOptions(null, UTF_8, "towns", names, true, false))
                        .items())
                .containsExactly("towns/7 1.0 2.0 {\"Ort\":\"Bonn\"}");
        Map<Field, String> numbers = Map.of(Field.ID, "1", Field.VALUE, "2", Field.LAT, "3", Field.LON, "4");
        assertThat(Reading.of(
                                "a.txt",
                                "7\tBonn, DE\t1\t2\n8\t'=x\t3\t4\n".getBytes(UTF_8),
                                new ReadOptions(null, UTF_8, null, numbers, false, true))
                        .items())
                .containsExactly("default/7 1.0 2.0 Bonn, DE", "default/8 3.0 4.0 '=x");
    }
}
