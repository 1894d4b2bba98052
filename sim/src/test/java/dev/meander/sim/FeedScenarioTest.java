package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.meander.client.AsyncClient;
import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.ItemChange;
import dev.meander.client.ItemChange.Op;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Wire;
import dev.meander.server.reconfig.Barriers;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Following;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read;
import dev.meander.sim.check.Watching;
import dev.meander.sim.cluster.BarrierCommands;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.Rollout;
import dev.meander.sim.load.Follower;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Watcher;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The change feed through what happens to ranges and servers. {@code Stage.finish} holds each follower to its promises. */
class FeedScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Key IN_PARIS = new Key(PARIS.cell(), 0);
    private static final Key IN_SYDNEY = new Key(SYDNEY.cell(), 0);
    private static final Map<String, String> NO_MERGES = Map.of("merge.after-ms", "3600000");
    private static final Feed BIKES = Feed.of("bikes");

    @Test
    void aMoveBetweenRangesIsOneChangeAndSoAreAnExpiryAndADrop() {
        Stage stage = twoCities(1, 6, NO_MERGES);
        Follower follower = follow(stage, false);
        stage.put(bike(0), PARIS);
        stage.put(bike(0), SYDNEY);
        stage.client.writeNow(new Edit(bike(0), null, 0, Change.Condition.NONE));
        stage.client.writeNow(
                new Edit(bike(1), PARIS, 0, Change.Condition.NONE, new Details(null, Map.of(), 1000, List.of())));
        stage.world.runFor(8 * SECONDS);
        stage.put(bike(0), PARIS);
        stage.put(bike(1), SYDNEY);
        stage.client.drop(List.of(bike(0), bike(1)), () -> {});
        stage.cluster.await("the drop", 10, () -> stage.client.running() == 0);
        stage.put(bike(1), PARIS);

        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes)
                .map(ItemChange::op)
                .containsExactly(Op.PUT, Op.PUT, Op.DELETE, Op.PUT, Op.EXPIRE, Op.PUT, Op.PUT, Op.DROP, Op.PUT);
        stage.finish();
    }

    @Test
    void aDropGivesOneDeleteOfAnItemThatWasInTheMiddleOfAMove() {
        Stage stage = twoCities(33, 6, NO_MERGES);
        stage.put(bike(0), PARIS);
        Feed feed = BIKES.itemized().after(call(stage, BIKES).cursor());
        List<Machine> home =
                stage.cluster.holders(stage.cluster.rangeOf(bike(0).stored().homeKey()));
        stage.place(IN_SYDNEY, home);
        stage.place(
                IN_PARIS,
                stage.cluster.machines.stream()
                        .filter(machine -> !home.contains(machine))
                        .toList());
        stage.cluster.network.setCensor(message -> message.hasStep() ? Message.getDefaultInstance() : message);
        stage.lead(IN_SYDNEY, stage.leader(bike(0).stored().homeKey()));

        var _ = stage.client.client.put("bikes", "b0", SYDNEY.lat(), SYDNEY.lon(), new byte[0]);
        stage.world.runFor(200 * MILLIS);
        assertThat(stage.cluster.running().stream()
                        .flatMap(machine -> machine.node().groundReplicas().stream())
                        .mapToLong(replica -> replica.state().items())
                        .sum())
                .as("two rows")
                .isEqualTo(2 * 3);
        CompletableFuture<?> drop = stage.client.client.dropLayer("bikes");
        stage.world.runFor(SECONDS);
        stage.cluster.network.setCensor(message -> message);
        stage.cluster.await("the drop", 30, drop::isDone);

        assertThat(call(stage, feed).changes()).map(ItemChange::op).containsExactly(Op.PUT, Op.DELETE);
    }

    @Test
    void anAreaGetsTheDropOfAnItemThatHasMovedToAnotherRange() {
        Stage stage = twoCities(27, 3, NO_MERGES);
        Feed paris = BIKES.inCircle(PARIS.lat(), PARIS.lon(), 10);
        String cursor = call(stage, BIKES).cursor();
        bounce(stage, 1);
        for (int i = 0; i < 2; i++) {
            stage.client.drop(List.of(bike(0)), () -> {});
            stage.cluster.await("the drop", 10, () -> stage.client.running() == 0);
        }

        assertThat(call(stage, paris.after(cursor)).changes())
                .map(ItemChange::op)
                .containsExactly(Op.PUT, Op.DROP, Op.DROP);
        assertThat(call(stage, BIKES.after(cursor)).changes())
                .map(ItemChange::op)
                .containsExactly(Op.PUT, Op.PUT, Op.DROP);
    }

    @Test
    void aRangeThatHasMovedTwiceIsReadFromItsFormerServersAfterAPowerLoss() {
        Stage stage = twoCities(2, 9, NO_MERGES);
        Follower follower = follow(stage, false);
        for (int i = 0; i < 2; i++) {
            bounce(stage, 5);
            stage.moveAway(IN_PARIS);
        }
        bounce(stage, 5);
        stage.cluster.running().forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        bounce(stage, 5);

        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(40);
        stage.finish();
    }

    @Test
    void aCursorOutlastsEveryDiskThatRecordedItsChanges() {
        Stage stage = twoCities(16, 3, NO_MERGES);
        Follower follower = follow(stage, false);

        for (Machine machine : stage.cluster.machines) {
            bounce(stage, 3);
            machine.stop(true);
            machine.wipe();
            machine.start();
            stage.world.runFor(10 * SECONDS);
            stage.rest();
        }

        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(18);
        stage.finish();
    }

    @Test
    void aDrainEndsOnlyOnceItsHistoryIsCopied() {
        Stage stage = new Stage(17, 6, Map.of("history.mb", "64"));
        List<Machine> old = stage.cluster.holders(stage.cluster.rangeOf(IN_PARIS));
        Follower follower = follow(stage, false);
        for (int i = 0; i < 300; i++) {
            stage.client.writeNow(new Edit(bike(0), PARIS, 60_000, Change.Condition.NONE));
        }
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 100 * MILLIS);

        drainInTime(stage, old);

        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(300);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut off", "stopped", "short of room", "whose sources are down"})
    void aDrainWaitsForNewServersThatAre(String trouble) {
        Stage stage = new Stage(22, 9, Map.of("repair.after-ms", "40000"));
        List<Machine> old = stage.cluster.machines.subList(3, 6);
        List<Machine> next = stage.cluster.machines.subList(6, 9);
        stage.place(IN_PARIS, old);
        Follower follower = follow(stage, false);
        stage.put(bike(0), PARIS);
        stage.cluster.network.setCensor(
                message -> message.getHistory().getPast() ? Message.getDefaultInstance() : message);
        stage.place(IN_PARIS, next);
        old.forEach(machine -> stage.isDrained(machine));
        stage.world.runFor(20 * SECONDS);

        switch (trouble) {
            case "stopped" -> {
                stage.leader(IN_PARIS).stop(true);
                stage.cluster.network.setCensor(message -> message);
            }
            case "short of room" -> stage.cluster.machines.forEach(machine -> machine.drive.nearlyFull = 1);
            case "whose sources are down" -> old.forEach(machine -> machine.stop(true));
            default -> {}
        }
        for (int second = 0; second < (trouble.equals("stopped") ? 30 : 60); second++) {
            stage.world.runFor(SECONDS);
            assertThat(old).noneMatch(machine -> stage.isDrained(machine));
            assertThat(stage.problems()).noneMatch(problem -> problem.contains("are drained"));
        }

        stage.cluster.network.setCensor(message -> message);
        stage.cluster.machines.forEach(machine -> machine.drive.nearlyFull = 0);
        stage.cluster.machines.stream()
                .filter(machine -> !stage.cluster.running().contains(machine))
                .forEach(Machine::start);
        drainInTime(stage, old);
        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfItsSuccessorsAreDrainedOrWipedWhileTheyCopy(boolean wiped) {
        Stage stage = new Stage(40, wiped ? 6 : 9, Map.of("history.mb", "64"));
        List<Machine> old = stage.cluster.machines.subList(0, 3);
        List<Machine> next = stage.cluster.machines.subList(3, 6);
        stage.place(IN_PARIS, old);
        Follower follower = followASlowCopy(stage);
        stage.place(IN_PARIS, next);
        old.forEach(stage::isDrained);
        stage.world.runFor(20 * SECONDS);

        for (Machine machine : next) {
            if (wiped) {
                replaceDisk(stage, machine);
            } else {
                stage.isDrained(machine);
            }
        }
        old.forEach(stage::drainAndStop);

        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(400);
    }

    @Test
    void theNewestChangesAreCopiedFirst() {
        Stage stage = new Stage(40, 6, Map.of("history.mb", "64"));
        List<Machine> old = stage.cluster.machines.subList(0, 3);
        stage.place(IN_PARIS, old);
        followASlowCopy(stage);
        stage.world.runFor(10 * SECONDS);
        Feed lagging = BIKES.after(call(stage, BIKES).cursor());
        stage.put(bike(1), PARIS);

        stage.place(IN_PARIS, stage.cluster.machines.subList(3, 6));
        stage.world.runFor(3 * SECONDS);
        stage.cluster.network.setCensor(message -> old.stream()
                        .anyMatch(machine -> machine.host().self().getId()
                                == message.getHistoryReply().getNode())
                ? message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.UNAVAILABLE, "its disk is lost"))
                        .build()
                : message);

        assertThat(call(stage, lagging).changes()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void disksThatAreNotMountedForAWhileEndNoCursor(boolean rangesNeedThem) {
        Stage stage = twoCities(40, 7, NO_MERGES);
        List<Machine> machines = stage.cluster.machines;
        List<Machine> unmounted = machines.subList(1, 3);
        stage.place(Key.CONTROL, machines.subList(4, 7));
        stage.place(IN_PARIS, machines.subList(1, 4));
        machines.get(3).stop(true);
        Feed paris = BIKES.inCircle(PARIS.lat(), PARIS.lon(), 1000);
        Feed lagging = paris.after(call(stage, paris).cursor());
        stage.put(bike(0), PARIS);
        stage.cluster.network.setCensor(
                message -> message.getHistory().getPast() ? Message.getDefaultInstance() : message);
        stage.place(IN_PARIS, machines.subList(4, 7));
        if (rangesNeedThem) {
            stage.place(IN_SYDNEY, machines.subList(0, 3));
        } else {
            unmounted.forEach(stage::isDrained);
            stage.isDrained(machines.get(3));
            stage.world.runFor(30 * SECONDS);
        }

        Map<Machine, DiskImage> volumes = new LinkedHashMap<>();
        for (Machine machine : unmounted) {
            machine.stop(false);
            volumes.put(machine, machine.drive.image.copy());
            machine.wipe();
            machine.start();
        }
        stage.world.runFor(SECONDS);
        stage.cluster.network.setCensor(message -> message);
        machines.get(3).wipe();
        machines.get(3).start();
        stage.world.runFor(20 * SECONDS);
        assertThatThrownBy(() -> call(stage, lagging)).hasMessageContaining("cannot give it now");

        volumes.forEach((machine, volume) -> {
            machine.stop(false);
            machine.restore(volume);
            machine.start();
        });
        stage.world.runFor(30 * SECONDS);
        assertThat(call(stage, lagging).changes()).hasSize(1);
    }

    @Test
    void aNewDiskIsCatchingUpUntilItHasTheHistory() {
        Stage stage = new Stage(41, 3, Map.of("history.mb", "64"));
        followASlowCopy(stage);
        Machine machine = stage.cluster.machines.getLast();

        replaceDisk(stage, machine);
        for (int second = 0;
                stage.await(stage.client.client.status()).getNodesList().stream()
                        .anyMatch(node -> node.getCatchingUp());
                second++) {
            assertThat(second).isLessThan(400);
            stage.world.runFor(SECONDS);
        }

        assertThat(machine.node().historyUse().bytes()).isGreaterThan(400 * 60_000);
    }

    @Test
    void alsoUnderAControlLeaderThatHasHeardNeitherEnd() {
        Stage stage = new Stage(34, 15, Map.of("repair.after-ms", "3600000"));
        List<Machine> old = stage.cluster.machines.subList(3, 6);
        List<Machine> next = stage.cluster.machines.subList(6, 9);
        stage.place(IN_PARIS, old);
        follow(stage, false);
        stage.put(bike(0), PARIS);
        stage.cluster.network.setCensor(
                message -> message.getHistory().getPast() ? Message.getDefaultInstance() : message);
        stage.place(IN_PARIS, List.of(next.get(0), old.get(1), old.get(2)));
        stage.isDrained(old.get(0));
        stage.world.runFor(20 * SECONDS);
        stage.place(Key.CONTROL, stage.cluster.machines.subList(0, 3));
        stage.lead(Key.CONTROL, stage.cluster.machines.get(0));

        old.get(0).stop(true);
        next.get(0).stop(true);
        stage.lead(Key.CONTROL, stage.cluster.machines.get(1));
        stage.world.runFor(10 * SECONDS);

        assertThat(stage.isDrained(old.get(0))).isFalse();
    }

    @Test
    void butNotForWhatADeadServerHasAndTheOthersHaveDeleted() {
        Stage stage = new Stage(23, 4, Map.of("history.mb", "1"));
        fillHistory(stage);
        Machine dead = stage.cluster.holders(stage.cluster.rangeOf(IN_PARIS)).getFirst();
        dead.stop(true);
        stage.world.runFor(5 * SECONDS);

        for (int second = 0; !stage.isDrained(dead); second++) {
            assertThat(second).isLessThan(20);
            stage.world.runFor(SECONDS);
        }
    }

    @Test
    void norForWhatItsSuccessorsHaveLearnedToBeDeleted() {
        Stage stage = new Stage(30, 7, Map.of("history.mb", "1", "repair.after-ms", "3600000"));
        List<Machine> old = stage.cluster.holders(stage.cluster.rangeOf(IN_PARIS));
        fillHistory(stage);
        drainInTime(stage, old);

        List<Machine> next = stage.cluster.running();
        next.forEach(machine -> machine.stop(true));
        next.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);
        stage.place(IN_PARIS, next.subList(0, 3));
        stage.place(IN_PARIS, next.subList(1, 4));
        stage.world.runFor(25 * SECONDS);

        assertThat(old).allMatch(machine -> stage.isDrained(machine));
    }

    @Test
    void aFullHistoryThatIsCopiedLosesItsOldestChangesAndNotItsNewest() {
        Stage stage = new Stage(24, 6, Map.of("history.mb", "1"));
        List<Machine> old = stage.cluster.holders(stage.cluster.rangeOf(IN_PARIS));
        fillHistory(stage);
        Follower follower = follow(stage, false);
        stage.put(bike(1), PARIS);

        stage.cluster.network.setCensor(
                message -> message.getHistory().getPast() ? Message.getDefaultInstance() : message);
        stage.moveAway(IN_PARIS);
        stage.client.writeNow(new Edit(bike(1), PARIS, 200_000, Change.Condition.NONE));
        stage.cluster.network.setCensor(message -> message);
        drainInTime(stage, old);

        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(2);
        assertThat(stage.cluster.running())
                .allSatisfy(machine ->
                        assertThat(machine.node().historyUse().bytes()).isBetween(900_000L, 1L << 20));
    }

    @Test
    void aServerThatGetsARangeBackCopiesOnlyWhatItLacks() {
        Stage stage = new Stage(18, 6, Map.of());
        List<Machine> machines = stage.cluster.machines;
        stage.place(IN_PARIS, machines.subList(0, 3));
        Follower follower = follow(stage, false);

        stage.cluster.network.setCensor(
                message -> message.getHistory().getPast() ? Message.getDefaultInstance() : message);
        for (int third : List.of(5, 2, 5)) {
            stage.client.writeNow(new Edit(bike(0), PARIS, 60_000, Change.Condition.NONE));
            stage.place(IN_PARIS, List.of(machines.get(0), machines.get(1), machines.get(third)));
        }
        // The first pass must fail. And this server would give no more than is lacking.
        machines.get(2).stop(false);
        stage.world.runFor(30 * SECONDS);
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(30 * SECONDS);

        assertThat(machines.get(5).node().historyUse().bytes() / 60_000).isEqualTo(3);
        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(3);
    }

    @Test
    void aLostHistoryFileIsMadeUpForByAnotherAndTheLossOfAllIsAnError() {
        Stage stage = twoCities(3, 3, NO_MERGES);
        Follower first = follow(stage, false);
        Follower second = follow(stage, false);
        bounce(stage, 3);
        stage.world.runFor(3 * SECONDS);
        stage.cluster.running().forEach(machine -> machine.stop(false));
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();

        stage.leader(IN_PARIS).drive.image.loseHistory();
        assertThat(first.catchUp()).isNull();
        assertThat(first.given().changes).hasSize(6);

        stage.cluster.machines.forEach(machine -> machine.drive.image.loseHistory());
        assertThat(second.catchUp()).hasMessageContaining("no server has the history");
        assertThat(second.hasExpired()).isTrue();
    }

    @Test
    void aServerWithDamagedHistoryClaimsNoneOfARangeThatCameLater() {
        Stage stage = twoCities(20, 9, NO_MERGES);
        List<Machine> machines = stage.cluster.machines;
        stage.place(IN_PARIS, machines.subList(0, 3));
        stage.place(IN_SYDNEY, machines.subList(3, 6));
        Feed paris = BIKES.inCircle(PARIS.lat(), PARIS.lon(), 10);
        Feed lagging = paris.after(call(stage, paris).cursor());
        stage.put(bike(0), PARIS);
        damageHistoryOfSydney(stage);

        stage.place(IN_PARIS, machines.subList(3, 6));
        restartAll(stage);
        assertThat(call(stage, lagging).changes()).hasSize(1);

        // The next servers copy no gap from these.
        stage.place(IN_PARIS, machines.subList(6, 9));
        stage.world.runFor(20 * SECONDS);
        assertThat(call(stage, lagging).changes()).hasSize(1);
    }

    @Test
    void norDoesItRepeatThatOfARangeWhichComesBack() {
        Stage stage = twoCities(21, 6, NO_MERGES);
        List<Machine> machines = stage.cluster.machines;
        stage.place(IN_PARIS, machines.subList(3, 6));
        stage.place(IN_SYDNEY, machines.subList(3, 6));
        Feed paris = BIKES.inCircle(PARIS.lat(), PARIS.lon(), 10);
        Feed lagging = paris.after(call(stage, paris).cursor());
        stage.client.writeNow(new Edit(bike(0), PARIS, 300_000, Change.Condition.NONE));
        stage.place(IN_PARIS, List.of(machines.get(0), machines.get(4), machines.get(5)));
        damageHistoryOfSydney(stage);

        stage.place(IN_PARIS, machines.subList(0, 3));
        stage.world.runFor(20 * SECONDS);
        restartAll(stage);
        stage.place(IN_PARIS, machines.subList(3, 6));
        stage.world.runFor(20 * SECONDS);
        assertThat(call(stage, lagging).changes()).hasSize(1);

        machines.subList(0, 4).forEach(machine -> machine.drive.image.loseHistory());
        assertThatThrownBy(() -> call(stage, lagging)).hasMessageContaining("no server has the history");
    }

    @Test
    void aLayerIsRecordedOnlyWhileItIsReadAndNoCursorPassesTheTimeBetween() {
        Stage stage = twoCities(4, 3, Map.of("history.retention-ms", "5000"));
        bounce(stage, 2);
        assertThat(recordedLayers(stage)).containsOnly(0L);

        Follower absent = follow(stage, false);
        assertThat(recordedLayers(stage)).doesNotContain(0L);
        for (int i = 0; i < 2; i++) {
            stage.world.runFor(6 * SECONDS);
            stage.put(new Name("shops", "a"), PARIS);
        }
        stage.put(bike(1), PARIS);
        follow(stage, false);
        stage.put(bike(1), PARIS);

        assertThat(absent.catchUp()).hasMessageContaining("has a gap");
        assertThat(absent.given().changes).isEmpty();
    }

    @Test
    void suchACursorAlsoExpiresOnServersThatHaveNeverRecorded() {
        Stage stage = new Stage(19, 6, Map.of("history.retention-ms", "5000"));
        Follower absent = follow(stage, false);
        for (int i = 0; i < 2; i++) {
            stage.world.runFor(6 * SECONDS);
            stage.put(bike(0), PARIS);
        }
        stage.moveAway(IN_PARIS);
        assertThat(recordedLayers(stage)).containsOnly(0L);

        assertThat(absent.catchUp()).hasMessageContaining("the cursor has expired");
        assertThat(absent.given().changes).isEmpty();
    }

    @Test
    void theOldestChangesGoWhenTheCapIsReached() {
        Stage stage = twoCities(5, 3, Map.of("history.mb", "1"));
        Follower slow = follow(stage, false);
        Follower quick = follow(stage, false);
        for (int i = 0; i < 30; i++) {
            stage.client.writeNow(new Edit(bike(0), PARIS, 60_000, Change.Condition.NONE));
            stage.world.runFor(SECONDS);
            assertThat(quick.catchUp()).isNull();
        }

        assertThat(quick.given().changes).hasSize(30);
        assertThat(slow.catchUp()).hasMessageContaining("expired");
        stage.finish();
    }

    @Test
    void aCursorPastTheRetentionExpiresWithoutWaitingForADeadServer() {
        Stage stage = twoCities(12, 3, Map.of("history.retention-ms", "5000"));
        Follower absent = follow(stage, false);
        bounce(stage, 2);
        stage.cluster.machines.getLast().stop(false);
        stage.world.runFor(8 * SECONDS);

        assertThat(absent.catchUp()).hasMessageContaining("no server has the history");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onePastTheCapWaitsOnlyForAServerThatWasUpAtItsTime(boolean wasUp) {
        Stage stage = new Stage(28, 3, Map.of("history.mb", "1"));
        Follower early = follow(stage, false);
        stage.put(bike(0), PARIS);
        stage.cluster.machines.getLast().stop(false);
        stage.world.runFor(8 * SECONDS);
        Follower late = follow(stage, false);
        fillHistory(stage);

        assertThat((wasUp ? early : late).catchUp())
                .hasMessageContaining(wasUp ? "may be on n3" : "no server has the history");
    }

    @Test
    void aPageEndsBeforeItsDecodedItemsTakeTooMuchMemory() {
        Stage stage = new Stage(29, 3, Map.of());
        Feed lagging = BIKES.after(call(stage, BIKES).cursor());
        stage.populate(1500);
        SimClient small = stage.cluster.addClient(options -> options.withMaxAnswerBytes(1 << 20));

        CompletableFuture<ChangePage> page = small.client.changes(lagging);
        stage.cluster.await("a page", 30, page::isDone);

        assertThat(page.join().changes().size()).isLessThan(1000);
        assertThat(call(stage, BIKES.after(page.join().cursor())).changes())
                .hasSize(1500 - page.join().changes().size());
    }

    @Test
    void aRangeWithoutAMajorityFailsTheFeedButNotOneOfOtherGround() {
        Stage stage = twoCities(6, 9, Map.of("merge.after-ms", "3600000", "repair.after-ms", "3600000"));
        Follower follower = follow(stage, false);
        Feed sydney = BIKES.inCircle(SYDNEY.lat() - 1, SYDNEY.lon(), 10);
        Key key = new Key(new Point(SYDNEY.lat() - 1, SYDNEY.lon()).cell(), 0);
        Key other = key.isBefore(IN_SYDNEY) ? IN_SYDNEY : Key.FIRST;
        stage.place(other, stage.cluster.machines.subList(3, 6));
        stage.place(key, stage.cluster.machines.subList(6, 9));
        String cursor = call(stage, sydney).cursor();
        bounce(stage, 2);
        List<Machine> lost = stage.cluster.holders(stage.cluster.rangeOf(other)).subList(0, 2);
        lost.forEach(machine -> machine.stop(false));
        stage.world.runFor(5 * SECONDS);

        assertThat(follower.catchUp())
                .hasMessageContaining(
                        "ground range " + stage.cluster.rangeOf(other).getId() + " is unavailable");
        assertThat(call(stage, sydney.after(cursor)).cursor()).isNotEqualTo(cursor);

        lost.forEach(Machine::start);
        stage.rest();
        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void theCallThatStartsTheRecordingWaitsForNoTick(int phase) {
        Stage stage = twoCities(36 + phase, 6, NO_MERGES);
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 5 * MILLIS);
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(100)));
        stage.world.runFor(10 * SECONDS + phase * 130L * MILLIS);

        assertThat(stage.await(hasty.client.changes(BIKES)).cursor()).isNotEmpty();
    }

    @Test
    void aWaitingCallEndsSoonAfterAChange() {
        Stage stage = twoCities(7, 6, NO_MERGES);
        Feed waiting = BIKES.after(call(stage, BIKES).cursor()).waitUpTo(Duration.ofSeconds(60));
        CompletableFuture<ChangePage> page = stage.client.client.changes(waiting);
        stage.put(new Name("shops", "a"), PARIS);
        stage.world.runFor(30_300 * MILLIS);
        assertThat(page).isNotDone();

        stage.put(bike(0), PARIS);
        stage.world.runFor(20 * MILLIS);
        assertThat(page).isCompletedWithValueMatching(done -> done.changes().size() == 1);
    }

    @Test
    void aWaitingCallHoldsNothingOfTheChangesJustOutsideItsArea() {
        Stage stage = twoCities(13, 3, NO_MERGES);
        SimClient consumer = stage.cluster.addClient(options -> options.withMaxAnswerBytes(1 << 20));
        Feed circle = BIKES.inCircle(PARIS.lat(), PARIS.lon(), 1000);
        Point outside = new Point(PARIS.lat() + 0.009, PARIS.lon());
        CompletableFuture<ChangePage> page = consumer.client.changes(
                circle.after(call(stage, circle).cursor()).waitUpTo(Duration.ofSeconds(60)));
        for (int i = 0; i < 30; i++) {
            stage.client.writeNow(new Edit(bike(0), outside, 60_000, Change.Condition.NONE));
            stage.world.runFor(100 * MILLIS);
        }
        stage.put(bike(1), PARIS);
        stage.cluster.await("a page", 5, page::isDone);

        assertThat(page.join().changes()).hasSize(1);
    }

    @Test
    void aRecoveryOfRestoredDisksEndsALaterCursor() {
        assertThat(followPastARestore(20 * SECONDS).catchUp()).hasMessageContaining("recovered since");
    }

    @Test
    void soDoRestoredDisksThatNeedNoRecovery() {
        assertThat(followPastARestore(0).catchUp()).hasMessageContaining("restored");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20 * SECONDS})
    void soDoesASecondRestoreOfTheSameDisks(long apartNanos) {
        Stage stage = new Stage(1, 3, Map.of());
        Map<Machine, DiskImage> copies = copyDisks(stage, apartNanos, () -> {});
        restore(stage, copies);
        Follower follower = follow(stage, false);
        stage.put(bike(0), PARIS);
        assertThat(follower.catchUp()).isNull();

        restore(stage, copies);
        follow(stage, false);

        assertThat(follower.catchUp()).hasMessageContaining("restored");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 200 * SECONDS})
    void andACursorFromWithinTheBarrierThatIsAheadOfTheRestoredClocks(long absentNanos) {
        Stage stage = new Stage(1, 3, Map.of());
        Follower follower = follow(stage, false);
        new BarrierCommands(stage.cluster).begin(200);
        assertThat(follower.catchUp()).isNull();
        Map<Machine, DiskImage> copies = copyDisks(stage, 0);
        restartAll(stage);
        stage.world.runFor(100 * SECONDS);
        assertThat(follower.catchUp()).isNull();

        restore(stage, copies);
        stage.put(bike(0), PARIS);
        stage.world.runFor(absentNanos);

        assertThat(follower.catchUp()).hasMessageContaining("restored");
    }

    @Test
    void andAWatchWhetherItIsReadingOrResumes() {
        Stage stage = new Stage(1, 3, Map.of());
        List<Watcher> watchers = Stream.generate(() -> watchAll(stage)).limit(3).toList();
        watchers.forEach(watcher -> watcher.follow(true, 0));
        stage.world.runFor(SECONDS);
        Map<Machine, DiskImage> copies = copyDisks(stage, 0, () -> {});
        stage.put(bike(0), PARIS);
        stage.world.runFor(SECONDS);
        assertThat(watchers)
                .allSatisfy(watcher -> assertThat(watcher.given.events).hasSize(1));
        watchers.getFirst().stop();

        restore(stage, copies);

        assertThat(watchers.getFirst().catchUp()).hasMessageContaining("restored");
        assertThat(watchers).allMatch(Watcher::hasExpired);
    }

    /** The cursor is behind the restored clocks, unless it has seen them leap. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void andDisksThatWereCopiedAtOneInstantWithoutABarrier(boolean leap, boolean milestones) {
        Stage stage = inTwoCities(new Stage(25, 3, Map.of()));
        if (!milestones) {
            giveNoMilestones(stage);
        }
        Follower early = follow(stage, false);
        Follower late = follow(stage, false);
        Watcher watcher = watchAll(stage);
        bounce(stage, 1);
        assertThat(early.catchUp()).isNull();
        Map<Machine, DiskImage> copies = copyDisks(stage, 0);
        if (leap) {
            restartAll(stage);
            stage.world.runFor(100 * SECONDS);
        }
        watcher.follow(true, 0);
        stage.world.runFor(SECONDS);
        stage.put(bike(1), PARIS);
        assertThat(late.catchUp()).isNull();
        stage.world.runFor(100 * MILLIS);

        restore(stage, copies);
        bounce(stage, 1);

        assertThat(late.catchUp()).hasMessageContaining("restored");
        assertThat(watcher.catchUp()).hasMessageContaining("restored");
        assertThat(early.catchUp()).isNull();
        assertThat(early.given().changes).hasSize(4);
    }

    @Test
    void evenIfTheRestoredClocksHavePassedTheCursorAmidNewChanges() {
        Stage stage = new Stage(26, 3, Map.of());
        Follower follower = follow(stage, false);
        Map<Machine, DiskImage> copies = copyDisks(stage, 0);
        restartAll(stage);
        stage.world.runFor(30 * SECONDS);
        stage.put(bike(1), PARIS);
        assertThat(follower.catchUp()).isNull();

        restore(stage, copies);
        for (int i = 0; i < 2; i++) {
            stage.put(bike(0), PARIS);
            stage.world.runFor(100 * SECONDS);
        }

        assertThat(follower.catchUp()).hasMessageContaining("restored");
    }

    @Test
    void aCursorThatIsAheadOfTheRestoredClocksExpires() {
        Stage stage = new Stage(35, 3, Map.of());
        Follower follower = follow(stage, false);
        Map<Machine, DiskImage> copies = copyDisks(stage, 0);
        restartAll(stage);
        stage.world.runFor(100 * SECONDS);
        assertThat(follower.catchUp()).isNull();

        restore(stage, copies);

        assertThat(follower.catchUp()).hasMessageContaining("restored");
    }

    @Test
    void aCursorFromBeforeTheUpgradeGoesOnAndIsThenEndedByARestore() {
        Stage stage = Stage.atVersion(Rollout.OLD.newest(), 35, 3, Map.of());
        giveNoMilestones(stage);
        Follower follower = follow(stage, false);
        stage.put(bike(0), PARIS);
        assertThat(follower.catchUp()).isNull();
        stage.cluster.network.setCensor(message -> message);
        upgrade(stage);
        List<Boolean> milestones = new ArrayList<>();
        var _ = stage.cluster.network.tap(
                (_, _, message) -> milestones.add(message.getHistory().getAddMilestone()));
        restartAll(stage);
        stage.put(bike(1), PARIS);
        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(2);
        assertThat(milestones).contains(true);
        Map<Machine, DiskImage> copies = copyDisks(stage, 0);
        stage.put(bike(2), PARIS);
        assertThat(follower.catchUp()).isNull();

        restore(stage, copies);

        assertThat(follower.catchUp()).hasMessageContaining("restored");
    }

    /** The later of two records is in the copies, and the earlier is not, since its range was slow to log it. */
    @Test
    void aRestoreEndsAFeedAndAWatchWhoseUndoneChangeWasUnderWayAsTheDisksWereCopied() {
        Stage stage = twoCities(25, 6, NO_MERGES);
        List<Machine> slow = stage.cluster.machines.subList(0, 3);
        List<Machine> others = stage.cluster.machines.subList(3, 6);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.placeHomes(others);
        stage.place(IN_SYDNEY, others);
        stage.place(IN_PARIS, slow);
        Follower follower = follow(stage, false);
        Watcher watcher = watchAll(stage);
        Watcher resumed = watchAll(stage);
        List.of(watcher, resumed).forEach(each -> each.follow(true, 0));
        stage.world.runFor(2 * SECONDS);
        slow.forEach(machine -> machine.drive.syncNanos = 400 * MILLIS);
        var underWay = stage.client.client.write(Write.put("bikes", "b0", PARIS.lat(), PARIS.lon(), new byte[0]));
        stage.world.runFor(20 * MILLIS);
        stage.put(bike(1), SYDNEY);
        Map<Machine, DiskImage> copies = Maps.toMap(stage.cluster.machines, machine -> machine.drive.image.copy());
        stage.cluster.await("the put", 10, underWay::isDone);
        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(2);
        slow.forEach(machine -> machine.drive.syncNanos = MILLIS);
        stage.world.runFor(2 * SECONDS);
        assertThat(List.of(watcher, resumed))
                .allSatisfy(each -> assertThat(each.given.events).hasSize(2));
        resumed.stop();
        stage.cluster.network.setCensor(message -> message);

        restore(stage, copies);

        // The item's home had logged the put, and makes it again.
        assertThat(follower.catchUp()).hasMessageContaining("restored");
        assertThat(resumed.catchUp()).hasMessageContaining("restored");
        assertThat(watcher.hasExpired()).isTrue();
    }

    /** The copies have a record of the neighbour's that is later than the undone change and its milestone, by a clock that was ahead. */
    @ParameterizedTest
    @ValueSource(longs = {25, 26, 27})
    void andIfItsRangeHasSinceMergedWithOneWhoseClockWasAhead(long seed) {
        Stage stage = new Stage(seed, 6, NO_MERGES);
        stage.split(new Key(PARIS.cell() / 2 + SYDNEY.cell() / 2, 0));
        stage.rest();
        List<Machine> behind = stage.cluster.machines.subList(0, 3);
        List<Machine> ahead = stage.cluster.machines.subList(3, 6);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.leadNothingBesideThePlanner();
        stage.place(bike(0).stored().homeKey(), behind);
        stage.place(IN_SYDNEY, ahead);
        stage.place(IN_PARIS, behind);
        Feed paris = BIKES.inCircle(PARIS.lat(), PARIS.lon(), 1000);
        Feed sydney = BIKES.inCircle(SYDNEY.lat(), SYDNEY.lon(), 1000);
        String early = call(stage, paris).cursor();
        String inSydney = call(stage, sydney).cursor();
        stage.world.runFor(SECONDS);

        Runnable heal = stage.cluster.network.separate(
                behind.stream().map(machine -> machine.computer).toList(),
                ahead.stream().map(machine -> machine.computer).toList());
        stage.world.runFor(20 * MILLIS);
        CausalClock clock = stage.leader(IN_SYDNEY).host().calls().causalClock();
        clock.observe(clock.now() + 5 * SECONDS);
        // The start of a layer's recording is a record.
        call(stage, Feed.of("vans").inCircle(SYDNEY.lat(), SYDNEY.lon(), 1000));
        stage.world.runFor(20 * MILLIS);
        Map<Machine, DiskImage> copies = Maps.toMap(stage.cluster.machines, machine -> machine.drive.image.copy());
        stage.put(bike(0), PARIS);
        ChangePage undone = call(stage, paris.after(early));
        assertThat(undone.changes()).hasSize(1);
        assertThat(stage.leader(IN_PARIS).host().calls().causalClock().now()).isLessThan(clock.now() - 4 * SECONDS);
        heal.run();

        restore(stage, copies);
        stage.place(IN_SYDNEY, behind);
        stage.cluster.await("the merge", 30, () -> {
            long left = stage.cluster.rangeOf(IN_PARIS).getId();
            long right = stage.cluster.rangeOf(IN_SYDNEY).getId();
            stage.cluster.order(Order.newBuilder().setRange(left).setMerge(right));
            return left == right;
        });

        assertThatThrownBy(() -> call(stage, paris.after(undone.cursor()))).hasMessageContaining("restored");
        assertThat(call(stage, paris.after(early)).changes()).isEmpty();
        assertThat(call(stage, sydney.after(inSydney)).changes()).isEmpty();
    }

    @Test
    void andHoweverOftenTheRangeHasChangedItsLeaderSince() {
        Stage stage = new Stage(32, 3, Map.of());
        Follower follower = follow(stage, false);
        Map<Machine, DiskImage> copies = copyDisks(stage, 0);
        stage.put(bike(1), PARIS);
        assertThat(follower.catchUp()).isNull();

        restore(stage, copies);
        for (int i = 0; i < 12; i++) {
            stage.lead(IN_PARIS, stage.cluster.machines.get(i % 3));
            stage.put(bike(0), PARIS);
        }

        assertThat(follower.catchUp()).hasMessageContaining("restored");
    }

    @Test
    void butNotOneFromBeforeTheBarrier() {
        Stage stage = new Stage(1, 3, Map.of());
        Follower follower = follow(stage, false);
        Map<Machine, DiskImage> copies = copyDisks(stage, 0, () -> {});
        stage.put(bike(0), PARIS);
        restore(stage, copies);
        stage.put(bike(1), PARIS);

        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().replay()).containsOnlyKeys(bike(1));
    }

    @Test
    void barriersAndRestartsWithinThemEndNoCursor() {
        Stage stage = twoCities(15, 6, NO_MERGES);
        Follower quick = follow(stage, false);
        Follower slow = follow(stage, false);
        for (int i = 0; i < 3; i++) {
            copyDisks(stage, 0, () -> {
                assertThat(quick.catchUp()).isNull();
                restartAll(stage);
                assertThat(quick.catchUp()).isNull();
            });
            bounce(stage, 1);
            assertThat((i == 0 ? slow : quick).catchUp()).isNull();
        }

        assertThat(slow.catchUp()).isNull();
        assertThat(slow.given().changes).hasSize(6).isEqualTo(quick.given().changes);
        stage.finish();
    }

    @Test
    void aSnapshotOfMovingItemsGivesEachVersionOnce() {
        Stage stage = twoCities(8, 6, NO_MERGES);
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 10 * MILLIS);
        stage.populate(20);
        follow(stage, false);
        List<Follower> followers = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            for (int number = 0; number < 20; number++) {
                Edit move = Edit.put(bike(number), (i + number) % 2 == 0 ? PARIS : SYDNEY);
                stage.world.after(1 + number * 4L * MILLIS, () -> stage.client.write(List.of(move), _ -> {}));
            }
            stage.world.runFor(i * 5L * MILLIS);
            followers.add(follow(stage, true));
            stage.world.runFor(SECONDS);
            assertThat(followers.getLast().catchUp()).isNull();
            assertThat(followers.getLast().given().replay()).hasSize(20);
        }
        stage.finish();
    }

    @Test
    void aCursorIsSmallAndFitsOnlyItsOwnFeed() {
        Stage stage = new Stage(9, 3, Map.of("range.max-items", "4"));
        stage.populate(100);
        stage.rest();
        String cursor = call(stage, BIKES).cursor();
        String ofSlice = call(stage, BIKES.slice(1, 2).after(cursor)).cursor();
        String ofCircle = call(stage, BIKES.inCircle(1, 2, 3).after(cursor)).cursor();

        assertThat(stage.cluster.ranges(Span.GROUND)).hasSizeGreaterThan(20);
        assertThat(cursor).hasSizeLessThan(80);
        Map.of(
                        "another layer", Feed.of("shops").after(cursor),
                        "another slice", BIKES.after(ofSlice),
                        "another area", BIKES.inCircle(1, 2, 4).after(ofCircle),
                        "malformed", BIKES.after(cursor.substring(0, cursor.length() - 4)))
                .forEach((cause, feed) ->
                        assertThatThrownBy(() -> call(stage, feed)).hasMessageContaining(cause));
        assertThatThrownBy(() -> call(new Stage(10, 3, Map.of()), BIKES.after(cursor)))
                .hasMessageContaining("another cluster");
    }

    @Test
    void aCursorIsGoodOnAThreadWhoseMapAnotherHasFetched() {
        Stage stage = new Stage(14, 3, Map.of());
        String cursor = call(stage, BIKES).cursor();
        SimClient first = stage.cluster.addClient(options -> options);
        Runnable heal = stage.cluster.network.separate(
                List.of(first.computer), Lists.transform(stage.cluster.machines, machine -> machine.computer));
        List<AsyncClient> threads = Stream.generate(
                        () -> first.client.sibling(first.loop, stage.cluster.network.attach(first.loop)))
                .limit(8)
                .toList();
        stage.world.runFor(10 * SECONDS);
        heal.run();
        assertThat(first.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();

        List<CompletableFuture<ChangePage>> pages = new ArrayList<>();
        for (AsyncClient thread : threads) {
            pages.add(thread.changes(BIKES.after(cursor)));
            pages.add(thread.changes(BIKES));
        }
        stage.cluster.await("the pages", 30, () -> pages.stream().allMatch(CompletableFuture::isDone));

        assertThat(pages)
                .allSatisfy(page -> assertThat(
                                call(stage, BIKES.after(page.join().cursor())).changes())
                        .isEmpty());
    }

    /** The cursors are then like those of 0.6.0. */
    private static void giveNoMilestones(Stage stage) {
        stage.cluster.network.setCensor(message -> message.hasHistoryReply()
                ? message.toBuilder()
                        .setHistoryReply(message.getHistoryReply().toBuilder().clearMilestone())
                        .build()
                : message);
    }

    private static void upgrade(Stage stage) {
        for (Machine machine : stage.cluster.machines) {
            machine.stop(false);
            machine.install(Rollout.NEW, _ -> {}, (_, _) -> {});
            machine.start();
            stage.world.runFor(2 * SECONDS);
        }
        stage.cluster.await("the upgrade", 30, () -> {
            var _ = stage.client.client.control(Rollout.UPGRADE);
            return stage.cluster.machines.stream()
                    .allMatch(machine -> machine.host().version().saved() == Rollout.NEW.newest());
        });
    }

    private static Stage twoCities(long seed, int servers, Map<String, String> settings) {
        return inTwoCities(new Stage(seed, servers, settings));
    }

    private static Stage inTwoCities(Stage stage) {
        stage.cluster.history.unfoldMostWrites();
        stage.split(IN_SYDNEY);
        stage.rest();
        return stage;
    }

    /** It has been given a put that the restore has undone. The disks were copied so far apart. */
    private static Follower followPastARestore(long apartNanos) {
        Stage stage = new Stage(1, 3, Map.of());
        Follower follower = follow(stage, false);
        Map<Machine, DiskImage> copies = copyDisks(stage, apartNanos, () -> {});
        stage.put(bike(0), PARIS);
        assertThat(follower.catchUp()).isNull();
        assertThat(follower.given().changes).hasSize(1);

        restore(stage, copies);
        assertThat(call(stage, BIKES.fromSnapshot()).changes()).isEmpty();
        return follower;
    }

    /** Within a barrier, which ends once the task has run. */
    private static Map<Machine, DiskImage> copyDisks(Stage stage, long apartNanos, Runnable afterwards) {
        BarrierCommands script = new BarrierCommands(stage.cluster);
        long barrier = script.begin(200);
        Map<Machine, DiskImage> copies = copyDisks(stage, apartNanos);
        afterwards.run();
        script.end(barrier);
        return copies;
    }

    private static Map<Machine, DiskImage> copyDisks(Stage stage, long apartNanos) {
        stage.world.runFor(2 * SECONDS);
        Map<Machine, DiskImage> copies = new LinkedHashMap<>();
        for (Machine machine : stage.cluster.machines) {
            copies.put(machine, machine.drive.image.copy());
            stage.world.runFor(apartNanos);
        }
        return copies;
    }

    /** Until writes go on. */
    private static void restore(Stage stage, Map<Machine, DiskImage> copies) {
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        copies.forEach((machine, copy) -> machine.restore(copy.copy()));
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);
        new Operator(stage.cluster).recover();
        if (Barriers.isInForce(stage.cluster.rangeOf(IN_PARIS))) {
            new BarrierCommands(stage.cluster).end(0);
        }
    }

    /** Its 400 changes take minutes to copy. */
    private static Follower followASlowCopy(Stage stage) {
        Follower follower = follow(stage, false);
        for (int i = 0; i < 400; i++) {
            stage.save(new Edit(bike(0), PARIS, 60_000, Change.Condition.NONE));
        }
        stage.cluster.machines.forEach(machine -> stage.cluster.network.lag(machine.computer, 20 * MILLIS));
        return follower;
    }

    private static void replaceDisk(Stage stage, Machine machine) {
        machine.stop(true);
        machine.wipe();
        machine.start();
        stage.world.runFor(10 * SECONDS);
        stage.cluster.await("the repair", 120, () -> stage.cluster.fullyReplicated());
    }

    private static void drainInTime(Stage stage, List<Machine> machines) {
        machines.forEach(stage::drainAndStop);
        assertThat(stage.world.now()).isLessThan(600 * SECONDS);
    }

    private static void fillHistory(Stage stage) {
        call(stage, BIKES);
        for (int i = 0; i < 30; i++) {
            stage.client.writeNow(new Edit(bike(0), PARIS, 60_000, Change.Condition.NONE));
        }
        stage.world.runFor(5 * SECONDS);
    }

    /** Each of its servers finds that a new block is damaged. */
    private static void damageHistoryOfSydney(Stage stage) {
        Feed lagging = BIKES.after(call(stage, BIKES).cursor());
        stage.put(bike(1), SYDNEY);
        stage.world.runFor(5 * SECONDS);
        restartAll(stage);
        stage.cluster
                .holders(stage.cluster.rangeOf(IN_SYDNEY))
                .forEach(machine -> machine.drive.image.damageHistory(1));
        assertThatThrownBy(() -> call(stage, lagging)).hasMessageContaining("no server has the history");
    }

    private static void restartAll(Stage stage) {
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);
    }

    private static void bounce(Stage stage, int times) {
        for (int i = 0; i < times; i++) {
            stage.put(bike(0), PARIS);
            stage.put(bike(0), SYDNEY);
        }
    }

    private static Follower follow(Stage stage, boolean snapshot) {
        Following.Terms terms = new Following.Terms(List.of("bikes"), null, 0, 1, snapshot);
        Follower follower = new Follower(stage.world, stage.cluster.history, List.of(stage.client), terms);
        assertThat(follower.catchUp()).isNull();
        return follower;
    }

    private static Watcher watchAll(Stage stage) {
        Read.Question all =
                new Read.Question(Read.Kind.SEARCH, Area.EVERYWHERE, List.of("bikes"), null, 0, false, true);
        return new Watcher(
                stage.world, stage.cluster.history, List.of(stage.client), new Watching.Terms(all, List.of()));
    }

    private static ChangePage call(Stage stage, Feed feed) {
        CompletableFuture<ChangePage> page = stage.client.client.changes(feed);
        stage.cluster.await("a page", 30, page::isDone);
        return page.join();
    }

    private static List<Long> recordedLayers(Stage stage) {
        return stage.cluster.running().stream()
                .flatMap(machine -> machine.node().groundReplicas().stream())
                .map(replica -> replica.state().history().layers())
                .toList();
    }
}
