package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.MajorityCheck;
import dev.meander.sim.cluster.Vouches;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults at chosen moments. */
class FaultScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Question AT_PLACE = Question.search(new Area.Circle(PLACE, 1));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aQueryAnswersWithEveryServerFrozenButThoseOfItsRange(long seed) {
        Stage stage = new Stage(seed, 9, Map.of("range.max-items", "20"));
        stage.populate(100);
        stage.put(bike(0), PLACE);
        stage.rest();
        Point place = stage.town.place();
        stage.put(bike(0), place);
        Question question = Question.search(new Area.Circle(place, 0));
        List<Machine> others;
        Result before;
        // The planner may move the range while the control range is moved away from it.
        do {
            others = serversWithout(stage, place);
            stage.place(Key.CONTROL, others.subList(0, 3));
            before = stage.client.readNow(question);
        } while (!others.equals(serversWithout(stage, place)));
        List<Runnable> thaws = others.stream().map(Machine::pause).toList();
        for (int second = 0; second < 30; second++) {
            Result frozen = stage.client.readNow(question);
            assertThat(frozen.error()).isNull();
            assertThat(frozen.hits()).isNotEmpty().containsExactlyInAnyOrderElementsOf(before.hits());
            stage.world.runFor(SECONDS);
        }
        thaws.forEach(Runnable::run);
        stage.finish();
    }

    private static List<Machine> serversWithout(Stage stage, Point place) {
        List<Machine> needed =
                stage.cluster.ranges(new Span(new Key(place.cell(), 0), new Key(place.cell() + 1, 0))).stream()
                        .flatMap(range -> stage.cluster.holders(range).stream())
                        .toList();
        return stage.cluster.running().stream()
                .filter(machine -> !needed.contains(machine))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aRangeWithoutItsMajorityRefusesAndThenServesAgain(long seed) {
        Stage stage = new Stage(seed, 6, Map.of("range.max-items", "20"));
        stage.populate(60);
        new MajorityCheck(stage.cluster, stage.town.place()).run();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWipedServerCannotHelpToLoseAWrite(long seed) {
        forgetWhileTheOtherHolderIsAway(new Stage(seed, 3, Map.of()), Machine::wipe);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anOldDiskCannotHelpToLoseAWrite(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        DiskImage copy = stage.cluster.machines.get(1).drive.image.copy();
        assertThat(forgetWhileTheOtherHolderIsAway(stage, machine -> machine.restore(copy)))
                .containsKey("disk.given-up");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void nothingIsAcknowledgedOnTheStrengthOfAFailedSync(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine failing = stage.cluster.machines.get(0);
        Machine away = stage.cluster.machines.get(1);
        away.stop(false);
        stage.world.runFor(5 * SECONDS);
        failing.failSync();
        assertThat(stage.client.writeNow(Edit.put(bike(1), PLACE)).saved()).isFalse();
        failing.stop(false);
        failing.wipe();
        failing.start();
        away.start();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void fullDisksRefuseWritesKeepAnsweringAndRecover(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        stage.cluster.machines.forEach(machine -> machine.drive.nearlyFull++);
        stage.world.runFor(5 * SECONDS);
        Outcome outcome = stage.client.writeNow(Edit.put(bike(1), PLACE));
        assertThat(outcome.error()).hasMessageContaining("disk");
        stage.cluster.machines.forEach(machine -> machine.drive.full++);
        stage.world.runFor(60 * SECONDS);
        assertThat(stage.client.readNow(AT_PLACE).hits()).hasSize(1);
        stage.cluster.machines.forEach(machine -> {
            machine.drive.nearlyFull--;
            machine.drive.full--;
        });
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFollowerBelowItsReserveCatchesUpByACopy(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("raft.log-keep-bytes", "0"));
        Machine full = stage.cluster.machines.getLast();
        full.drive.nearlyFull++;
        stage.world.runFor(5 * SECONDS);
        full.stop(true);
        stage.world.runFor(5 * SECONDS);
        stage.populate(40);
        stage.world.runFor(10 * SECONDS);
        full.start();
        stage.world.runFor(30 * SECONDS);

        stage.cluster.machines.getFirst().stop(true);
        stage.world.runFor(5 * SECONDS);

        SimClient.Result found = stage.client.readNow(Question.search(stage.town.whole()));
        assertThat(found.error()).isNull();
        assertThat(found.hits()).hasSize(40);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anIdleRangeOutlivesItsLeaderWithoutFailingAQuery(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        stage.world.runFor(60 * SECONDS);
        Machine leader = stage.leader(key(bike(0), PLACE));
        leader.stop(true);
        for (int i = 0; i < 30; i++) {
            assertThat(stage.client.readNow(AT_PLACE).hits()).hasSize(1);
            stage.world.runFor(100 * MILLIS);
        }
        stage.put(bike(1), PLACE);
        leader.start();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aReturningReplicaMakesAMajorityWithOneThatJoinedWhileItWasAway(long seed) {
        Stage stage = new Stage(seed, 7, Map.of());
        stage.put(bike(0), PLACE);
        Key key = key(bike(0), PLACE);
        List<Machine> old = stage.cluster.holders(stage.cluster.rangeOf(key));
        List<Machine> rest = stage.cluster.running().stream()
                .filter(machine -> !old.contains(machine))
                .toList();
        stage.place(Key.CONTROL, rest.subList(0, 3));
        long leaving = old.get(1).host().self().getId();
        long joining = rest.getLast().host().self().getId();
        old.get(0).stop(true);
        stage.cluster.await("a move", 20, () -> {
            RangeDescriptor range = stage.cluster.rangeOf(key);
            Order.Move.Builder move = Order.Move.newBuilder().setAdd(joining).setRemove(leaving);
            stage.cluster.order(Order.newBuilder().setRange(range.getId()).setMove(move));
            return Wire.replicaOn(range, leaving) == 0;
        });
        old.get(1).stop(true);
        old.get(2).stop(true);
        stage.world.runFor(5 * SECONDS);
        old.get(0).start();
        long deadline = stage.world.now() + 20 * SECONDS;
        Vouches.giveIfAsked(stage.cluster, old.get(0));
        assertThat(stage.world.now()).isLessThan(deadline);
        stage.cluster.await(
                "an answer",
                (deadline - stage.world.now()) / SECONDS,
                () -> stage.client
                                .readNow(Question.search(new Area.Circle(PLACE, 0)))
                                .hits()
                                .size()
                        == 1);
        old.get(1).start();
        old.get(2).start();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aServerThatIsStillLoadingARangeDoesNotTakeItsLeadership(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine slow = stage.cluster.machines.getLast();
        slow.stop(false);
        stage.world.runFor(5 * SECONDS);
        stage.put(bike(0), PLACE);
        slow.drive.readNanos = 60 * SECONDS;
        slow.start();
        stage.world.runFor(SECONDS);

        for (int i = 0; i < 5; i++) {
            for (Key key : List.of(bike(0).stored().homeKey(), key(bike(0), PLACE))) {
                stage.cluster.order(Order.newBuilder()
                        .setRange(stage.cluster.rangeOf(key).getId())
                        .setLead(slow.host().self().getId()));
            }
            stage.world.runFor(SECONDS);
            stage.put(bike(0), PLACE);
        }
        slow.drive.readNanos = 0;
        stage.finish();
    }

    /** The first two servers take a write; the second forgets it, and could elect the third while the first is away. */
    private static Map<String, Long> forgetWhileTheOtherHolderIsAway(Stage stage, Consumer<Machine> forget) {
        Machine ahead = stage.cluster.machines.get(0);
        Machine forgetful = stage.cluster.machines.get(1);
        Machine behind = stage.cluster.machines.get(2);
        stage.put(bike(0), PLACE);
        stage.world.runFor(5 * SECONDS);
        behind.stop(true);
        stage.world.runFor(5 * SECONDS);
        stage.put(bike(1), PLACE);
        ahead.stop(true);
        forgetful.stop(true);
        forget.accept(forgetful);
        forgetful.start();
        behind.start();
        stage.world.runFor(20 * SECONDS);
        assertThat(stage.client.readNow(AT_PLACE).error()).isNotNull();
        ahead.start();
        return stage.finish();
    }
}
