package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AreaIndexTest {
    @ParameterizedTest
    @CsvSource({"48, 2", "90, 0", "-90, 0", "-17, 180", "35.264389682754654, 45", "0, -135"})
    void findsWhatTestingEachAreaDoes(double lat, double lon) {
        SplittableRandom random = new SplittableRandom(1);
        List<Area> areas = new ArrayList<>();
        List<Position> probes = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            double size = Math.pow(10, random.nextDouble(-8, 0));
            List<Position> corners =
                    Stream.generate(() -> near(lat, lon, size, random)).limit(3).toList();
            Position centre = corners.get(0);
            double toRim = Geo.distanceMeters(
                    centre.lat(),
                    centre.lon(),
                    corners.get(i % 2).lat(),
                    corners.get(i % 2).lon());
            areas.add(new Circle(centre.lat(), centre.lon(), i == 0 ? Geo.MAX_DISTANCE_METERS : toRim));
            areas.add(new Polygon(List.of(List.of(corners))));
            probes.addAll(corners);
        }

        for (List<Area> some : List.of(areas, areas.subList(2, 6))) {
            AreaIndex index = new AreaIndex(some, () -> {});
            SpanSet covering = new SpanSet(index.covering());
            for (Position at : probes) {
                int[] holding = IntStream.range(0, some.size())
                        .filter(i -> some.get(i).contains(at.lat(), at.lon()))
                        .toArray();
                assertThat(index.containing(at.lat(), at.lon()).toArray()).isEqualTo(holding);
                assertThat(holding.length == 0 || covering.contains(new Key(Geo.cell(at.lat(), at.lon()), 0)))
                        .isTrue();
            }
        }
    }

    private static Position near(double lat, double lon, double radians, SplittableRandom random) {
        S2Point offset = new S2Point(random.nextDouble(-1, 1), random.nextDouble(-1, 1), random.nextDouble(-1, 1));
        S2LatLng moved = new S2LatLng(Geo.point(lat, lon).add(offset.mul(radians)));
        return new Position(moved.latDegrees(), moved.lngDegrees());
    }
}
