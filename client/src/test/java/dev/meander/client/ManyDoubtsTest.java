package dev.meander.client;

import static dev.meander.wire.Message.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Wire;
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
            script();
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
