package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Answer;
import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short path may search the circle around a polygon, which must not bring in the servers of any other range. */
class LocalPolygonScenarioTest {
    private static final List<List<Position>> SLIVER =
            List.of(List.of(new Position(48.85, 2.35), new Position(48.85, 2.36), new Position(48.8502, 2.355)));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRangeThatOnlyTheCircleMeetsIsNeitherAskedNorWitnessed(long seed) {
        Polygon polygon = new Polygon(List.of(SLIVER));
        Key inside = polygon.covering().getFirst().start();
        Key beyond = polygon.covering().getLast().end();
        assertThat(beyond)
                .isLessThan(polygon.quickCovering(_ -> Span.GROUND).getLast().end());
        Stage stage = new Stage(seed, 6, Map.of("merge.after-ms", "600000"));
        List<Machine> machines = stage.cluster.machines;
        stage.put(bike(0), new Point(48.8501, 2.355));
        stage.split(beyond);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? message.getDefaultInstanceForType() : message);
        stage.leadNothingBesideThePlanner();
        stage.place(inside, machines.subList(0, 3));
        stage.place(beyond, List.of(machines.get(0), machines.get(4), machines.get(5)));
        stage.rest();

        Set<String> contacted = new HashSet<>();
        for (int i = 0; i < 100; i++) {
            Answer answer = stage.await(stage.client.client.search(Search.polygon(SLIVER)));
            assertThat(answer.size()).isOne();
            // The first ones may go by an old map.
            contacted.addAll(i < 20 ? List.of() : answer.explain().servers());
            stage.world.runFor(50 * MILLIS);
        }

        assertThat(contacted)
                .containsExactlyInAnyOrderElementsOf(machines.subList(0, 3).stream()
                        .map(machine -> machine.host().self().getName())
                        .toList());
    }
}
