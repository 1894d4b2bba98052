package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A home remembers that a server was silent when it last called it, long ago. */
class OldSilenceScenarioTest {
    @ParameterizedTest
    @CsvSource({"0,1,2", "0,2,1", "1,0,2", "1,2,0", "2,0,1", "2,1,0"})
    void itIsAskedBeforeTheGroundIsSaidToHaveNoMajority(int homeAt, int onceSilentAt, int cutOffAt) {
        Stage stage = new Stage(1, 3, Map.of());
        Machine home = stage.cluster.machines.get(homeAt);
        Machine onceSilent = stage.cluster.machines.get(onceSilentAt);
        Machine cutOff = stage.cluster.machines.get(cutOffAt);
        Point place = stage.town.place();
        Key homeKey = bike(0).stored().homeKey();
        stage.lead(homeKey, home);
        stage.lead(Key.FIRST, onceSilent);
        stage.put(bike(0), place);
        onceSilent.stop(false);
        stage.put(bike(0), place);
        stage.world.runFor(5 * SECONDS);
        onceSilent.start();
        stage.rest();

        stage.lead(homeKey, home);
        stage.lead(Key.FIRST, cutOff);
        stage.world.runFor(500 * MILLIS);
        Runnable heal = stage.cluster.network.separate(List.of(home.computer), List.of(cutOff.computer));
        stage.world.runFor(5 * SECONDS);
        stage.put(bike(0), place);
        heal.run();
        stage.finish();
    }
}
