package dev.meander.transfer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Geometry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBWriter;
import org.locationtech.jts.io.WKTReader;

/** A geometry is read whole, or its row is bad. */
class WholeGeometryTest {
    private static final String RING = "(2 48,3 48,3 49,2 48)";
    private static final String POLYGON = "POLYGON(" + RING + ")";
    private static final String COLLECTION = "GEOMETRYCOLLECTION(" + POLYGON + ",LINESTRING(3 49,4 50))";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                POLYGON + "," + POLYGON + "|after its end",
                POLYGON + "," + RING + ")|after its end",
                "MULTIPOLYGON((" + RING + ")),(" + RING + "))|after its end",
                COLLECTION + "|GeometryCollection",
                "POLYGON((0 50,40 50,40 50.5,20 50.5,0 50.5,0 50))|-segmentize",
                "CURVEPOLYGON(" + RING + ")|ogr2ogr",
                "MULTISURFACE((" + RING + "))|ogr2ogr",
                "LINESTRING(3 49,4 50)|nor a polygon",
                "MULTIPOINT(3 49,4 50)|nor a polygon",
                "POINT(3 49)," + POLYGON + "|nor a polygon"
            })
    void noPartOfACellIsDropped(String cell, String cause) {
        assertBad(cell, cause);
    }

    @Test
    void norOfWellKnownBinary() throws ParseException {
        assertBad(hex(POLYGON) + hex(POLYGON), "after its end");
        assertBad(hex(POLYGON) + "0", "cannot be read");
        assertBad(hex(COLLECTION), "GeometryCollection");
    }

    private static String hex(String wkt) throws ParseException {
        return WKBWriter.toHex(new WKBWriter().write(new WKTReader().read(wkt)));
    }

    private static void assertBad(String cell, String cause) {
        for (String table :
                new String[] {"id,geom\ngood,`%s`\nbad,`%s`\n", "id,lat,lon,geom\ngood,1,2,`%s`\nbad,1,2,`%s`\n"}) {
            Reading reading = Reading.with("z.csv", table.formatted(POLYGON, cell));
            assertThat(reading.rows).map(Row::id).containsExactly("good");
            assertThat(reading.bad).singleElement().asString().startsWith("3:").contains(cause);
        }
    }

    @Test
    void aCollectionOfOneIsItsMember() {
        Reading reading = Reading.with(
                "z.csv", "id,geom\nz,`GEOMETRYCOLLECTION(" + POLYGON + ")`\np,GEOMETRYCOLLECTION(POINT(2 1))\n");
        assertThat(reading.cleanIds()).containsExactly("z", "p");
        assertThat(reading.rows.getFirst().geometry()).isNotNull();
        assertThat(reading.items()).endsWith("default/p 1.0 2.0 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "NULL", "\\N", "POINT EMPTY", "SRID=27700;POINT(530000 180000)", "c(2, 1)"})
    void aPointOrNothingBesideTheCoordinatesIsNoFault(String cell) {
        Reading reading = Reading.with("z.csv", "id,lat,lon,geom\nz,,,`" + POLYGON + "`\np,1,2,`" + cell + "`\n");
        assertThat(reading.cleanIds()).containsExactly("z", "p");
        assertThat(reading.notes).hasSize(cell.length() > 4 ? 1 : 0);
    }

    @Test
    void severalColumnsOfGeometriesMustNotDisagree() {
        Reading reading = Reading.with(
                "z.csv",
                "id,lat,lon,geom,wkt\nz,1,2,POINT(2 1),`" + POLYGON + "`\ny,1,2,`" + POLYGON.replace("49", "50") + "`,`"
                        + POLYGON + "`\n");
        assertThat(reading.rows).singleElement().extracting(Row::geometry).isNotNull();
        assertThat(reading.bad).singleElement().asString().contains("could be the position");
    }

    @Test
    void aGeometryOutranksXAndY() {
        Reading reading = Reading.with("z.csv", "id,x,y,wkt\np,3,7,POINT(2 1)\nz,4,8,`" + POLYGON + "`\n");
        assertThat(reading.items()).startsWith("default/p 1.0 2.0 ");
        assertThat(reading.rows.getLast().lat()).isBetween(48.0, 49.0);
        assertThat(reading.notes).singleElement().asString().contains("\"x\" and \"y\" are left out");
    }

    @Test
    void aNullGeometryLeavesTheCoordinates() {
        assertThat(Reading.with("z.jsonl", "{`id`:`a`,`lat`:1,`lon`:2,`geometry`:null}")
                        .items())
                .containsExactly("default/a 1.0 2.0 ");
    }

    @Test
    void theSystemOfAnOutlineBesideTheCoordinatesCounts() {
        String cell = "{``type``:``Polygon``,``crs``:``EPSG:4314``,``coordinates``:[[[2,48],[3,48],[3,49],[2,48]]]}";
        assertThatThrownBy(() -> Reading.with("z.csv", "id,lat,lon,geom\nz,1,2,`" + cell + "`\n"))
                .hasMessageContaining(Crs.FOREIGN);
    }

    @Test
    void theRingsOfArcGisAreSortedIntoPartsAndHoles() {
        String feature = "{`attributes`:{`OBJECTID`:%d},`geometry`:%s}";
        String rings = String.join(",", square(1, 9), square(20, 21), square(0, 10), square(4, 5));
        Reading reading = Reading.with(
                "wards.json",
                "{`spatialReference`:{`wkid`:4326},`features`:[" + feature.formatted(1, "{`rings`:[" + rings + "]}")
                        + "," + feature.formatted(2, "{`paths`:[[[1,2],[3,4]]]}") + "," + feature.formatted(3, "null")
                        + "]}",
                "--id-column=OBJECTID");

        Geometry shape = requireNonNull(reading.rows.getFirst().geometry());
        assertThat(List.of(0.5, 4.5, 20.5)).allMatch(at -> shape.toPolygon().contains(at, at));
        assertThat(shape.toPolygon().contains(2, 2)).isFalse();
        assertThat(reading.bad)
                .satisfiesExactly(
                        line -> assertThat(line).contains("paths"),
                        none -> assertThat(none).contains("empty"));
    }

    @Test
    void aHoleOfArcGisIsNotFilledAtTheAntimeridian() {
        String over = "[[170,0],[170,10],[-170,10],[-170,0],[170,0]]";
        String feature = "{`attributes`:{`id`:%d},`geometry`:{`rings`:[%s]}}";
        Reading reading = Reading.with(
                "z.json",
                "{`features`:[" + feature.formatted(1, over) + ","
                        + feature.formatted(2, over + ",[[175,2],[178,2],[178,4],[175,2]]") + "]}");

        assertThat(reading.rows).map(Row::id).containsExactly("1");
        assertThat(reading.bad).singleElement().asString().contains("antimeridian");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"GEOMETRYCOLLECTION EMPTY", "010700000000000000", "{'type': 'Point', 'coordinates': [2, 1]}"})
    void whatHoldsNoGroundDoesNotSpoilTheCoordinates(String cell) {
        assertThat(Reading.with("z.csv", "id,lat,lon,geom\np,1,2,`" + cell + "`\n")
                        .items())
                .containsExactly("default/p 1.0 2.0 ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SRID=4979;POINT Z(2 1 3)", "01010000A0731300000000000000000040000000000000F03F0000000000000840"
            })
    void aPointMayNameAnyCodeOfWgs84(String cell) {
        assertThat(Reading.with("z.csv", "id,geom\np," + cell + "\n").items()).containsExactly("default/p 1.0 2.0 ");
    }

    private static String square(int from, int to) {
        return "[[%1$d,%1$d],[%1$d,%2$d],[%2$d,%2$d],[%2$d,%1$d],[%1$d,%1$d]]".formatted(from, to);
    }
}
