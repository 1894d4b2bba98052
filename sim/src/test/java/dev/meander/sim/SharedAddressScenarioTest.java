package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.server.config.Settings;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimNetwork.Weather;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server has run on an empty disk, and has its own back. So two nodes have its address, and one of them is silent. */
class SharedAddressScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theSilentNodeBreaksNoCopyToTheOther(long seed) {
        Settings settings = new Settings(Map.of("repair.after-ms", "600000", "snapshot.chunk-bytes", "64"));
        Stage stage = new Stage(seed, 4, settings, machine -> machine.setZone(machine.toString()));
        List<Machine> all = stage.cluster.machines;
        Machine remounted = all.get(3);
        List<Machine> withIt = all.subList(1, 4);
        Key ground = Stage.key(bike(0), stage.town.place());
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        // The planner's server holds no home, so no order moves one off the first disk.
        stage.place(Key.CONTROL, all.subList(0, 3));
        stage.lead(Key.CONTROL, all.get(0));
        stage.placeHomes(withIt);
        stage.place(ground, all.subList(0, 3));
        stage.populate(1500);

        remounted.stop(true);
        DiskImage volume = remounted.drive.image;
        remounted.drive.image = new DiskImage();
        remounted.start();
        stage.world.runFor(5 * SECONDS);
        stage.place(Key.CONTROL, List.of(all.get(0), all.get(1), remounted));
        stage.lead(ground, all.get(0));

        // As if the control range were down, it does not learn that the empty disk has gone.
        stage.cluster.network.setCensor(message -> message.hasControl() ? Message.getDefaultInstance() : message);
        remounted.stop(true);
        remounted.drive.image = volume;
        remounted.start();
        stage.cluster.network.setWeather(new Weather(5 * MILLIS, 0, 0));
        stage.world.runFor(10 * SECONDS);

        long began = stage.world.now();
        stage.place(ground, withIt);

        assertThat(stage.cluster.holders(stage.cluster.rangeOf(ground))).contains(remounted);
        assertThat(stage.world.now() - began)
                .as("longer than a silent link is kept")
                .isGreaterThan(3 * SECONDS);
    }
}
