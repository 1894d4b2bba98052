package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.RequestSource;
import dev.meander.client.Write;
import dev.meander.protocol.ItemName;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Meddler;
import dev.meander.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes of one item go one at a time, and wait for each other in their client. */
class BusyItemScenarioTest {
    private static final Write ADD = Write.patch("gates", "g").at(1, 2).upsert().add("n", 1);

    private record Call(long began, long took, ErrorCode error) {}

    private record GoneCaller(long connection, long fenceNanos, long beganNanos) implements RequestSource {
        GoneCaller() {
            this(1, 0, 0);
        }

        @Override
        public boolean isAbandoned() {
            return true;
        }
    }

    private final Stage stage = new Stage(1, 3, Map.of());
    private final List<Call> calls = new ArrayList<>();
    private AsyncClient client = stage.client.client;
    private int made;

    @Test
    void aLastingExcessIsRefusedAtOnceAndTheRestIsSaved() {
        long each = timeOfOne();
        long settled = stage.world.now() + 8 * SECONDS;
        addFor(20 * SECONDS, each / 5);
        awaitAll();

        assertThat(calls).noneMatch(call -> call.error == ErrorCode.OUTCOME_UNKNOWN);
        List<Call> late = calls.stream().filter(call -> call.began > settled).toList();
        assertThat(late).allMatch(call -> call.took < (call.error == null ? 2 * SECONDS : 10 * MILLIS));
        assertThat(late.stream().filter(call -> call.error == null).count()).isGreaterThan(10 * SECONDS / each);
    }

