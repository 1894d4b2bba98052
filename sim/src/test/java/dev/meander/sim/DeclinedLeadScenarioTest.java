package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.server.reconfig.ReplicaMove;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.Declined;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RangeDescriptor;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range's leader is to leave it. The network has voters decline its offers, as they do while they wait for their rows. */
class DeclinedLeadScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesGoOnAndSoDoesTheMoveIfSomeVoterAccepts(boolean allDecline) {
        Stage stage = new Stage(1, 5, Map.of());
        List<Machine> machines = stage.cluster.machines;
        Key ground = key(bike(0), PLACE);
        stage.put(bike(0), PLACE);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.place(ground, machines.subList(0, 3));
        stage.place(ground, machines.subList(1, 4));
        Machine leaving = machines.get(1);
        stage.lead(ground, leaving);
        stage.world.runFor(SECONDS);
        RangeDescriptor range = stage.cluster.rangeOf(ground);
        List<Long> voters = range.getMembers().getVotersList();
        long newest = Collections.max(voters, Comparator.comparingLong(ReplicaMove::joinedAt));
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                ? Message.getDefaultInstance()
                : declining(message, range.getId(), allDecline ? voters : List.of(newest)));

        stage.cluster.order(Order.newBuilder()
                .setRange(range.getId())
                .setMove(Order.Move.newBuilder()
                        .setAdd(machines.getLast().host().self().getId())
                        .setRemove(leaving.host().self().getId())));
        stage.world.runFor(5 * SECONDS);

        stage.put(bike(0), PLACE);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(ground));
        assertThat(holders).contains(machines.getLast());
        assertThat(holders.contains(leaving)).isEqualTo(allDecline);
    }

    private static Message declining(Message message, long range, List<Long> voters) {
        if (!message.hasPeer()) {
            return message;
        }
        PeerBatch.Builder batch = message.getPeer().toBuilder().clearRaft();
        for (RaftMessage part : message.getPeer().getRaftList()) {
            boolean ofRange = part.getRange() == range;
            if (!ofRange || part.getType() != RaftMessage.Type.CAMPAIGN_NOW || !voters.contains(part.getTo())) {
                batch.addRaft(part);
            }
            if (ofRange && part.getType() == RaftMessage.Type.HEARTBEAT_REPLY && voters.contains(part.getFrom())) {
                batch.addDeclined(Declined.newBuilder().setRange(range).setReplica(part.getFrom()));
            }
        }
        return message.toBuilder().setPeer(batch).build();
    }
}
