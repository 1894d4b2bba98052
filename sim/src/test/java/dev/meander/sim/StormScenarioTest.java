package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Loaders offer one ground range on slow servers many times what it can take, through homes on fast ones. */
class StormScenarioTest {
    private static final Point HOT = new Point(48.85, 2.35);
    private static final int LOADERS = 20;
    private static final int BATCH = 4000;
    private static final int LOAD_SECONDS = 20;
    /** Its leader receives each step and sends it twice, which comes to about 5,000 steps a second. */
    private static final long BYTE_NANOS = 300;

    private final Stage stage = new Stage(
            1,
            3,
            Map.of("range.hot-writes", "10000000", "range.max-items", "10000000", "range.max-bytes", "500000000"));
    private boolean loading = true;
    private int offered;
    private int sent;
    private int steps;
    private long inDoubt;

    @Test
    void theRangeKeepsItsLeaderWorksAtItsCapacityAndIsQuickOnceTheLoadEnds() {
        stage.cluster.startServers(6);
        List<Machine> machines = stage.cluster.machines;
        stage.place(Key.CONTROL, machines.subList(6, 9));
        stage.world.runFor(200 * MILLIS);
        // The planner would move the range.
        machines.subList(7, 9).forEach(Machine::pause);
        for (RangeDescriptor home : stage.cluster.ranges(Span.HOMES)) {
            stage.place(Wire.span(home).start(), machines.subList(0, 3));
        }
        stage.place(key(bike(0), HOT), machines.subList(3, 6));
        stage.world.runFor(3 * SECONDS);
        machines.subList(3, 6).forEach(machine -> machine.computer.processor.setPrices(100 * MICROS, BYTE_NANOS));
        stage.cluster.network.tap((from, to, message) -> {
            sent += message.getWrite().getWritesCount();
            steps += ChangeRecords.of(message.getStep()).size();
        });
        long elections = stage.cluster.total("elections_won");

        for (int i = 0; i < LOADERS; i++) {
            load(stage.cluster.addClient(options -> options));
        }
        for (int tenth = 0; tenth < 10 * LOAD_SECONDS; tenth++) {
            stage.world.runFor(SECONDS / 10);
            assertThat(sent).isLessThan(3 * offered);
        }
        loading = false;

        long stored = stage.leader(key(bike(0), HOT))
                .node()
                .groundReplicas()
                .iterator()
                .next()
                .state()
                .items();
        assertThat(stage.cluster.total("elections_won")).isEqualTo(elections);
        assertThat(stored).isGreaterThan(3500L * LOAD_SECONDS);
        assertThat(steps).isLessThan((int) stored * 5 / 4);
        stage.world.runFor(20 * SECONDS);
        long began = stage.world.now();
        stage.put(bike(0), HOT);
        assertThat(stage.world.now() - began).isLessThan(100 * MILLIS);
        assertThat(inDoubt).as("in doubt").isZero();
    }

    private void load(SimClient loader) {
        if (loading) {
            List<Write> batch = Stream.generate(
                            () -> Write.put("fans", "f" + offered++, HOT.lat(), HOT.lon(), new byte[130]))
                    .limit(BATCH)
                    .toList();
            var _ = loader.client.batch(batch).whenComplete((outcomes, _) -> {
                inDoubt += outcomes.stream()
                        .filter(outcome -> !outcome.saved() && outcome.error().code() == ErrorCode.OUTCOME_UNKNOWN)
                        .count();
                loader.loop.execute(() -> load(loader));
            });
        }
    }
}
