package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that have been cut off still think that their ranges have no majority, as the planner hands them leads again. */
class ZoneReturnScenarioTest {
    private static final int ITEMS = 300;

    private final List<Outcome> outcomes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {17, 32})
    void noWriteIsRefusedAsAZoneReturns(int seed) {
        Stage stage = new Stage(seed, 6, Map.of("range.max-items", "40"));
        stage.populate(ITEMS);
        stage.rest();
        if (seed % 2 == 0) {
            stage.cluster.machines.forEach(machine -> {
                machine.computer.processor.setPrices(300 * MICROS, 8);
                machine.drive.syncNanos = 10 * MILLIS;
            });
        }
        String zone = stage.cluster.machines.get(seed % 3).zone();
        List<Computer> inside = stage.cluster.machines.stream()
                .filter(machine -> machine.zone().equals(zone))
                .map(machine -> machine.computer)
                .toList();
        List<Computer> outside = stage.cluster.computers().stream()
                .filter(computer -> !inside.contains(computer))
                .toList();

        write(stage, 50, 20 * MILLIS);
        Runnable heal = stage.cluster.network.separate(inside, outside);
        write(stage, 750, 20 * MILLIS);
        heal.run();
        write(stage, 1000, 5 * MILLIS);
        stage.world.runFor(11 * SECONDS);

        assertThat(outcomes).hasSize(1800);
        assertThat(outcomes.stream().filter(outcome -> !outcome.saved())).isEmpty();
    }

    /** Links come back one by one. This home has those to its own replicas, and none yet to the ground's other two. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aHomeDoesNotTakeItsOwnReplicasWordForALostMajority(boolean withoutControl, boolean ledTheGround) {
        Stage stage = new Stage(1, 9, Map.of());
        Edit edit = Edit.put(bike(0), stage.town.place());
        Key home = bike(0).stored().homeKey();
        Key ground = Stage.key(bike(0), requireNonNull(edit.place()));
        List<Machine> all = stage.cluster.machines;
        Machine returning = all.getFirst();
        stage.rest();
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.place(Key.CONTROL, all.subList(6, 9));
        stage.place(home, all.subList(0, 3));
        stage.place(ground, List.of(returning, all.get(4), all.get(5)));
        stage.lead(home, returning);
        stage.lead(ground, ledTheGround ? returning : all.get(4));
        if (withoutControl) {
            stage.cluster.network.setCensor(message -> message.hasControl() ? Message.getDefaultInstance() : message);
        }
        Runnable heal = stage.cluster.network.separate(
                List.of(returning.computer), List.of(all.get(4).computer, all.get(5).computer));
        stage.world.runFor(10 * SECONDS);

        assertThat(stage.client.writeNow(edit).error()).isNull();
        assertThat(stage.leader(home)).isSameAs(returning);
        stage.cluster.network.setCensor(message -> message);
        heal.run();
        stage.finish();
    }

    /** A zone's return keeps the other servers busy, so that they seem down for a moment. Several writes of a home share a reply. */
    @ParameterizedTest
    @ValueSource(ints = {1, 50})
    void aClientDoesNotTakeOneReplicasWordWhileTheOthersHaveOnlyJustFallenSilent(int writes) {
        Stage stage = new Stage(1, 3, Map.of());
        List<Computer> all =
                stage.cluster.machines.stream().map(machine -> machine.computer).toList();
        List<Computer> clients = stage.cluster.computers().stream()
                .filter(computer -> !all.contains(computer))
                .toList();
        Runnable heal = stage.cluster.network.separate(all.subList(0, 1), all.subList(1, 3));
        stage.world.runFor(10 * SECONDS);
        stage.populate(10);
        Question search = Question.search(stage.town.whole());
        assertThat(stage.client.readNow(search).hits()).hasSize(10);

        stage.world.after(2 * SECONDS, stage.cluster.network.separate(clients, all.subList(1, 3)));
        var _ = stage.client.client.search(Search.circle(48.85, 2.35, 100));
        stage.world.runFor(SECONDS);

        List<Outcome> outcomes = new ArrayList<>();
        stage.client.write(
                IntStream.range(0, writes)
                        .mapToObj(number -> Edit.put(bike(number), stage.town.place()))
                        .toList(),
                outcomes::addAll);
        stage.cluster.await("the outcomes", 11, () -> outcomes.size() == writes);

        assertThat(outcomes).extracting(Outcome::error).containsOnlyNulls();
        heal.run();
        stage.finish();
    }

    private void write(Stage stage, int writes, long gapNanos) {
        for (int i = 0; i < writes; i++) {
            Edit edit = Edit.put(bike(stage.world.random().nextInt(ITEMS)), stage.town.place());
            stage.client.write(List.of(edit), outcomes::addAll);
            stage.world.runFor(gapNanos);
        }
    }
}
