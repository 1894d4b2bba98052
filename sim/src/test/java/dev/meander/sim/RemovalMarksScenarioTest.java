package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.protocol.Wire;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.SnapshotChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RemovalMarksScenarioTest {
    private static final Key BORDER = new Key(1L << 60, 0);

    private Stage stage = new Stage(1, 4, Map.of("repair.after-ms", "600000"));
    private SimCluster cluster = stage.cluster;

    @Test
    void rangesThatSplitAndMergeAgainLeaveNoMarks() {
        for (int round = 0; round < 5; round++) {
            Key border = new Key(BORDER.cell() + round, 0);
            stage.split(border);
            long right = merge(border);
            stage.world.runFor(2 * SECONDS);

            assertThat(cluster.machines).noneMatch(machine -> hasMark(machine, right));
        }
    }

    /** It starts alone, so no gossip tells it of the merge. */
    @Test
    void aServerWithoutTheMarkOrTheAbsorberStillRefusesTheAbsorbedRange() {
        stage.split(BORDER);
        stage.rest();
        long right = cluster.rangeOf(BORDER).getId();
        List<Machine> holders = cluster.holders(cluster.rangeOf(BORDER));
        Machine server = holders.getFirst();
        RangeDescriptor old = cluster.rangeOf(BORDER);
        merge(BORDER);
        stage.place(
                BORDER,
                cluster.machines.stream().filter(machine -> machine != server).toList());
        cluster.await(
                "the absorber to leave the disk",
                10,
                () -> !hasMark(server, right)
                        && !server.drive
                                .image
                                .records()
                                .containsKey(cluster.rangeOf(BORDER).getId()));
        cluster.machines.forEach(machine -> machine.stop(true));
        server.start();

        List<String> refusals = new ArrayList<>();
        SnapshotChunk.Builder offer = SnapshotChunk.newBuilder();
        offer.getRecordBuilder()
                .setRange(old)
                .setReplica(Wire.replicaOn(old, server.host().self().getId()));
        server.loop()
                .execute(() -> server.host()
                        .calls()
                        .call(
                                server.computer.address(),
                                Message.newBuilder().setSnapshot(offer),
                                SECONDS,
                                reply -> refusals.add(reply.getFailure().getMessage())));
        stage.world.runFor(SECONDS);

        assertThat(refusals).containsExactly("that replica is no more");
    }

    /** Returns the id of the range that is absorbed. */
    private long merge(Key border) {
        long right = cluster.rangeOf(border).getId();
        stage.place(border, cluster.holders(cluster.rangeOf(Key.FIRST)));
        cluster.await("a merge", 30, () -> {
            cluster.order(Order.newBuilder()
                    .setRange(cluster.rangeOf(Key.FIRST).getId())
                    .setMerge(right));
            return cluster.rangeOf(border).getId() != right;
        });
        return right;
    }

    private static boolean hasMark(Machine machine, long range) {
        return machine.drive.image.records().containsKey(-range);
    }
}
