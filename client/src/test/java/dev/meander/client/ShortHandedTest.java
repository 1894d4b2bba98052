package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static dev.meander.wire.Message.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure.Code;
import dev.meander.wire.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three replicas is away, and the other two answer the client. */
class ShortHandedTest {
    private static final Search HERE = Search.circle(10, 10, 1000);
    private static final long TIMEOUT = 10_000 * MS;

    private final FakeCluster cluster = new FakeCluster(4, 1);
    private final AsyncClient client = cluster.client();
    private final List<FakeServer> left = List.of(cluster.server(1), cluster.server(2));

    @BeforeEach
    void loseOne() {
        cluster.server(3).frozen = true;
        for (int i = 0; i < 20; i++) {
            cluster.loop.await(client.search(HERE));
            cluster.loop.runFor(100 * MS);
        }
    }

    @Test
    void aSearchOutwaitsSevenSecondsWithoutLeases() {
        left.forEach(server -> server.leased = false);
        cluster.loop.schedule(7000 * MS, () -> left.get(0).leased = true);

        assertThat(cluster.loop.await(client.search(HERE)).size()).isZero();
    }

    @Test
    void searchesFailAtOnceWhenThatHasLastedForOverHalfAMinute() {
        left.forEach(server -> server.leased = false);
        for (int i = 0; i < 4; i++) {
            cluster.failure(client.search(HERE));
        }

        assertThat(timeToFail(client.search(HERE), ErrorCode.UNAVAILABLE)).isLessThan(100 * MS);
    }

    @Test
    void waitingSearchesLeaveRoomForThoseOfOtherGround() {
        Search elsewhere = Search.circle(40, 40, 1);
        long cell = FakeCluster.keyAt(40, 40).cell();
        cluster.place(new Span(new Key(cell - (1L << 32), 0), new Key(cell + (1L << 32), 0)), 4);
        AsyncClient small = cluster.client(options -> options.withMaxReads(500));
        left.forEach(server -> server.leased = false);

        for (int i = 0; i < 1200; i++) {
            CompletableFuture<Answer> unused = small.search(HERE);
            assertThat(cluster.loop.await(small.search(elsewhere)).size()).isZero();
            cluster.loop.runFor(10 * MS);
        }
    }

    @Test
    void aSearchOutwaitsBothServersRefusals() {
        left.forEach(server -> server.refuse(QUERY, Code.OVERLOADED, 5));

        assertThat(cluster.loop.await(client.search(HERE)).size()).isZero();
    }

    @Test
    void aCrowdThatIsRefusedIsNotMultiplied() {
        left.forEach(server -> server.overloaded = true);
        int searches = 20_000;
        for (int i = 0; i < searches / 10; i++) {
            Stream.generate(() -> client.search(HERE)).limit(10).forEach(search -> {});
            cluster.loop.runFor(5 * MS);
        }

        assertThat(cluster.received(QUERY).size()).isLessThan(searches / 2);
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, writes_ground_behind", "UNAVAILABLE, no_majority", "UNAVAILABLE, ''"})
    void aWriteOutwaitsSixSecondsOfRefusals(Code code, String cause) {
        refuseWrites(code, cause, 6000 * MS);

        cluster.loop.await(put());

        assertThat(cluster.received(WRITE).size()).isLessThan(100);
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, writes_ground_behind", "UNAVAILABLE, no_majority"})
    void aWriteThatIsNeverTakenIsRefusedAndNotLeftInDoubt(Code code, String cause) {
        refuseWrites(code, cause, 2 * TIMEOUT);

        assertThat(timeToFail(put(), ErrorCode.valueOf(code.name()))).isLessThan(TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, disk_full", "OVERLOADED, grant_limit", "OVERLOADED, writes_keys_full"})
    void aRefusalThatNoLateServerExplainsIsNotOutwaited(Code code, String cause) {
        refuseWrites(code, cause, TIMEOUT);

        assertThat(timeToFail(put(), ErrorCode.valueOf(code.name()))).isLessThan(1000 * MS);
    }

    @Test
    void norIsAnyInALastingOverload() {
        for (FakeServer server : left) {
            server.queuedMillis = 100;
            server.replyDelayNanos = 100 * MS;
        }
        for (long at = 0; at < 2 * TIMEOUT; at += 2 * MS) {
            cluster.loop.schedule(at, () -> {
                CompletableFuture<Answer> unused = client.search(HERE);
            });
        }
        cluster.loop.runFor(TIMEOUT);
        refuseWrites(Code.UNAVAILABLE, Wire.NO_MAJORITY, TIMEOUT);

        assertThat(timeToFail(put(), ErrorCode.UNAVAILABLE)).isLessThan(2000 * MS);
    }

    private CompletableFuture<?> put() {
        return client.put("a", "x", 10, 10, new byte[1]);
    }

    private void refuseWrites(Code code, String cause, long nanos) {
        long until = cluster.loop.nanos() + nanos;
        for (int i = 0; i < 1000; i++) {
            left.get(0)
                    .once(
                            WRITE,
                            (request, serve) -> cluster.loop.nanos() < until
                                    ? Message.newBuilder().setFailure(Wire.failure(code, cause, "scripted"))
                                    : serve.get());
        }
    }

    private long timeToFail(CompletableFuture<?> call, ErrorCode expected) {
        long start = cluster.loop.nanos();
        assertThat(cluster.failure(call).code()).isEqualTo(expected);
        return cluster.loop.nanos() - start;
    }
}
