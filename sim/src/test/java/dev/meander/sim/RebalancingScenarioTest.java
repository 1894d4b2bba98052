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
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Meddler;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimNetwork.Weather;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits and moves, met at chosen moments by queries and writes. */
class RebalancingScenarioTest {
    private static final Point WEST = new Point(48.85, 2.34);
    private static final Point EAST = new Point(48.85, 2.36);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itemsThatBounceBetweenServersAreInEveryAnswerExactlyOnce(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        Key border = new Key(Math.max(WEST.cell(), EAST.cell()), 0);
        stage.split(border);
        stage.moveAway(border);
        stage.cluster.network.setWeather(new Weather(2 * MILLIS, 0.01, 0));
        long end = stage.world.now() + 20 * SECONDS;
        for (int i = 0; i < 8; i++) {
            stage.put(bike(i), WEST);
            bounce(stage, bike(i), EAST, () -> stage.world.now() < end);
        }
        Meddler meddler = new Meddler(
                stage.cluster,
                List.of(Meddler.Kind.SPLIT, Meddler.Kind.MOVE),
                () -> key(bike(stage.world.random().nextInt(8)), stage.world.pick(List.of(WEST, EAST))),
                SECONDS);
        meddler.start();
        // The far reader's answers come in many pages, with time for a whole move between any two.
        SimClient near = stage.cluster.addClient(options -> options);
        SimClient far = stage.cluster.addClient(options -> options.withPageBytes(60));
        stage.cluster.network.lag(far.computer, 15 * MILLIS);
        while (stage.world.now() < end) {
            Result result = stage.world.pick(List.of(near, far)).readNow(Question.search(stage.town.whole()));
            assertThat(result.error()).isNull();
            assertThat(result.hits()).map(hit -> Name.of(hit.item())).hasSize(8).doesNotHaveDuplicates();
        }
        meddler.stop();
        stage.cluster.network.setWeather(Weather.FAIR);
        Map<String, Long> counts = stage.finish();
        assertThat(counts.get("read.from-several-servers")).isPositive();
        assertThat(counts.get("read.chased")).isPositive();
        assertThat(counts.get("replica_moves")).isGreaterThan(5);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSlowStreamOutlivesTheSplitAndTheRemovalOfItsReplicas(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        stage.populate(60);
        List<Result> results = new ArrayList<>();
        stage.client.read(Question.search(stage.town.whole()).as(Kind.STREAM), new Pace(SECONDS, 0), results::add);
        stage.world.runFor(SECONDS);
        Key middle = new Key(stage.town.place().cell(), 0);
        stage.moveAway(middle);
        stage.split(middle);
        stage.moveAway(middle);
        assertThat(results).isEmpty();
        stage.cluster.await("the stream's end", 60, () -> !results.isEmpty());
        assertThat(results.getFirst().error()).isNull();
        assertThat(results.getFirst().hits()).hasSize(60);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRetryAfterItsHomeHasSplitAndMovedDoesNotApplyAgain(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        SimClient deaf = stage.cluster.addClient(options -> options);
        deaf.writeNow(Edit.put(bike(0), EAST));
        Runnable heal = stage.cluster.network.cut(stage.cluster.computers(), List.of(deaf.computer));
        List<Outcome> outcomes = new ArrayList<>();
        deaf.write(List.of(Edit.put(bike(0), WEST)), outcomes::addAll);
        stage.world.runFor(100 * MILLIS);
        Outcome later = stage.client.writeNow(Edit.put(bike(0), EAST));
        stage.split(bike(0).stored().homeKey());
        stage.moveAway(bike(0).stored().homeKey());
        stage.cluster.network.resetLinks(1);
        heal.run();
        stage.cluster.await("the retry", 60, () -> !outcomes.isEmpty());
        assertThat(outcomes.getFirst().error()).isNull();
        assertThat(outcomes.getFirst().version()).isLessThan(later.version());
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void writesGetThroughWhileEveryNewLeaderIsOrderedToHandOver(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 15 * MILLIS);
        Meddler meddler = new Meddler(stage.cluster, List.of(Meddler.Kind.LEAD), () -> key(bike(0), WEST), MILLIS);
        meddler.start();
        for (int i = 0; i < 20; i++) {
            stage.put(bike(0), WEST);
        }
        meddler.stop();
        assertThat(stage.finish().get("elections_won")).isGreaterThan(20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aBurstOfSplitsNeedsNoSnapshot(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.populate(20);
        Set<Long> transfers = watchSnapshots(stage);
        stage.cluster.network.lag(stage.cluster.machines.getLast().computer, 30 * MILLIS);
        Stream.generate(() -> key(bike(stage.world.random().nextInt(1000)), stage.town.place()))
                .limit(40)
                .toList()
                .forEach(stage::split);
        assertThat(stage.cluster.ranges(Span.GROUND).size()).isGreaterThan(10);
        stage.world.runFor(5 * SECONDS);
        assertThat(transfers).isEmpty();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneSnapshotMovesABusyRangeOverASlowLink(long seed) {
        Stage stage = new Stage(seed, 4, Map.of("snapshot.chunk-bytes", "100", "checkpoint.ms", "50"));
        stage.populate(60);
        Key key = key(bike(0), WEST);
        List<Machine> targets = new ArrayList<>(stage.cluster.holders(stage.cluster.rangeOf(key)));
        Machine newcomer = stage.cluster.running().stream()
                .filter(machine -> !targets.contains(machine))
                .findAny()
                .orElseThrow();
        targets.removeIf(machine -> machine.zone().equals(newcomer.zone()));
        targets.add(newcomer);
        Set<Long> transfers = watchSnapshots(stage);
        stage.cluster.network.lag(newcomer.computer, 50 * MILLIS);
        bounce(stage, bike(0), EAST, () -> true);
        stage.place(key, targets);
        assertThat(transfers).hasSize(1);
    }

    /** With leaders alone reading, the merged range's writes wait for nobody who could still answer for the old one. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void aFrozenRangeThatMissesItsMergeDoesNotAnswer(long seed, boolean witnesses) {
        Stage stage =
                new Stage(seed, 3, Map.of("reads.followers", "0", "lease.ms", "8000", "merge.after-ms", "600000"));
        if (!witnesses) {
            stage.cluster.network.setCensor(Stage::withoutWitnesses);
        }
        Point place = WEST.cell() < EAST.cell() ? EAST : WEST;
        Key border = new Key((WEST.cell() + EAST.cell()) / 2, 0);
        stage.split(border);
        Machine absorbing = stage.leader(Key.FIRST);
        Machine frozen = stage.cluster.running().stream()
                .filter(machine -> machine != absorbing)
                .findAny()
                .orElseThrow();
        stage.cluster.await("the right range's own leader and reader", 60, () -> {
            RangeDescriptor right = stage.cluster.rangeOf(border);
            stage.cluster.order(Order.newBuilder()
                    .setRange(right.getId())
                    .setLead(frozen.host().self().getId()));
            return right.getReadersList()
                    .equals(List.of(Wire.replicaOn(right, frozen.host().self().getId())));
        });
        stage.world.runFor(5 * SECONDS);
        SimClient stale = stage.cluster.addClient(options -> options);
        stale.readNow(Question.search(stage.town.whole()));
        List<Computer> others = stage.cluster.machines.stream()
                .filter(machine -> machine != frozen)
                .map(machine -> machine.computer)
                .toList();
        List<Runnable> heals = new ArrayList<>();
        stage.cluster.network.tap((from, to, message) -> {
            if (heals.isEmpty() && from == frozen.computer && message.getPeer().getMergesCount() > 0) {
                heals.add(stage.cluster.network.cut(others, List.of(frozen.computer, stale.computer)));
            }
        });
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(Key.FIRST).getId())
                .setMerge(stage.cluster.rangeOf(border).getId()));
        stage.cluster.await(
                "the merge", 5, () -> stage.cluster.ranges(Span.GROUND).size() == 1);
        stage.put(bike(0), place);
        assertThat(stale.readNow(Question.search(new Area.Circle(place, 0))).error())
                .isNotNull();
        heals.forEach(Runnable::run);
        stage.finish();
    }

    private static Set<Long> watchSnapshots(Stage stage) {
        Set<Long> transfers = new HashSet<>();
        stage.cluster.network.tap((from, to, message) -> {
            if (!message.getSnapshot().getRows().isEmpty()) {
                transfers.add(message.getSnapshot().getTransfer());
            }
        });
        return transfers;
    }

    private static void bounce(Stage stage, Name name, Point place, BooleanSupplier goOn) {
        stage.client.write(List.of(Edit.put(name, place)), outcomes -> {
            assertThat(outcomes.getFirst().error()).isNull();
            if (goOn.getAsBoolean()) {
                bounce(stage, name, place.equals(WEST) ? EAST : WEST, goOn);
            }
        });
    }
}
