package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine is paused with both its clocks stopped, and items with a time to live are put as it wakes. */
class PausedTimeScenarioTest {
    private static final int TTL_SECONDS = 60;

    /** Its peers cannot elect, so it still leads when it wakes, and finds the first puts waiting. */
    @ParameterizedTest
    @CsvSource({"1, aaabc, false", "2, aaabc, true", "3, abc, false", "4, abc, true", "5, aaabc, true", "6, abc, true"})
    void noneExpiresEarlyAfterAnOutage(long seed, String zones, boolean leadsControl) {
        Stage stage = Stage.inZones(seed, zones);
        int out = zones.length() - 2;
        Machine sleeper = stage.cluster.machines.get(out);
        stage.populate(1);
        List<Runnable> returns = stage.cluster.machines.subList(0, out).stream()
                .map(Machine::pause)
                .toList();
        stage.world.runFor(10 * SECONDS);
        stage.lead(Key.CONTROL, leadsControl ? sleeper : stage.cluster.machines.getLast());
        stage.world.runFor(5 * SECONDS);
        stage.lead(bike(1).stored().homeKey(), sleeper);

        Runnable wake = sleeper.computer.suspend();
        stage.world.runFor(30 * SECONDS);
        wake.run();

        assertNoneGoesEarly(stage, () -> returns.forEach(Runnable::run));
    }

    /** The third has run on, and is in reach. The wall clocks of the two are set right one after the other. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void norIfTwoOfThreeWerePaused(int controlLeader) {
        // It turns on which server reports first.
        int early = IntStream.range(0, 24)
                .map(run -> goneEarlyAfterTwoWerePaused(run, controlLeader, 1500 + run % 4 * 500))
                .sum();
        assertThat(early).as("gone early").isZero();
    }

    /** The control range has run on, so it hears of the stale time from one server after another. */
    @Test
    void norIfThreeOfFiveWerePaused() {
        int early = 0;
        for (long seed = 0; seed < 12; seed++) {
            Stage stage = new Stage(seed, 5, Map.of());
            stage.populate(1);
            stage.place(Key.CONTROL, stage.cluster.machines.subList(2, 5));
            stage.lead(Key.CONTROL, stage.cluster.machines.getLast());
            stage.world.runFor(5 * SECONDS);
            early += goneEarlyAfterAPause(stage, stage.cluster.machines.subList(0, 3), 1500 + seed % 4 * 500);
        }
        assertThat(early).as("gone early").isZero();
    }

    /**
     * While two wall clocks of four are right, the survey also sends the time that the fourth has kept. The servers'
     * time may be ahead for a moment only, so the items live for less than the pause.
     */
    @Test
    void norIfThreeOfFourWerePaused() {
        int early = IntStream.range(0, 24)
                .map(PausedTimeScenarioTest::goneEarlyAfterThreeOfFourWerePaused)
                .sum();
        assertThat(early).as("gone early").isZero();
    }

    private static int goneEarlyAfterThreeOfFourWerePaused(int seed) {
        Stage stage = new Stage(seed, 4, Map.of());
        stage.populate(1);
        List<Machine> sleepers = new ArrayList<>(stage.cluster.machines);
        stage.place(Key.CONTROL, sleepers.subList(1, 4));
        stage.lead(Key.CONTROL, sleepers.getLast());
        stage.world.runFor(5 * SECONDS);
        sleepers.remove(seed % 4);
        List<Runnable> wakes =
                sleepers.stream().map(machine -> machine.computer.suspend()).toList();
        stage.world.runFor(20 * SECONDS);
        wakes.forEach(Runnable::run);
        for (Machine sleeper : sleepers) {
            stage.world.after(
                    (1000 + seed % 3 * 500 + 700L * sleepers.indexOf(sleeper)) * MILLIS,
                    () -> sleeper.computer.jumpWallClock(20 * SECONDS));
        }

        Details details = new Details(null, Map.of(), 12_000L, List.of());
        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 1; i <= 40; i++) {
            Edit put = new Edit(bike(i), stage.town.place(), 0, Condition.NONE, details);
            stage.client.write(List.of(put), outcomes::addAll);
            stage.world.runFor(100 * MILLIS);
        }
        stage.world.runFor(7 * SECONDS);

