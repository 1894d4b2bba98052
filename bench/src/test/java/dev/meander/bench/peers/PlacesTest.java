package dev.meander.bench.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.bench.peers.Contender.Ask;
import dev.meander.bench.peers.Contender.Spot;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlacesTest {
    private final Places places = new Places(50_000, true);
    private final Position centre = places.world.centres().getFirst();
    private final List<Spot> inside = LongStream.range(0, 50_000)
            .mapToObj(places::spot)
            .filter(spot -> meters(spot) <= 100)
            .sorted(Comparator.comparingDouble(this::meters))
            .toList();

    @Test
    void aCircleMustBeWholeWithNothingTwice() {
        Ask ask = new Ask(Places.MAIN, centre, 100, 0, 0);
        List<Spot> repeated = new ArrayList<>(inside);
        repeated.add(inside.getFirst());
        assertThat(places.judge(ask, inside, 0)).isEmpty();
        assertThat(places.judge(ask, inside.subList(1, inside.size()), 0)).isPresent();
        assertThat(places.judge(ask, repeated, 0)).isPresent();
        assertThat(places.judge(new Ask(Places.MAIN, centre, 90, 0, 0), inside, 2))
                .isPresent();
    }

    @Test
    void theNearestMustBeTheNearestAndNoMore() {
        Ask ask = new Ask(Places.MAIN, centre, 100, 20, 0);
        assertThat(places.judge(ask, inside.subList(0, 20), 0)).isEmpty();
        assertThat(places.judge(ask, inside.subList(1, 21), 0)).isPresent();
        assertThat(places.judge(ask, inside.subList(0, 19), 0)).isPresent();
        assertThat(places.judge(ask, inside.subList(0, 21), 0)).isPresent();
    }

    @Test
    void valuesAreCheckedToo() {
        List<Spot> bare = inside.stream()
                .map(spot -> new Spot(spot.id(), spot.lat(), spot.lon()))
                .toList();
        assertThat(places.judge(new Ask(Places.MAIN, centre, 100, 0, 0), bare, 0))
                .hasValueSatisfying(problem -> assertThat(problem).contains("wrong value"));
    }

    private double meters(Spot spot) {
        return Geo.distanceMeters(centre.lat(), centre.lon(), spot.lat(), spot.lon());
    }
}
