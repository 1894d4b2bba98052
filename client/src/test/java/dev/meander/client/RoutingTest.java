package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.CANCEL;
import static dev.meander.wire.Message.BodyCase.MAP;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
    private static final Search HERE = Search.circle(10, 10, 1000);
    private static final Key CENTRE = FakeCluster.keyAt(10, 10);

    private final FakeCluster cluster = new FakeCluster(7, 1);

    @Test
    void theUsualQueryIsOneRequestToTheOneServerThatHoldsItAll() {
        long left = cluster.place(new Span(Key.FIRST, CENTRE), 1, 2, 3);
        long right = cluster.place(new Span(CENTRE, Key.FIRST_HOME), 4, 5, 3);
        AsyncClient client = cluster.client();
        int mapRequests = cluster.received(MAP).size();

        for (Search search : List.of(HERE, HERE.nearest(3))) {
            Explain explain = cluster.loop.await(client.search(search)).explain();

            assertThat(explain.servers())
                    .as("the server, and at most one witness for each range")
                    .hasSizeBetween(2, 3)
                    .startsWith("n3");
            assertThat(explain.requests()).isEqualTo(1);
            assertThat(explain.ranges()).containsExactly(left, right);
        }
        assertThat(cluster.received(QUERY))
                .hasSize(2)
                .isEqualTo(cluster.server(3).received(QUERY));
        assertThat(cluster.received(MAP)).hasSize(mapRequests);
    }

    @Test
    void aRangeInTheCoveringThatMissesTheCircleIsNotAsked() {
        Span corner = HERE.spec.area.covering().stream()
                .flatMap(span -> List.of(span.start(), new Key(span.end().cell() - 1000, 0)).stream())
                .map(start -> new Span(start, new Key(start.cell() + 1000, 0)))
                .filter(span -> !HERE.spec.area.meets(span))
                .findFirst()
                .orElseThrow();
        cluster.place(corner, 4, 5, 6);

        Explain explain = cluster.loop.await(cluster.client().search(HERE)).explain();

        assertThat(explain.servers()).as("a replica and its witness").hasSize(2).isSubsetOf("n1", "n2", "n3");
        assertThat(explain.witnesses()).containsExactly(explain.servers().get(1));
    }

    @Test
    void nearestLeavesAloneTheGroundThatItsShrunkenCircleMisses() {
        cluster.place(Span.GROUND, 4, 5, 6);
        cluster.place(new Span(new Key(CENTRE.cell() - 1_000_000, 0), new Key(CENTRE.cell() + 1_000_000, 0)), 1, 2, 3);
        cluster.store.put("a", "near", 10.0000001, 10);

        Answer answer = cluster.loop.await(
                cluster.client().search(Search.circle(10, 10, 1e7).nearest(1)));

        assertThat(answer.size()).isEqualTo(1);
        assertThat(answer.explain().requests()).isEqualTo(1);
    }

    @Test
    void nearestOfAPileReadsOnlyItsFirstRange() {
        for (int i = 0; i < 200; i++) {
            cluster.store.put("a", "id" + i, 10, 10);
        }
        cluster.place(new Span(new Key(CENTRE.cell(), Long.MAX_VALUE / 2), Key.FIRST_HOME), 4, 5, 6);

        Answer answer = cluster.loop.await(cluster.client().search(HERE.nearest(10)));

        assertThat(answer.size()).isEqualTo(10);
        assertThat(answer.explain().requests()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "slowed"})
    void aFailedServerCostsNoQueryMoreThanAFewMillisecondsAndIsUsedAgainOnceWell(String fault) {
        AsyncClient client = cluster.client();
        load(client, 3000);
        FakeServer victim = cluster.server(2);
        switch (fault) {
            case "killed" -> cluster.kill(2);
            case "frozen" -> victim.frozen = true;
            default -> victim.delayNanos = 40 * MS;
        }
        int before = victim.received(QUERY).size();

        assertThat(load(client, 20_000)).isLessThan(3 * MS);
        assertThat(victim.received(QUERY).size() - before).isLessThan(50);

        victim.dead = false;
        victim.frozen = false;
        victim.delayNanos = 0;
        load(client, 20_000);
        before = victim.received(QUERY).size();
        load(client, 3000);
        assertThat(victim.received(QUERY).size() - before).isGreaterThan(500);
    }

    @Test
    void aShortStallOfEveryServerDoesNotPutOffLaterHedges() {
        AsyncClient client = cluster.client();
        load(client, 10_000);
        cluster.pauseUntilNanos = cluster.loop.nanos() + 30 * MS;
        load(client, 600);
        cluster.server(2).frozen = true;

        assertThat(load(client, 1000)).isLessThan(3 * MS);
    }

    @Test
    void aShortQueueAtAServerThatIsAnsweringIsNotHedged() {
        AsyncClient client = cluster.client();
        load(client, 10_000);
        List<CompletableFuture<Answer>> calls = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            long queueNanos = i * MS / 25;
            List.of(1, 2, 3).forEach(id -> cluster.server(id).delayNanos = queueNanos);
            calls.add(client.search(HERE));
            cluster.loop.runFor(1000);
        }

        assertThat(calls).allMatch(call -> cluster.loop.await(call).explain().hedges() == 0);
    }

    @Test
    void readsAreNotHedgedToServersThatAreJustAsLate() {
        AsyncClient client = cluster.client();
        load(client, 10_000);
        cluster.pauseUntilNanos = cluster.loop.nanos() + 20 * MS;

        List<CompletableFuture<Answer>> calls =
                Stream.generate(() -> client.search(HERE)).limit(90).toList();

        assertThat(calls).allMatch(call -> cluster.loop.await(call).explain().hedges() == 0);
    }

    @Test
    void readsMadeTogetherShareAServerAndALargeBurstStillSpreads() {
        AsyncClient client = cluster.client();

        assertThat(burst(client, 4)).hasSize(1);
        assertThat(burst(client, 90).values()).hasSize(3).allMatch(reads -> reads <= 40);
    }

    @Test
    void hedgesKeepToTheirBudgetWhenEveryServerTurnsSlow() {
        AsyncClient client = cluster.client();
        load(client, 3000);
        int before = cluster.received(QUERY).size();
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).delayNanos = 30 * MS;
        }

        load(client, 20_000);

        assertThat(cluster.received(QUERY).size() - before).isLessThan(21_200);
    }

    @Test
    void theLoserOfAHedgeIsCancelled() {
        AsyncClient client = cluster.client();
        load(client, 3000);
        FakeServer victim = cluster.server(2);
        int before = victim.received(QUERY).size();
        victim.frozen = true;

        load(client, 1000);

        List<Message> stuck = victim.received(QUERY).stream().skip(before).toList();
        assertThat(victim.received(CANCEL))
                .isNotEmpty()
                .extracting(Message::getCancel)
                .containsExactlyInAnyOrderElementsOf(
                        stuck.stream().map(Message::getCall).toList());
    }

    @Test
    void aReplyThatIsStillComingIsNoSilence() {
        for (boolean coming : new boolean[] {true, false}) {
            List.of(1, 2, 3).forEach(id -> cluster.server(id).replyDelayNanos = 0);
            AsyncClient client = cluster.client();
            load(client, 3000);
            cluster.quietNanos = coming ? 0 : Long.MAX_VALUE;
            List.of(1, 2, 3).forEach(id -> cluster.server(id).replyDelayNanos = 40 * MS);

            assertThat(cluster.loop.await(client.search(HERE)).explain().hedges() == 0)
                    .isEqualTo(coming);
        }
    }

    @Test
    void hedgesAddAtMostThreePercentToTheBytesThoughServersKeepStalling() {
        for (int i = 0; i < 100; i++) {
            cluster.store.put(FakeStore.name("a", "id" + i), 10, 10, ByteString.copyFrom(new byte[200]));
        }
        AsyncClient client = cluster.client();
        load(client, 3000);
        int before = cluster.received(QUERY).size();
        Random random = new Random(1);
        int hedges = 0;

        for (int i = 0; i < 5000; i++) {
            FakeServer stalled = cluster.server(1 + random.nextInt(3));
            stalled.delayNanos = i % 4 == 0 ? 150 * MS : 0;
            hedges += cluster.loop.await(client.search(HERE)).explain().hedges();
            stalled.delayNanos = 0;
            cluster.loop.runFor(200 * MS);
        }

        // These servers ignore a cancellation, and every answer has the same size.
        assertThat(hedges).isPositive();
        assertThat(cluster.received(QUERY).size() - before).isLessThanOrEqualTo(5150);
    }

    @Test
    void aLongQueueAtEveryServerIsNotMadeLongerByAskingAgain() {
        AsyncClient client = cluster.client();
        load(client, 3000);
        int before = cluster.received(QUERY).size();
        for (int step = 1; step <= 40; step++) {
            long delay = 100 * MS * step;
            cluster.loop.schedule(delay, () -> List.of(1, 2, 3).forEach(id -> cluster.server(id).delayNanos = delay));
        }

        load(client, 20_000);

        assertThat(cluster.received(QUERY).size() - before).isLessThan(21_500);
    }

    @Test
    void aPauseOfEveryServerDoesNotMultiplyTheQueries() {
        AsyncClient client = cluster.client();
        load(client, 3000);
        int before = cluster.received(QUERY).size();
        cluster.pauseUntilNanos = cluster.loop.nanos() + 1500 * MS;

        load(client, 10_000);

        assertThat(cluster.received(QUERY).size() - before).isLessThan(10_700);
    }

    @Test
    void overloadedTriesOneOtherReplicaAndThenFailsAtOnce() {
        AsyncClient client = cluster.client();
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).refuse(QUERY, Failure.Code.OVERLOADED, 1000);
        }
        long start = cluster.loop.nanos();

        assertThat(cluster.failure(client.search(HERE)).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.received(QUERY)).hasSize(2);
        assertThat(cluster.loop.nanos() - start).isLessThan(5 * MS);

        for (int i = 0; i < 500; i++) {
            assertThat(cluster.failure(client.search(HERE)).code()).isEqualTo(ErrorCode.OVERLOADED);
        }
        assertThat(cluster.received(QUERY).size()).isLessThan(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withoutAMajorityTheQueryFailsNamingTheRangeAndOtherGroundServes(boolean killed) {
        long lost = cluster.place(new Span(CENTRE, new Key(CENTRE.cell() + 1000, 0)), 4, 5, 6);
        AsyncClient client = cluster.client();
        cluster.server(4).leased = false;
        for (int id = 5; id <= 6; id++) {
            cluster.server(id).frozen = true;
            if (killed) {
                cluster.kill(id);
            }
        }
        long start = cluster.loop.nanos();

        MeanderException error = cluster.failure(client.search(HERE));

        assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(error).hasMessageContaining("range " + lost);
        assertThat(cluster.loop.nanos() - start).isLessThan(5000 * MS);

        start = cluster.loop.nanos();
        assertThat(cluster.failure(client.search(HERE)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.loop.nanos() - start).isLessThan(100 * MS);
        assertThat(cluster.loop
                        .await(client.search(Search.circle(40, 40, 1000)))
                        .size())
                .isZero();

        cluster.server(4).leased = true;
        assertThat(cluster.loop.await(client.search(HERE)).size()).isZero();
    }

    @Test
    void aQueryWaitsOutAShortLossOfLeases() {
        AsyncClient client = cluster.client();
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).leased = false;
        }
        cluster.store.put("a", "x", 10, 10);
        cluster.loop.schedule(2500 * MS, () -> cluster.server(3).leased = true);

        assertThat(cluster.loop.await(client.search(HERE)).size()).isEqualTo(1);
    }

    @Test
    void theMapFollowsARangeWhoseOldServersAreAllGone() {
        AsyncClient client = cluster.client();
        cluster.place(Span.GROUND, 4, 5, 6);
        List.of(1, 2, 3).forEach(cluster::kill);

        assertThat(cluster.loop.await(client.search(HERE)).explain().servers()).containsAnyOf("n4", "n5", "n6");
    }

    @Test
    void aClusterThatCannotBeReachedIsSaidToBeSo() {
        cluster.kill(1);
        AsyncClient client = AsyncClient.on(cluster.loop, cluster, ClientOptions.of("n:1"));

        for (CompletableFuture<?> call :
                List.of(client.search(HERE), client.get("a", "b"), client.delete("a", "b"), client.status())) {
            assertThat(cluster.failure(call)).hasMessageContaining("cannot reach the cluster: n:1");
        }
        assertThat(cluster.loop.nanos()).isLessThan(5000 * MS);
    }

    @Test
    void readsPastTheClientsBoundAreRefusedAtOnce() {
        AsyncClient client = cluster.client(options -> options.withMaxReads(2));
        List<CompletableFuture<Answer>> calls = List.of(client.search(HERE), client.search(HERE), client.search(HERE));

        assertThat(calls.get(2)).isCompletedExceptionally();
        assertThat(cluster.failure(calls.get(2)).code()).isEqualTo(ErrorCode.OVERLOADED);
        cluster.loop.await(calls.get(0));
        assertThat(cluster.loop.await(client.search(HERE)).size()).isZero();
    }

    /** How many of the queries each server got. */
    private Map<String, Long> burst(AsyncClient client, int queries) {
        return Stream.generate(() -> client.search(HERE)).limit(queries).toList().stream()
                .map(call -> cluster.loop.await(call).explain().servers().get(0))
                .collect(Collectors.groupingBy(server -> server, Collectors.counting()));
    }

    /** Runs queries at 5,000 a second, and gives the longest time that one took. */
    private long load(AsyncClient client, int queries) {
        List<CompletableFuture<Long>> calls = new ArrayList<>();
        for (int i = 0; i < queries; i++) {
            long start = cluster.loop.nanos();
            calls.add(client.search(HERE).thenApply(answer -> cluster.loop.nanos() - start));
            cluster.loop.runFor(MS / 5);
        }
        return calls.stream().mapToLong(cluster.loop::await).max().orElseThrow();
    }
}
