package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.wire.Order;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks are so slow here that a search which waits for one, or for a range to change, stands out. */
class UnhinderedSearchTest {
    private static final int BIKES = 40;

    private final LongSummaryStatistics nanos = new LongSummaryStatistics();
    private boolean searching = true;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noSearchWaitsForASplitOrAMerge(long seed) {
        Stage stage = begin(seed, 3);
        Key border = new Key(stage.town.whole().centre().cell(), 0);
        stage.split(border);
        stage.world.runFor(2 * SECONDS);
        // Both halves get notes, which the merged range must keep.
        stage.populate(BIKES);
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(Key.FIRST).getId())
                .setMerge(stage.cluster.rangeOf(border).getId()));
        stage.cluster.await(
                "the merge", 5, () -> stage.cluster.ranges(Span.GROUND).size() == 1);
        end(stage);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noSearchWaitsForAMove(long seed) {
        Stage stage = begin(seed, 6);
        stage.moveAway(Key.FIRST);
        end(stage);
    }

    private Stage begin(long seed, int servers) {
        Stage stage = new Stage(seed, servers, Map.of("merge.after-ms", "600000"));
        stage.populate(BIKES);
        SimClient reader = stage.cluster.addClient(options -> options.withHedging(false));
        reader.readNow(Question.search(stage.town.whole()));
        stage.cluster.machines.forEach(machine -> {
            machine.drive.syncNanos = 10 * MILLIS;
            machine.drive.readNanos = 700 * MILLIS;
        });
        search(stage, reader);
        return stage;
    }

    private void search(Stage stage, SimClient reader) {
        long began = stage.world.now();
        reader.read(Question.search(stage.town.whole()), Pace.EAGER, result -> {
            assertThat(result.error()).isNull();
            assertThat(result.hits()).hasSize(BIKES);
            nanos.accept(stage.world.now() - began);
        });
        if (searching) {
            stage.world.after(5 * MILLIS, () -> search(stage, reader));
        }
    }

    private void end(Stage stage) {
        stage.world.runFor(2 * SECONDS);
        searching = false;
        stage.world.runFor(SECONDS);
        assertThat(nanos.getMax()).isLessThan(10 * MILLIS);
        stage.finish();
    }
}
