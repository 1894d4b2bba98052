package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.base.Protos;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.Command;
import dev.meander.wire.Message;
import dev.meander.wire.RaftMessage;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot of a range that has split must not cost the new ranges a copy that they need. */
class PendingSplitScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFollowerThatHasLoggedASplitKeepsTheNewRangeThoughItMissesTheCommit(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("raft.log-keep-bytes", "1"));
        Point one = new Point(48.85, 2.35);
        Point other = new Point(-33.86, 151.2);
        Point left = one.cell() < other.cell() ? one : other;
        Point right = one.cell() < other.cell() ? other : one;
        Key cut = key(bike(0), right);
        stage.put(bike(0), right);
        Machine leader = stage.cluster.machines.get(0);
        Machine holder = stage.cluster.machines.get(1);
        Machine behind = stage.cluster.machines.get(2);
        behind.stop(false);
        stage.world.runFor(5 * SECONDS);
        stage.put(bike(0), right);
        stage.lead(cut, leader);
        long parent = stage.cluster.rangeOf(cut).getId();
        // No copy of the new range gets anywhere, and the holder's last news of the old one is the split.
        long holderId = holder.host().self().getId();
        boolean[] deaf = {false};
        UnaryOperator<Message> noCopies = message -> message.getSnapshot().hasRecord()
                        && message.getSnapshot()
                                        .getRecord()
                                        .getRange()
                                        .getSpan()
                                        .getStartCell()
                                == cut.cell()
                ? Message.getDefaultInstance()
                : message;
        stage.cluster.network.setCensor(message -> {
            if (message.getPeer().getTo() != holderId) {
                return noCopies.apply(message);
            }
            List<RaftMessage> heard = message.getPeer().getRaftList().stream()
                    .filter(part -> !deaf[0] || part.getRange() != parent)
                    .toList();
            deaf[0] |= heard.stream()
                    .flatMap(part -> part.getEntriesList().stream())
                    .anyMatch(entry ->
                            Protos.parse(Command.parser(), entry.getCommand()).hasSplit());
            return message.toBuilder()
                    .setPeer(message.getPeer().toBuilder().clearRaft().addAllRaft(heard))
                    .build();
        });
        stage.split(cut);
        Runnable reconnect = stage.cluster.network.separate(List.of(holder.computer), stage.cluster.computers());
        behind.start();
        stage.world.runFor(20 * SECONDS);
        stage.put(bike(1), left);
        stage.world.runFor(5 * SECONDS);
        stage.cluster.network.resetLinks(1);
        stage.cluster.network.setCensor(noCopies);
        reconnect.run();
        stage.world.runFor(20 * SECONDS);

        assertThat(holder.drive.image.rows(new Span(cut, Span.GROUND.end()))).isNotEmpty();
        stage.cluster.network.setCensor(message -> message);
        leader.stop(true);
        leader.wipe();
        leader.start();
        stage.finish();
    }
}