        int saved = (int) outcomes.stream().filter(Outcome::saved).count();
        assertThat(saved).isPositive();
        return Math.max(0, 1 + saved - ids(stage).size());
    }

    /** The others' processes are down for the whole pause, and so many of their machines reboot. */
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "3, 2", "5, 0", "5, 2"})
    void norIfAllOthersRestartAsItWakes(int servers, int booted) {
        int early = IntStream.range(0, 4)
                .map(seed -> goneEarlyAfterAllOthersRestart(seed, servers, booted, 5, 40, 25))
                .sum();
        assertThat(early).as("gone early").isZero();
    }

    /** The paused machine's saved time is by then so uncertain that the pause fits in. */
    @Test
    void norIfThePauseIsShortAndAllOthersRebootInAnOlderCluster() {
        int early = IntStream.range(0, 4)
                .map(seed -> goneEarlyAfterAllOthersRestart(seed, 3, 2, 250, 9, 23))
                .sum();
        assertThat(early).as("gone early").isZero();
    }

    private static int goneEarlyAfterAllOthersRestart(
            int seed, int servers, int booted, int ageSeconds, int pauseSeconds, int ttlSeconds) {
        Stage stage = new Stage(seed, servers, Map.of());
        List<Machine> all = stage.cluster.machines;
        Machine sleeper = all.getFirst();
        stage.populate(1);
        stage.place(Key.CONTROL, all.subList(0, 3));
        stage.place(bike(1).stored().homeKey(), all.subList(0, 3));
        stage.lead(Key.CONTROL, all.get(seed % 2));
        stage.lead(bike(1).stored().homeKey(), sleeper);
        stage.world.runFor(ageSeconds * SECONDS);
        List<Machine> others = all.subList(1, servers);
        others.forEach(machine -> machine.stop(others.indexOf(machine) < booted));
        stage.world.runFor(seed < 2 ? 0 : 6 * SECONDS);
        Runnable wake = sleeper.computer.suspend();
        stage.world.runFor(pauseSeconds * SECONDS);
        wake.run();
        others.forEach(Machine::start);

        stage.client.onFailure(_ -> {});
        Details details = new Details(null, Map.of(), ttlSeconds * 1000L, List.of());
        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 1; i <= 120; i++) {
            Edit put = new Edit(bike(i), stage.town.place(), 0, Condition.NONE, details);
            stage.client.write(List.of(put), outcomes::addAll);
            stage.world.runFor(100 * MILLIS);
        }
        stage.world.runFor(10 * SECONDS);

        int saved = (int) outcomes.stream().filter(Outcome::saved).count();
        assertThat(saved).isPositive();
        return Math.max(0, 1 + saved - ids(stage).size());
    }

    /** The leader of the control range is one of the two, and the third's reports are lost. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void twoThatWerePausedDoNotSettleTheTimeBeforeTheThirdCanReport(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        List<Machine> machines = stage.cluster.machines;
        stage.lead(Key.CONTROL, machines.getFirst());
        stage.world.runFor(10 * SECONDS);
        List<Runnable> wakes = machines.subList(0, 2).stream()
                .map(machine -> machine.computer.suspend())
                .toList();
        stage.world.runFor(10 * SECONDS);
        long third = machines.getLast().host().self().getId();
        stage.cluster.network.setCensor(
                message -> message.getControl().getReport().getServer().getId() == third
                        ? message.getDefaultInstanceForType()
                        : message);
        wakes.forEach(Runnable::run);
        stage.world.runFor(SECONDS);
        List<Long> told = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> {
            if (message.getControlReply().hasReport()) {
                told.add(message.getControlReply().getReport().getTime().getEarliestMs());
            }
        });

        stage.world.runFor(1500 * MILLIS);
        assertThat(told).containsOnly(0L);
        stage.world.runFor(3 * SECONDS);
        assertThat(told.getLast()).isPositive();
    }

    /** The two learn of their pause only after the puts. */
    @Test
    void norIfTheThirdReturnsLater() {
        for (long seed = 0; seed < 12; seed++) {
            Stage stage = new Stage(seed, 3, Map.of());
            List<Machine> sleepers = stage.cluster.machines.subList(0, 2);
            stage.populate(1);
            stage.lead(Key.CONTROL, sleepers.getFirst());
            Runnable back = stage.cluster.machines.getLast().pause();
            stage.world.runFor(10 * SECONDS);
            List<Runnable> wakes =
                    sleepers.stream().map(machine -> machine.computer.suspend()).toList();
            stage.world.runFor(20 * SECONDS);
            wakes.forEach(Runnable::run);
            stage.world.runFor(5 * SECONDS + seed * 83 * MILLIS);
            assertThat(stage.client.writeNow(put(stage, 1)).error()).isNull();
            back.run();

            stage.world.runFor((TTL_SECONDS - 2) * SECONDS);
            assertThat(ids(stage)).as("seed %d", seed).contains(bike(1).id());
            stage.world.runFor(10 * SECONDS);
            assertThat(ids(stage)).as("seed %d", seed).doesNotContain(bike(1).id());
        }
    }

    private static int goneEarlyAfterTwoWerePaused(long seed, int controlLeader, long ms) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.populate(1);
        stage.lead(Key.CONTROL, stage.cluster.machines.get(controlLeader));
        return goneEarlyAfterAPause(stage, stage.cluster.machines.subList(0, 2), ms);
    }

    private static int goneEarlyAfterAPause(Stage stage, List<Machine> sleepers, long ms) {
        List<Runnable> wakes =
                sleepers.stream().map(machine -> machine.computer.suspend()).toList();
        stage.world.runFor(10 * SECONDS);
        wakes.forEach(Runnable::run);
        for (Machine sleeper : sleepers) {
            stage.world.after(
                    (ms + 1500L * sleepers.indexOf(sleeper)) * MILLIS,
                    () -> sleeper.computer.jumpWallClock(10 * SECONDS));
        }

        stage.world.runFor(SECONDS);
        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 1; i <= 30; i++) {
            stage.client.write(List.of(put(stage, i)), outcomes::addAll);
            stage.world.runFor(100 * MILLIS);
        }
        stage.world.runFor((TTL_SECONDS - 4) * SECONDS);

        int saved = (int) outcomes.stream().filter(Outcome::saved).count();
        return Math.max(0, 1 + saved - ids(stage).size());
    }

    /** It still leads, and the put reaches it before any message of its peer. That may be refused for want of the time. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void norIfItHearsFromItsClientFirst(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        Machine sleeper = stage.cluster.machines.get(1);
        Runnable back = stage.cluster.machines.getFirst().pause();
        stage.world.runFor(10 * SECONDS);
        stage.lead(bike(1).stored().homeKey(), sleeper);
        stage.put(bike(1), stage.town.place());

        Runnable wake = sleeper.computer.suspend();
        Runnable heal = stage.cluster.network.cut(
                List.of(stage.cluster.machines.getLast().computer), List.of(sleeper.computer));
        stage.world.runFor(30 * SECONDS);
        wake.run();
        List<Outcome> outcomes = new ArrayList<>();
        stage.client.write(List.of(put(stage, 1)), outcomes::addAll);
        stage.world.runFor(300 * MILLIS);
        heal.run();
        stage.world.runFor(5 * SECONDS);
        back.run();

        stage.world.runFor((TTL_SECONDS - 8) * SECONDS);
        assertThat(ids(stage)).containsExactly(bike(1).id());
        stage.world.runFor(15 * SECONDS);
        MeanderException error = outcomes.getFirst().error();
        assertThat(ids(stage)).hasSize(error == null ? 0 : 1);
        assertThat(error == null || error.code() == ErrorCode.UNAVAILABLE).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void norIfItsReportsGetNoAnswer(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        Machine sleeper = stage.cluster.machines.get(1);
        stage.populate(1);
        stage.lead(Key.CONTROL, stage.cluster.machines.getLast());
        stage.world.runFor(5 * SECONDS);
        long node = sleeper.host().self().getId();
        stage.cluster.network.setCensor(
                message -> message.getControlReply().getReport().getServer().getId() == node
                        ? message.toBuilder().setCall(0).build()
                        : message);

        Runnable wake = sleeper.computer.suspend();
        stage.world.runFor(30 * SECONDS);
        wake.run();
        stage.world.runFor(3 * SECONDS);
        stage.lead(bike(1).stored().homeKey(), sleeper);

        assertNoneGoesEarly(stage, () -> stage.cluster.network.setCensor(message -> message));
    }

    /** Puts for 4 s, some of which may be refused. Once the cluster is whole none must be, and all must go in time. */
    private static void assertNoneGoesEarly(Stage stage, Runnable heal) {
        stage.client.onFailure(_ -> {});
        long began = stage.world.now();
        List<Integer> saved = new ArrayList<>();
        IntStream.rangeClosed(1, 80).forEach(number -> {
            stage.client.write(List.of(put(stage, number)), outcomes -> {
                if (outcomes.getFirst().error() == null) {
                    saved.add(number);
                }
            });
            stage.world.runFor(50 * MILLIS);
        });
        stage.world.runFor(5 * SECONDS);
        heal.run();
        stage.world.runFor(5 * SECONDS);
        assertThat(stage.client.writeNow(put(stage, 0)).error()).isNull();

        // The simulated clocks' rates are off by up to 2.5%.
        stage.world.runFor(began + (TTL_SECONDS - 2) * SECONDS - stage.world.now());
        assertThat(ids(stage))
                .contains(bike(0).id())
                .containsAll(saved.stream().map(number -> bike(number).id()).toList());
        stage.world.runFor(25 * SECONDS);
        assertThat(ids(stage)).isEmpty();
    }

    private static Edit put(Stage stage, int number) {
        Details details = new Details(null, Map.of(), 1000L * TTL_SECONDS, List.of());
        return new Edit(bike(number), stage.town.place(), 0, Condition.NONE, details);
    }

    private static List<String> ids(Stage stage) {
        var result = stage.client.readNow(Question.search(stage.town.whole()));
        assertThat(result.error()).isNull();
        return result.hits().stream().map(hit -> hit.item().id()).toList();
    }
}
