package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.LOCATE;
import static dev.meander.wire.Message.BodyCase.MAP;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static dev.meander.wire.Message.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.internal.call.Errors;
import dev.meander.geo.Span;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that is given too much, and clients of servers that are. */
class OverloadTest {
    private static final Search HERE = Search.circle(10, 10, 1000);
    private static final long SECOND = 1000 * MS;

    private record Ending(long calledNanos, long tookNanos, Optional<ErrorCode> error) {}

    private final FakeCluster cluster = new FakeCluster(3, 1);

    @ParameterizedTest
    @ValueSource(ints = {500, 16_384})
    void aClientGivenThreeTimesWhatItsThreadCanDoKeepsItsPaceAndRefusesTheRestAtOnce(int maxReads) {
        AsyncClient client = forOtherThreads(
                options -> options.withTimeout(Duration.ofSeconds(1)).withMaxReads(maxReads));

        // The thread can do 5,000 a second, and as in life a reply costs it more than a request.
        cluster.sendNanos = MS / 20;
        List<Ending> endings =
                offer(15_000, 6, i -> client.search(HERE).thenRun(() -> cluster.loop.spend(3 * MS / 20)));

        assertThat(endings).allMatch(ending -> ending.tookNanos <= SECOND);
        assertThat(endings).allMatch(ending -> ending.error.orElse(ErrorCode.OVERLOADED) == ErrorCode.OVERLOADED);
        List<Ending> settled = endings.stream()
                .filter(ending -> ending.calledNanos >= 2 * SECOND)
                .toList();
        assertThat(settled.stream().filter(ending -> ending.error.isEmpty()).count())
                .isGreaterThan(4 * 4750);
        assertThat(settled).allMatch(ending -> ending.tookNanos <= (ending.error.isEmpty() ? SECOND / 2 : 0));
    }

    @Test
    void aClientThatStartsColdIntoHalfOfItsCapacityFailsNoCall() {
        AsyncClient client = forOtherThreads(options -> options.withMaxReads(2000));
        long warmNanos = cluster.loop.nanos() + 4 * SECOND;

        // The thread can do 8,000 a second, but only 1,000 for its first four seconds.
        cluster.sendNanos = MS / 16;
        List<Ending> endings = offer(
                4000,
                10,
                i -> client.search(HERE)
                        .thenRun(() -> cluster.loop.spend(cluster.loop.nanos() < warmNanos ? 15 * MS / 16 : MS / 16)));

        assertThat(endings).allMatch(ending -> ending.error.isEmpty());
    }

    @Test
    void aColdClientThatFallsBehindByOverHalfItsTimeoutFailsNoCall() {
        AsyncClient client = forOtherThreads(options -> options);

        // The thread can do 5,000 a second, but only 400 for its first nine seconds.
        cluster.sendNanos = 5 * MS / 4;
        cluster.loop.schedule(9 * SECOND, () -> cluster.sendNanos = MS / 10);
        List<Ending> endings =
                offer(1900, 15, i -> client.search(HERE).thenRun(() -> cluster.loop.spend(cluster.sendNanos)));

        assertThat(endings).anyMatch(ending -> ending.tookNanos > 5 * SECOND);
        assertThat(endings.stream().filter(ending -> ending.error.isPresent()).count())
                .isZero();
    }

    @Test
    void newReadsDoNotWaitForABacklogThatCannotBeServedInTime() {
        AsyncClient client = forOtherThreads(options -> options.withTimeout(Duration.ofSeconds(2)));
        cluster.sendNanos = MS / 2;
        List<CompletableFuture<Answer>> backlog = new ArrayList<>();
        for (int burst = 0; burst < 10; burst++) {
            IntStream.range(0, 2000).forEach(i -> backlog.add(client.search(HERE)));
            cluster.loop.runFor(180 * MS);
        }

        List<Ending> endings = offer(200, 1, i -> client.search(HERE));

        assertThat(backlog).anyMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(endings).allMatch(ending -> ending.error.isEmpty() && ending.tookNanos < 200 * MS);
    }

    @Test
    void aClientThatIsOftenHeldUpRefusesNothingFromTwoSecondsAfterAnOverload() {
        AsyncClient client = forOtherThreads(options -> options.withMaxReads(1000));
        List<CompletableFuture<Answer>> flood =
                IntStream.range(0, 9000).mapToObj(i -> client.search(HERE)).toList();

        // Other threads go on calling while this one is held up.
        List<CompletableFuture<Answer>> calls = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            for (int i = 0; i < 50; i++) {
                calls.add(client.search(HERE));
                cluster.loop.spend(MS);
            }
            cluster.loop.runFor(50 * MS);
        }

