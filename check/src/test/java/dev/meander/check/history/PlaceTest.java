package dev.meander.check.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlaceTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, 0.00000001, 0.00000001",
        "0, 179.5, 0, -179.5, 1",
        "90, 0, 90, 77, 0",
        "89, 0, 89, 180, 2",
        "0, 0, 45, 90, 90",
        "0, 0, 0, 179.99999999, 179.99999999",
        "10, 20, -10, -160, 180"
    })
    void distanceIsTheArcBetween(double lat1, double lon1, double lat2, double lon2, double degrees) {
        assertThat(new Place(lat1, lon1).metersTo(new Place(lat2, lon2)))
                .isCloseTo(Math.toRadians(degrees) * 6_371_008.8, within(1e-6));
    }
}
