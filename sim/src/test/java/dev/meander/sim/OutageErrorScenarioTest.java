package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers are told of a range that has stopped. */
class OutageErrorScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final String REASON =
            "reaches no more than half of the servers, so the range needs all its replicas";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRangeWithTwoLiveReplicasSaysThatMostOfTheClusterIsOutOfReach(long seed) {
        Stage stage = new Stage(seed, 5, Map.of());
        List<Machine> ground = stage.cluster.holders(stage.cluster.rangeOf(Key.FIRST));
        Function<Name, List<Machine>> shared = name ->
                stage.cluster.holders(stage.cluster.rangeOf(name.stored().homeKey())).stream()
                        .filter(ground::contains)
                        .toList();
        Name bike = IntStream.range(0, 1000)
                .mapToObj(Stage::bike)
                .filter(name -> shared.apply(name).size() >= 2)
                .findFirst()
                .orElseThrow();
        stage.put(bike, PLACE);
        List<Machine> left = shared.apply(bike).subList(0, 2);
        stage.cluster.machines.stream()
                .filter(machine -> !left.contains(machine))
                .forEach(machine -> machine.stop(false));
        stage.world.runFor(12 * SECONDS);
        stage.client.onFailure(_ -> {});

        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(PLACE, 1)))
                        .error())
                .hasMessageContaining(REASON);
        assertThat(stage.client.readNow(Question.get(bike)).error()).hasMessageContaining(REASON);
        assertThat(stage.client.writeNow(Edit.put(bike, PLACE)).error()).hasMessageContaining(REASON);
    }
}
