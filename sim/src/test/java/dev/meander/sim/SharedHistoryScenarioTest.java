package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.Feed;
import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All layers share {@code history.mb}. */
class SharedHistoryScenarioTest {
    private Stage stage;

    @Test
    void aReaderOfABusyLayerDoesNotEndAQuietOnesCursor() {
        stage = new Stage(1, 3, Map.of("history.mb", "1"));
        Feed lockers = Feed.of("lockers");
        Feed resumed = lockers.after(
                call(stage, client -> client.changes(lockers)).join().cursor());
        call(stage, client -> client.put("lockers", "l", 1, 2, new byte[0])).join();
        keepBikesBusy();
        assertThat(call(stage, client -> client.changes(resumed)).join().changes())
                .hasSize(1);

        call(stage, client -> client.changes(Feed.of("bikes"))).join();
        keepBikesBusy();
        assertThat(call(stage, client -> client.changes(resumed)).join().changes())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theQuietLayerStaysWholeAndTheBusyOneExpires(boolean drained) {
        stage = new Stage(1, 6, Map.of("history.mb", "1"));
        Feed lockers = fromNow("lockers");
        Feed bikes = fromNow("bikes");
        for (int i = 0; i < 3; i++) {
            call(stage, client -> client.put("lockers", "l", 1, 2, new byte[0])).join();
            keepBikesBusy();
        }
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(new Key(new Point(1, 2).cell(), 0)));
        assertThat(holders).allMatch(machine -> machine.node().historyUse().bytes() <= 1 << 20);

        if (drained) {
            holders.forEach(machine -> stage.drainAndStop(machine));
        }
        List<Machine> rest = stage.cluster.running();
        rest.forEach(machine -> machine.stop(true));
        rest.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);

        assertThat(call(stage, client -> client.changes(lockers)).join().changes())
                .hasSize(3);
        if (drained) {
            holders.forEach(Machine::start);
            stage.world.runFor(20 * SECONDS);
        }
        assertThatThrownBy(() -> call(stage, client -> client.changes(bikes)).join())
                .hasMessageContaining("no server has the history");
    }

    private Feed fromNow(String layer) {
        return Feed.of(layer)
                .after(call(stage, client -> client.changes(Feed.of(layer)))
                        .join()
                        .cursor());
    }

    private void keepBikesBusy() {
        for (int i = 0; i < 100; i++) {
            call(stage, client -> client.put("bikes", "b", 1, 2, new byte[20_000]))
                    .join();
        }
        stage.world.runFor(2 * SECONDS);
    }
}
