package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Order;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk stops answering, and its server runs on. */
class HungDiskScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final int ITEMS = 300;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderWhoseReadsHangGivesUpItsRangesAndKeepsNoneThatItIsHanded(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("memory.mb", "1"));
        for (int i = 0; i < ITEMS; i++) {
            assertThat(stage.client.writeNow(large(stage, i)).error()).isNull();
        }
        stage.rest();
        Machine hung = stage.leader(key(bike(0), PLACE));
        hung.drive.readNanos = 100 * SECONDS;

        long end = stage.world.now() + 40 * SECONDS;
        for (int i = 0; stage.world.now() < end; i++) {
            assertThat(stage.client.writeNow(large(stage, i % ITEMS)).error()).isNull();
            stage.cluster.order(Order.newBuilder()
                    .setRange(stage.cluster
                            .rangeOf(key(bike(0), stage.town.place()))
                            .getId())
                    .setLead(hung.host().self().getId()));
            stage.world.runFor(SECONDS / 5);
        }

        stage.world.runFor(2 * SECONDS);
        assertThat(hung.ranges()).noneMatch(local -> local.leading());
        assertThat(stage.problems()).anyMatch(problem -> problem.contains(hung.toString()));
        hung.drive.readNanos = 0;
        stage.world.runFor(100 * SECONDS);
        assertThat(hung.host().diskHangs()).isFalse();
        stage.finish();
    }

    @Test
    void anIdleServerWhoseReadsHangIsAProblemUntilTheyEnd() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine hung = stage.leader(key(bike(0), PLACE));
        hung.drive.readNanos = 5 * SECONDS;
        stage.world.runFor(30 * SECONDS);
        assertThat(stage.problems()).isEmpty();

        hung.drive.readNanos = 1000 * SECONDS;
        stage.world.runFor(20 * SECONDS);
        assertThat(hung.host().diskHangs()).isTrue();
        assertThat(stage.problems()).anyMatch(problem -> problem.contains(hung.toString()));

        hung.drive.readNanos = 0;
        stage.world.runFor(5 * SECONDS);
        assertThat(stage.problems()).isEmpty();
        stage.finish();
    }

    @Test
    void aServerWhoseSyncsHangIsAProblemAndIsRepairedAround() {
        Stage stage = new Stage(1, 6, Map.of());
        stage.put(bike(0), PLACE);
        Machine hung = stage.leader(key(bike(0), PLACE));
        hung.failSync();
        stage.put(bike(0), PLACE);
        stage.world.runFor(20 * SECONDS);

        assertThat(stage.problems()).anyMatch(problem -> problem.contains(hung.toString()));
        stage.cluster.await(
                "the repair",
                90,
                () -> !stage.cluster
                        .holders(stage.cluster.rangeOf(key(bike(0), PLACE)))
                        .contains(hung));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withOneDiskHungAndAnotherServerDownWritesAreRefusedAsUnavailable(boolean writeUnderWay) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PLACE);
        stage.cluster.machines.getLast().failSync();
        stage.put(bike(0), PLACE);
        stage.world.runFor(20 * SECONDS);
        stage.cluster.machines.get(1).stop(false);
        for (int i = 0; writeUnderWay && i < 30; i++) {
            stage.client.write(List.of(Edit.put(bike(100 + i), PLACE)), _ -> {});
        }
        stage.world.runFor(10 * SECONDS);

        for (int i = 0; i < 20; i++) {
            assertThat(stage.client
                            .writeNow(Edit.put(bike(1 + i / 2), PLACE))
                            .error()
                            .code())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    /** Its log works, so it makes a majority until it is too far behind in applying. */
    @Test
    void soTheyAreIfOnlyItsReadsHang() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PLACE);
        stage.rest();
        Machine hung = stage.cluster.machines.getLast();
        hung.stop(false);
        hung.drive.readNanos = 1000 * SECONDS;
        hung.start();
        stage.world.runFor(20 * SECONDS);
        stage.cluster.machines.get(1).stop(false);
        stage.world.runFor(10 * SECONDS);
        Edit crate = new Edit(bike(0), PLACE, 500_000, Change.Condition.NONE);
        assertThat(IntStream.range(0, 40)
                        .anyMatch(_ -> stage.client.writeNow(crate).error() != null))
                .isTrue();
        stage.world.runFor(5 * SECONDS);

        for (int i = 1; i <= 10; i++) {
            assertThat(stage.client.writeNow(Edit.put(bike(i), PLACE)).error().code())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    private static Edit large(Stage stage, int number) {
        return new Edit(bike(number), stage.town.place(), 10_000, Change.Condition.NONE);
    }
}