    /** A line that holds a whole timeout of calls cannot grow. */
    @ParameterizedTest
    @CsvSource({"10000, 8000", "10000, 12000", "1000, 0", "2000, 0"})
    void soItIsAfterALongStallAndWithAShortTimeout(int timeoutMillis, int stallMillis) {
        stage.cluster.machines.forEach(machine -> stage.cluster.network.lag(machine.computer, 3 * MILLIS));
        long each = timeOfOne();
        client = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(timeoutMillis))).client;
        addFor(SECONDS, each / 4);
        List<Runnable> thaws =
                stage.cluster.machines.stream().map(Machine::pause).toList();
        addFor(stallMillis * MILLIS, each / 4);
        thaws.forEach(Runnable::run);
        long thawed = stage.world.now();
        addFor(25 * SECONDS, each / 4);
        awaitAll();

        assertThat(calls)
                .filteredOn(call ->
                        call.error == ErrorCode.OUTCOME_UNKNOWN && call.began + call.took > thawed + 3 * SECONDS)
                .isEmpty();
        List<Call> late = calls.stream()
                .filter(call -> call.began > thawed + 15 * SECONDS)
                .toList();
        assertThat(late).allMatch(call -> call.took < (call.error == null ? 2 * SECONDS : 10 * MILLIS));
        assertThat(late.stream().filter(call -> call.error == null).count()).isGreaterThan(8 * SECONDS / each);
    }

    @Test
    void aBurstIsTakenWholeAndSoIsWhatFollowsIt() {
        long each = timeOfOne();
        addFor(200 * MILLIS, each / 20);
        addFor(10 * SECONDS, 2 * each);
        awaitAll();

        assertThat(calls).extracting(Call::error).containsOnlyNulls();
    }

    @Test
    void soIsOneAmidCallersThatEachWaitForTheirReply() {
        long end = stage.world.now() + 10 * SECONDS;
        long each = timeOfOne();
        for (int caller = 0; caller < 3; caller++) {
            addOneByOneUntil(end);
        }
        stage.world.runFor(2 * SECONDS);
        for (long i = 0; i < 4 * SECONDS / each; i++) {
            add();
        }
        stage.world.runFor(SECONDS);
        add();
        stage.world.runFor(10 * SECONDS);

        assertThat(calls).extracting(Call::error).containsOnlyNulls();
    }

    private void addOneByOneUntil(long end) {
        if (stage.world.now() < end) {
            add(() -> stage.world.after(MILLIS, () -> addOneByOneUntil(end)));
        }
    }

    @Test
    void theStallOfOneFailureRefusesNone() {
        long each = timeOfOne();
        addFor(SECONDS, 2 * each);
        stage.leader(ItemName.of("gates".getBytes(UTF_8), "g".getBytes(UTF_8)).homeKey())
                .stop(true);
        addFor(10 * SECONDS, 2 * each);
        awaitAll();

        assertThat(calls).extracting(Call::error).containsOnlyNulls();
    }

    @Test
    void aPutOutlivesTheAbandonedOneThatItWasFoldedInto() {
        var _ = client.put("gates", "g", 1, 1, new byte[0]);
        var awaited = client.put("gates", "g", 2, 2, new byte[0]);
        var abandoned = client.onBehalfOf(new GoneCaller()).put("gates", "g", 3, 3, new byte[0]);
        stage.cluster.await("the put", 10, awaited::isDone);
        var item = client.get("gates", "g");
        stage.cluster.await("the get", 10, item::isDone);

        assertThat(abandoned).isCompletedExceptionally();
        assertThat(awaited).isCompleted();
        assertThat(item.join().orElseThrow().lat()).isEqualTo(2);
    }

    @Test
    void anExcessThatPassesWellWithinTheTimeoutRefusesNone() {
        long each = timeOfOne();
        addFor(3 * SECONDS, each / 2);
        addFor(8 * SECONDS, 2 * each);
        awaitAll();

        assertThat(calls).extracting(Call::error).containsOnlyNulls();
    }

    /** A range is ordered to split, merge, move or change its leader 180 times a second. */
    @Test
    void restlessRangesRefuseNoneOfALoadThatCalmOnesTake() {
        Stage slow = new Stage(1, 6, Map.of());
        slow.populate(20);
        slow.cluster.machines.forEach(machine -> machine.drive.syncNanos = 15 * MILLIS);
        moveOneBikeTenTimesASecond(slow).join();

        new Meddler(
                        slow.cluster,
                        List.of(Meddler.Kind.values()),
                        () -> Stage.key(Stage.bike(0), slow.town.place()),
                        SECONDS / 180)
                .start();
        CompletableFuture<Void> moves = moveOneBikeTenTimesASecond(slow);
        KnownIssue.shows("faster than one item takes them", moves::join);
    }

    /** By patches, since puts would be folded into each other. All have ended when it returns. */
    private static CompletableFuture<Void> moveOneBikeTenTimesASecond(Stage stage) {
        CompletableFuture<?>[] moves = new CompletableFuture<?>[200];
        for (int i = 0; i < moves.length; i++) {
            Point place = stage.town.place();
            moves[i] = stage.client.client.write(Write.patch("bikes", "b0")
                    .at(place.lat(), place.lon())
                    .upsert()
                    .add("n", 1));
            stage.world.runFor(100 * MILLIS);
        }
        CompletableFuture<Void> all = CompletableFuture.allOf(moves);
        stage.cluster.await("the moves", 30, all::isDone);
        return all;
    }

    private long timeOfOne() {
        for (int i = 0; i < 200; i++) {
            add();
        }
        awaitAll();
        return calls.getLast().took / 200;
    }

    private void addFor(long nanos, long gapNanos) {
        for (long end = stage.world.now() + nanos; stage.world.now() < end; stage.world.runFor(gapNanos)) {
            add();
        }
    }

    private void add() {
        add(() -> {});
    }

    private void add(Runnable then) {
        long began = stage.world.now();
        made++;
        var _ = client.write(ADD).whenComplete((_, thrown) -> {
            calls.add(new Call(
                    began, stage.world.now() - began, thrown == null ? null : ((MeanderException) thrown).code()));
            then.run();
        });
    }

    private void awaitAll() {
        stage.cluster.await("the adds", 30, () -> calls.size() == made);
    }
}
