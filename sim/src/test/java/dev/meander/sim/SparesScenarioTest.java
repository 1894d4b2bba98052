package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Search;
import dev.meander.geo.Span;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The items that only a lagging copy still has are many, and the command's memory is small. */
class SparesScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point ROME = new Point(41.9, 12.5);
    private static final int BIKES = 60;

    @Test
    void theyAreTracedAFewAtATimeAndNoneIsLost() {
        Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "20000"));
        List<Machine> machines = stage.cluster.machines;
        IntStream.range(0, BIKES).forEach(number -> stage.put(bike(number), PARIS));
        stage.world.runFor(2 * SECONDS);
        machines.get(1).stop(true);
        IntStream.range(0, BIKES).forEach(number -> stage.put(bike(number), ROME));
        stage.world.runFor(90 * SECONDS);
        List.copyOf(stage.cluster.running()).forEach(machine -> machine.stop(true));
        IntStream.range(0, BIKES)
                .forEach(number -> machines.get(0).drive.damage(Span.of(Stage.key(bike(number), ROME))));
        machines.get(2).wipe();
        machines.forEach(Machine::start);
        List<Integer> traced = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> {
            if (message.getRecovery().hasDeny()) {
                traced.add(message.getRecovery().getDeny().getItemsCount());
            }
        });
        Operator operator = new Operator(stage.cluster);
        operator.passBytes = 16_000;

        assertThat(operator.recover().gone().count()).isZero();

        assertThat(traced).isNotEmpty().allMatch(items -> items <= 10);
        var found = stage.client.client.search(Search.circle(PARIS.lat(), PARIS.lon(), 1));
        stage.cluster.await("the search", 20, found::isDone);
        assertThat(found.join().hits()).hasSize(BIKES);
    }
}
