package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.geo.Key;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.Rollout;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home's time over an item's long life. The clocks run true unless a test says otherwise, so no drift is allowed for. */
class HomeTimeScenarioTest {
    private static final Key HOME = bike(0).stored().homeKey();

    @Test
    void oneFastClockMakesNothingEarly() {
        Stage stage = stage(3);
        stage.leader(HOME).computer.setClockRate(1.045);
        stage.lead(Key.CONTROL, stage.leader(HOME));
        long due = put(stage, 0, 1800);
        stage.world.runFor(1700 * SECONDS);
        assertTimeLeft(stage, 0, due);
        assertGoes(stage, due);
    }

    @Test
    void changesOfLeaderAndRestartsLoseNoTime() {
        Stage stage = stage(3);
        long due = put(stage, 0, 900);
        for (int i = 0; stage.world.now() < due - 60 * SECONDS; i++) {
            List<Machine> down = i % 5 == 0 ? stage.cluster.machines : List.of(stage.leader(HOME));
            down.forEach(machine -> machine.stop(false));
            stage.world.runFor(7 * SECONDS);
            down.forEach(Machine::start);
            stage.rest();
            stage.lead(HOME, stage.cluster.machines.get(i % 3));
        }
        assertTimeLeft(stage, 0, due);
        assertGoes(stage, due);
    }

    @Test
    void rebootsOfOneMachineAfterAnotherLoseNoTime() {
        Stage stage = stage(3);
        long due = put(stage, 0, 600);
        for (int i = 0; stage.world.now() < due - 60 * SECONDS; i++) {
            Machine machine = stage.cluster.machines.get(i % 3);
            machine.stop(true);
            stage.world.runFor(20 * SECONDS);
            machine.start();
            stage.world.runFor(4 * SECONDS);
        }
        assertTimeLeft(stage, 0, due);
        assertGoes(stage, due);
    }

    @Test
    void splitsAndMovesToOtherServersLoseNoTime() {
        Stage stage = stage(6);
        long due = put(stage, 0, 400);
        for (int i = 0; stage.world.now() < due - 60 * SECONDS; i++) {
            stage.place(HOME, stage.cluster.machines.subList(i % 2 * 3, i % 2 * 3 + 3));
            if (i == 1) {
                stage.split(HOME);
            }
            stage.world.runFor(5 * SECONDS);
        }
        assertTimeLeft(stage, 0, due);
        assertGoes(stage, due);
    }

    /** The rest of the cluster runs on, so the cluster time gets ahead of the home's. */
    @Test
    void newItemsShowTheirTimeLeftAfterTheirHomeHasLostTime() {
        Stage stage = stage(7);
        List<Machine> holders = stage.cluster.machines.subList(0, 3);
        stage.place(Key.CONTROL, stage.cluster.machines.subList(4, 7));
        stage.place(HOME, holders);
        put(stage, 0, 1000);
        holders.forEach(machine -> machine.stop(true));
        stage.world.runFor(40 * SECONDS);
        holders.forEach(Machine::start);
        stage.rest();

        long due = put(stage, 0, 30);
        assertThat(read(stage, Question.search(stage.town.whole())).getFirst().timeLeft())
                .isBetween(Duration.ofSeconds(29), Duration.ofSeconds(30));
        assertGoes(stage, due);
    }

