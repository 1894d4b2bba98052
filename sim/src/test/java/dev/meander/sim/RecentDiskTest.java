package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimNetwork.Weather;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where round trips are dear a home relies on one follower, which must then know of the leader's own sync. */
class RecentDiskTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aLeadersDiskThatLacksOnlyTheLastCommittedEntryIsFoundOut(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.cluster.network.setWeather(new Weather(2 * MILLIS, 0, 0));
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 100 * MICROS);
        stage.populate(200);
        stage.world.runFor(50 * SECONDS);
        Machine leader = stage.leader(bike(0).stored().homeKey());
        DiskImage copy = leader.drive.image.copy();

        // A conflict is logged but takes no step, so nothing else tells the peers of that sync.
        Edit conflict = new Edit(bike(0), stage.town.place(), 0, Condition.ABSENT);
        stage.client.write(List.of(conflict), outcomes -> {
            leader.stop(true);
            leader.restore(copy);
            leader.start();
        });

        stage.world.runFor(10 * SECONDS);
        assertThat(stage.world.counts()).containsEntry("disk.given-up", 1L);
        stage.finish();
    }
}
