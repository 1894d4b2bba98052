package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static dev.meander.wire.Message.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls that wait for room in a window. Servers 1 to 3 hold the ground here, and 4 to 6 that elsewhere. */
class BacklogTest {
    private static final Search HERE = Search.circle(10, 10, 100);
    private static final Search ELSEWHERE = Search.circle(-40, -100, 100);

    private final FakeCluster cluster = new FakeCluster(6, 1);
    private final AsyncClient client;

    BacklogTest() {
        long cell = FakeCluster.keyAt(-40, -100).cell();
        cluster.place(new Span(new Key(cell - (1L << 50), 0), new Key(cell + (1L << 50), 0)), 4, 5, 6);
        cluster.place(new Span(Key.FIRST, new Key(cell - (1L << 50), 0)), 1, 2, 3);
        cluster.place(new Span(new Key(cell + (1L << 50), 0), Key.FIRST_HOME), 1, 2, 3);
        client = cluster.client();
    }

    @Test
    void readsForServersThatStayLateAreSoonShedUnsent() {
        beLate(40);
        offer(4000, i -> client.search(HERE));
        int before = cluster.received(QUERY).size();

        List<CompletableFuture<?>> calls = offer(1000, i -> client.search(HERE));
        cluster.loop.runFor(100 * MS);

        assertThat(cluster.received(QUERY).size() - before).isLessThan(20);
        assertThat(calls).allMatch(CompletableFuture::isDone);
        assertThat(calls.stream().filter(CompletableFuture::isCompletedExceptionally))
                .hasSizeGreaterThan(950)
                .allMatch(call -> cluster.failure(call).code() == ErrorCode.OVERLOADED);
    }

    @Test
    void soAreSingleWrites() {
        beLate(40);
        offer(4000, i -> client.delete("a", "early" + i));
        int before = cluster.received(WRITE).size();

        List<CompletableFuture<?>> calls = offer(1000, i -> client.delete("a", "id" + i));
        cluster.loop.runFor(200 * MS);

        assertThat(cluster.received(WRITE).size() - before).isLessThan(20);
        assertThat(calls.stream().filter(CompletableFuture::isCompletedExceptionally))
                .hasSizeGreaterThan(950)
                .allMatch(call -> cluster.failure(call).code() == ErrorCode.OVERLOADED);
    }

    @Test
    void lateServersHoldUpNoReadOfOthers() {
        beLate(40);

        List<CompletableFuture<?>> calls = offer(6000, i -> client.search(i % 2 == 0 ? HERE : ELSEWHERE));
        cluster.loop.runFor(2 * MS);

        assertThat(IntStream.range(0, 3000).mapToObj(i -> calls.get(2 * i + 1))).allMatch(BacklogTest::hasSucceeded);
    }

    @Test
    void latenessThatIsOverInTwoSecondsRefusesNothing() {
        beLate(80);
        cluster.loop.schedule(2000 * MS, () -> beLate(0));

        List<CompletableFuture<?>> calls =
                offer(5000, i -> i % 5 == 0 ? client.delete("a", "id" + i) : client.search(HERE));
        cluster.loop.runFor(100 * MS);

        assertThat(calls).allMatch(BacklogTest::hasSucceeded);
    }

    @Test
    void aRangesRefusalsJustAfterAPauseFailNoRead() {
        cluster.loop.await(client.search(HERE));
        cluster.pauseUntilNanos = cluster.loop.nanos() + 1500 * MS;
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).overloaded = true);
        cluster.loop.schedule(
                1900 * MS, () -> IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).overloaded = false));

        List<CompletableFuture<?>> calls = offer(2500, i -> client.search(HERE));
        cluster.loop.runFor(500 * MS);

        assertThat(calls).allMatch(BacklogTest::hasSucceeded);
    }

    @Test
    void aRequestThatABusyServerRefusesIsSentAgain() {
        for (Message.BodyCase kind : List.of(QUERY, WRITE)) {
            for (int i = 0; i < 9; i++) {
                cluster.server(kind == WRITE ? 1 : 1 + i % 3)
                        .once(
                                kind,
                                (request, serve) -> Message.newBuilder()
                                        .setFailure(Wire.failure(Failure.Code.OVERLOADED, "busy").toBuilder()
                                                .setCause(Wire.SERVER_BUSY)));
            }
            for (int i = 0; i < 20; i++) {
                CompletableFuture<?> call = kind == WRITE ? client.delete("a", "x") : client.search(HERE);
                cluster.loop.await(call);
            }
        }

        assertThat(cluster.received(WRITE)).hasSize(29);
    }

    @Test
    void callersThatAskAgainAtOnceStarveNoneOfEachOther() {
        // At the target, windows keep their size.
        beLate(15);
        long end = cluster.loop.nanos() + 2500 * MS;
        int[] answers = new int[400];
        for (int caller = 0; caller < answers.length; caller++) {
            askUntil(end, answers, caller);
        }
        cluster.loop.runFor(2500 * MS);

        assertThat(IntStream.of(answers).min().orElseThrow()).isPositive();
    }

    private void askUntil(long endNanos, int[] answers, int caller) {
        var unused = client.search(HERE).thenRun(() -> {
            if (cluster.loop.nanos() < endNanos) {
                answers[caller]++;
                askUntil(endNanos, answers, caller);
            }
        });
    }

    private void beLate(int millis) {
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).queuedMillis = millis;
            cluster.server(id).replyDelayNanos = millis * MS;
        }
    }

    /** One call in each millisecond. */
    private List<CompletableFuture<?>> offer(int calls, IntFunction<CompletableFuture<?>> call) {
        List<CompletableFuture<?>> made = new ArrayList<>();
        for (int i = 0; i < calls; i++) {
            made.add(call.apply(i));
            cluster.loop.runFor(MS);
        }
        return made;
    }

    private static boolean hasSucceeded(CompletableFuture<?> call) {
        return call.isDone() && !call.isCompletedExceptionally();
    }
}
