package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static dev.meander.wire.Message.BodyCase.SCAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.read.DistinctRows;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.SharedMap;
import dev.meander.client.internal.routing.Stamps;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.HashPage;
import dev.meander.client.internal.rows.SeenNames;
import dev.meander.geo.Span;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamTest {
    private static final Search ALL = Search.circle(10, 10, 50_000);
    private static final int ITEMS = 3000;

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final AsyncClient client =
            cluster.client(options -> options.withPageBytes(1000).withMaxReads(1));

    @BeforeEach
    void fill() {
        for (int i = 0; i < ITEMS; i++) {
            cluster.store.put(i % 3 == 0 ? "a" : "b", "id" + i, 10 + i % 50 * 1e-3, 10 + i * 1e-5);
        }
    }

    @Test
    void aStreamFetchesOnlyAFewPagesAheadAndOutlivesTheTimeoutAndAServer() {
        Pages<Answer> pages = client.stream(ALL);
        cluster.loop.runFor(15_000 * MS);
        assertThat(cluster.received(QUERY).size()).isBetween(1, 20);
        for (int id = 1; id <= 3; id++) {
            if (cluster.server(id).received(QUERY).size() > 5) {
                cluster.kill(id);
            }
        }

        assertThat(drain(pages, Answer::size)).isEqualTo(ITEMS);
    }

    @Test
    void aPageThatItsReaderGaveUpOnComesWithTheNextCall() {
        for (long waitNanos : List.of(0L, 100 * MS)) {
            Pages<Answer> pages = client.stream(ALL);
            assertThat(pages.next().cancel(false)).isTrue();
            cluster.loop.runFor(waitNanos);

            assertThat(drain(pages, Answer::size)).isEqualTo(ITEMS);
        }
    }

    @Test
    void onlyTheFirstReplyMayBeLargerThanAPage() {
        assertThat(drain(cluster.client(options -> options.withPageBytes(1000)).stream(ALL), Answer::size))
                .isEqualTo(ITEMS);

        assertThat(cluster.received(QUERY))
                .extracting(message -> message.getQuery().getPageBytes())
                .containsOnly(4000, 1000)
                .containsOnlyOnce(4000);
    }

    @Test
    void aStreamReadPastTheRetentionFailsRatherThanEnd() {
        Pages<Answer> pages = client.stream(ALL);
        cluster.loop.runFor(31_000 * MS);

        assertThatThrownBy(() -> drain(pages, Answer::size)).hasMessageContaining("retention");
    }

    @Test
    void slowRepliesEarlyInAStreamDoNotUseUpTheRetention() {
        cluster.retentionMs = 4000;
        cluster.place(Span.GROUND, 1, 2, 3);
        AsyncClient patient =
                cluster.client(options -> options.withPageBytes(1000).withHedging(false));
        Pages<Answer> pages = patient.stream(ALL);
        int items = cluster.loop.await(pages.next()).orElseThrow().size();
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).replyDelayNanos = 600 * MS);
        for (long end = cluster.loop.nanos() + 1500 * MS; cluster.loop.nanos() < end; ) {
            items += cluster.loop.await(pages.next()).orElseThrow().size();
        }
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).replyDelayNanos = 0);
        cluster.loop.runFor(1200 * MS);

        assertThat(items + drain(pages, Answer::size)).isEqualTo(ITEMS);
    }

    @Test
    void aStreamThatIsClosedOrAbandonedGivesUpItsPlace() {
        client.stream(ALL).close();
        Pages<Answer> abandoned = client.stream(ALL);
        assertThat(cluster.failure(client.count(ALL)).code()).isEqualTo(ErrorCode.OVERLOADED);

        cluster.loop.runFor(620_000 * MS);

        assertThat(cluster.loop.await(client.count(ALL))).isEqualTo(ITEMS);
        assertThat(cluster.failure(abandoned.next())).hasMessageContaining("not read");
    }

    @Test
    void gatheredAnswersShareOneBudgetOfWhichStreamsNeedNone() {
        AsyncClient small =
                cluster.client(options -> options.withPageBytes(1000).withMaxAnswerBytes(200_000));
        List<CompletableFuture<Answer>> both = List.of(small.search(ALL), small.search(ALL));

        assertThat(both.stream().map(cluster::failure).map(error -> error == null ? null : error.code()))
                .containsExactlyInAnyOrder(null, ErrorCode.OVERLOADED);
        assertThat(cluster.failure(small.search(ALL.sorted())).code()).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(cluster.loop.await(small.search(ALL)).size()).isEqualTo(ITEMS);
        assertThat(drain(cluster.client(options -> options.withMaxAnswerBytes(1)).stream(ALL), Answer::size))
                .isEqualTo(ITEMS);
    }

    @Test
    void theNamesOfALargeReplyAreRememberedInSlicesWithOtherWorkBetween() {
        List<Integer> pages = new ArrayList<>();
        DistinctRows rows = distinctRows(new Scope.Group(cluster.loop, new Usage()), pages);

        for (int reply = 0; reply < 4; reply++) {
            rows.add(FakeStore.numbered("a", 9000 * reply, 10_000), false, false);
        }
        assertThat(pages).isEmpty();
        assertThat(rows.room()).isZero();
        cluster.loop.runFor(MS);

        assertThat(rows.isBehind()).isFalse();
        assertThat(pages).containsExactly(10_000, 9000, 9000, 9000);
    }

    @Test
    void theLargeAnswersOfAThreadShareOneTurnBetweenItsOtherWork() {
        Scope.Group thread = new Scope.Group(cluster.loop, new Usage());
        List<Integer> pages = new ArrayList<>();
        for (int answer = 0; answer < 8; answer++) {
            // Two slices, of which the first runs at once.
            distinctRows(thread, pages).add(FakeStore.numbered("a", 0, 1500), false, false);
        }

        for (int turn = 1; turn <= 8; turn++) {
            assertThat(cluster.loop.await(CompletableFuture.supplyAsync(pages::size, cluster.loop)))
                    .isEqualTo(turn);
        }
    }

    private DistinctRows distinctRows(Scope.Group thread, List<Integer> pages) {
        Scope scope = new Scope(
                new Cluster(
                        cluster.loop,
                        cluster,
                        List.of("n:1"),
                        new SharedMap(),
                        new Stamps(cluster.loop, new Stamps.Shared())),
                ClientOptions.of("n:1"),
                thread,
                Long.MAX_VALUE,
                error -> {});
        return new DistinctRows(scope, ALL.spec.area) {
            @Override
            protected void deliver(List<Chunk> chunks) {
                pages.add(Chunk.count(chunks));
            }
        };
    }

    @Test
    void anExportWaitsForItsReaderForAnyTime() {
        Pages<List<Item>> pages = client.export(List.of("b"));
        cluster.loop.runFor(60_000 * MS);
        assertThat(cluster.received(SCAN).size()).isBetween(1, 25);

        assertThat(drain(pages, List::size)).isEqualTo(2 * ITEMS / 3);
    }

    @Test
    void anExportWaitsForOverloadedServers() {
        cluster.server(1).refuse(Message.BodyCase.LOCATE, Failure.Code.OVERLOADED, 3);
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).refuse(Message.BodyCase.FETCH, Failure.Code.OVERLOADED, 3);
        }

        // So small a slice is read through the homes.
        int items = drain(client.export(List.of(), 0, 100), List::size);

        assertThat(items).isPositive().isEqualTo(drain(client.export(List.of(), 0, 100), List::size));
        assertThat(cluster.received(Message.BodyCase.FETCH)).hasSizeGreaterThan(3);
    }

    @Test
    void seenNamesAreExactAndTakeUnderThirtyBytesEach() {
        HashPage.Pool pool = new HashPage.Pool();
        int half = 400_000;
        // The same hashes are left in the pages that it reuses.
        SeenNames earlier = new SeenNames(1, 2, 1500, pool);
        assertThat(repeats(earlier, FakeStore.numbered("a", 0, half))).isEmpty();
        earlier.release();
        SeenNames seen = new SeenNames(1, 2, 1500, pool);

        assertThat(repeats(seen, FakeStore.numbered("a", 0, half))).isEmpty();
        assertThat(repeats(seen, FakeStore.numbered("b", 0, half))).isEmpty();
        assertThat(seen.bytes()).isLessThan(30L * 2 * half);
        assertThat(repeats(seen, FakeStore.numbered("b", half - 1000, 3000)))
                .containsExactlyElementsOf(IntStream.range(0, 1000).boxed().toList());
        assertThat(seen.contains(FakeStore.name("b", "checkin-" + half))).isTrue();
        assertThat(seen.contains(FakeStore.name("a", "checkin-" + half))).isFalse();
    }

    private static List<Integer> repeats(SeenNames seen, List<Chunk> chunks) {
        List<Integer> repeats = new ArrayList<>();
        int before = 0;
        for (Chunk chunk : chunks) {
            int first = before;
            FakeStore.addAll(seen, chunk).forEach(row -> repeats.add(first + row));
            before += chunk.count;
        }
        return repeats;
    }

    private <T> int drain(Pages<T> pages, ToIntFunction<T> size) {
        return cluster.read(pages).stream().mapToInt(size).sum();
    }
}
