package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.geo.Key;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.World;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Ranges move, and servers are restarted and drained, in any order. Meanwhile one server's history decays, and in half of the runs
 * all are at their cap. None of that excuses anything: each cursor that lags by under half of the cap gives just its changes.
 */
class HistoryChurnScenarioTest {
    private static final int STEPS = 40;
    private static final List<Point> PLACES =
            List.of(new Point(48.85, 2.35), new Point(-33.87, 151.21), new Point(40.7, -74), new Point(1.3, 103.8));
    private static final Feed BIKES = Feed.of("bikes");

    /** A cursor, and how much had been written by then. */
    private record Mark(String cursor, int puts, long bytes) {}

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("churn.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCursorGivesJustItsChanges(long seed) {
        Churn churn = new Churn(seed, seed % 2 == 0 ? 1 : 16);
        for (int step = 0; step < STEPS; step++) {
            churn.step();
            churn.check();
        }
    }

    private static final class Churn {
        final Stage stage;
        final World world;
        final long capBytes;
        final List<Machine> serving;
        final Machine decaying;
        final List<Mark> marks = new ArrayList<>();
        int puts;
        long bytes;

        Churn(long seed, int megabytes) {
            stage = new Stage(seed, 10, Map.of("history.mb", "" + megabytes));
            world = stage.world;
            capBytes = (long) megabytes << 20;
            serving = new ArrayList<>(stage.cluster.machines);
            decaying = world.pick(serving);
            PLACES.forEach(place -> stage.split(keyOf(place)));
            write(60);
        }

        void step() {
            world.pick(List.<Runnable>of(
                            () -> write(3), this::move, this::move, this::restart, this::decay, this::drain))
                    .run();
            world.runFor(world.between(MILLIS, SECONDS));
        }

        void check() {
            marks.removeIf(mark -> bytes - mark.bytes > capBytes / 2);
            Mark mark = world.chance(0.5) ? marks.getFirst() : world.pick(marks);
            List<String> ids = new ArrayList<>();
            ChangePage page = new ChangePage(List.of(), mark.cursor, true);
            while (page.more()) {
                page = call(BIKES.after(page.cursor()));
                page.changes().forEach(change -> ids.add(change.id()));
            }
            assertThat(ids)
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(mark.puts, puts)
                            .mapToObj(number -> bike(number).id())
                            .toList());
        }

        void write(int count) {
            for (int i = 0; i < count; i++) {
                marks.add(new Mark(call(BIKES).cursor(), puts, bytes));
                int size = world.pick(List.of(100, 40_000));
                Edit put = new Edit(bike(puts++), world.pick(PLACES), size, Change.Condition.NONE);
                assertThat(stage.client.writeNow(put).error()).isNull();
                bytes += size;
            }
        }

        void move() {
            Collections.shuffle(serving, world.random());
            if (world.chance(0.5)) {
                Collections.swap(serving, 0, serving.indexOf(decaying));
            }
            stage.place(keyOf(world.pick(PLACES)), serving.subList(0, 3));
        }

        void restart() {
            Machine machine = world.chance(0.5) ? decaying : world.pick(serving);
            machine.stop(world.chance(0.5));
            machine.start();
            world.runFor(5 * SECONDS);
            leadAll(machine);
        }

        void decay() {
            decaying.drive.image.damageHistory(
                    world.chance(0.5) ? 1 : world.random().nextDouble());
            leadAll(decaying);
        }

        /** All servers of one range, whose successors take new changes before they can copy the old. */
        void drain() {
            Key key = keyOf(world.pick(PLACES));
            List<Machine> old = stage.cluster.holders(stage.cluster.rangeOf(key));
            if (serving.size() >= old.size() + 3 && !old.contains(decaying)) {
                stage.cluster.network.setCensor(
                        message -> message.getHistory().getDepartures() ? Message.getDefaultInstance() : message);
                stage.moveAway(key);
                write(8);
                long cutEnds = world.now() + world.between(MILLIS, 15 * SECONDS);
                world.at(cutEnds, () -> stage.cluster.network.setCensor(message -> message));
                serving.removeAll(old);
                old.forEach(machine -> FeedScenarioTest.drainAndStop(stage, machine));
                world.runFor(Math.max(MILLIS, cutEnds - world.now()));
            }
        }

        /** So that it is the one that feeds ask, unless the planner is quicker. */
        void leadAll(Machine machine) {
            machine.ranges()
                    .forEach(local -> stage.cluster.order(Order.newBuilder()
                            .setRange(local.hint().getRange().getId())
                            .setLead(machine.host().self().getId())));
        }

        static Key keyOf(Point place) {
            return new Key(place.cell(), 0);
        }

        ChangePage call(Feed feed) {
            CompletableFuture<ChangePage> page = stage.client.client.changes(feed);
            stage.cluster.await("a page", 30, page::isDone);
            return page.join();
        }
    }
}
