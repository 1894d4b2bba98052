package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Geometries;
import dev.meander.client.Item;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.io.ByteOrderValues;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBWriter;
import org.locationtech.jts.io.WKTReader;

class ShapeFilesTest {
    private static final String WKT = "POLYGON ((2.0 48.0,3.0 48.0,3.0 49.0,2.0 48.0))";
    private static final String RINGS = "[[[2,48],[3,48],[3,49],[2,48]]]";
    private static final List<List<Position>> TRIANGLE =
            List.of(List.of(new Position(48, 2), new Position(48, 3), new Position(49, 3), new Position(48, 2)));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,wkt\nz,`" + WKT + "`\n",
                "id;the_geom\nz;`SRID=4326;polygon((2 48, 3 48, 3 49, 2 48))`\n",
                "WKT\tid\nPOLYGON Z ((2 48 9,3 48 9,3 49 9,2 48 9))\tz\n",
                "id,geometry\nz,`{``type``:``Polygon``,``coordinates``:" + RINGS + "}`\n",
                "{`type`:`Feature`,`id`:`z`,`properties`:null,`geometry`:{`coordinates`:" + RINGS
                        + ",`type`:`Polygon`}}",
                "[{`id`:`z`,`geometry`:`" + WKT + "`}]"
            })
    void aPolygonIsAShapeAtAPointInside(String text) {
        Reading reading = Reading.with("zones", text);

        assertThat(reading.cleanIds()).containsExactly("z");
        Row row = reading.rows.getFirst();
        assertThat(requireNonNull(row.geometry()).toWkt()).isEqualTo(WKT);
        assertThat(row.lat()).isBetween(48.3, 48.4);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "2, false"})
    void wellKnownBinaryIsReadAsPostgisPrintsIt(int order, boolean withSrid) throws ParseException {
        org.locationtech.jts.geom.Geometry polygon = new WKTReader().read(WKT);
        polygon.setSRID(4326);
        WKBWriter writer =
                new WKBWriter(2, order == 1 ? ByteOrderValues.BIG_ENDIAN : ByteOrderValues.LITTLE_ENDIAN, withSrid);
        Reading reading = Reading.with("z.csv", "id,geom\nz," + HexFormat.of().formatHex(writer.write(polygon)) + "\n");

        assertThat(reading.bad).isEmpty();
        assertThat(requireNonNull(reading.rows.getFirst().geometry()).toWkt()).isEqualTo(WKT);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "POLYGON ((2 48,3 49,3 48,2 49,2 48)) | cross",
                "POLYGON ((2 48,3 48,3 49)) | closed",
                "POLYGON ((2 48,3 48,3 49,2 4 | cannot be read",
                "POLYGON EMPTY | empty",
                "SRID=2154;POLYGON ((2 48,3 48,3 49,2 48)) | WGS",
                "POLYGON ((650000 6860000,650100 6860000,650100 6860100,650000 6860000)) | itude"
            })
    void aBadPolygonCostsOnlyItsRowAndSaysWhy(String wkt, String cause) {
        Reading reading = Reading.with("z.csv", "id,wkt\ngood,`" + WKT + "`\nbad,`" + wkt + "`\n");

        assertThat(reading.rows).map(Row::id).containsExactly("good");
        assertThat(reading.bad).singleElement().asString().startsWith("3:").contains(cause);
    }

    @ParameterizedTest
    @EnumSource(Format.class)
    void anExportOfShapesAndPointsComesBackWhole(Format format) throws IOException {
        Geometry one = Geometries.polygon(TRIANGLE);
        List<Item> items = List.of(
                new Item("l", "point", 1, 2, new byte[0], 0),
                new Item("l", "far", -5, 1e-7, "v".getBytes(UTF_8), 0, Map.of("n", 1.0), null, one),
                new Item(
                        "l",
                        "many",
                        48.2,
                        2.9,
                        new byte[0],
                        0,
                        Map.of(),
                        null,
                        Geometries.polygons(List.of(TRIANGLE))));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ItemWriter writer = ItemWriter.of(format, out, ItemWriter.Width.SHAPES);
        items.forEach(writer::write);
        writer.finish();

        Reading reading = Reading.of("items." + format, out.toByteArray(), ReadOptions.DEFAULTS);

        assertThat(reading.rows).map(Row::item).isEqualTo(items);
        assertThat(reading.notes).isEmpty();
    }

    @Test
    void theZonesOfGbfsGetTheirRankAndWhatTheirRulesAgreeOn() {
        String geometry = "`type`:`Feature`,`geometry`:{`type`:`MultiPolygon`,`coordinates`:[" + RINGS + "]}";
        Reading reading = Reading.with(
                "geofencing_zones.json",
                "{`last_updated`:`2026-07-17T13:34:13+02:00`,`ttl`:60,`version`:`3.0`,`data`:{`geofencing_zones`:"
                        + "{`type`:`FeatureCollection`,`features`:[{" + geometry
                        + ",`properties`:{`name`:[{`text`:`Parc`,`language`:`fr`}],`rules`:["
                        + "{`vehicle_type_ids`:[`moped`],`ride_end_allowed`:false,`maximum_speed_kph`:10},"
                        + "{`vehicle_type_ids`:[`bike`],`ride_end_allowed`:false}]}},{" + geometry
                        + ",`properties`:{}}]},`global_rules`:[{`ride_start_allowed`:false,`ride_end_allowed`:false}]}}");

        assertThat(reading.cleanIds()).containsExactly("1", "2");
        assertThat(reading.rows)
                .map(Row::fields)
                .containsExactly(
                        Map.of("rank", 1.0, "ride_end_allowed", false, "some_vehicles", true), Map.of("rank", 2.0));
        assertThat(new String(reading.rows.getFirst().value(), UTF_8)).contains("Parc", "moped");
        assertThat(String.join("\n", reading.notes))
                .contains("maximum_speed_kph", "global_rules")
                .doesNotContain("left out:");
    }
}
