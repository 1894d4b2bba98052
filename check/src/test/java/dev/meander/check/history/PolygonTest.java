package dev.meander.check.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolygonTest {
    @ParameterizedTest
    @CsvSource({"0.001, 0.001", "-0.001, -0.001", "1, 1", "-1, -1"})
    void depthIsTheDistanceFromAnEdge(double lat, double degrees) {
        Polygon triangle = new Polygon(
                new Place(5, 180), List.of(List.of(new Place(0, 170), new Place(0, -170), new Place(20, 180))));
        assertThat(triangle.depth(new Place(lat, -179).vector()))
                .isCloseTo(Math.toRadians(degrees) * Place.EARTH_METERS, within(1e-6));
    }

    @ParameterizedTest
    @CsvSource({"52, 13", "-90, 0", "-16, 180"})
    void aRandomOneHoldsTheBandBetweenItsHoleAndItsOutline(double lat, double lon) {
        RandomGenerator random = new SplittableRandom(1);
        Place centre = new Place(lat, lon);
        for (int i = 0; i < 1000; i++) {
            Polygon polygon = Polygon.random(centre, 1000, random);
            double angle = random.nextDouble(2 * Math.PI);
            assertThat(polygon.depth(centre.towards(angle, 50).vector()) > 0)
                    .isEqualTo(polygon.rings().size() == 1);
            assertThat(polygon.depth(centre.towards(angle, 300).vector())).isPositive();
            assertThat(polygon.depth(centre.towards(angle, 1000).vector())).isNegative();
        }
    }
}
