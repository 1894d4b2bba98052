package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes of an item whose last change is logged, and waits for ground that has lost its majority. */
class StrandedChangeScenarioTest {
    /** The home's new leader takes up the item's last change, which waits for that ground. */
    @ParameterizedTest
    @CsvSource({"300,true", "1000,true", "3000,true", "10000,true", "1000,false", "10000,false"})
    void theyAreRefusedAfterTheirHomeHasChangedItsLeader(long timeoutMillis, boolean paused) {
        Stage stage = new Stage(3, 6, Map.of());
        List<Machine> ground = stage.cluster.machines.subList(0, 3);
        List<Machine> homes = stage.cluster.machines.subList(3, 6);
        Point place = stage.town.place();
        Key home = bike(0).stored().homeKey();
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.place(key(bike(0), place), ground);
        stage.place(home, homes);
        stage.place(Key.CONTROL, homes);
        stage.lead(home, homes.getFirst());
        stage.put(bike(0), place);
        for (Machine machine : ground.subList(0, 2)) {
            if (paused) {
                var _ = machine.pause();
            } else {
                machine.stop(false);
            }
        }
        assertThat(stage.client.writeNow(Edit.put(bike(0), place)).error().code())
                .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        SimClient client = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(timeoutMillis)));
        // Until it has its links.
        stage.world.runFor(6 * SECONDS);
        client.writeNow(Edit.put(bike(0), place));

        stage.lead(home, homes.getLast());

        for (int i = 0; i < 3; i++) {
            assertThat(client.writeNow(Edit.put(bike(0), place)).error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }
}