    /** Its voters and the ground's are paused, and take the write before they hear of any server that has run on. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void aWriteAtAHomeThatHasStoodStillGetsItsWholeTimeAlsoInAnExport(int others) {
        Stage stage = stage(7);
        List<Machine> sleepers = stage.cluster.machines.subList(0, 3);
        // With many items an export reads the ground in order, and with few it asks the homes.
        for (int number = 1; number <= others; number++) {
            stage.put(bike(number), stage.town.place());
        }
        put(stage, 0, 1000);
        stage.place(Key.CONTROL, stage.cluster.machines.subList(4, 7));
        stage.place(HOME, sleepers);
        stage.place(Stage.key(bike(0), stage.town.place()), sleepers);
        Runnable heal = stage.cluster.network.separate(
                sleepers.stream().map(machine -> machine.computer).toList(),
                stage.cluster.machines.subList(3, 7).stream()
                        .map(machine -> machine.computer)
                        .toList());
        List<Runnable> wakes =
                sleepers.stream().map(machine -> machine.computer.suspend()).toList();
        stage.world.runFor(40 * SECONDS);
        wakes.forEach(Runnable::run);
        stage.world.runFor(5 * SECONDS);
        long due = put(stage, 0, 60);
        heal.run();
        stage.world.runFor(25 * SECONDS);

        assertThat(read(stage, Question.export(List.of())))
                .filteredOn(item -> item.timeLeft() != null)
                .singleElement()
                .satisfies(
                        item -> assertThat(item.timeLeft()).isBetween(Duration.ofSeconds(34), Duration.ofSeconds(36)));
        assertGoes(stage, due);
    }

    @Test
    void aRecoveryLosesNoTimeIfOnlyDisksWereLost() {
        Stage stage = stage(3);
        long due = put(stage, 0, 200);
        stage.world.runFor(5 * SECONDS);
        List<Machine> wiped = stage.cluster.machines.subList(0, 2);
        wiped.forEach(machine -> machine.stop(false));
        wiped.forEach(Machine::wipe);
        stage.world.runFor(30 * SECONDS);
        wiped.forEach(Machine::start);
        new Operator(stage.cluster).recover();

        assertTimeLeft(stage, 0, due);
        assertGoes(stage, due);
    }

    /** The home's copy is from before the write, and before most machines rebooted. Its own clocks have run on. */
    @Test
    void aDeadlineThatARecoveryTakesFromTheGroundIsNotEarly() {
        Stage stage = stage(7);
        List<Machine> holders = stage.cluster.machines.subList(0, 3);
        List<Machine> others = stage.cluster.machines.subList(3, 7);
        put(stage, 0, 1000);
        stage.place(HOME, holders);
        stage.world.runFor(12 * SECONDS);
        holders.forEach(machine -> machine.stop(false));
        others.forEach(machine -> machine.stop(true));
        stage.world.runFor(40 * SECONDS);
        DiskImage old = holders.getFirst().drive.image.copy();
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        stage.world.runFor(10 * SECONDS);
        stage.place(Stage.key(bike(0), stage.town.place()), others.subList(0, 3));
        stage.place(HOME, holders);
        long due = put(stage, 0, 200);
        stage.world.runFor(SECONDS);
        holders.forEach(machine -> machine.stop(false));
        holders.forEach(Machine::wipe);
        holders.getFirst().restore(old);
        holders.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        new Operator(stage.cluster).recover();

        Question all = Question.search(stage.town.whole());
        stage.world.runFor(due - 10 * MILLIS - stage.world.now());
        assertThat(read(stage, all)).hasSize(1);
        stage.world.runFor(100 * SECONDS);
        assertThat(read(stage, all)).isEmpty();
    }

    /** The deadline on the ground was counted from a time that had stood still. */
    @Test
    void aWriteAtAHomeThatHasStoodStillGetsItsWholeTimeIfAllItsDisksAreThenLost() {
        Stage stage = stage(7);
        List<Machine> sleepers = stage.cluster.machines.subList(0, 3);
        List<Machine> others = stage.cluster.machines.subList(3, 7);
        Key ground = Stage.key(bike(0), stage.town.place());
        put(stage, 0, 1000);
        stage.place(Key.CONTROL, others.subList(0, 3));
        stage.place(HOME, sleepers);
        stage.place(ground, sleepers);
        Runnable heal = stage.cluster.network.separate(
                sleepers.stream().map(machine -> machine.computer).toList(),
                others.stream().map(machine -> machine.computer).toList());
        List<Runnable> wakes =
                sleepers.stream().map(machine -> machine.computer.suspend()).toList();
        stage.world.runFor(40 * SECONDS);
        wakes.forEach(Runnable::run);
        stage.world.runFor(5 * SECONDS);
        long due = put(stage, 0, 200);
        heal.run();
        stage.rest();
        stage.place(ground, others.subList(0, 3));
        stage.place(HOME, sleepers);
        sleepers.forEach(machine -> machine.stop(false));
        sleepers.forEach(Machine::wipe);
        sleepers.forEach(Machine::start);
        others.forEach(machine -> machine.stop(false));
        others.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        new Operator(stage.cluster).recover();

        Question all = Question.search(stage.town.whole());
        assertThat(read(stage, Question.export(List.of())).getFirst().timeLeft())
                .isGreaterThan(Duration.ofNanos(due - SECONDS - stage.world.now()));
        stage.world.runFor(due - 2 * SECONDS - stage.world.now());
        assertThat(read(stage, all)).as("an item that is not due").hasSize(1);
        stage.world.runFor(10 * SECONDS);
        assertThat(read(stage, all)).isEmpty();
    }

    @Test
    void soDoesOneWhoseHomeNeverLearnsOfItsPause() {
        Stage stage = stage(7);
        List<Machine> sleepers = stage.cluster.machines.subList(0, 3);
        List<Machine> others = stage.cluster.machines.subList(3, 6);
        put(stage, 0, 1000);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.place(Key.CONTROL, others);
        stage.place(Stage.key(bike(0), stage.town.place()), others);
        stage.place(HOME, sleepers);
        stage.cluster.network.setCensor(message -> {
            Message.Builder timeless = message.toBuilder();
            if (message.getControlReply().hasReport()) {
                timeless.getControlReplyBuilder()
                        .getReportBuilder()
                        .getTimeBuilder()
                        .clearEarliestMs()
                        .clearLatestMs();
            }
            return message.getControl().hasOrders() ? Message.getDefaultInstance() : timeless.build();
        });
        List<Runnable> wakes =
                sleepers.stream().map(machine -> machine.computer.suspend()).toList();
        stage.world.runFor(40 * SECONDS);
        wakes.forEach(Runnable::run);
        stage.world.runFor(5 * SECONDS);
        long due = put(stage, 0, 200);
        sleepers.forEach(machine -> machine.stop(false));
        sleepers.forEach(Machine::wipe);
        stage.cluster.network.setCensor(message -> message);
        sleepers.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);

