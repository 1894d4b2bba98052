package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.PING;
import static dev.meander.wire.Message.BodyCase.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WitnessTest {
    private static final Search HERE = Search.circle(10, 10, 1000);

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final AsyncClient client = cluster.client();

    @BeforeEach
    void openEveryLink() {
        cluster.leaseEndNanos = cluster.loop.nanos() + 2000 * MS;
        for (int i = 0; i < 200; i++) {
            cluster.loop.await(client.search(HERE));
        }
        assertThat(cluster.received(QUERY)).noneMatch(Message::getNewLease);
    }

    @Test
    void whatAWitnessSaidBeforeTheReadDoesNotConfirmIt() {
        cluster.missedNanos = 60_000 * MS;
        cluster.searcherHasStoppedClock = true;

        assertThat(cluster.loop.await(client.search(HERE)).explain().requests()).isEqualTo(2);
        assertThat(cluster.received(QUERY)).filteredOn(Message::getNewLease).hasSize(1);
    }

    @Test
    void lateWitnessesArePingedOneAtATime() {
        makeAllLate();
        int before = cluster.received(PING).size();

        searchEveryMillisecond(300).forEach(cluster.loop::await);

        assertThat(cluster.received(PING).size() - before).isBetween(1, 60);
    }

    @Test
    void aPingThatWasOnItsWayToALateWitnessConfirmsNoLaterRead() {
        makeAllLate();
        searchEveryMillisecond(100);
        cluster.missedNanos = 60_000 * MS;
        cluster.searcherHasStoppedClock = true;

        assertThat(cluster.loop.await(client.search(HERE)).explain().requests()).isEqualTo(2);
    }

    private void makeAllLate() {
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.server(id).replyDelayNanos = 50 * MS);
        searchEveryMillisecond(300).forEach(cluster.loop::await);
    }

    private List<CompletableFuture<Answer>> searchEveryMillisecond(int count) {
        return Stream.generate(() -> {
                    cluster.loop.runFor(MS);
                    return client.search(HERE);
                })
                .limit(count)
                .toList();
    }

    @Test
    void repliesThatWaitForOneWitnessAreEachJudgedByTheirOwnLease() {
        long ended = cluster.leaseEndNanos;
        cluster.missedNanos = 60_000 * MS;
        cluster.searcherHasStoppedClock = true;
        for (int id = 1; id <= 3; id++) {
            FakeServer server = cluster.server(id);
            // Only the witness is slow, so both replies come before its word.
            server.replyDelayNanos = 300_000;
            for (long end : new long[] {ended + 120_000 * MS, ended}) {
                server.once(QUERY, (request, serve) -> {
                    server.replyDelayNanos = end == ended ? 100_000 : 0;
                    cluster.leaseEndNanos = end;
                    return serve.get();
                });
            }
        }

        List<CompletableFuture<Answer>> calls = List.of(client.search(HERE), client.search(HERE));

        assertThat(calls.stream().map(call -> cluster.loop.await(call).explain().requests()))
                .containsExactly(1, 2);
    }

    @Test
    void repliesThatHaveNoRoomToWaitForAWitnessAreAskedForAgain() {
        AsyncClient small = cluster.client(options -> options.withMaxAnswerBytes(800));
        IntStream.range(0, 200).forEach(i -> cluster.loop.await(small.search(HERE)));
        assertThat(cluster.received(QUERY)).noneMatch(Message::getNewLease);
        boolean[] dropped = {false};
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).once(PING, (request, serve) -> {
                Message.Builder reply = dropped[0] ? serve.get() : null;
                dropped[0] = true;
                return reply;
            });
        }

        IntStream.range(0, 100).mapToObj(i -> small.search(HERE)).toList().forEach(cluster.loop::await);

        assertThat(cluster.received(QUERY)).anyMatch(Message::getNewLease);
    }

    @Test
    void aSilentWitnessIsReplacedSoonerThanASilentSearcher() {
        boolean[] dropped = {false};
        for (int id = 1; id <= 3; id++) {
            cluster.server(id).once(PING, (request, serve) -> {
                Message.Builder reply = dropped[0] ? serve.get() : null;
                dropped[0] = true;
                return reply;
            });
        }
        long began = cluster.loop.nanos();

        Answer answer = cluster.loop.await(client.search(HERE));

        assertThat(answer.witnesses()).isEqualTo(2);
        assertThat(answer.explain().requests()).isOne();
        assertThat(cluster.loop.nanos() - began).isLessThan(3 * MS / 2);
    }

    @Test
    void twoServersThatShareABurstWitnessEachOther() {
        List<CompletableFuture<Answer>> calls =
                Stream.generate(() -> client.search(HERE)).limit(8).toList();

        List<Explain> runs =
                calls.stream().map(call -> cluster.loop.await(call).explain()).toList();

        assertThat(runs.stream().map(run -> run.servers().get(0)).distinct()).hasSize(2);
        assertThat(runs.stream().flatMap(run -> run.servers().stream()).distinct())
                .hasSize(2);
    }
}
