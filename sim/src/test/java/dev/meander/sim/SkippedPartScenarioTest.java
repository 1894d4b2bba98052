package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.PropertyOrFieldSupport.EXTRACTION;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.Node;
import dev.meander.server.base.Protos;
import dev.meander.server.range.history.Coverage;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.World;
import dev.meander.wire.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A server applies a split of which one part has already come to it and left again. */
class SkippedPartScenarioTest {
    private static final Key CUT = new Key(new Point(48.85, 2.35).cell(), 0);

    private final Stage stage = new Stage(1, 3, Map.of("merge.after-ms", "600000"));

    /** The mark of that removal is planted. A real one takes a copy that is delayed across two moves. */
    @Test
    void itClaimsNoFurtherHistoryOfThatPart() {
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(CUT));
        stage.lead(CUT, holders.getFirst());
        Node late = holders.getLast().node();
        Map<Long, Long> removed = inside(late, "replicas.table.removed");
        Coverage coverage = inside(late, "replicas.history.coverage");
        stage.cluster.network.tap((_, _, message) -> message.getPeer().getRaftList().stream()
                .flatMap(raft -> raft.getEntriesList().stream())
                .flatMap(entry -> Protos.parse(Command.parser(), entry.getCommand()).getSplit().getPartsList().stream()
                        .skip(1))
                .forEach(part -> removed.put(part.getId(), Long.MAX_VALUE)));
        assertThat(coverage.current(Span.of(CUT), 0)).isNotEmpty();

        stage.split(CUT);
        stage.world.runFor(World.SECONDS);

        assertThat(late.groundReplicas()).noneMatch(replica -> replica.span().contains(CUT));
        assertThat(coverage.current(Span.of(CUT), 0)).isEmpty();
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T> T inside(Node node, String path) {
        return (T) EXTRACTION.getValueOf(path, node);
    }
}
