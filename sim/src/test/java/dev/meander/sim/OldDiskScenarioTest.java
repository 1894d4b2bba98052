package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.server.cluster.Host;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Vouches;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.Violation;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.DiskState;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which peers can confirm a disk that could be an old copy, and which cannot. */
class OldDiskScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    private Stage stage;
    private Machine n1;
    private Machine n2;
    private Machine n3;

    private void threeServers(long seed) {
        threeServers(seed, Map.of());
    }

    private void threeServers(long seed, Map<String, String> settings) {
        stage = new Stage(seed, 3, settings);
        n1 = stage.cluster.machines.get(0);
        n2 = stage.cluster.machines.get(1);
        n3 = stage.cluster.machines.get(2);
        stage.put(bike(0), PLACE);
        stage.world.runFor(3 * SECONDS);
    }

    private Result search() {
        return stage.client.readNow(Question.search(new Area.Circle(PLACE, 0)));
    }

    private void awaitItems(int items) {
        stage.cluster.await("an answer", 20, () -> search().hits().size() == items);
    }

    /** Returns what brings it back. */
    private Runnable takeAway(Machine machine, String how) {
        if (how.equals("down")) {
            machine.stop(false);
            return machine::start;
        }
        Runnable resume = how.equals("paused") ? machine.pause() : () -> {};
        Runnable reconnect = stage.cluster.network.separate(List.of(machine.computer), stage.cluster.computers());
        return () -> {
            // What was sent to it meanwhile would give the old disk away.
            stage.cluster.network.resetLinks(1);
            reconnect.run();
            resume.run();
        };
    }

    /** n1 and n2 take ten writes and stop, and n1 goes back to the copy. */
    private void goOnAndRestore(DiskImage copy) {
        stage.world.runFor(4 * SECONDS);
        IntStream.rangeClosed(1, 10).forEach(number -> stage.put(bike(number), PLACE));
        stage.world.runFor(SECONDS);
        n1.stop(true);
        n2.stop(true);
        n1.restore(copy);
    }

    @ParameterizedTest
    @CsvSource({
        "1, down, 0",
        "2, down, 4",
        "3, paused, 0",
        "4, paused, 4",
        "5, cut off, 4",
        "6, cut off, 4",
        "7, cut off, 0"
    })
    void aPeerThatWasAwayCannotConfirm(long seed, String how, int secondsToCopy) {
        threeServers(seed);
        Runnable back = takeAway(n3, how);
        stage.world.runFor(secondsToCopy * SECONDS);
        goOnAndRestore(n1.drive.image.copy());
        back.run();
        n1.start();
        stage.world.runFor(10 * SECONDS);
        assertThat(search().error()).hasMessageContaining("waits for n2");
        assertThat(stage.client.writeNow(Edit.put(bike(11), PLACE)).saved()).isFalse();

        n1.stop(false);
        n1.start();
        stage.world.runFor(10 * SECONDS);
        assertThat(search().error()).as("after a second start").isNotNull();

        n2.start();
        awaitItems(11);
        assertThat(stage.finish()).containsEntry("disk.given-up", 1L);
    }

    /** Here n3 has last heard that n1 and n2 had parted, so only its own absence keeps it from confirming n1. */
    @ParameterizedTest
    @CsvSource({"1, down, true", "2, paused, true", "3, cut off, false"})
    void norCanOneThatMissedTheReturnOfTheThird(long seed, String how, boolean copiedAtOnce) {
        threeServers(seed);
        n2.stop(true);
        stage.world.runFor(8 * SECONDS);
        Runnable back = takeAway(n3, how);
        DiskImage early = n1.drive.image.copy();
        stage.world.runFor(4 * SECONDS);
        n2.start();
        stage.world.runFor(10 * SECONDS);
        goOnAndRestore(copiedAtOnce ? early : n1.drive.image.copy());
        back.run();
        n1.start();
        stage.world.runFor(10 * SECONDS);
        assertThat(search().error()).hasMessageContaining("waits for n2");

        n2.start();
        awaitItems(11);
        assertThat(stage.finish()).containsEntry("disk.given-up", 1L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aCopyOfAnIdleDiskIsFoundOutByAPeerThatIsCutOffLater(long seed) {
        threeServers(seed);
        stage.world.runFor(60 * SECONDS);
        DiskImage copy = n1.drive.image.copy();
        stage.world.runFor(3 * SECONDS);
        Runnable back = takeAway(n3, "cut off");
        goOnAndRestore(copy);
        back.run();
        n1.start();
        stage.world.runFor(20 * SECONDS);
        assertThat(search().error()).hasMessageContaining("n1 is an old copy");
        assertThat(stage.world.counts()).as("while n2 may be lost").doesNotContainKey("disk.given-up");

        n2.start();
        awaitItems(11);
        assertThat(stage.finish()).containsEntry("disk.given-up", 1L);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 3", "4, 20", "5, 20"})
    void twoServeWhileOneOfThemRunsThroughout(long seed, int secondsBetween) {
        threeServers(seed);
        n3.stop(true);
        stage.world.runFor(secondsBetween * SECONDS);
        int items = 1;
        for (Machine restarted : List.of(n1, n2, n1)) {
            restarted.stop(true);
            stage.world.runFor(30 * SECONDS);
            restarted.start();
            awaitItems(items);
            stage.world.runFor(2 * SECONDS);
            stage.put(bike(items++), PLACE);
        }
        n3.start();
        stage.finish();
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 3", "4, 4"})
    void oneOfTwoThatStoppedTogetherWaitsForTheOtherOrForTheOperator(long seed, int servers) {
        stage = new Stage(seed, servers, Map.of());
        stage.put(bike(0), PLACE);
        stage.rest();
        stage.world.runFor(3 * SECONDS);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), PLACE)));
        Machine back = holders.getFirst();
        Machine dead = holders.getLast();
        back.stop(true);
        dead.stop(true);
        stage.world.runFor(30 * SECONDS);
        back.start();
        stage.world.runFor(10 * SECONDS);
        // Most of those that follow the first give up after one replica.
        for (int i = 0; i < 30; i++) {
            assertThat(search().error()).hasMessageContainingAll("waits for " + dead, "meander vouch " + back);
        }

        Vouches.give(stage.cluster, back);
        awaitItems(1);
        int items = 1;
        for (Machine restarted : List.of(holders.get(1), back)) {
            stage.world.runFor(2 * SECONDS);
            stage.put(bike(items++), PLACE);
            restarted.stop(true);
            stage.world.runFor(30 * SECONDS);
            restarted.start();
            awaitItems(items);
        }
        dead.start();
        assertThat(stage.finish()).doesNotContainKey("disk.given-up");
    }

    /** The fault tests run `vouch` wherever a server waits, so they would not notice a wait that is needless. */
    @ParameterizedTest
    @CsvSource({
        "1, 3, true",
        "2, 3, false",
        "3, 3, true",
        "4, 3, false",
        "5, 4, true",
        "6, 4, false",
        "7, 6, true",
        "8, 6, false",
        "9, 12, true",
        "10, 12, false"
    })
    void eitherOfTwoThatStoppedThreeSecondsApartServesUnaided(long seed, int servers, boolean firstReturns) {
        stage = new Stage(seed, servers, Map.of());
        stage.put(bike(0), PLACE);
        stage.rest();
        stage.world.runFor(3 * SECONDS + seed * 110 * MILLIS);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), PLACE)));
        holders.getFirst().stop(seed % 3 == 0);
        stage.world.runFor(3 * SECONDS);
        holders.getLast().stop(seed % 3 == 0);
        stage.world.runFor(5 * SECONDS);

        (firstReturns ? holders.getFirst() : holders.getLast()).start();
        stage.world.runFor(6 * SECONDS);

        assertThat(search().hits()).hasSize(1);
        (firstReturns ? holders.getLast() : holders.getFirst()).start();
        assertThat(stage.finish()).doesNotContainKey("disk.given-up");
    }

    /** One that has just returned has saved no sighting, so only half of each other server's peers can speak for it. */
    @Test
    void aKillOfAllAsOneOfFiveReturnsNeedsOneVouchIfAnotherStaysDead() {
        stage = new Stage(1, 5, Map.of());
        stage.put(bike(0), PLACE);
        stage.rest();
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), PLACE)));
        Machine dead = holders.getLast();
        holders.getFirst().stop(false);
        stage.world.runFor(10 * SECONDS);
        holders.getFirst().start();
        stage.cluster.machines.forEach(machine -> machine.stop(false));
        stage.cluster.machines.stream().filter(machine -> machine != dead).forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        vouchForAKnownWait();

        assertThat(search().hits()).hasSize(1);
        dead.start();
        awaitItems(1);
        assertThat(stage.finish()).doesNotContainKey("disk.given-up");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPeerWhoseLinksBreakOneAfterTheOtherCannotConfirm(boolean toTheCopiedFirst) {
        threeServers(1);
        List<Runnable> repairs = new ArrayList<>();
        DiskImage copy = n1.drive.image.copy();
        for (Machine lost : toTheCopiedFirst ? List.of(n1, n2) : List.of(n2, n1)) {
            stage.world.runFor(5 * SECONDS);
            repairs.add(stage.cluster.network.separate(List.of(n3.computer), List.of(lost.computer)));
            copy = lost == n1 ? n1.drive.image.copy() : copy;
        }
        goOnAndRestore(copy);
        stage.cluster.network.resetLinks(1);
        repairs.forEach(Runnable::run);
        n1.start();
        stage.world.runFor(10 * SECONDS);
        assertThat(search().error()).hasMessageContaining("waits for n2");
        n2.start();
        awaitItems(11);
        assertThat(stage.finish()).containsEntry("disk.given-up", 1L);
    }

    @Test
    void aPeerThatWasCutOffDoesNotSettleADecayedEndOfTheLog() {
        threeServers(1, Map.of("reads.followers", "0", "checkpoint.ms", "60000"));
        stage.lead(Stage.key(bike(1), PLACE), n1);
        stage.lead(bike(1).stored().homeKey(), n1);
        stage.world.runFor(3 * SECONDS);
        Runnable back = takeAway(n3, "cut off");
        long synced = n1.drive.image.syncedBatches();
        stage.put(bike(1), PLACE);
        n1.stop(true);
        n2.stop(true);
        for (long batch = n1.drive.image.syncedBatches(); batch > synced; batch--) {
            n1.drive.image.tearLogTail(true);
        }
        n1.expectRebuild();
        back.run();
        n1.start();
        stage.world.runFor(20 * SECONDS);
        assertThat(search().error()).hasMessageContaining("waits for n2");

        // The disk was not restored, so an operator may well try it.
        Throwable refusal = catchThrowable(() -> Vouches.give(stage.cluster, n1));
        stage.world.runFor(10 * SECONDS);
        assertThat(search().error()).hasMessageContaining("meander recover");
        assertThat(refusal).hasMessageContaining("meander recover");
        n2.start();
        awaitItems(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void threeServersThatAllRestartedWaitForTheThird(long seed) {
        threeServers(seed);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        n1.start();
        n2.start();
        stage.world.runFor(60 * SECONDS);
        assertThat(search().error()).hasMessageContaining("waits for n3");
        n3.start();
        awaitItems(1);
        stage.finish();
    }

    @ParameterizedTest
    @CsvSource({
        "1, 4, 1, false",
        "2, 6, 1, false",
        "3, 12, 2, false",
        "2, 6, 2, true",
        "3, 12, 3, true",
        "4, 12, 3, true"
    })
    void aLargerClusterComesBackFromALossOfPowerWithAFewServersDead(
            long seed, int servers, int dead, boolean quorumWithAZone) {
        stage = new Stage(seed, servers, Map.of("range.max-items", "20"));
        stage.put(bike(0), PLACE);
        IntStream.rangeClosed(1, 100).forEach(number -> stage.put(bike(number), stage.town.place()));
        stage.rest();
        stage.world.runFor(3 * SECONDS + seed * 170 * MILLIS);
        List<Machine> lost = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL)).stream()
                .limit(1)
                .flatMap(one -> stage.cluster.machines.stream()
                        .filter(machine -> machine.zone().equals(one.zone())))
                .limit(dead)
                .toList();
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.stream()
                .filter(machine -> !lost.contains(machine))
                .forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        if (quorumWithAZone) {
            vouchForAKnownWait();
        }
        assertThat(stage.cluster.running()).allMatch(machine -> machine.host().confirmed());
        assertThat(stage.client.readNow(Question.export(List.of())).hits()).hasSize(101);
        lost.forEach(Machine::start);
        stage.finish();
    }

    private void vouchForAKnownWait() {
        KnownIssue.shows(
                "confirmed disks",
                () -> assertThat(stage.cluster.running())
                        .as("confirmed disks")
                        .allMatch(machine -> machine.host().confirmed()));
        Vouches.giveToAll(stage.cluster);
        stage.world.runFor(7 * SECONDS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aWriteSurvivesThoughThePeerThatHoldsItDoesNotKnowHowFarTheOldDiskGot(long seed) {
        threeServers(seed);
        n3.stop(true);
        stage.world.runFor(5 * SECONDS);
        DiskImage copy = n1.drive.image.copy();
        // A leader sends an entry before it syncs it, so n2 may never hear of n1's last syncs. Here it hears of none.
        long id = n1.host().self().getId();
        stage.cluster.network.setCensor(message -> message.getPeer().getFrom() == id
                ? message.toBuilder()
                        .setPeer(message.getPeer().toBuilder().setSyncs(copy.syncedBatches()))
                        .build()
                : message);
        stage.put(bike(1), PLACE);
        n1.stop(true);
        n2.stop(true);
        n1.restore(copy);
        stage.cluster.network.setCensor(message -> message);
        stage.cluster.machines.forEach(Machine::start);
        awaitItems(2);
        assertThat(stage.finish()).doesNotContainKey("disk.given-up");
    }

    @Test
    void aCopyFromBeforeTheServerJoinedIsANewServer() {
        threeServers(1);
        n3.stop(true);
        n3.wipe();
        Runnable reconnect = takeAway(n3, "cut off");
        n3.start();
        stage.world.runFor(SECONDS);
        DiskImage unjoined = n3.drive.image.copy();
        reconnect.run();
        stage.rest();
        long joined = n3.host().self().getId();

        n3.stop(true);
        n3.restore(unjoined);
        n3.start();
        assertThat(n3.host().self().getId()).isNotEqualTo(joined);
        assertThat(stage.finish()).doesNotContainKey("disk.given-up");
    }

    /** The simulator cannot copy a process, so the peers are told of a future that n1 has no memory of. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aMachineThatIsRestoredWithItsMemoryIsRebuilt(long seed) {
        threeServers(seed);
        stage.lead(Stage.key(bike(0), PLACE), n1);
        Map<Computer, Message> last = new LinkedHashMap<>();
        Runnable untap = stage.cluster.network.tap((from, to, message) -> {
            if (from == n1.computer && message.hasPeer()) {
                last.put(to, message);
            }
        });
        stage.world.runFor(2 * SECONDS);
        untap.run();
        n1.expectRebuild();
        SimLoop loop = new SimLoop(stage.cluster.network.add("future", 0));
        Calls future = new Calls(loop, stage.cluster.network.attach(loop));
        last.forEach((peer, message) -> {
            PeerBatch.Builder batch = message.getPeer().toBuilder();
            future.send(peer.address(), Message.newBuilder().setPeer(batch.setSyncs(batch.getSyncs() + 1000)));
        });
        stage.world.runFor(500 * MILLIS);
        assertThat(n1.host().diskState().getVerdict()).isEqualTo(DiskState.Verdict.OUTDATED);
        assertThat(n1.ranges()).noneMatch(Host.LocalRange::leading);
        stage.put(bike(1), PLACE);
        assertThat(stage.finish()).containsEntry("disk.given-up", 1L);
    }

    private void vouchForN1ByMistake() {
        stage.world.runFor(10 * SECONDS);
        assertThat(n1.host().confirmed()).isFalse();
        Vouches.give(stage.cluster, n1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aCopyThatIsVouchedForByMistakeHarmsNoOtherCopy(long seed) {
        threeServers(seed);
        Runnable back = takeAway(n3, "cut off");
        goOnAndRestore(n1.drive.image.copy());
        back.run();
        n1.start();
        vouchForN1ByMistake();
        awaitItems(1);
        stage.world.runFor(3 * SECONDS);
        IntStream.range(20, 120).forEach(number -> stage.put(bike(number), PLACE));

        DiskImage before = n2.drive.image.copy();
        n2.start();
        assertThatThrownBy(() -> stage.world.runFor(10 * SECONDS))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("n2: n1 has gone on from an old copy");
        assertThat(n2.drive.image.rows(Span.ALL)).isEqualTo(before.rows(Span.ALL));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void norIsThatCopyOverwrittenIfItsServerWasOnlyCutOffAndHearsTheNewLeaderFirst(long seed) {
        threeServers(seed, Map.of("raft.log-keep-bytes", "1"));
        Runnable back = takeAway(n3, "cut off");
        DiskImage copy = n1.drive.image.copy();
        stage.world.runFor(4 * SECONDS);
        stage.put(bike(1), PLACE);
        stage.world.runFor(SECONDS);
        n1.stop(true);
        n1.restore(copy);
        Runnable fromN1 = stage.cluster.network.separate(List.of(n2.computer), List.of(n1.computer));
        Runnable fromN3 = stage.cluster.network.separate(List.of(n2.computer), List.of(n3.computer));
        back.run();
        n1.start();
        vouchForN1ByMistake();
        stage.world.runFor(15 * SECONDS);
        IntStream.range(20, 120).forEach(number -> stage.put(bike(number), PLACE));
        for (Key key : List.of(Stage.key(bike(0), PLACE), bike(1).stored().homeKey())) {
            stage.lead(key, n3);
        }
        stage.world.runFor(10 * SECONDS);

        DiskImage before = n2.drive.image.copy();
        stage.cluster.network.resetLinks(1);
        fromN3.run();
        stage.world.after(SECONDS, () -> {
            fromN1.run();
            stage.cluster.network.resetLinks(1);
        });
        assertThatThrownBy(() -> stage.world.runFor(10 * SECONDS))
                .hasMessageMatching("(?s).*(n1 has gone on from an old copy|contradicts committed entry).*");
        assertThat(n2.drive.image.rows(Span.ALL)).isEqualTo(before.rows(Span.ALL));
    }
}
