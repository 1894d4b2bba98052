package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.ClusterStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster that began with one server, and so serves with one replica. */
class GrowthScenarioTest extends Servers {
    @Test
    void itHasAProblemUntilItsRangesAreOnTheServersThatWereAdded() {
        settings = Map.of("replicas.min", "1");
        Started first = new Started().start("n0", "z0", "a0", List.of(), true);
        awaitSettled(first, 1);
        new Started().start("n1", "z1", "a1", List.of("a0"), false);
        new Started().start("n2", "z2", "a2", List.of("a0"), false);
        for (int look = 0; look < 1000; look++) {
            ClusterStatus status = status(first);
            if (status.getNodesCount() == 3 && status.getProblemsCount() == 0) {
                assertThat(status.getRangesList()).allMatch(range -> range.getReplicasCount() >= 3);
            }
            world.runFor(10 * MILLIS);
        }
        awaitSettled(first, 3);
    }
}
