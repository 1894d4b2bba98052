package dev.meander.transfer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Polygon;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GbfsZonesTest {
    private static final String COUNTERCLOCKWISE = "[[2,48],[3,48],[3,49],[2,49],[2,48]]";
    private static final String CLOCKWISE = "[[2,48],[2,49],[3,49],[3,48],[2,48]]";
    private static final String BAN = "`rules`:[{`ride_allowed`:false}]";

    @Test
    void aCounterclockwiseBanOfVersion2IsAmbiguous() {
        assertThatThrownBy(() -> read(zone(COUNTERCLOCKWISE, BAN))).hasMessageContaining("--counterclockwise outside");
        assertThat(read(zone(COUNTERCLOCKWISE, BAN.replace("ride", "ride_end"))).cleanIds())
                .containsExactly("1");
        assertThat(read(zone(COUNTERCLOCKWISE, BAN.replace("false", "true"))).notes)
                .anyMatch(note -> note.contains("counterclockwise"));
    }

    @ParameterizedTest
    @CsvSource({"true, outside, false", "true, inside, true", "false, outside, true"})
    void anOptionSettlesIt(boolean counterclockwise, String side, boolean holdsInside) {
        Reading reading =
                read(zone(counterclockwise ? COUNTERCLOCKWISE : CLOCKWISE, BAN), "--counterclockwise=" + side);
        assertThat(reading.bad).isEmpty();
        Polygon ban = requireNonNull(reading.rows.getFirst().geometry()).toPolygon();
        assertThat(ban.contains(48.5, 2.5)).isEqualTo(holdsInside);
        assertThat(ban.contains(50, 2.5)).isEqualTo(!holdsInside);
        assertThat(ban.contains(-48.5, -177.5)).isEqualTo(!holdsInside);
    }

    @Test
    void aRuleForSomeVehiclesSaysSo() {
        String mopeds = "{`vehicle_type_id`:[`moped`],`ride_allowed`:false}";
        Reading reading = read(zone(CLOCKWISE, "`rules`:[" + mopeds + "]") + ","
                + zone(CLOCKWISE, "`rules`:[" + mopeds + ",{`ride_allowed`:false}]"));
        assertThat(reading.rows).map(row -> row.fields().get("some_vehicles")).containsExactly(true, null);
        assertThat(reading.notes).anyMatch(note -> note.contains("vehicle types"));
    }

    @Test
    void aZoneExpiresAtItsEnd() {
        Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
        Reading reading = read(String.join(
                ",",
                zone(CLOCKWISE, "`end`:1593878400"),
                zone(CLOCKWISE, "`start`:`2020-01-01T00:00:00+01:00`,`end`:`" + tomorrow + "`"),
                zone(CLOCKWISE, "`start`:" + tomorrow.getEpochSecond()),
                zone(CLOCKWISE, "`end`:`soon`")));
        assertThat(reading.rows.get(0).ttl()).isEqualTo(Duration.ofMillis(1));
        assertThat(reading.rows.get(1).ttl()).isBetween(Duration.ofHours(23), Duration.ofHours(24));
        assertThat(reading.rows).map(row -> row.fields().get("start")).containsExactly(null, null, (double)
                tomorrow.getEpochSecond());
        assertThat(reading.bad).singleElement().asString().contains("soon");
    }

    @Test
    void aZoneThatIsTooLargeKeepsItsRank() {
        Reading reading = read(zone("[" + "[2,48],".repeat(100_000) + "[2,48]]", BAN) + "," + zone(CLOCKWISE, BAN));
        assertThat(reading.rows).map(Row::id).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"`geofencing_zones`:{`type`:`FeatureCollection`,`features`:[]}", "`bikes`:[]", "`stations`:[]"})
    void anEmptyFeedHasNoItems(String data) {
        assertThat(Reading.with("feed.json", "{`last_updated`:1760000000,`ttl`:60,`data`:{" + data + "}}")
                        .cleanIds())
                .isEmpty();
    }

    private static String zone(String ring, String properties) {
        return "{`type`:`Feature`,`geometry`:{`type`:`MultiPolygon`,`coordinates`:[[" + ring + "]]},`properties`:{"
                + properties + "}}";
    }

    private static Reading read(String zones, String... options) {
        return Reading.with(
                "geofencing_zones.json",
                "{`data`:{`geofencing_zones`:{`type`:`FeatureCollection`,`features`:[" + zones + "]}}}",
                options);
    }
}