        new Operator(stage.cluster).recover();

        Question all = Question.search(stage.town.whole());
        stage.world.runFor(due - 10 * MILLIS - stage.world.now());
        assertThat(read(stage, all)).hasSize(1);
        stage.world.runFor(10 * SECONDS);
        assertThat(read(stage, all)).isEmpty();
    }

    @Test
    void aPauseOfTheControlLeaderMakesNoEarlierItemLateInARecovery() {
        Stage stage = stage(7);
        List<Machine> home = stage.cluster.machines.subList(0, 3);
        List<Machine> others = stage.cluster.machines.subList(3, 6);
        Key ground = Stage.key(bike(0), stage.town.place());
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.place(Key.CONTROL, others);
        stage.place(ground, others);
        stage.place(HOME, home);
        stage.lead(Key.CONTROL, others.getFirst());
        stage.lead(ground, others.getFirst());
        long due = put(stage, 0, 300);
        stage.world.runFor(10 * SECONDS);
        Runnable wake = others.getFirst().computer.suspend();
        stage.world.runFor(40 * SECONDS);
        wake.run();
        stage.world.runFor(5 * SECONDS);
        home.forEach(machine -> machine.stop(false));
        home.forEach(Machine::wipe);
        stage.cluster.network.setCensor(message -> message);
        home.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);

        new Operator(stage.cluster).recover();

        Question all = Question.search(stage.town.whole());
        stage.world.runFor(due - 10 * MILLIS - stage.world.now());
        assertThat(read(stage, all)).hasSize(1);
        stage.world.runFor(10 * SECONDS);
        assertThat(read(stage, all)).as("an item that is overdue").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadlinesFromBeforeTheUpgradeAreKept(boolean wallClocksLeap) {
        Stage stage = Stage.atVersion(2, 1, 3, Map.of());
        stage.cluster.machines.forEach(machine -> machine.computer.setClockRate(1));
        long due = put(stage, 0, 120);
        for (Machine machine : stage.cluster.machines) {
            machine.computer.jumpWallClock(wallClocksLeap ? 86_400 * SECONDS : 0);
            machine.install(Rollout.NEW, _ -> {}, (_, _) -> {});
            machine.stop(false);
        }
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        stage.cluster.await("the upgrade", 30, () -> {
            var _ = stage.client.client.control(Rollout.UPGRADE);
            return stage.leader(HOME).host().version().current() == Rollout.NEW.newest();
        });
        assertTimeLeft(stage, 0, due);
        assertGoes(stage, due);
    }

    @Test
    void anIdleHomeLogsItsTimeOnlyWhileItHasItemsThatExpire() {
        Stage stage = stage(3);
        long due = put(stage, 0, 100);
        stage.world.runFor(5 * SECONDS);
        long before = applied(stage);
        stage.world.runFor(90 * SECONDS);
        assertThat(applied(stage) - before).isBetween(8L, 11L);

        assertGoes(stage, due);
        stage.world.runFor(60 * SECONDS);
        before = applied(stage);
        stage.world.runFor(60 * SECONDS);
        assertThat(applied(stage)).isEqualTo(before);
    }

    private static long applied(Stage stage) {
        return stage.leader(HOME)
                .node()
                .appliedIndexes()
                .getOrDefault(stage.cluster.rangeOf(HOME).getId(), 0L);
    }

    private static Stage stage(int servers) {
        Stage stage = new Stage(1, servers, Map.of());
        stage.cluster.computers().forEach(computer -> computer.setClockRate(1));
        return stage;
    }

    /** Gives the true time at which it is due. */
    private static long put(Stage stage, int number, int ttlSeconds) {
        long began = stage.world.now();
        Details details = new Details(null, Map.of(), 1000L * ttlSeconds, List.of());
        assertThat(stage.client
                        .writeNow(new Edit(bike(number), stage.town.place(), 0, Condition.NONE, details))
                        .error())
                .isNull();
        return began + ttlSeconds * SECONDS;
    }

    private static void assertTimeLeft(Stage stage, int number, long due) {
        for (Question question : List.of(Question.search(stage.town.whole()), Question.export(List.of()))) {
            assertThat(read(stage, question))
                    .filteredOn(item -> item.id().equals(bike(number).id()))
                    .singleElement()
                    .satisfies(item -> assertThat(item.timeLeft())
                            .isCloseTo(Duration.ofNanos(due - stage.world.now()), Duration.ofMillis(1500)));
        }
    }

    private static void assertGoes(Stage stage, long due) {
        Question all = Question.search(stage.town.whole());
        stage.world.runFor(due - 10 * MILLIS - stage.world.now());
        assertThat(read(stage, all)).extracting(Item::id).contains(bike(0).id());
        stage.world.runFor(3 * SECONDS);
        assertThat(read(stage, all)).extracting(Item::id).doesNotContain(bike(0).id());
    }

    private static List<Item> read(Stage stage, Question question) {
        SimClient.Result result = stage.client.readNow(question);
        assertThat(result.error()).isNull();
        return result.hits().stream().map(Hit::item).toList();
    }
}
