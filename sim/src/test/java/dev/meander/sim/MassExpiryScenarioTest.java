package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.load.SimClient.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MassExpiryScenarioTest {
    private static final int OFFERS = 40_000;

    /** The servers' work has a price, at which they delete about 6,000 items a second. */
    @Test
    void itemsThatFallDueTogetherGoAtTheServersPaceAndCostNoOtherWrite() {
        Stage stage = new Stage(1, 3, Map.of("range.hot-writes", "10000000", "placement.busy-ms", "1000"));
        long due = stage.world.now() + 20 * SECONDS;
        for (int from = 0; from < OFFERS; from += 1000) {
            Details life = new Details(null, Map.of(), (due - stage.world.now()) / MILLIS, List.of());
            stage.client.write(
                    IntStream.range(from, from + 1000)
                            .mapToObj(i -> new Edit(
                                    new Name("offers", "o" + i), stage.town.place(), 0, Change.Condition.NONE, life))
                            .toList(),
                    outcomes -> assertThat(outcomes).allMatch(Outcome::saved));
            stage.world.runFor(200 * MILLIS);
        }
        stage.world.runFor(due - stage.world.now());
        stage.cluster.machines.forEach(machine -> {
            machine.computer.processor.setPrices(20 * MICROS, 20);
            machine.computer.processor.setLogPrice(1000);
        });

        List<MeanderException> errors = new ArrayList<>();
        for (int i = 0; i < 15 * 200; i++) {
            stage.client.write(List.of(Edit.put(bike(i % 500), stage.town.place())), outcomes -> {
                if (!outcomes.getFirst().saved()) {
                    errors.add(outcomes.getFirst().error());
                }
            });
            stage.world.runFor(5 * MILLIS);
        }

        CompletableFuture<Long> left = stage.client.client.count("offers");
        stage.cluster.await("a count", 10, left::isDone);
        assertThat(left.join()).isZero();
        assertThat(errors).isEmpty();
    }
}
