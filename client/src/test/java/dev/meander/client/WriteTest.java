package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.FETCH;
import static dev.meander.wire.Message.BodyCase.LOCATE;
import static dev.meander.wire.Message.BodyCase.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Failure.Code;
import dev.meander.wire.FetchReply;
import dev.meander.wire.Fetched;
import dev.meander.wire.LocateReply;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.WireItem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTest {
    private final FakeCluster cluster = new FakeCluster(6, 1);
    private final AsyncClient client = cluster.client();
    private final FakeServer leader = cluster.server(1);

    @Test
    void conditionsDecideBetweenTwoRiders() {
        Outcome first = save(put("bike", "free").ifAbsent());
        assertThat(first.existed()).isFalse();
        assertThat(code(put("bike", "free").ifAbsent())).isEqualTo(ErrorCode.CONFLICT);
        assertThat(save(put("bike", "first rider").ifVersion(first.version())).existed())
                .isTrue();
        assertThat(code(put("bike", "second rider").ifVersion(first.version()))).isEqualTo(ErrorCode.CONFLICT);
        assertThat(text("bike")).isEqualTo("first rider");
        assertThat(save(Write.delete("a", "bike").ifPresent()).existed()).isTrue();
        assertThat(code(Write.delete("a", "bike").ifPresent())).isEqualTo(ErrorCode.CONFLICT);
        assertThat(cluster.loop.await(client.get("a", "bike"))).isEmpty();
    }

    @Test
    void aPutSavesWhatItsArrayHeldAtTheCall() {
        byte[] scratch = {'x'};
        CompletableFuture<Outcome> put = client.put("a", "bike", 0, 0, scratch);
        scratch[0] = 'y';
        cluster.loop.await(put);

        assertThat(text("bike")).isEqualTo("x");
    }

    @Test
    void aLostReplyIsRetriedUnderTheSameStampAfterTheHomeHasMoved() {
        leader.once(WRITE, (request, serve) -> {
            assertThat(serve.get().getWriteReply().getResults(0).hasFailure()).isFalse();
            cluster.place(Span.HOMES, 4, 5, 6);
            return Wire.failed(Code.IN_DOUBT, "leadership was lost");
        });

        assertThat(save(put("x", "1").ifAbsent()).existed()).isFalse();
        assertThat(cluster.store.applied).isEqualTo(1);
        assertThat(stamps()).hasSizeGreaterThan(1).containsOnly(stamps().get(0));
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "OVERLOADED", "STALE_STAMP", "MISROUTED", "UNAUTHORIZED", "INVALID"})
    void afterAnAttemptInDoubtAWriteIsNeverRefused(Code later) {
        leader.refuse(WRITE, Code.IN_DOUBT, 1);
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).refuse(WRITE, later, 10_000));

        assertThat(code(put("x", "1"))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(stamps()).containsOnly(stamps().get(0));
    }

    @Test
    void aStaleStampIsReplacedWhenNothingIsInDoubt() {
        leader.refuse(WRITE, Code.STALE_STAMP, 1);

        save(put("x", "1"));

        assertThat(stamps()).hasSize(2).doesNotHaveDuplicates().isSorted();
        assertThat(stamps().get(1)).isBetween(cluster.clockMicros() - 2000, cluster.clockMicros());
    }

    @Test
    void stampsThatAreAheadOfTheServersStartAgainFromTheirClock() {
        save(put("x", "1"));
        cluster.clockJumpMicros = -600_000_000;
        leader.refuse(WRITE, Code.STALE_STAMP, 1);

        save(put("x", "2"));

        assertThat(stamps().get(2)).isBetween(cluster.clockMicros() - 2000, cluster.clockMicros());
    }

    @Test
    void unavailableIsTriedOnceOnEachReplicaAndThenRefused() {
        leader.refuse(WRITE, Code.UNAVAILABLE, 10);
        long start = cluster.loop.nanos();

        MeanderException error = cluster.failure(client.write(put("x", "1")));

        assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(error).hasMessage("scripted UNAVAILABLE");
        assertThat(cluster.received(WRITE)).hasSize(3);
        assertThat(cluster.loop.nanos() - start).isLessThan(200 * MS);
    }

    @Test
    void aServerThatMissedASplitDoesNotGetTheLastWordWhileTheNewHomeElects() {
        RangeHint.Builder parent = cluster.truth.route(Key.FIRST_HOME).hint().toBuilder();
        parent.getRangeBuilder().setId(7).setGeneration(0);
        Failure stale = Wire.failure(Code.UNAVAILABLE, "range 7 has no majority").toBuilder()
                .addHints(parent)
                .build();
        leader.once(WRITE, (request, serve) -> Message.newBuilder().setFailure(stale));
        IntStream.rangeClosed(2, 3).forEach(id -> cluster.server(id).refuse(WRITE, Code.MISROUTED, 1));

        assertThat(save(put("x", "1")).saved()).isTrue();
    }

    @Test
    void aServerThatIsElectedWhileTheOthersAreAskedIsAskedAgain() {
        leader.refuse(WRITE, Code.UNAVAILABLE, 1);
        cluster.server(3).replyDelayNanos = 20 * MS;
        CompletableFuture<Outcome> write = client.write(put("x", "1"));
        while (cluster.server(3).received(WRITE).isEmpty()) {
            cluster.loop.runFor(MS);
        }

        // Another call brings the news of the term before the last refusal comes.
        cluster.place(Span.HOMES, 1, 2, 3);
        Failure news = Wire.failure(Code.MISROUTED, "news").toBuilder()
                .addHints(cluster.truth.route(Key.FIRST_HOME).hint())
                .build();
        leader.once(LOCATE, (request, serve) -> Message.newBuilder().setFailure(news));
        var unused = client.get("a", "y");

        assertThat(cluster.loop.await(write).saved()).isTrue();
    }

    @Test
    void aRefusalLongAgoDoesNotKeepAWriteFromTheLeader() {
        leader.refuse(WRITE, Code.MISROUTED, 1);
        cluster.server(2).refuse(WRITE, Code.INVALID, 1);
        assertThat(cluster.failure(client.write(put("x", "1")))).hasMessage("scripted INVALID");
        cluster.loop.runFor(2000 * MS);
        int before = cluster.received(WRITE).size();

        save(put("x", "2"));

        assertThat(cluster.received(WRITE)).hasSize(before + 1);
    }

    @Test
    void aLeaderThatIsCutOffDoesNotGetTheLastWord() {
        leader.refuse(WRITE, Code.UNAVAILABLE, 10);
        cluster.publishing = false;
        cluster.place(Span.HOMES, 3, 2, 1);

        assertThat(save(put("x", "1")).saved()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writesHeldUpByALeadersFailureGoOnSoonAfterTheElection(boolean killed) {
        save(put("warm", "up"));
        leader.frozen = true;
        CompletableFuture<Outcome> held = client.write(put("x", "1"));
        cluster.loop.runFor(MS);
        if (killed) {
            cluster.kill(1);
        }
        cluster.publishing = false;
        cluster.loop.schedule(1200 * MS, () -> cluster.place(Span.HOMES, 3, 2, 1));
        long start = cluster.loop.nanos();

        assertThat(cluster.loop.await(held).saved()).isTrue();
        assertThat(cluster.loop.nanos() - start).isLessThan(1400 * MS);
    }

    @Test
    void aWriteThatWaitsOnALiveLeaderIsNotSentAgain() {
        leader.once(WRITE, (request, serve) -> {
            leader.replyDelayNanos = 2000 * MS;
            cluster.loop.execute(() -> leader.replyDelayNanos = 0);
            return serve.get();
        });

        save(put("x", "1"));

        assertThat(cluster.received(WRITE)).hasSize(1);
    }

    @Test
    void aWriteToFrozenServersIsRefusedNotLeftInDoubt() {
        save(put("warm", "up"));
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).frozen = true);
        cluster.loop.runFor(2000 * MS);

        MeanderException error = cluster.failure(client.write(put("x", "1")));

        assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(error).hasMessageContaining("home range");
        assertThat(cluster.received(WRITE)).hasSize(1);
    }

    @Test
    void writesOfOneNameKeepTheirOrderAndQueuedPutsFold() {
        List<Outcome> outcomes = cluster.loop.await(client.batch(
                List.of(put("x", "1"), Write.delete("a", "x"), put("x", "2"), put("x", "3"), put("x", "4"))));

        assertThat(outcomes).extracting(Outcome::existed).containsExactly(false, true, false, true, true);
        assertThat(outcomes).extracting(Outcome::version).isSorted();
        assertThat(cluster.received(WRITE))
                .hasSize(3)
                .allMatch(message -> message.getWrite().getWritesCount() == 1);
        assertThat(text("x")).isEqualTo("4");
        assertThat(code(put("x", "5").ifVersion(outcomes.get(3).version()))).isEqualTo(ErrorCode.CONFLICT);
    }

    @Test
    void eachFoldedPutHasItsOwnTimeout() {
        save(put("warm", "up"));
        leader.refuse(WRITE, Code.IN_DOUBT, 10_000);
        CompletableFuture<Outcome> first = client.write(put("x", "1"));
        cluster.loop.runFor(100 * MS);
        CompletableFuture<Outcome> old = client.write(put("x", "2"));
        cluster.loop.runFor(9_800 * MS);
        CompletableFuture<Outcome> young = client.write(put("x", "3"));

        cluster.loop.runFor(400 * MS);
        assertThat(List.of(first, old)).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(young).isNotDone();
        cluster.loop.runFor(9_400 * MS);
        assertThat(young).isNotDone();
        cluster.loop.runFor(400 * MS);
        assertThat(cluster.failure(young).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void aFoldedPutInFlightOutlivesThoseThatItStandsFor() {
        AsyncClient hasty = cluster.client(options -> options.withTimeout(Duration.ofSeconds(1)));
        cluster.loop.await(hasty.write(put("warm", "up")));
        leader.replyDelayNanos = 700 * MS;
        CompletableFuture<Outcome> first = hasty.write(put("x", "1"));
        CompletableFuture<Outcome> old = hasty.write(put("x", "2"));
        cluster.loop.runFor(600 * MS);

        assertThat(cluster.loop.await(hasty.write(put("x", "3"))).saved()).isTrue();
        assertThat(first).isCompletedWithValueMatching(Outcome::saved);
        assertThat(cluster.failure(old).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(text("x")).isEqualTo("3");
    }

    @Test
    void aBatchRidesOutOverloadAndSplitHomesInFewRequests() {
        cluster.publishing = false;
        cluster.place(new Span(Key.home(Long.MAX_VALUE / 2), Key.CONTROL), 4, 5, 6);
        leader.refuse(WRITE, Code.OVERLOADED, 3);
        List<Write> writes = IntStream.range(0, 20_000)
                .mapToObj(i -> put("id" + i, "v").ifAbsent())
                .toList();

        assertThat(cluster.loop.await(client.batch(writes))).hasSize(20_000).allMatch(Outcome::saved);
        assertThat(cluster.store.ground).hasSize(20_000);
        assertThat(cluster.received(WRITE).size()).isLessThan(40);
    }

    @Test
    void aSingleWriteFailsAtOnceWhenOverloaded() {
        leader.refuse(WRITE, Code.OVERLOADED, 1);

        assertThat(code(put("x", "1"))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.store.applied).isZero();
    }

    @Test
    void writesPastTheClientsBoundAreRefusedWhole() {
        AsyncClient small = cluster.client(options -> options.withMaxWrites(2));
        CompletableFuture<Outcome> first = small.write(put("x", "1"));

        assertThat(cluster.failure(small.batch(List.of(put("y", "1"), put("z", "1"))))
                        .code())
                .isEqualTo(ErrorCode.OVERLOADED);
        cluster.loop.await(first);
        assertThat(cluster.store.applied).isEqualTo(1);
    }

    @Test
    void closingTellsSentWritesFromUnsentOnes() {
        save(put("warm", "up"));
        leader.frozen = true;
        CompletableFuture<Outcome> sent = client.write(put("x", "1"));
        CompletableFuture<Outcome> queued = client.write(put("x", "2"));
        CompletableFuture<?> read = client.get("a", "x");
        cluster.loop.runFor(MS);

        client.close();

        assertThat(cluster.failure(sent).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(cluster.failure(queued).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.failure(read)).hasMessage("the client is closed");
        assertThat(code(put("y", "1"))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void getAsksTheHomeAgainWhenTheItemHasMovedOn() {
        cluster.store.put("a", "x", 1, 1);
        leader.once(LOCATE, (request, serve) -> {
            Message.Builder reply = serve.get();
            cluster.store.put("a", "x", 2, 2);
            return reply;
        });

        assertThat(cluster.loop.await(client.get("a", "x")).orElseThrow().lat()).isEqualTo(2);
        assertThat(cluster.received(LOCATE)).hasSize(2);
    }

    @Test
    void getTakesAnArrivingItemFromTheHome() {
        leader.once(
                LOCATE,
                (request, serve) -> Message.newBuilder()
                        .setLocateReply(LocateReply.newBuilder()
                                .addArriving(WireItem.newBuilder().setLat(7))));

        assertThat(cluster.loop.await(client.get("a", "x")).orElseThrow().lat()).isEqualTo(7);
        assertThat(cluster.received(FETCH)).isEmpty();
    }

    @Test
    void getOutlivesAFrozenLeader() {
        cluster.store.put("a", "x", 1, 1);
        leader.frozen = true;
        cluster.loop.schedule(1200 * MS, () -> cluster.place(Span.HOMES, 3, 2, 1));

        assertThat(text("x")).isEqualTo("value of x");
        assertThat(cluster.loop.nanos()).isLessThan(1600 * MS);
    }

    @Test
    void aGetThatKeepsMissingItsItemEndsAtItsTimeout() {
        AsyncClient hasty = cluster.client(options -> options.withTimeout(Duration.ofSeconds(1)));
        cluster.store.put("a", "x", 1, 1);
        FetchReply.Builder nothing = FetchReply.newBuilder().addResults(Fetched.getDefaultInstance());
        for (int i = 0; i < 300; i++) {
            cluster.server(1 + i % 3)
                    .once(FETCH, (request, serve) -> Message.newBuilder().setFetchReply(nothing));
        }
        long start = cluster.loop.nanos();

        assertThat(cluster.failure(hasty.get("a", "x")).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.loop.nanos() - start).isBetween(1000 * MS, 1050 * MS);
    }

    @Test
    void writesTakenBackFromASilentLeaderDoNotAllAskItsFollowers() {
        save(put("warm", "up"));
        leader.frozen = true;
        List<CompletableFuture<Outcome>> held = IntStream.range(0, 1000)
                .mapToObj(i -> client.write(put("x" + i, "1")))
                .toList();

        cluster.loop.runFor(1200 * MS);

        assertThat(cluster.server(2).received(WRITE).stream()
                        .mapToInt(request -> request.getWrite().getWritesCount())
                        .sum())
                .isBetween(1, 30);
        cluster.place(Span.HOMES, 3, 2, 1);
        assertThat(held).allMatch(write -> cluster.loop.await(write).saved());
    }

    @Test
    void aWriteTakenBackFromABusyLeaderIsRefusedOnceThatHasRefusedIt() {
        assertThat(codeWithALateRefusal()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void butNotIfAnotherAttemptIsInDoubt() {
        cluster.server(2).refuse(WRITE, Code.IN_DOUBT, 1);
        assertThat(codeWithALateRefusal()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    private ErrorCode codeWithALateRefusal() {
        save(put("warm", "up"));
        leader.refuse(WRITE, Code.OVERLOADED, 1000);
        leader.replyDelayNanos = 1200 * MS;
        cluster.loop.schedule(1100 * MS, () -> leader.replyDelayNanos = 0);
        ErrorCode code = code(put("x", "1"));
        assertThat(cluster.server(2).received(WRITE)).isNotEmpty();
        return code;
    }

    private static Write put(String id, String value) {
        return Write.put("a", id, 1, 2, value.getBytes(UTF_8));
    }

    private Outcome save(Write write) {
        return cluster.loop.await(client.write(write));
    }

    private ErrorCode code(Write write) {
        return cluster.failure(client.write(write)).code();
    }

    private String text(String id) {
        return cluster.loop.await(client.get("a", id)).orElseThrow().text();
    }

    private List<Long> stamps() {
        return cluster.received(WRITE).stream()
                .map(message -> message.getWrite().getWrites(0).getStamp())
                .toList();
    }
}
