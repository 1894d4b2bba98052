package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Result;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bad blocks and torn logs. A server that gave up its disk would fail each of these, as "sound disk given up". */
class DamageScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Key KEY = key(bike(0), PLACE);
    private static final Question ALL = Question.search(new Area.Circle(PLACE, 1_000_000));
    private static final int BIKES = 100;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theScrubHasOnlyTheDamagedRangeCopiedAgain(long seed) {
        Stage stage = stage(seed, 3);
        long before = stage.cluster.total("snapshots_installed");
        Machine leader = stage.leader(KEY);
        leader.drive.damage(blockAt(KEY));
        awaitRepair(stage);
        assertThat(stage.cluster.total("snapshots_installed")).isEqualTo(before + 1);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void rangesKeepTheirMajorityWhenOneServerIsDeadAndAnotherIsDamaged(long seed) {
        Stage stage = stage(seed, 3);
        Machine damaged = stage.leader(KEY);
        Machine dead = others(stage, damaged).getFirst();
        dead.stop(true);
        damaged.drive.damage(Span.ALL);
        for (int i = 0; i < 20; i++) {
            stage.put(bike(i), stage.town.place());
            stage.world.runFor(200 * MILLIS);
        }
        awaitRepair(stage);
        assertAllAreFound(stage);
        dead.start();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRepairThatMeetsABadBlockGoesOnFromTheSoundCopy(long seed) {
        Stage stage = stage(seed, 6);
        Machine damaged = stage.leader(KEY);
        damaged.drive.scrubNanos = 10_000 * SECONDS;
        damaged.drive.damage(blockAt(KEY));
        stage.moveAway(KEY);
        assertThat(stage.cluster.total("bad_blocks")).isPositive();
        assertAllAreFound(stage);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDamagedReplicaHandsOnTheWritesThatOnlyItsLogHolds(long seed) {
        Stage stage = stage(seed, 3);
        Machine dead = stage.leader(KEY);
        Machine damaged = others(stage, dead).getFirst();
        Machine behind = others(stage, dead).getLast();
        behind.stop(false);
        stage.put(bike(BIKES), PLACE);
        stage.put(bike(BIKES + 1), PLACE);
        behind.start();
        stage.cluster.await("the disk to be confirmed", 20, () -> behind.host().confirmed());
        dead.stop(true);
        damaged.drive.scrubNanos = 0;
        damaged.drive.damage(Span.GROUND);
        // The last writes may be in its rows alone, and then only the dead server has them.
        stage.world.runFor(10 * SECONDS);
        Result result = stage.client.readNow(ALL);
        assertThat(result.error() != null || result.hits().size() == BIKES + 2).isTrue();
        dead.start();
        awaitRepair(stage);
        assertThat(stage.client.readNow(ALL).hits()).hasSize(BIKES + 2);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void withNoWholeCopyLeftNothingIsAnsweredOrDeletedAndOtherRangesServe(long seed) {
        Stage stage = stage(seed, 3);
        Span range = Wire.span(stage.cluster.rangeOf(KEY));
        stage.cluster.running().forEach(machine -> machine.drive.damage(blockAt(KEY)));
        int left = stage.cluster.running().getFirst().drive.image.rows(range).size();
        stage.world.runFor(20 * SECONDS);
        stage.client.onFailure(failure -> {});
        assertThat(stage.client.readNow(ALL).error()).isNotNull();
        assertThat(stage.cluster.running())
                .allMatch(machine -> machine.drive.image.rows(range).size() == left);
        assertThat(stage.problems()).anyMatch(problem -> problem.startsWith("Ranges whose every copy in reach"));
        Point far = new Point(-33.86, 151.2);
        assertThat(range.contains(key(bike(BIKES), far))).isFalse();
        stage.put(bike(BIKES), far);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLossOfPowerThatTearsEveryLogCostsNoDisk(long seed) {
        Stage stage = stage(seed, 3);
        stage.put(bike(0), PLACE);
        List<Machine> machines = stage.cluster.running();
        machines.forEach(machine -> machine.stop(true));
        machines.forEach(machine -> machine.drive.image.tearLogTail(false));
        machines.forEach(Machine::start);
        stage.rest();
        assertAllAreFound(stage);
        // The doubt is over, so two of three serve again.
        stage.leader(KEY).stop(true);
        stage.world.runFor(5 * SECONDS);
        stage.put(bike(0), stage.town.place());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPeerThatRanThroughoutSettlesATornLogWhileTheThirdIsDead(long seed) {
        Stage stage = stage(seed, 3);
        List<Machine> machines = stage.cluster.running();
        machines.get(0).stop(true);
        stage.world.runFor(5 * SECONDS);
        machines.get(1).stop(true);
        machines.get(1).drive.image.tearLogTail(false);
        stage.world.runFor(3 * SECONDS);
        machines.get(1).start();
        stage.world.runFor(15 * SECONDS);
        stage.put(bike(0), PLACE);
        machines.get(0).start();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void damageAtAnyMomentOfSplitsMergesAndMovesIsRepaired(long seed) {
        Stage stage = stage(seed, 6);
        RandomGenerator random = stage.world.random();
        for (int round = 0; round < 12; round++) {
            Machine machine = stage.cluster.running().get(random.nextInt(6));
            machine.drive.scrubNanos = random.nextLong(SECONDS);
            machine.drive.damage(round % 3 == 0 ? Span.ALL : blockAt(key(bike(0), stage.town.place())));
            // The town fills and empties, so that its ranges split and merge.
            for (int i = 0; i < BIKES; i++) {
                stage.put(bike(i), round % 4 < 2 ? new Point(10 + round, i / 1000.0) : stage.town.place());
                if (i == 50 && random.nextBoolean()) {
                    machine.stop(true);
                    machine.start();
                }
            }
            awaitRepair(stage);
        }
        stage.finish();
    }

    private static Stage stage(long seed, int servers) {
        Stage stage = new Stage(seed, servers, Map.of("range.max-items", "20"));
        stage.populate(BIKES);
        stage.put(bike(0), PLACE);
        stage.split(key(bike(0), new Point(0, 100)));
        stage.rest();
        stage.world.runFor(2 * SECONDS);
        return stage;
    }

    private static Span blockAt(Key key) {
        return new Span(key, new Key(key.cell(), key.hash() + 1));
    }

    private static List<Machine> others(Stage stage, Machine one) {
        return stage.cluster.running().stream()
                .filter(other -> !other.equals(one))
                .toList();
    }

    private static void awaitRepair(Stage stage) {
        stage.cluster.await(
                "the repair",
                60,
                () -> stage.cluster.running().stream().noneMatch(machine -> machine.drive.image.isDamaged(Span.ALL)));
    }

    private static void assertAllAreFound(Stage stage) {
        Result result = stage.client.readNow(ALL);
        assertThat(result.error()).isNull();
        assertThat(result.hits()).hasSize(BIKES);
    }
}
