package dev.meander.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Position;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In the samples, {@code `} is a double quote. */
class GeoJsonTest {
    private static final String POLYGON = "`Polygon`,`coordinates`:[[[2,48],[3,48],[3,49],[2,48]]]";
    private static final String LINE = "`LineString`,`coordinates`:[[2,48],[3,48]]";

    /** {@code CRS} stands for that member, and {@code SHAPE} for the geometry's. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{CRS,`type`:`FeatureCollection`,`features`:[{`type`:`Feature`,`id`:1,`geometry`:{SHAPE}}]}",
                "{`type`:`FeatureCollection`,`features`:[{`type`:`Feature`,`id`:1,`geometry`:{SHAPE}}],CRS}",
                "{`type`:`FeatureCollection`,`features`:[{`type`:`Feature`,`id`:1,CRS,`geometry`:{SHAPE}}]}",
                "{`type`:`FeatureCollection`,`features`:[{`type`:`Feature`,`id`:1,`properties`:{`crs`:`KGX`},`geometry`:{SHAPE,CRS}}]}"
            })
    void anotherSystemIsRefusedAtAnyDepth(String body) {
        check(body, POLYGON, GeoJson::polygon);
        check(body, POLYGON, GeoJson::fences);
        check(body, LINE, GeoJson::route);
    }

    private static void check(String body, String shape, Consumer<byte[]> reader) {
        String text = body.replace("SHAPE", "`type`:" + shape);
        reader.accept(bytes(text.replace("CRS", "`crs`:null")));
        String named = text.replace("CRS", "`crs`:{`type`:`name`,`properties`:{`name`:`EPSG:4326`}}");
        reader.accept(bytes(named));
        assertThatThrownBy(() -> reader.accept(bytes(named.replace("4326", "4314"))))
                .hasMessageContaining("other than WGS 84");
    }

    @Test
    void aTrackWithoutGapsIsARoute() {
        String track = "{`type`:`MultiLineString`,`coordinates`:[[[2,48],[3,48,120]]%s]}";
        assertThat(GeoJson.route(bytes(track.replace("%s", ""))))
                .containsExactly(new Position(48, 2), new Position(48, 3));
        assertThat(GeoJson.route(bytes(track.replace("%s", ",[[3,48],[4,48]]"))))
                .map(Position::lon)
                .containsExactly(2.0, 3.0, 4.0);
        assertThatThrownBy(() -> GeoJson.route(bytes(track.replace("%s", ",[[5,48],[6,48]]"))))
                .hasMessageContaining("gaps");
    }

    @Test
    void aPolygonFenceHasNoRadius() {
        String fence =
                "{`type`:`FeatureCollection`,`features`:[{`type`:`Feature`,`id`:1,`properties`:{`radius_m`:SIZE},"
                        + "`geometry`:{`type`:" + POLYGON + "}}]}";
        for (String none : new String[] {"null", "0", "``"}) {
            assertThat(GeoJson.fences(bytes(fence.replace("SIZE", none))).numericIds())
                    .containsExactly("1");
        }
        for (String size : new String[] {"30", "-30", "`30`"}) {
            assertThatThrownBy(() -> GeoJson.fences(bytes(fence.replace("SIZE", size))))
                    .hasMessageContaining("feature 1: only a Point has a radius_m");
        }
    }

    private static byte[] bytes(String sample) {
        return sample.replace('`', '"').getBytes(UTF_8);
    }
}
