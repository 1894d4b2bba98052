package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static dev.meander.wire.Message.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Wire;
import dev.meander.wire.Failure.Code;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a write that ends in doubt does to the client's later writes. */
class WriteInDoubtTest {
    private static final long SECOND_MICROS = 1_000_000;

    private final FakeCluster cluster = new FakeCluster(6, 1);
    private final AsyncClient client = cluster.client(options -> options.withTimeout(Duration.ofSeconds(2)));
    private final FakeServer leader = cluster.server(1);

    /** A home refuses a late write only if it has a higher stamp of the same id. */
    @Test
    void theItemsNextWriteOutranksItThoughTheStampsHaveRunAhead() {
        dev.meander.wire.Write doubted = doubt("x");
        cluster.clockJumpMicros = -600 * SECOND_MICROS;
        leader.refuse(WRITE, Code.STALE_STAMP, 1);

        cluster.loop.await(client.write(put("x")));

        assertThat(lastSent().getClient()).isEqualTo(doubted.getClient());
        assertThat(lastSent().getStamp()).isGreaterThan(doubted.getStamp());
    }

    @Test
    void otherItemsGoBackToTheServersClock() {
        doubt("x");
        cluster.loop.await(client.write(put("y")));
        cluster.clockJumpMicros = -600 * SECOND_MICROS;
        leader.refuse(WRITE, Code.STALE_STAMP, 1);

        cluster.loop.await(client.write(put("y")));

        assertThat(lastSent().getStamp()).isBetween(cluster.clockMicros() - 2000, cluster.clockMicros());
    }

    @Test
    void aClockThatWasAheadInOneReplyLeavesNoTraceInLaterStamps() {
        cluster.clockJumpMicros = 600 * SECOND_MICROS;
        cluster.loop.await(client.get("a", "x"));
        cluster.clockJumpMicros = 0;
        cluster.loop.await(client.get("a", "x"));

        assertThat(doubt("x").getStamp()).isLessThan(cluster.clockMicros());
    }

    @Test
    void itsDeadlineLeavesNoOtherWriteOfItsRequestInDoubt() {
        cluster.loop.await(client.write(put("warm")));
        long lastTry = cluster.loop.nanos() + 1950 * MS;
        for (int i = 0; i < 1000; i++) {
            leader.once(WRITE, (request, serve) -> {
                boolean last = cluster.loop.nanos() >= lastTry;
                leader.replyDelayNanos = last ? 200 * MS : 0;
                return Wire.failed(last ? Code.OVERLOADED : Code.NOT_SENT, "scripted");
            });
        }
        CompletableFuture<Outcome> first = client.write(put("x"));
        List<CompletableFuture<Outcome>> second = new ArrayList<>();
        cluster.loop.schedule(1000 * MS, () -> second.add(client.write(put("y"))));

        assertThat(cluster.failure(first).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(cluster.failure(second.get(0)).code()).isEqualTo(ErrorCode.OVERLOADED);
    }

    private dev.meander.wire.Write doubt(String id) {
        leader.once(WRITE, (request, serve) -> Wire.failed(Code.IN_DOUBT, "no reply"));
        leader.refuse(WRITE, Code.STALE_STAMP, 1);
        assertThat(cluster.failure(client.write(put(id))).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        return lastSent();
    }

    private dev.meander.wire.Write lastSent() {
        List<Message> sent = leader.received(WRITE);
        return sent.get(sent.size() - 1).getWrite().getWrites(0);
    }

    private static Write put(String id) {
        return Write.put("a", id, 1, 2, new byte[0]);
    }
}