        assertThat(calls.get(0)).isCompletedExceptionally();
        assertThat(flood).anyMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(calls.subList(1000, 2000))
                .allSatisfy(call -> assertThat(call).isCompleted());
    }

    @Test
    void aClientThatIsHeldUpDoesNotTakeItsServersForSilent() {
        AsyncClient client = cluster.client(options -> options.withHedging(false));
        cluster.loop.await(client.search(HERE));
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).replyDelayNanos = 5 * MS);
        int before = cluster.received(QUERY).size();

        CompletableFuture<Answer> call = client.search(HERE);
        cluster.loop.spend(600 * MS);
        cluster.loop.await(call);

        assertThat(cluster.received(QUERY)).hasSize(before + 1);
    }

    @Test
    void aClientThatIsBehindReadsItsRepliesBeforeItHedges() {
        AsyncClient client = cluster.client();
        offer(1000, 3, i -> client.search(HERE));
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).replyDelayNanos = 5 * MS);
        int before = cluster.received(QUERY).size();

        CompletableFuture<Answer> call = client.search(HERE);
        cluster.loop.runFor(MS);
        cluster.loop.spend(15 * MS);
        cluster.loop.await(call);
        cluster.loop.runFor(10 * MS);

        assertThat(cluster.received(QUERY)).hasSize(before + 1);
    }

    @Test
    void aRefusalRenewsTheMapBeforeTheRangeIsThrottled() {
        AsyncClient client = cluster.client();
        cluster.loop.await(client.search(HERE));
        cluster.loop.runFor(500 * MS);
        int maps = cluster.received(MAP).size();
        IntStream.rangeClosed(1, 3).forEach(server -> cluster.server(server).overloaded = true);

        CompletableFuture<?> refused = client.search(HERE);
        cluster.loop.runFor(300 * MS);

        assertThat(refused).isCompletedExceptionally();
        assertThat(cluster.received(MAP)).hasSize(maps + 1);
    }

    @Test
    void callsThatTimeOutTogetherEndWithinASecondOfThat() {
        AsyncClient client = forOtherThreads(options -> options.withTimeout(Duration.ofSeconds(2)));
        IntStream.rangeClosed(1, 3).forEach(server -> cluster.server(server).frozen = true);

        // Ending a call takes the thread 0.3 ms.
        List<Ending> endings = offer(
                10_000,
                1,
                i -> client.put("bikes", "b" + i, 10, 10, new byte[0])
                        .whenComplete((outcome, error) -> cluster.loop.spend(3 * MS / 10)));

        long longest = endings.stream().mapToLong(Ending::tookNanos).max().orElseThrow();
        KnownIssue.shows(
                "longest call", () -> assertThat(longest).as("longest call").isLessThan(3 * SECOND));
    }

    @Test
    void aFloodOfWritesToFrozenServersEndsWithinASecondOfItsTimeout() {
        AsyncClient client = forOtherThreads(options -> options.withTimeout(Duration.ofSeconds(3)));
        IntStream.rangeClosed(1, 3).forEach(server -> cluster.server(server).frozen = true);

        // Ending a call takes the thread 0.02 ms.
        List<Ending> endings = offer(
                150_000,
                1,
                i -> client.delete("bikes", "b" + i).whenComplete((outcome, error) -> cluster.loop.spend(MS / 50)));

        assertThat(endings.stream().mapToLong(Ending::tookNanos).max().orElseThrow())
                .isLessThan(4 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFloodOfWritesWaitsForOneFrozenServerAndABatchForAll(boolean batch) {
        AsyncClient client = cluster.client();
        cluster.loop.await(client.ready());
        List<Integer> frozen = batch ? List.of(1, 2, 3) : List.of(1);
        frozen.forEach(server -> cluster.server(server).frozen = true);
        cluster.loop.schedule(1500 * MS, () -> frozen.forEach(server -> cluster.server(server).frozen = false));
        List<Write> writes = IntStream.range(0, 100_000)
                .mapToObj(i -> Write.delete("a", "id" + i))
                .toList();

        List<Outcome> outcomes = batch
                ? cluster.loop.await(client.batch(writes))
                : writes.stream().map(client::write).toList().stream()
                        .map(cluster.loop::await)
                        .toList();

        assertThat(outcomes.stream().filter(Outcome::saved).count()).isEqualTo(writes.size());
    }

    @Test
    void aBurstWithinTheBoundsIsServedWholeHoweverLongItWaits() {
        AsyncClient client = forOtherThreads(options -> options.withMaxReads(5000));

        List<Ending> endings = offer(5000, 1, i -> client.search(HERE).thenRun(() -> cluster.loop.spend(MS / 2)));

        assertThat(endings).allMatch(ending -> ending.error.isEmpty());
    }

    @Test
    void newReadsPassABacklogWhichIsServedInTheTimeThatTheyLeave() {
        AsyncClient client = forOtherThreads(options -> options);
        cluster.sendNanos = MS / 5;
        List<CompletableFuture<Answer>> backlog =
                IntStream.range(0, 5000).mapToObj(i -> client.search(HERE)).toList();
        cluster.loop.runFor(100 * MS);

        List<Ending> endings = offer(1000, 2, i -> client.search(HERE));

        assertThat(endings).allMatch(ending -> ending.error.isEmpty() && ending.tookNanos < 50 * MS);
        assertThat(backlog).allSatisfy(call -> assertThat(call).isCompleted());
    }

    @Test
    void readsBeyondAWindowWaitInTheClient() {
        AsyncClient client = cluster.client(options -> options.withHedging(false));
        cluster.loop.await(client.search(HERE));
        List.of(1, 2, 3).forEach(id -> cluster.server(id).replyDelayNanos = 20 * MS);
        int before = cluster.received(QUERY).size();

        List<CompletableFuture<Answer>> calls =
                IntStream.range(0, 5000).mapToObj(i -> client.search(HERE)).toList();
        int most = 0;
        while (!calls.stream().allMatch(CompletableFuture::isDone)) {
            cluster.loop.runFor(MS / 4);
            int done = (int) calls.stream().filter(CompletableFuture::isDone).count();
            most = Math.max(most, cluster.received(QUERY).size() - before - done);
        }

        assertThat(most).isBetween(1000, 3 * 1024);
        assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
    }

    @Test
    void theTimeoutCountsFromTheCallAndCoversEveryStep() {
        AsyncClient client = forOtherThreads(options -> options.withTimeout(Duration.ofMillis(300)));
        cluster.store.put("a", "x", 10, 10);
        cluster.server(1).once(LOCATE, (request, serve) -> {
            cluster.loop.spend(100 * MS);
            cluster.pauseUntilNanos = 60 * SECOND;
            return serve.get();
        });
        long start = cluster.loop.nanos();

        List<CompletableFuture<?>> calls = List.of(client.get("a", "x"), client.search(HERE), client.delete("a", "y"));
        cluster.loop.spend(100 * MS);
        cluster.loop.await(
                CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).handle((done, error) -> true));

        assertThat(calls.get(0)).isCompletedExceptionally();
        assertThat(cluster.loop.nanos() - start).isBetween(300 * MS, 350 * MS);
    }

    @Test
    void callsThatWaitToStartEndWhenTheirStreamOrTheClientIsClosed() {
        AsyncClient client = forOtherThreads(options -> options.withMaxReads(200));
        for (int round = 0; round < 5; round++) {
            IntStream.range(0, 200).forEach(i -> client.stream(HERE).close());
            cluster.loop.runFor(100 * MS);
        }
        assertThat(cluster.loop.await(client.search(HERE)).size()).isZero();

        List<CompletableFuture<Answer>> calls =
                IntStream.range(0, 200).mapToObj(i -> client.search(HERE)).toList();
        client.close();

        calls.forEach(call -> assertThat(cluster.failure(call)).hasMessage(Errors.CLOSED));
    }

    @Test
    void queriesThatWaitForLeasesDoNotKeepAsking() {
        AsyncClient client = cluster.client();
        List.of(1, 2, 3).forEach(id -> cluster.server(id).leased = false);
        cluster.loop.schedule(2 * SECOND, () -> cluster.server(3).leased = true);

        List<Ending> endings = offer(2000, 2, i -> client.search(HERE));

        assertThat(endings).allMatch(ending -> ending.error.isEmpty() && ending.tookNanos < 2500 * MS);
        // One refusal each, then at worst two more on the way to the answer, and the few that keep looking.
        assertThat(cluster.received(QUERY)).hasSizeLessThan(4 * endings.size());
    }

    @Test
    void readsOfARangeThatKeepsRefusingFailUnsentUntilItRecovers() {
        AsyncClient client = cluster.client();
        List.of(1, 2, 3).forEach(id -> cluster.server(id).overloaded = true);
        offer(5000, 1, i -> client.search(HERE));
        int before = cluster.received(QUERY).size();

        assertThat(offer(5000, 2, i -> client.search(HERE)))
                .allMatch(ending -> ending.error.equals(Optional.of(ErrorCode.OVERLOADED)));
        assertThat(cluster.received(QUERY).size() - before).isBetween(10, 100);

        List.of(1, 2, 3).forEach(id -> cluster.server(id).overloaded = false);
        assertThat(offer(5000, 1, i -> client.search(HERE)))
                .allMatch(ending -> ending.error.isEmpty() || ending.calledNanos < 250 * MS);
    }

    @Test
    void writesThatWaitForALeaderDoNotKeepAsking() {
        AsyncClient client = cluster.client();
        List.of(1, 2, 3).forEach(id -> cluster.server(id).refuse(WRITE, Failure.Code.MISROUTED, 40));

        List<Ending> endings = offer(2000, 1, i -> client.delete("a", "id" + i));

        assertThat(endings).allMatch(ending -> ending.error.isEmpty());
        assertThat(writesReceived()).isLessThan(endings.size() + 200);
    }

    @Test
    void aRefusedBatchFollowsItsHomeToTheNextLeader() {
        AsyncClient client = cluster.client();
        cluster.server(1).refuse(WRITE, Failure.Code.OVERLOADED, 1000);
        cluster.loop.schedule(500 * MS, () -> {
            cluster.kill(1);
            cluster.place(Span.HOMES, 2, 3, 1);
        });
        List<Write> batch = IntStream.range(0, 2000)
                .mapToObj(i -> Write.delete("a", "id" + i))
                .toList();
        long start = cluster.loop.nanos();

        List<Outcome> outcomes = cluster.loop.await(client.batch(batch));

        assertThat(outcomes.stream().filter(Outcome::saved).count()).isEqualTo(batch.size());
        assertThat(cluster.loop.nanos() - start).isLessThan(2 * SECOND);
    }

    @Test
    void aRefusedBatchIsSentAgainLessAndLessOften() {
        AsyncClient client = cluster.client(options -> options.withTimeout(Duration.ofSeconds(2)));
        cluster.server(1).refuse(WRITE, Failure.Code.OVERLOADED, 1000);

        List<Outcome> outcomes = cluster.loop.await(client.batch(List.of(Write.delete("a", "x"))));

        assertThat(outcomes.get(0).error().code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(writesReceived()).isBetween(5, 10);
    }

    @Test
    void aServerThatSavesNothingIsSentLittleOfALargeBatchAgain() {
        AsyncClient client = cluster.client(options -> options.withTimeout(Duration.ofSeconds(2)));
        List.of(1, 2, 3).forEach(id -> cluster.server(id).refuse(WRITE, Failure.Code.OVERLOADED, 1000));
        List<Write> batch = IntStream.range(0, 2000)
                .mapToObj(i -> Write.delete("a", "id" + i))
                .toList();

        List<Outcome> outcomes = cluster.loop.await(client.batch(batch));

        assertThat(outcomes).allMatch(outcome -> outcome.error().code() == ErrorCode.OVERLOADED);
        assertThat(writesReceived()).isLessThan(batch.size() + 300);
    }

    @Test
    void aRefusedBatchGoesThroughQuicklyOnceItsServerSavesAgain() {
        AsyncClient client = cluster.client();
        cluster.server(1).refuse(WRITE, Failure.Code.OVERLOADED, 5);
        List<Write> batch = IntStream.range(0, 2000)
                .mapToObj(i -> Write.delete("a", "id" + i))
                .toList();
        long began = cluster.loop.nanos();

        assertThat(cluster.loop.await(client.batch(batch))).allMatch(Outcome::saved);

        assertThat(cluster.loop.nanos() - began).isLessThan(SECOND);
    }

    private int writesReceived() {
        return cluster.received(WRITE).stream()
                .mapToInt(request -> request.getWrite().getWritesCount())
                .sum();
    }

    private AsyncClient forOtherThreads(UnaryOperator<ClientOptions> change) {
        AsyncClient client = AsyncClient.on(cluster.loop, cluster, change.apply(ClientOptions.of("n:1")), () -> false);
        cluster.loop.await(client.ready());
        return client;
    }

    /** Makes calls at a fixed rate, whatever is unanswered. */
    private List<Ending> offer(int perSecond, int seconds, IntFunction<CompletableFuture<?>> call) {
        List<Ending> endings = new ArrayList<>();
        CompletableFuture<Boolean> all = new CompletableFuture<>();
        long start = cluster.loop.nanos();
        for (int i = 0; i < perSecond * seconds; i++) {
            int index = i;
            cluster.loop.schedule(i * SECOND / perSecond, () -> {
                long called = cluster.loop.nanos();
                CompletableFuture<?> unused = call.apply(index).whenComplete((result, error) -> {
                    Optional<ErrorCode> code = Optional.ofNullable(error)
                            .map(thrown -> thrown instanceof MeanderException ? thrown : thrown.getCause())
                            .map(thrown -> ((MeanderException) thrown).code());
                    endings.add(new Ending(called - start, cluster.loop.nanos() - called, code));
                    if (endings.size() == perSecond * seconds) {
                        all.complete(true);
                    }
                });
            });
        }
        cluster.loop.await(all);
        return endings;
    }
}
