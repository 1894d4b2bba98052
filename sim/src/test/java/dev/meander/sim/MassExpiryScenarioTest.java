package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.load.SimClient.Edit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void onSlowDisksExpiryKeepsUpWithTheWrites(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("range.hot-writes", "10000000", "placement.busy-ms", "1000"));
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 250 * MILLIS);
        Details life = new Details(null, Map.of(), 3000, List.of());
        Map<String, Long> savedAt = new HashMap<>();
        for (int second = 0; second < 35; second++) {
            for (int i = 0; i < 2000 && second < 25; i++) {
                String id = second + "-" + i;
                Edit edit = new Edit(new Name("offers", id), stage.town.place(), 0, Change.Condition.NONE, life);
                stage.client.write(List.of(edit), outcomes -> {
                    if (outcomes.getFirst().saved()) {
                        savedAt.put(id, stage.world.now());
                    }
                });
                stage.world.runFor(500 * MICROS);
            }
            stage.world.runFor(second < 25 ? 0 : SECONDS);
            long overdue = stage.world.now() - (3 + 5) * SECONDS;
            var found = stage.client.client.search(
                    Search.circle(48.85, 2.35, 50_000).layers("offers"));
            stage.cluster.await("a search", 10, found::isDone);
            assertThat(found.join().items().stream()
                            .filter(item -> savedAt.getOrDefault(item.id(), overdue) < overdue)
                            .count())
                    .as("items over 5 s late after %d s", second)
                    .isZero();
        }
        assertThat(savedAt.size()).as("writes saved, of 50,000").isGreaterThan(25_000);
    }
}
