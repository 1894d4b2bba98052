package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import org.junit.jupiter.api.Test;

class GeoTest {
    private final Places places = new Places(1);

    @Test
    void sineAndCosineMatchTheJdk() {
        for (int i = 0; i < 200_000; i++) {
            double degrees = places.random.nextDouble(-180, 180);
            assertEquals(StrictMath.sin(Math.toRadians(degrees)), Degrees.sin(degrees), 6e-16);
            assertEquals(StrictMath.cos(Math.toRadians(degrees)), Degrees.cos(degrees), 6e-16);
        }
    }

    @Test
    void distanceIsWithinATenthOfAMicrometreOfS2FromZeroToTheAntipode() {
        for (int i = 0; i < 300_000; i++) {
            Position a = places.any();
            Position b = places.away(a, places.meters());
            double meters = Geo.distanceMeters(a.lat(), a.lon(), b.lat(), b.lon());
            assertEquals(Places.point(a).angle(Places.point(b)) * Geo.EARTH_RADIUS_METERS, meters, 1e-7);
            assertEquals(meters, Geo.distanceMeters(b.lat(), b.lon(), a.lat(), a.lon()));
            assertEquals(meters, new Circle(a.lat(), a.lon(), 0).distanceMeters(b.lat(), b.lon()));
        }
    }

    @Test
    void everySpellingOfAPlaceIsThatPlace() {
        for (int i = 0; i < 10_000; i++) {
            Position at = places.any();
            assertEquals(0.0, Geo.distanceMeters(at.lat(), at.lon(), at.lat(), at.lon()));
            assertEquals(0.0, Geo.distanceMeters(at.lat(), 180, at.lat(), -180));
            assertEquals(Geo.cell(at.lat(), 180), Geo.cell(at.lat(), -180));
            assertEquals(Geo.cell(at.lat(), 0.0), Geo.cell(at.lat(), -0.0));
            for (int pole : new int[] {90, -90}) {
                assertEquals(0.0, Geo.distanceMeters(pole, 17, pole, at.lon()));
                assertEquals(Geo.cell(pole, 17), Geo.cell(pole, at.lon()));
            }
        }
    }

    @Test
    void cellIsTheS2LeafOrOnItsEdge() {
        for (int i = 0; i < 100_000; i++) {
            Position at = places.any();
            S2CellId leaf = Cells.leaf(Geo.cell(at.lat(), at.lon()));
            assertEquals(
                    0, new S2Cell(leaf).getDistance(Places.point(at)).toAngle().radians(), 2e-15);
        }
    }

    /** Cells are stored on disk, so they may never change. */
    @Test
    void cellsAreFixed() {
        assertThat(Cells.leaf(Geo.cell(0, 0)).toToken()).isEqualTo("1000000000000001");
        assertThat(Cells.leaf(Geo.cell(51.5074, -0.1278)).parent(10).toToken()).isEqualTo("487605");
    }

    @Test
    void refusalsNameTheirCause() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Geo.checkPosition(0, Math.nextUp(180.0)))
                .withMessageContaining("longitude");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Geo.checkRadius(Double.POSITIVE_INFINITY))
                .withMessageContaining("radius");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Box(2, 0, 1, 0))
                .withMessageContaining("south");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Box(0, 0, 1, Double.NaN))
                .withMessageContaining("east");
    }
}
