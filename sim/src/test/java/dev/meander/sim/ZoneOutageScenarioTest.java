package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.meander.geo.Key;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A zone is out, and its replicas are not replaced for half an hour. */
class ZoneOutageScenarioTest {
    private static final long DAY = 24 * 3600 * SECONDS;
    private static final int ITEMS = 30;

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "true, -1", "false, -1"})
    void itemsGoInTimeIfServersRestartWhileMostAreOut(boolean leaderStays, int daysWrong) {
        Stage stage = Stage.inZones(1, "aaabc");
        List<Machine> left = stage.cluster.machines.subList(3, 5);
        stage.lead(Key.CONTROL, left.getFirst());
        stage.world.runFor(5 * SECONDS);
        stage.cluster.machines.subList(0, 3).forEach(machine -> machine.stop(true));
        stage.world.runFor(70 * SECONDS);
        for (Machine machine : leaderStays ? left.reversed() : left) {
            machine.computer.jumpWallClock(daysWrong * DAY);
            machine.stop(false);
            machine.start();
            stage.world.runFor(15 * SECONDS);
        }

        for (int number = 0; number < ITEMS; number++) {
            Details details = new Details(null, Map.of(), 20_000, List.of());
            Edit edit = new Edit(bike(number), stage.town.place(), 0, Condition.NONE, details);
            assertThat(stage.client.writeNow(edit).error()).isNull();
        }
        stage.world.runFor(19 * SECONDS);
        assertThat(count(stage)).isEqualTo(ITEMS);
        stage.world.runFor((1 + 5) * SECONDS);
        assertThat(count(stage)).isZero();
    }

    @Test
    void noItemExpiresEarlyIfOneSurvivorIsPausedWithItsClocks() {
        assertThat(leftAfterAPause("aaabc", 1, 8)).isEqualTo(ITEMS);
    }

    /** Most servers report, but their wall clocks disagree. */
    @Test
    void norIfOneOfThreeIsOutAndAnotherIsPaused() {
        assertThat(leftAfterAPause("abc", 1, 8)).isEqualTo(ITEMS);
    }

    @Test
    void norIfTheyArePutAsItWakes() {
        assertThat(leftAfterAPause("aaabc", 1, 1)).isEqualTo(ITEMS);
    }

    @Test
    void norIfAllAre() {
        assertThat(leftAfterAPause("aaabc", 2, 8)).isEqualTo(ITEMS);
    }

    /** Of items that are put after the pause, with ten seconds still to live once the zone is back. */
    private static int leftAfterAPause(String zones, int paused, int secondsAwake) {
        Stage stage = Stage.inZones(1, zones);
        int out = zones.length() - 2;
        stage.populate(1);
        List<Runnable> returns = stage.cluster.machines.subList(0, out).stream()
                .map(Machine::pause)
                .toList();
        stage.world.runFor(10 * SECONDS);
        stage.lead(Key.CONTROL, stage.cluster.machines.getLast());
        List<Runnable> resumes = stage.cluster.machines.subList(out, out + paused).stream()
                .map(machine -> machine.computer.suspend())
                .toList();
        stage.world.runFor(30 * SECONDS);
        resumes.forEach(Runnable::run);
        stage.world.runFor(secondsAwake * SECONDS);
        for (int number = 0; number < ITEMS; number++) {
            Details details = new Details(null, Map.of(), 40_000, List.of());
            Edit edit = new Edit(bike(number), stage.town.place(), 0, Condition.NONE, details);
            assertThat(stage.client.writeNow(edit).error()).isNull();
        }
        returns.forEach(Runnable::run);
        stage.world.runFor(29 * SECONDS);
        return count(stage);
    }

    @Test
    void aDrainGoesOn() {
        Stage stage = Stage.inZones(1, "aabbc");
        stage.populate(ITEMS);
        stage.cluster.machines.subList(0, 2).forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);
        Machine drained = stage.cluster.machines.get(2);
        assertThat(drained.ranges()).isNotEmpty();

        var _ = stage.client.client.drain(drained.toString());

        stage.cluster.await("the drain", 60, () -> drained.ranges().isEmpty());
        drained.stop(true);
        assertThat(count(stage)).isEqualTo(ITEMS);
        stage.populate(ITEMS);
        stage.cluster.machines.subList(0, 2).forEach(Machine::start);
        stage.finish();
    }

    /** Without the third zone, half of the holders would be dead. */
    @ParameterizedTest
    @ValueSource(strings = {"abcabab", "abcabcabc"})
    void butNotSoFarThatTheRestAreNoQuorum(String zones) {
        Iterator<String> zone = Splitter.fixedLength(1).split(zones).iterator();
        Stage stage = new Stage(
                1,
                zones.length(),
                new Settings(Map.of("range.max-items", "20")),
                machine -> machine.setZone(zone.next()));
        stage.populate(10 * ITEMS);
        stage.rest();
        ListMultimap<String, Machine> byZone = Multimaps.index(stage.cluster.machines, Machine::zone);
        List<Machine> drained = byZone.get("c");
        byZone.get("a").forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);

        for (Machine machine : drained) {
            var _ = stage.client.client.drain(machine.toString());
        }
        stage.world.runFor(60 * SECONDS);

        assertThat(count(stage)).isEqualTo(10 * ITEMS);
        stage.populate(ITEMS);
        assertThat(drained).flatMap(Machine::ranges).hasSize(1);
        assertThat(stage.problems()).anyMatch(problem -> problem.contains("no quorum"));
        byZone.get("a").forEach(Machine::start);
        stage.cluster.await(
                "the drain",
                60,
                () -> drained.stream().allMatch(machine -> machine.ranges().isEmpty()));
    }

    private static int count(Stage stage) {
        var result = stage.client.readNow(Question.search(stage.town.whole()));
        assertThat(result.error()).isNull();
        return result.hits().size();
    }
}
