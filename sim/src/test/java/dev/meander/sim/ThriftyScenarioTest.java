package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.RaftMessage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a large cluster a write relies on two given disks of each range, but only while that costs it little. */
class ThriftyScenarioTest {
    private static final int WRITES = 200;

    private final Stage stage = new Stage(1, 9, Map.of());
    private final Point place = stage.town.place();
    private final Key ground = Stage.key(bike(0), place);
    private final Key home = bike(0).stored().homeKey();

    @BeforeEach
    void settle() {
        stage.world.runFor(15 * SECONDS);
        meanWriteNanos(WRITES);
    }

    @Test
    void aLoneWriteTakesEightBatchesBetweenReplicas() {
        AtomicInteger batches = new AtomicInteger();
        stage.cluster.network.tap(
                (_, _, message) -> batches.addAndGet(message.getPeer().getRaftCount() > 0 ? 1 : 0));
        meanWriteNanos(WRITES);

        assertThat(batches.get()).isLessThan(9 * WRITES);
        stage.finish();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1", "false, 0", "false, 1"})
    void aFollowersDiskThatStallsDelaysOneWrite(boolean ofHome, int follower) {
        followers(ofHome ? home : ground).get(follower).drive.syncNanos = 1500 * MILLIS;

        assertThat(meanWriteNanos(1)).isLessThan(350 * MILLIS);
        assertThat(meanWriteNanos(50)).isLessThan(8 * MILLIS);
    }

    @Test
    void aFollowersSlowDiskIsSoonLeftOut() {
        followers(ground).getFirst().drive.syncNanos = 20 * MILLIS;
        meanWriteNanos(50);

        assertThat(meanWriteNanos(WRITES)).isLessThan(8 * MILLIS);
        stage.finish();
    }

    @Test
    void followersThatDoNotHearEachOtherDelayOneWrite() {
        stage.cluster.network.setCensor(message -> {
            if (!message.hasPeer()) {
                return message;
            }
            List<RaftMessage> rest = message.getPeer().getRaftList().stream()
                    .filter(part -> part.getType() != RaftMessage.Type.RECEIVED)
                    .toList();
            return message.toBuilder()
                    .setPeer(message.getPeer().toBuilder().clearRaft().addAllRaft(rest))
                    .build();
        });

        assertThat(meanWriteNanos(1)).isBetween(50 * MILLIS, 350 * MILLIS);
        assertThat(meanWriteNanos(WRITES)).isLessThan(8 * MILLIS);
        stage.finish();
    }

    private List<Machine> followers(Key key) {
        Machine leader = stage.leader(key);
        return stage.cluster.holders(stage.cluster.rangeOf(key)).stream()
                .filter(machine -> !machine.equals(leader))
                .toList();
    }

    private long meanWriteNanos(int writes) {
        long began = stage.world.now();
        CompletableFuture<Long> ended = new CompletableFuture<>();
        writeInTurn(writes, ended);
        stage.cluster.await("the writes", 60, ended::isDone);
        return (ended.join() - began) / writes;
    }

    private void writeInTurn(int writes, CompletableFuture<Long> ended) {
        stage.client.write(List.of(Edit.put(bike(0), place)), outcomes -> {
            assertThat(outcomes.getFirst().error()).isNull();
            if (writes == 1) {
                ended.complete(stage.world.now());
            } else {
                writeInTurn(writes - 1, ended);
            }
        });
    }
}
