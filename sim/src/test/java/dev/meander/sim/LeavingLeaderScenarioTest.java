package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.protocol.Ids;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.Order;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeavingLeaderScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);

    /** Clients ask no learner, so the leader is the only one that can answer them. */
    @Test
    void itAnswersSearchesWhileTheOtherVotersCanNeitherReadNorTakeOver() {
        Stage stage = new Stage(1, 4, Map.of());
        Key key = Stage.key(bike(0), PARIS);
        stage.put(bike(0), PARIS);
        Machine leader = stage.leader(key);
        RangeDescriptor range = stage.cluster.rangeOf(key);
        List<Machine> holders = stage.cluster.holders(range);
        long spare = stage.cluster.machines.stream()
                .filter(machine -> !holders.contains(machine))
                .map(machine -> machine.host().self().getId())
                .findAny()
                .orElseThrow();
        stage.cluster.network.setCensor(message ->
                !message.hasPeer() || message.getPeer().getFrom() == spare
                        ? message
                        : message.toBuilder()
                                .setPeer(message.getPeer().toBuilder()
                                        .clearReports()
                                        .addAllReports(message.getPeer().getReportsList().stream()
                                                .map(report -> report.getRange() == range.getId()
                                                        ? report.toBuilder()
                                                                .clearTicket()
                                                                .setApplied(0)
                                                                .build()
                                                        : report)
                                                .toList())
                                        .clearRaft()
                                        .addAllRaft(message.getPeer().getRaftList().stream()
                                                .filter(part -> part.getType() != RaftMessage.Type.CAMPAIGN_NOW)
                                                .toList()))
                                .build());
        stage.put(bike(0), PARIS);
        Order.Move.Builder move = Order.Move.newBuilder()
                .setAdd(spare)
                .setRemove(leader.host().self().getId());
        stage.cluster.await("the newcomer to read", 20, () -> {
            stage.cluster.order(Order.newBuilder().setRange(range.getId()).setMove(move));
            return stage.cluster.rangeOf(key).getReadersList().stream().anyMatch(reader -> Ids.nodeOf(reader) == spare);
        });
        stage.world.runFor(3 * SECONDS);

        assertThat(stage.leader(key)).isSameAs(leader);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(PARIS, 1)))
                        .hits())
                .hasSize(1);
        stage.cluster.network.setCensor(message -> message);
        stage.finish();
    }
}
