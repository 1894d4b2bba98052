package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A timeout that is shorter than a failover ends calls early, and must not change the reason that they are given. */
class ShortTimeoutScenarioTest {
    @ParameterizedTest
    @CsvSource({"1,3,false,1000", "2,3,true,20", "3,5,false,20", "4,5,true,1000", "5,6,true,20", "6,6,false,5"})
    void writesThatLackAMajorityAreNotCalledOverloaded(long seed, int servers, boolean paused, int items) {
        Stage stage = new Stage(seed, servers, Map.of());
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(700)));
        var place = stage.town.place();
        assertThat(hasty.writeNow(Edit.put(bike(0), place)).error()).isNull();
        for (Machine machine : stage.cluster
                .holders(stage.cluster.rangeOf(key(bike(0), place)))
                .subList(0, 2)) {
            if (paused) {
                var _ = machine.pause();
            } else {
                machine.stop(false);
            }
        }

        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            hasty.write(List.of(Edit.put(bike(i % items), place)), outcomes::addAll);
            stage.world.runFor(5 * MILLIS);
        }
        stage.world.runFor(2 * SECONDS);

        assertThat(outcomes.stream().map(outcome -> outcome.error().code()).distinct())
                .contains(ErrorCode.UNAVAILABLE)
                .doesNotContain(ErrorCode.OVERLOADED);
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 200, 700, 1500, 10_000})
    void writesOfOneItemAreRefusedLongAfterItsGroundHasLostItsMajority(long timeoutMillis) {
        Stage stage = new Stage(3, 5, Map.of());
        SimClient client = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(timeoutMillis)));
        Point place = stage.town.place();
        assertThat(client.writeNow(Edit.put(bike(0), place)).error()).isNull();
        List<Machine> lost = stage.cluster
                .holders(stage.cluster.rangeOf(key(bike(0), place)))
                .subList(0, 2);
        assertThat(stage.cluster.holders(stage.cluster.rangeOf(bike(0).stored().homeKey())))
                .doesNotContainAnyElementsOf(lost);
        lost.forEach(machine -> machine.stop(false));
        stage.world.runFor(6 * SECONDS);

        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            client.write(List.of(Edit.put(bike(0), place)), outcomes::addAll);
            stage.world.runFor(5 * MILLIS);
        }
        stage.cluster.await("the writes", 11, () -> client.running() == 0);

        List<ErrorCode> codes = outcomes.stream()
                .map(outcome -> outcome.error().code())
                .distinct()
                .toList();
        assertThat(codes).containsExactly(ErrorCode.UNAVAILABLE);
    }

    /** The client has been idle, and takes the paused servers for alive. Each load also has rows that need neither. */
    @ParameterizedTest
    @CsvSource({"false, 100", "false, 300", "false, 10000", "true, 300", "true, 10000"})
    void soAreThoseOfALoad(boolean home, long timeoutMillis) {
        Stage stage = new Stage(1, 6, Map.of());
        stage.split(new Key(2L << Key.FACE_SHIFT, 0));
        DropScenarios.withoutPlanner(stage);
        List<Machine> machines = stage.cluster.machines;
        stage.cluster
                .ranges(Span.ALL)
                .forEach(range -> stage.place(Wire.span(range).start(), machines.subList(0, 3)));
        Key needed = home ? bike(1).stored().homeKey() : key(bike(1), new Point(1, 2));
        stage.place(needed, machines.subList(3, 6));
        stage.lead(needed, machines.getLast());
        SimClient client = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(timeoutMillis)));
        assertThat(client.writeNow(Edit.put(bike(1), new Point(1, 2))).error()).isNull();
        machines.subList(4, 6).forEach(Machine::pause);
        stage.world.runFor(12 * SECONDS);

        for (int round = 0; round < 10; round++) {
            var load = DropScenarios.begin(
                    client,
                    each -> each.load(IntStream.range(2, 40)
                            .mapToObj(i -> Write.put("bikes", "b" + i, i % 2 == 0 ? 1 : 48.85, 2, new byte[0]))
                            .toList()));
            stage.cluster.await("the load", 11, load::isDone);
            assertThat(load.join())
                    .extracting(
                            outcome -> outcome.saved() ? null : outcome.error().code())
                    .containsOnly(null, ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void aWriteToSoundGroundDoesNotShareTheRefusalOfTheOneBeforeIt() {
        Stage stage = new Stage(3, 6, Map.of("merge.after-ms", "600000"));
        Point down = new Point(48.85, 2.35);
        Point sound = new Point(-30, -60);
        stage.split(key(bike(0), down).isBefore(key(bike(0), sound)) ? key(bike(0), sound) : key(bike(0), down));
        stage.rest();
        List<Machine> machines = stage.cluster.machines;
        stage.place(key(bike(0), down), machines.subList(0, 3));
        stage.place(key(bike(0), sound), machines.subList(3, 6));
        stage.place(bike(0).stored().homeKey(), machines.subList(3, 6));
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(900)));
        assertThat(hasty.writeNow(Edit.put(bike(0), sound)).error()).isNull();
        machines.subList(0, 2).forEach(machine -> machine.stop(false));
        stage.world.runFor(6 * SECONDS);

        List<Outcome> outcomes = new ArrayList<>();
        hasty.write(List.of(Edit.put(bike(0), down)), outcomes::addAll);
        hasty.write(List.of(Edit.put(bike(0), sound)), outcomes::addAll);
        stage.world.runFor(SECONDS);

        assertThat(outcomes).extracting(Outcome::saved).containsExactly(false, true);
    }

    @Test
    void aGetThatWaitsForAWriteOfItsItemNamesTheRangeThatHasYetToTakeIt() {
        Stage stage = new Stage(1, 3, Map.of());
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(400)));
        Point place = stage.town.place();
        assertThat(hasty.writeNow(Edit.put(bike(0), place)).error()).isNull();
        Machine groundLeader = stage.cluster.machines.getFirst();
        stage.lead(key(bike(0), place), groundLeader);
        stage.lead(bike(0).stored().homeKey(), stage.cluster.machines.getLast());
        stage.put(bike(0), place);

        var _ = groundLeader.pause();
        stage.client.write(List.of(Edit.put(bike(0), place)), _ -> {});
        stage.world.runFor(50 * MILLIS);

        assertThat(hasty.readNow(Question.get(bike(0))).error())
                .hasMessage(
                        "the time ran out while ground range %d had yet to take the latest write of bikes/b0",
                        stage.cluster.rangeOf(key(bike(0), place)).getId());
    }
}
