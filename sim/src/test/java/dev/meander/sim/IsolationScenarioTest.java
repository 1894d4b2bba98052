package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crowd writes to a ground range in trouble, through the same home as one client that writes elsewhere. */
class IsolationScenarioTest {
    private static final Point TROUBLED = new Point(48.85, 2.35);
    private static final Point SOUND = new Point(-33.87, 151.21);
    private static final int TURNS = 1500;

    private final List<Outcome> elsewhere = new ArrayList<>();
    private final List<Runnable> thaws = new ArrayList<>();
    private long longestElsewhere;
    private int savedInTrouble;
    private int requests;
    private int steps;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aSlowRangeCostsOnlyItsOwnWritersAndIsCalledLessOften(long seed) {
        Stage stage = apart(seed);
        List<Machine> slow = holdersOf(stage, TROUBLED);
        slow.forEach(machine -> machine.drive.syncNanos = 1500 * MILLIS);
        crowd(stage, slow);
        assertThat(savedInTrouble).isPositive();
        assertThat(requests).isLessThan(TURNS / 5);
        slow.forEach(machine -> machine.drive.syncNanos = MILLIS);
        recover(stage);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aRangeWithoutAMajorityCostsOnlyItsOwnWritersAndIsSentEachStepOnce(long seed) {
        Stage stage = apart(seed);
        List<Machine> holders = holdersOf(stage, TROUBLED);
        stage.put(bike(0), TROUBLED);
        Machine leader = stage.leader(key(bike(0), TROUBLED));
        List<Machine> dead =
                holders.stream().filter(machine -> machine != leader).toList();
        dead.forEach(machine -> machine.stop(false));
        crowd(stage, holders);
        assertThat(savedInTrouble).isZero();
        assertThat(requests).isLessThan(TURNS / 5);
        assertThat(steps).isLessThanOrEqualTo(100);
        dead.forEach(Machine::start);
        recover(stage);
    }

    /** A patch starts at its old place, so its step may be late already when its new ground first gets it. */
    @Test
    void aRangeWithoutAMajorityIsNotCalledSlowForTheLateStepsThatItIsHanded() {
        Stage stage = apart(1);
        IntStream.range(0, 20).forEach(number -> stage.put(bike(number), number < 10 ? SOUND : TROUBLED));
        holdersOf(stage, TROUBLED).stream().limit(2).forEach(machine -> machine.stop(true));
        long lost = stage.world.now();
        stage.cluster.network.setCensor(
                message -> message.getStepReply().getForwardsCount() > 0 && stage.world.now() < lost + 3400 * MILLIS
                        ? message.toBuilder()
                                .setFailure(Wire.failure(Failure.Code.MISROUTED, "not yet"))
                                .build()
                        : message);
        Details patch = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());
        for (int number = 0; number < 10; number++) {
            stage.client.write(List.of(new Edit(bike(number), TROUBLED, 0, Change.Condition.NONE, patch)), _ -> {});
        }
        stage.world.runFor(5 * SECONDS);

        List<Outcome> refusals = new ArrayList<>();
        IntStream.range(20, 30)
                .forEach(number -> stage.client.write(List.of(Edit.put(bike(number), TROUBLED)), refusals::addAll));
        stage.cluster.await("the refusals", 5, () -> refusals.size() == 10);
        assertThat(refusals).extracting(outcome -> outcome.error().code()).containsOnly(ErrorCode.UNAVAILABLE);
    }

    /** The homes and each ground range get three servers to themselves, with the planner stopped so that they stay. */
    private Stage apart(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("writes.max-pending", "100"));
        stage.cluster.startServers(9);
        List<Machine> machines = stage.cluster.machines;
        stage.place(Key.CONTROL, machines.subList(9, 12));
        stage.world.runFor(200 * MILLIS);
        machines.subList(10, 12).forEach(machine -> thaws.add(machine.pause()));
        stage.split(new Key(Math.max(TROUBLED.cell(), SOUND.cell()), 0));
        for (RangeDescriptor home : stage.cluster.ranges(Span.HOMES)) {
            stage.place(Wire.span(home).start(), machines.subList(0, 3));
        }
        stage.place(key(bike(0), SOUND), machines.subList(3, 6));
        stage.place(key(bike(0), TROUBLED), machines.subList(6, 9));
        stage.world.runFor(3 * SECONDS);
        return stage;
    }

    private static List<Machine> holdersOf(Stage stage, Point place) {
        return stage.cluster.holders(stage.cluster.rangeOf(key(bike(0), place)));
    }

    /** For 15 s, 100 writes a second go to the troubled range and 10 to the sound one. */
    private void crowd(Stage stage, List<Machine> troubled) {
        SimClient crowd = stage.cluster.addClient(options -> options);
        Runnable untap = stage.cluster.network.tap((from, to, message) -> {
            if (message.hasStep() && troubled.stream().anyMatch(machine -> machine.computer == to)) {
                requests++;
                steps += ChangeRecords.of(message.getStep()).size();
            }
        });
        for (int turn = 0; turn < TURNS; turn++) {
            crowd.write(
                    List.of(Edit.put(new Name("fans", "f" + turn), TROUBLED)),
                    outcomes -> savedInTrouble += outcomes.getFirst().saved() ? 1 : 0);
            if (turn % 10 == 0) {
                long began = stage.world.now();
                stage.client.write(List.of(Edit.put(bike(1 + turn), SOUND)), outcomes -> {
                    elsewhere.addAll(outcomes);
                    longestElsewhere = Math.max(longestElsewhere, stage.world.now() - began);
                });
            }
            stage.world.runFor(10 * MILLIS);
        }
        untap.run();
        assertThat(elsewhere).hasSize(TURNS / 10).allMatch(Outcome::saved);
        assertThat(longestElsewhere).isLessThan(50 * MILLIS);
    }

    private void recover(Stage stage) {
        stage.world.runFor(10 * SECONDS);
        stage.put(bike(0), TROUBLED);
        thaws.forEach(Runnable::run);
        stage.finish();
    }
}
