package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Details.Patch;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.Vouches;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryScenarioTest {
    private static final long DAY = 24 * 3600 * SECONDS;

    /** The most that a home's time may be ahead of its log, and so what a reboot of most voters loses beside the outage. */
    private static final long UNLOGGED = 10 * SECONDS;

    private static final Key HOME = bike(0).stored().homeKey();
    private static final Question EXPORT = Question.export(List.of());

    /** The wrong clocks are those of the item's home's leader, of the control range's leader, and of the client. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, -1", "3, 1", "4, -1"})
    void aMinorityOfWrongClocksMakesItNeitherEarlyNorLate(long seed, int direction) {
        Stage stage = new Stage(seed, 5, Map.of());
        write(stage, 0, null, 12);
        write(stage, 1, null, 12);
        Stream.of(
                        stage.leader(bike(0).stored().homeKey()).computer,
                        stage.leader(Key.CONTROL).computer,
                        stage.client.computer)
                .distinct()
                .forEach(computer -> computer.jumpWallClock(direction * DAY));
        stage.world.runFor(2 * SECONDS);
        write(stage, 1, null, 10);
        assertThat(items(stage))
                .hasSize(2)
                .allSatisfy(
                        item -> assertThat(item.timeLeft()).isBetween(Duration.ofSeconds(9), Duration.ofSeconds(11)));

        stage.world.runFor(9 * SECONDS);
        assertThat(items(stage)).hasSize(2);
        stage.world.runFor(5 * SECONDS);
        assertThat(items(stage)).isEmpty();
        stage.finish();
    }

    /** Each machine has the rate of its monotonic clock, and then that of its wall clock. The first leads, or they take turns. */
    @ParameterizedTest
    @CsvSource({
        "1.045 1 1.045 1 1 1, false",
        "1.05 1 1.05 1 1.05 1, true",
        "1.05 1.05 1.05 1.05 1 1, false",
        "1.01 1.01 1.01 1.01 1 1.01, true",
        "1.02 1.02 1.04 1.04 1.03 1, true"
    })
    void oneClockThatIsNotFastKeepsItFromGoingEarly(String rates, boolean restarts) {
        Stage stage = withRates(rates);
        long due = stage.world.now() + 600 * SECONDS;
        write(stage, 0, null, 600);
        for (int turn = 0; restarts && stage.world.now() < due - 200 * SECONDS; turn++) {
            stage.cluster.machines.forEach(machine -> machine.stop(false));
            stage.world.runFor((turn % 2 == 0 ? 90 : 3) * SECONDS);
            stage.cluster.machines.forEach(Machine::start);
            stage.rest();
            stage.lead(HOME, stage.cluster.machines.get(turn % 3));
        }
        stage.world.runFor(due - 20 * SECONDS - stage.world.now());
        assertThat(stage.client.readNow(EXPORT).hits().getFirst().item().timeLeft())
                .isBetween(Duration.ofSeconds(19), Duration.ofSeconds(22));
        assertGoes(stage, 0, due);
    }

    /** To the servers, the first of these is two fast machines beside a right one. */
    @ParameterizedTest
    @ValueSource(strings = {"0.955 0.955 1 1 1 1", "1 0 1 1 1 1"})
    void aSlowClockMakesItLateByNoMoreThanRatesMayDiffer(String rates) {
        Stage stage = withRates(rates);
        long due = stage.world.now() + 200 * SECONDS;
        write(stage, 0, null, 200);
        while (stage.world.now() < due - SECONDS) {
            write(stage, 1, null, 200);
            stage.world.runFor(300 * MILLIS);
        }
        assertGoes(stage, 0, due, 10 * SECONDS);
    }

    /** The second machine runs throughout. Where its clocks gain, the first's wall clock shows that, unless it has leapt. */
    @ParameterizedTest
    @CsvSource({"1, 3, 0, 0", "1, 0, 0, 0", "1.045, 3, 0, 0", "1.045, 3, 1, 3", "1, 3, 1, 11"})
    void aRebootBesideAStoppedServerLosesNoTime(String rate, long apart, long leapDays, long lost) {
        Stage stage = withRates("1 1 " + rate + " " + rate + " 1 1");
        Machine rebooted = stage.cluster.machines.getFirst();
        Machine stopped = stage.cluster.machines.getLast();
        long due = stage.world.now() + 260 * SECONDS;
        write(stage, 0, null, 260);
        stopped.stop(false);
        stage.world.runFor(apart * SECONDS);
        rebooted.stop(true);
        rebooted.computer.jumpWallClock(leapDays * DAY);
        stage.world.runFor(200 * SECONDS);
        rebooted.start();
        Vouches.giveIfAsked(stage.cluster, rebooted);
        stage.world.runFor(8 * SECONDS);
        long dueOfNew = stage.world.now() + 20 * SECONDS;
        write(stage, 1, null, 20);
        stopped.start();

        assertGoes(stage, 1, dueOfNew);
        assertGoes(stage, 0, due, lost * SECONDS);
    }

    /** The other two had stood still, and took the write without it. */
    @Test
    void aClockThatMissedAWriteDoesNotTellTheTimeAlone() {
        Stage stage = withRates("1 1 1 1 1 1");
        List<Machine> sleepers = stage.cluster.machines.subList(0, 2);
        Machine awake = stage.cluster.machines.getLast();
        write(stage, 0, null, 600);
        Runnable heal = stage.cluster.network.separate(List.of(awake.computer), stage.cluster.computers());
        List<Runnable> wakes =
                sleepers.stream().map(machine -> machine.computer.suspend()).toList();
        stage.world.runFor(50 * SECONDS);
        wakes.forEach(Runnable::run);
        stage.world.runFor(3 * SECONDS);
        long due = stage.world.now() + 80 * SECONDS;
        write(stage, 0, null, 80);
        sleepers.forEach(machine -> machine.stop(true));
        heal.run();
        sleepers.getFirst().start();
        Vouches.giveIfAsked(stage.cluster, sleepers.getFirst());

        assertGoes(stage, 0, due, UNLOGGED);
    }

    private static Stage withRates(String rates) {
        Stage stage = new Stage(1, 3, Map.of());
        Iterator<Double> each =
                Splitter.on(' ').splitToStream(rates).map(Double::valueOf).iterator();
        stage.cluster.machines.forEach(machine -> machine.computer.setClockRates(each.next(), each.next()));
        stage.lead(HOME, stage.cluster.machines.getFirst());
        return stage;
    }

    /** As under one bad time server. Later the cluster restarts, and then the clocks are set right. */
    @ParameterizedTest
    @CsvSource({"1, 2, 3600", "2, 3, 3600", "3, 2, 4", "4, 3, 300000000"})
    void aLeapOfMostClocksMakesItNeitherEarlyNorLate(long seed, int wrong, long leapSeconds) {
        Stage stage = new Stage(seed, 3, Map.of());
        long began = stage.world.now();
        write(stage, 0, null, 20);
        write(stage, 1, null, 100);
        List<Machine> leaping = stage.cluster.machines.subList(0, wrong);
        leaping.forEach(machine -> machine.computer.jumpWallClock(leapSeconds * SECONDS));
        assertGoes(stage, 0, began + 20 * SECONDS);

        long later = stage.world.now();
        write(stage, 2, null, 40);
        stage.cluster.machines.forEach(machine -> machine.stop(false));
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        assertGoes(stage, 2, later + 40 * SECONDS);

        leaping.forEach(machine -> machine.computer.jumpWallClock(-leapSeconds * SECONDS));
        assertGoes(stage, 1, began + 100 * SECONDS);
    }

    @Test
    void clocksThatGoBackAndAreSetRightMakeItNeitherEarlyNorLate() {
        Stage stage = new Stage(1, 3, Map.of());
        long began = stage.world.now();
        write(stage, 0, null, 40);
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(-DAY));
        stage.world.runFor(5 * SECONDS);
        long later = stage.world.now();
        write(stage, 1, null, 20);
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(DAY));

        assertGoes(stage, 1, later + 20 * SECONDS);
        assertGoes(stage, 0, began + 40 * SECONDS);
    }

    @Test
    void clocksThatWentBackAndAreSetRightWhileAllMachinesAreOffDeleteNothingEarly() {
        Stage stage = new Stage(1, 3, Map.of());
        long began = stage.world.now();
        write(stage, 0, null, 40);
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(-DAY));
        stage.world.runFor(5 * SECONDS);
        restartAll(stage, () -> stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(DAY)));

        assertGoes(stage, 0, began + 40 * SECONDS, UNLOGGED);
    }

    @Test
    void aLeapThatIsUndoneWhileTheClusterIsDownDoesNotStopTheTime() {
        Stage stage = new Stage(1, 3, Map.of());
        write(stage, 0, null, 20);
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(DAY));
        stage.world.runFor(5 * SECONDS);
        restartAll(stage, () -> stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(-DAY)));
        stage.world.runFor(25 * SECONDS);
        assertThat(items(stage)).isEmpty();
    }

    /** Of the servers, so many lose power, so many restart as processes, and the others run on. */
    @ParameterizedTest
    @CsvSource({"3, 0, 3, 1", "3, 0, 3, -1", "3, 0, 2, 1", "3, 2, 0, 1", "3, 2, 1, 1", "5, 2, 3, -1", "5, 4, 0, 1"})
    void aLeapDuringARestartChangesNothing(int servers, int booted, int restarted, int direction) {
        Stage stage = new Stage(1, servers, Map.of());
        long began = stage.world.now();
        write(stage, 0, null, 60);
        stage.world.runFor(2 * SECONDS);
        List<Machine> down = stage.cluster.machines.subList(0, booted + restarted);
        down.forEach(machine -> machine.stop(down.indexOf(machine) < booted));
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(direction * DAY));
        stage.world.runFor(10 * SECONDS);
        down.forEach(Machine::start);
        stage.rest();

        assertGoes(stage, 0, began + 60 * SECONDS, booted < 2 ? 0 : 10 * SECONDS + UNLOGGED);
    }

    /** One bad time server reaches the machines in turn, so the wall clocks bound the time only loosely at the restart. */
    @ParameterizedTest
    @CsvSource({"4, 2, 86400", "4, 2, -86400", "4, 2, 4", "5, 2, 86400", "3, 1, 86400"})
    void aRestartAmidALeapMakesItNeitherEarlyNorLate(int servers, int first, int seconds) {
        Stage stage = new Stage(1, servers, Map.of());
        List<Machine> all = stage.cluster.machines;
        long began = stage.world.now();
        write(stage, 0, null, 60);
        stage.world.runFor(2 * SECONDS);
        all.subList(0, first).forEach(machine -> machine.computer.jumpWallClock(seconds * SECONDS));
        stage.world.runFor(5 * SECONDS);
        all.forEach(machine -> machine.stop(false));
        // Of an odd number, those that are back at first disagree.
        int back = servers - servers % 2;
        all.subList(0, back).forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);
        all.subList(first, servers).forEach(machine -> machine.computer.jumpWallClock(seconds * SECONDS));
        all.subList(back, servers).forEach(Machine::start);

        assertGoes(stage, 0, began + 60 * SECONDS);
    }

    @ParameterizedTest
    @CsvSource({"5, 86400", "5, 4", "3, 86400", "7, 86400"})
    void aLeapOfMostMachinesThatRebootDeletesNothingEarlyIfOneReturnsLate(int servers, int seconds) {
        Stage stage = new Stage(1, servers, Map.of());
        long began = stage.world.now();
        write(stage, 0, null, 60);
        rebootMostWithALeap(stage, seconds);

        assertGoes(stage, 0, began + 60 * SECONDS, 20 * SECONDS + UNLOGGED);
    }

    /** The others cannot advance the time, so the 20 s in which it was not known may be lost. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void ifThoseLeapBackItIsLateByTheOutageAtMost(int servers) {
        Stage stage = new Stage(1, servers, Map.of());
        long began = stage.world.now();
        write(stage, 0, null, 60);
        rebootMostWithALeap(stage, -86400);

        stage.world.runFor(began + 58 * SECONDS - stage.world.now());
        assertThat(items(stage)).hasSize(1);
        stage.world.runFor(32 * SECONDS);
        assertThat(items(stage)).isEmpty();
    }

    /** The others restart as processes. Until the last is back, as many wall clocks have leapt as have not. */
    private static void rebootMostWithALeap(Stage stage, int seconds) {
        List<Machine> all = stage.cluster.machines;
        List<Machine> booted = all.subList(all.size() / 2, all.size());
        stage.world.runFor(3 * SECONDS);
        all.forEach(machine -> machine.stop(booted.contains(machine)));
        booted.forEach(machine -> machine.computer.jumpWallClock(seconds * SECONDS));
        all.subList(0, all.size() - 1).forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);
        all.getLast().start();
    }

    /** The survivor reboots too, so that only its disk knows the time. */
    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void aRecoveryKeepsTheTimeAfterClocksHaveLeapt(int direction) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(direction * DAY));
        stage.world.runFor(10 * SECONDS);
        long began = stage.world.now();
        write(stage, 0, null, 120);
        stage.world.runFor(2 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.getLast().start();
        stage.cluster.startServers(2);
        stage.cluster.machines.subList(3, 5).forEach(machine -> machine.computer.jumpWallClock(direction * DAY));
        new Operator(stage.cluster).recover();

        assertGoes(stage, 0, began + 120 * SECONDS, stage.world.now() - began);
    }

    /** The home has no copy. The only server that knows the time stands still as the control range is founded. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void soDoesOneWhoseSurvivorIsLateToReport(long seed) {
        Stage stage = new Stage(seed, 4, Map.of());
        List<Machine> all = stage.cluster.machines;
        List<Machine> lost = all.subList(0, 3);
        all.forEach(machine -> machine.computer.jumpWallClock(DAY));
        long due = stage.world.now() + 120 * SECONDS;
        write(stage, 0, null, 120);
        stage.place(Stage.key(bike(0), stage.town.place()), all.subList(1, 4));
        stage.place(HOME, lost);
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        lost.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        pauseOnceTheControlRangeIsLed(stage, all.getLast());
        new Operator(stage.cluster).recover();

        assertGoes(stage, 0, due);
    }

    private static void pauseOnceTheControlRangeIsLed(Stage stage, Machine machine) {
        if (stage.cluster.running().stream().anyMatch(any -> any.host().leadsControl())) {
            stage.world.after(5 * SECONDS, machine.pause());
        } else {
            stage.world.after(MILLIS, () -> pauseOnceTheControlRangeIsLed(stage, machine));
        }
    }

    /** No server can tell this from a cluster that was without power for a day. */
    @Test
    void clocksThatLeapWhileAllMachinesAreOffDeleteNothingEarly() {
        Stage stage = new Stage(1, 3, Map.of());
        write(stage, 0, null, 600);
        restartAll(stage, () -> stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(DAY)));
        stage.world.runFor(10 * SECONDS);
        assertThat(items(stage))
                .singleElement()
                .satisfies(item ->
                        assertThat(item.timeLeft()).isBetween(Duration.ofSeconds(580), Duration.ofSeconds(600)));
    }

    @ParameterizedTest
    @ValueSource(longs = {86400, 150})
    void timePassesWhileOnlyTheProcessesAreDownAlsoAfterTheClocksWereSetBack(long setbackSeconds) {
        Stage stage = new Stage(1, 3, Map.of());
        write(stage, 0, null, 1);
        stage.world.runFor(10 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(-setbackSeconds * SECONDS));
        stage.world.runFor(10 * SECONDS);
        write(stage, 1, null, 100);
        stage.cluster.machines.forEach(machine -> machine.stop(false));
        stage.world.runFor(200 * SECONDS);
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        stage.world.runFor(3 * SECONDS);
        assertThat(items(stage)).isEmpty();
    }

    @Test
    void deadServersThatHoldNothingDoNotStopTheTime() {
        Stage stage = new Stage(1, 7, Map.of("repair.after-ms", "3000", "repair.zone-after-ms", "3000"));
        for (Machine dead : List.copyOf(stage.cluster.machines.subList(3, 7))) {
            dead.stop(true);
            stage.cluster.await(
                    "the repair",
                    120,
                    () -> stage.cluster.ranges(Span.ALL).stream()
                            .noneMatch(range -> stage.cluster.holders(range).contains(dead)));
            stage.world.runFor(5 * SECONDS);
        }
        for (Machine machine : stage.cluster.running()) {
            machine.stop(true);
            machine.start();
            stage.world.runFor(10 * SECONDS);
        }
        long began = stage.world.now();
        write(stage, 0, null, 10);
        assertGoes(stage, 0, began + 10 * SECONDS);
    }

    @Test
    void aWriteWithATimeToLiveNeedsOnlyItsOwnRanges() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.world.runFor(2 * SECONDS);
        restartWithoutTheTime(stage);

        long began = stage.world.now();
        write(stage, 0, null, 20);
        assertThat(stage.client.readNow(EXPORT).hits())
                .singleElement()
                .satisfies(hit ->
                        assertThat(hit.item().timeLeft()).isBetween(Duration.ofSeconds(19), Duration.ofSeconds(21)));
        assertGoes(stage, 0, began + 20 * SECONDS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneClockThatIsAheadTakesNoTimeFromExportedItems(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        IntStream.range(0, 20).forEach(number -> write(stage, number, null, 3600));
        loseOneAndRestartAnotherADayAhead(stage);

        assertThat(stage.client.readNow(EXPORT).hits())
                .hasSize(20)
                .allSatisfy(hit -> assertThat(hit.item().timeLeft())
                        .isBetween(Duration.ofSeconds(3570), Duration.ofSeconds(3600)));
    }

    @Test
    void twoClocksThatDisagreeSetNoDeadline() {
        Stage stage = new Stage(1, 3, Map.of());
        loseOneAndRestartAnotherADayAhead(stage);
        stage.client.onFailure(_ -> {});
        stage.client.writeNow(edit(stage, 0, null, 5));

        stage.cluster.machines.getFirst().start();
        stage.world.runFor(15 * SECONDS);

        assertThat(items(stage)).isEmpty();
        long began = stage.world.now();
        write(stage, 0, null, 5);
        assertGoes(stage, 0, began + 5 * SECONDS);
    }

    @Test
    void aPutClearsItAndAPatchKeepsOrRenewsIt() {
        Stage stage = new Stage(1, 3, Map.of());
        IntStream.range(0, 3).forEach(number -> write(stage, number, null, 3));
        Patch move = new Patch(true, false);
        write(stage, 0, null, 0);
        write(stage, 1, move, 0);
        write(stage, 2, move, 12);
        stage.split(bike(2).stored().homeKey());

        stage.world.runFor(8 * SECONDS);
        assertThat(items(stage)).extracting(Item::id).containsExactlyInAnyOrder("b0", "b2");
        stage.world.runFor(9 * SECONDS);
        assertThat(items(stage)).extracting(Item::id).containsExactly("b0");
        stage.finish();
    }

    /** The homes come back with no rows in memory, and nothing but the deadline has them loaded. */
    @Test
    void theTimeThatAllProcessesAreDownCounts() {
        Stage stage = new Stage(1, 3, Map.of());
        write(stage, 0, null, 20);
        write(stage, 1, null, 600);
        stage.world.runFor(3 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(false));
        stage.world.runFor(30 * SECONDS);
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        stage.world.runFor(5 * SECONDS);
        assertThat(items(stage)).extracting(Item::id).containsExactly("b1");
        stage.finish();
    }

    /** As when a laptop with a whole cluster on it sleeps: the leaders stay, and only their wall clocks go on. */
    @Test
    void aDeadlineCountsFromAfterAPauseThatStoppedTheClocks() {
        Stage stage = new Stage(1, 3, Map.of());
        write(stage, 0, null, 600);
        List<Runnable> resumes = stage.cluster.machines.stream()
                .map(machine -> machine.computer.suspend())
                .toList();
        stage.world.runFor(60 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(60 * SECONDS));
        resumes.forEach(Runnable::run);
        write(stage, 1, null, 30);
        stage.world.runFor(28 * SECONDS);
        assertThat(items(stage)).extracting(Item::id).containsExactlyInAnyOrder("b0", "b1");
        stage.world.runFor(8 * SECONDS);
        assertThat(items(stage)).extracting(Item::id).containsExactly("b0");
    }

    /** The delete of an expired item waits its turn behind the renewal, and must then find nothing to do. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRenewalAtTheLastMomentIsNotUndone(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        List<Edit> all = IntStream.range(0, 100)
                .mapToObj(number -> edit(stage, number, null, 1))
                .toList();
        stage.client.write(all, outcomes -> {});
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 60 * MILLIS);
        stage.world.runFor(2500 * MILLIS);
        for (int number = 0; number < all.size(); number++) {
            stage.client.write(List.of(edit(stage, number, null, 0)), outcomes -> {});
            stage.world.runFor(15 * MILLIS);
        }
        stage.world.runFor(5 * SECONDS);
        assertThat(items(stage)).hasSameSizeAs(all);
    }

    /** The one that restarts leads the first bike's home and the ground, and has no earlier time to keep. */
    private static void loseOneAndRestartAnotherADayAhead(Stage stage) {
        Machine ahead = stage.cluster.machines.get(1);
        stage.cluster.machines.getFirst().stop(true);
        ahead.stop(true);
        ahead.computer.jumpWallClock(DAY);
        ahead.start();
        long end = stage.world.now() + 20 * SECONDS;
        Vouches.giveIfAsked(stage.cluster, ahead);
        assertThat(stage.world.now()).isLessThan(end);
        stage.world.runFor(end - stage.world.now());
        stage.lead(bike(0).stored().homeKey(), ahead);
        stage.lead(Key.FIRST, ahead);
    }

    /** The control range's leader tells only itself, and does not lead the first bike's home. */
    private static void restartWithoutTheTime(Stage stage) {
        stage.cluster.network.setCensor(message -> {
            Message.Builder copy = message.toBuilder();
            if (message.getControlReply().hasReport()) {
                copy.getControlReplyBuilder().getReportBuilder().clearTime();
            }
            return copy.build();
        });
        restartAll(stage, () -> {});
        List<Machine> all = stage.cluster.machines;
        stage.lead(bike(0).stored().homeKey(), all.get((all.indexOf(stage.leader(Key.CONTROL)) + 1) % all.size()));
    }

    private static void restartAll(Stage stage, Runnable whileDown) {
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        whileDown.run();
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
    }

    /** The simulated clocks may be slow by up to 2.5%. */
    private static void assertGoes(Stage stage, int number, long due) {
        assertGoes(stage, number, due, 0);
    }

    private static void assertGoes(Stage stage, int number, long due, long lostNanos) {
        long drift = (due - stage.world.now()) / 40;
        stage.world.runFor(due - 10 * MILLIS - stage.world.now());
        assertThat(items(stage)).extracting(Item::id).contains(bike(number).id());
        stage.world.runFor(5 * SECONDS + drift + lostNanos);
        assertThat(items(stage))
                .extracting(Item::id)
                .doesNotContain(bike(number).id());
    }

    private static Edit edit(Stage stage, int number, @Nullable Patch patch, int ttlSeconds) {
        return new Edit(
                bike(number),
                stage.town.place(),
                0,
                Condition.NONE,
                new Details(patch, Map.of(), 1000L * ttlSeconds, List.of()));
    }

    private static void write(Stage stage, int number, @Nullable Patch patch, int ttlSeconds) {
        assertThat(stage.client.writeNow(edit(stage, number, patch, ttlSeconds)).error())
                .isNull();
    }

    private static List<Item> items(Stage stage) {
        SimClient.Result result = stage.client.readNow(Question.search(stage.town.whole()));
        assertThat(result.error()).isNull();
        return result.hits().stream().map(Hit::item).toList();
    }
}
