package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.LeaseCheck;
import dev.meander.sim.cluster.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only leaders answer, so no follower has a lease of its own to show when it last backed its leader's. */
class LeaderReadsScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNewLeaderWaitsOutTheLeaseThatOnlyEchoesGaveTheOldOne(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("reads.followers", "0", "lease.ms", "4000"));
        stage.put(bike(0), PLACE);
        stage.world.runFor(50 * SECONDS);
        Machine leader = stage.leader(key(bike(0), PLACE));
        new LeaseCheck(stage.cluster).start();

        Runnable heal = stage.cluster.network.separate(List.of(leader.computer), stage.cluster.computers());
        stage.world.runFor(6 * SECONDS);
        assertThat(leader.node().groundReplicas())
                .noneMatch(replica -> replica.mayAnswer(leader.loop().nanos()));
        heal.run();
        stage.finish();
    }
}
