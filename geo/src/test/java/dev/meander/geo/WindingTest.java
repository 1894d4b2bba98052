package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindingTest {
    @ParameterizedTest
    @CsvSource({
        "48, 2, 49, 3, false",
        "-18, 179, -16, -179, false",
        "89.999999, 130, 90, 130.5, false",
        "89.999999, 19.58, 89.99999900001, 19.59, false",
        "10, -180, 20, 180, false",
        "-50, -180, 50, 180, true",
        "-90, -180, 90, 180, true"
    })
    void aBoxThatGoesEastAndThenNorthIsCounterclockwise(
            double south, double west, double north, double east, boolean large) {
        List<Position> ring = List.of(
                new Position(south, west),
                new Position(south, east),
                new Position(north, east),
                new Position(north, west));

        assertThat(Winding.isCounterclockwise(ring)).isTrue();
        assertThat(Winding.isCounterclockwise(Lists.reverse(ring))).isFalse();
        assertThat(Winding.isLarge(ring)).isEqualTo(large);
    }
}
