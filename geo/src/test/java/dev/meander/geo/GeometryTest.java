package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeometryTest {
    /** The corners are on borders of cells, on the poles and on the antimeridian, where a server's check could wrongly refuse them. */
    @ParameterizedTest
    @ValueSource(doubles = {1e-7, 1e-3, 45, 90})
    void aCoverHoldsItsOwnRings(double size) {
        for (int lat = -90; lat + size <= 90; lat += 45) {
            for (int lon = -180; lon + size <= 180; lon += 45) {
                if (size > 1 || lat > -90) {
                    check(lat, lon, lat + size, lon + size);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {-90, 0, 60})
    void soDoesThatOfAShapeThatWasCutForAFlatMap(double south) {
        check(south, -180, 90, 180);
        check(south, -180, 70, 180);
    }

    private static void check(double south, double west, double north, double east) {
        Geometry box = Geometry.polygon(List.of(List.of(
                new Position(south, west),
                new Position(south, east),
                new Position(north, east),
                new Position(north, west))));
        assertThat(box.checkedTiling().encode()).isEqualTo(box.tiling().encode());
    }
}
