package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More writes than a window holds wait for ground that has stalled. */
class WaitingWritesScenarioTest {
    private static final int CLIENTS = 3;
    private static final int BATCH = 1500;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void thoseWhoseHomeSplitsMeanwhileLeaveNoPlaceTaken(long seed) {
        Stage stage = new Stage(seed, 6, Map.of("range.hot-writes", "10000000"));
        Point place = stage.town.place();
        Key home = bike(0).stored().homeKey();
        Key ground = key(bike(0), place);
        DropScenarios.withoutPlanner(stage);
        stage.place(home, stage.cluster.machines.subList(0, 3));
        Span span = Wire.span(stage.cluster.rangeOf(home));
        List<Name> names = IntStream.iterate(1, number -> number + 1)
                .mapToObj(Stage::bike)
                .filter(name -> span.contains(name.stored().homeKey()))
                .limit(CLIENTS * BATCH)
                .toList();
        stage.place(ground, stage.cluster.machines.subList(3, 6));
        stage.put(bike(0), place);

        Machine follower = stage.cluster.machines.subList(3, 6).stream()
                .filter(machine -> !machine.equals(stage.leader(ground)))
                .findFirst()
                .orElseThrow();
        Runnable thaw = follower.pause();
        List<Outcome> outcomes = new ArrayList<>();
        for (int from = 0; from < names.size(); from += BATCH) {
            List<Edit> batch = names.subList(from, from + BATCH).stream()
                    .map(name -> Edit.put(name, place))
                    .toList();
            stage.cluster.addClient(options -> options).write(batch, outcomes::addAll);
        }
        stage.world.runFor(300 * MILLIS);
        stage.split(home);
        assertThat(outcomes).as("before the stall's end").isEmpty();
        thaw.run();

        stage.cluster.await("every outcome", 11, () -> outcomes.size() == names.size());
        assertThat(outcomes).allMatch(Outcome::saved);
    }
}
