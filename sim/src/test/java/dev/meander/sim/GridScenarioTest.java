package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.LongMath;
import dev.meander.client.AsyncClient;
import dev.meander.client.GridCell;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.World;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts by cell. Each bike keeps moving between two ranges but stays in its cell, so every count has one right answer. */
class GridScenarioTest {
    private static final int BIKES = 120;
    private static final int ZOOM = 6;
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point ORLY = new Point(48.73, 2.38);
    private static final Point ROME = new Point(41.9, 12.5);
    private static final Point OSTIA = new Point(41.73, 12.29);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Search EUROPE = Search.box(40, 0, 50, 15).layers("bikes");

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void moversCountOnceAndNoNameIsRead(long seed) {
        Stage stage = fiveRanges(new Stage(seed, 6, Map.of("merge.after-ms", "3600000")));
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 5 * MILLIS);
        keepMoving(stage, 5 * SECONDS, 60 * MILLIS);
        List<Message> searches = searches(stage);

        for (int i = 0; i < 20; i++) {
            assertThat(counts(stage, EUROPE).join()).containsExactly(BIKES / 2L, BIKES / 2L);
            assertThat(counts(stage, EUROPE.where("number<30")).join()).containsExactly(15L, 15L);
        }

        assertThat(searches).isEmpty();
        assertThat(stage.cluster.total("moves_across_ranges")).isGreaterThan(1000);
    }

    @ParameterizedTest
    @ValueSource(longs = {4, 5, 6})
    void andThroughSplitsMergesAndFaults(long seed) {
        Stage stage = fiveRanges(new Stage(seed, 6, Map.of("merge.after-ms", "3000")));
        World world = stage.world;
        long end = world.now() + 40 * SECONDS;
        keepMoving(stage, 40 * SECONDS, 300 * MILLIS);
        for (long at = 0; at < 40 * SECONDS; at += 4 * SECONDS) {
            world.after(at, () -> world.after(world.between(100 * MILLIS, 3 * SECONDS), fault(stage)));
            world.after(at + world.between(0, 4 * SECONDS), () -> orderSplit(stage));
        }

        int answers = 0;
        while (world.now() < end) {
            CompletableFuture<List<Long>> counts = counts(stage, EUROPE);
            if (!counts.isCompletedExceptionally()) {
                assertThat(counts.join()).containsExactly(BIKES / 2L, BIKES / 2L);
                answers++;
            }
            world.runFor(20 * MILLIS);
        }

        assertThat(answers).isGreaterThan(200);
    }

    @Test
    void aMoveThatIsStuckHalfWayCountsOnce() {
        Stage stage = fiveRanges(new Stage(7, 6, Map.of("merge.after-ms", "3600000")));
        assertThat(counts(stage, EUROPE).join()).containsExactly(BIKES / 2L, BIKES / 2L);
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 100 * MILLIS);

        for (int i = 0; i < 30; i++) {
            var _ = stage.client.client.write(put(0, i % 2 == 0 ? ORLY : PARIS));
            stage.world.runFor(i * 20L * MILLIS);
            assertThat(counts(stage, EUROPE).join()).containsExactly(BIKES / 2L, BIKES / 2L);
            stage.world.runFor(SECONDS);
        }
    }

    @Test
    void aCountHasEveryAcknowledgedWrite() {
        Stage stage = fiveRanges(new Stage(8, 3, Map.of()));
        for (int gone = 1; gone <= 20; gone++) {
            save(stage, gone % 2 == 0 ? put(2 * gone, SYDNEY) : Write.delete("bikes", "b" + 2 * gone));
            long began = stage.world.now();
            assertThat(counts(stage, EUROPE).join()).containsExactly(BIKES / 2L - gone, BIKES / 2L);
            assertThat(stage.world.now() - began)
                    .as("it does not wait for the home's next write")
                    .isLessThan(300 * MILLIS);
        }
    }

    @Test
    void groundThatDoesNotFitInMemoryIsCountedToo() {
        Stage stage = fiveRanges(new Stage(11, 3, Map.of("memory.mb", "2")));
        for (int i = 0; i < 600; i++) {
            Point place = stage.town.place();
            save(stage, Write.put("bikes", "heavy" + i, place.lat(), place.lon(), new byte[10_000]));
        }
        stage.world.runFor(5 * SECONDS);
        keepMoving(stage, 3 * SECONDS, 300 * MILLIS);

        for (int i = 0; i < 5; i++) {
            assertThat(counts(stage, EUROPE).join()).containsExactly(600 + BIKES / 2L, BIKES / 2L);
        }
    }

    @Test
    void namesAreReadWhereTheHistoryCannotBe() {
        Stage stage = fiveRanges(new Stage(9, 3, Map.of()));
        stage.cluster.network.setCensor(message -> message.hasHistoryReply()
                ? message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.UNAVAILABLE, "not now"))
                        .build()
                : message);
        keepMoving(stage, 3 * SECONDS, 100 * MILLIS);
        List<Message> searches = searches(stage);

        assertThat(counts(stage, EUROPE).join()).containsExactly(BIKES / 2L, BIKES / 2L);
        assertThat(searches).isNotEmpty();
    }

    private static Stage fiveRanges(Stage stage) {
        List<Long> cells = Stream.of(PARIS, ORLY, ROME, OSTIA, SYDNEY)
                .map(Point::cell)
                .sorted()
                .toList();
        for (int i = 1; i < cells.size(); i++) {
            stage.split(new Key(LongMath.mean(cells.get(i - 1), cells.get(i)), 0));
        }
        stage.rest();
        IntStream.range(0, BIKES).forEach(number -> save(stage, put(number, number % 2 == 0 ? PARIS : ROME)));
        return stage;
    }

    /** By puts and patches, some of which leave the bike where it is. */
    private static void keepMoving(Stage stage, long nanos, long pauseNanos) {
        World world = stage.world;
        AsyncClient writer = stage.cluster.addClient(options -> options).client;
        for (long at = 0; at < nanos; at += pauseNanos / BIKES) {
            int number = world.random().nextInt(BIKES);
            Point to = world.pick(number % 2 == 0 ? List.of(PARIS, ORLY) : List.of(ROME, OSTIA));
            Write move = world.chance(0.5)
                    ? put(number, to)
                    : Write.patch("bikes", "b" + number).at(to.lat(), to.lon());
            world.after(at, () -> {
                var _ = writer.write(move);
            });
        }
    }

    /** Returns what ends it. */
    private static Runnable fault(Stage stage) {
        Machine victim = stage.world.pick(stage.cluster.running());
        if (stage.world.chance(0.4)) {
            victim.stop(stage.world.chance(0.5));
            return victim::start;
        }
        List<Computer> others = stage.cluster.computers().stream()
                .filter(other -> !other.equals(victim.computer))
                .toList();
        return stage.world.chance(0.5)
                ? victim.pause()
                : stage.cluster.network.separate(List.of(victim.computer), others);
    }

    /** Among the bikes of one place. */
    private static void orderSplit(Stage stage) {
        Key key = Stage.key(
                Stage.bike(stage.world.random().nextInt(BIKES)), stage.world.pick(List.of(PARIS, ORLY, ROME, OSTIA)));
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(key).getId())
                .setSplit(Order.Split.newBuilder().addKeys(Wire.of(key))));
    }

    /** Fills with the requests for rows. */
    private static List<Message> searches(Stage stage) {
        List<Message> searches = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> {
            if (message.hasQuery() && !message.getQuery().hasGridZoom()) {
                searches.add(message);
            }
        });
        return searches;
    }

    private static Write put(int number, Point place) {
        return Write.put("bikes", "b" + number, place.lat(), place.lon(), new byte[0])
                .fields(Map.of("number", number));
    }

    private static void save(Stage stage, Write write) {
        assertThat(await(stage, stage.client.client.write(write)).join().saved())
                .isTrue();
    }

    /** Of the cell of Paris, then that of Rome. */
    private static CompletableFuture<List<Long>> counts(Stage stage, Search search) {
        return await(stage, stage.client.client.grid(search, ZOOM))
                .thenApply(cells -> cells.stream().map(GridCell::count).toList());
    }

    private static <T> CompletableFuture<T> await(Stage stage, CompletableFuture<T> call) {
        stage.cluster.await("a call to end", 30, call::isDone);
        return call;
    }
}
