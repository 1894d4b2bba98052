package dev.meander.client;

import static dev.meander.wire.Message.BodyCase.DROP;
import static dev.meander.wire.Message.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Wire;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.DropReply;
import dev.meander.wire.Failure.Code;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The servers' version clock goes back by an hour, after a client's writes have ended in doubt. */
class ManyDoubtsTest {
    /** How many writes in doubt a client's thread lists. */
    private static final int LISTED = 16_384;

    private static final long HOUR_MICROS = 3_600_000_000L;

    private final FakeCluster cluster = new FakeCluster(6, 1);
    private final AsyncClient client = cluster.client(options -> options.withTimeout(Duration.ofSeconds(2)));
    private final FakeServer leader = cluster.server(1);
    private boolean answersInDoubt = true;
    private boolean dropping;

    @Test
    void anotherItemIsSavedAfterAsManyDoubtsAsAreListed() {
        doubtAndSetTheClockBack(LISTED);
        assertThat(cluster.loop.await(client.write(put("other")))).isNotNull();
    }

    @Test
    void anotherItemIsSavedAfterMore() {
        doubtAndSetTheClockBack(LISTED + 1);
        assertThat(cluster.loop.await(client.write(put("other")))).isNotNull();
    }

    @Test
    void aLayerIsDroppedAfterAFewDoubts() {
        doubtAndSetTheClockBack(3);
        assertThat(drop()).isEqualTo(7);
    }

    @Test
    void aLayerIsDroppedAfterMoreThanAreListed() {
        doubtAndSetTheClockBack(LISTED + 1);
        KnownIssue.shows("clock has gone back", () -> assertThat(drop()).isEqualTo(7));
    }

    private long drop() {
        dropping = true;
        cluster.loop.await(client.write(put("uses-up-the-script")));
        IntStream.rangeClosed(1, 6).forEach(node -> scriptDrop(cluster.server(node)));
        return cluster.loop.await(client.dropLayer("a"));
    }

    /** A drop without a stamp is given one, and any other has ended. */
    private void scriptDrop(FakeServer server) {
        server.once(DROP, (request, serve) -> {
            scriptDrop(server);
            DropReply.Builder reply = DropReply.newBuilder()
                    .setDrop(request.getDrop().toBuilder().setStamp(cluster.clockMicros()))
                    .setDone(request.getDrop().getStamp() != 0)
                    .setDeleted(7);
            return Message.newBuilder().setDropReply(reply);
        });
    }

    private void doubtAndSetTheClockBack(int writes) {
        cluster.clockJumpMicros = HOUR_MICROS;
        cluster.loop.await(client.write(put("warm")));
        script();
        List<CompletableFuture<Outcome>> calls = IntStream.range(0, writes)
                .mapToObj(number -> client.write(put("x" + number)))
                .toList();
        calls.forEach(call -> assertThat(cluster.failure(call).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        answersInDoubt = false;
        cluster.clockJumpMicros = 0;
    }

    private void script() {
        leader.once(WRITE, (request, serve) -> {
            if (!dropping) {
                script();
            }
            if (answersInDoubt) {
                return Wire.failed(Code.IN_DOUBT, "no reply");
            }
            return isAhead(request) ? Wire.failed(Code.STALE_STAMP, "scripted STALE_STAMP") : serve.get();
        });
    }

    private boolean isAhead(Message request) {
        return request.getWrite().getWritesList().stream()
                .mapToLong(write -> write.getOutranksDoubt() ? write.getStampedAt() : write.getStamp())
                .anyMatch(stamp -> stamp > cluster.clockMicros() + HOUR_MICROS / 2);
    }

    private static Write put(String id) {
        return Write.put("a", id, 1, 2, new byte[0]);
    }
}
