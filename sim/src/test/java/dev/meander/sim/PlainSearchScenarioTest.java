package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The usual search takes a path of its own at both ends. A mistake there could also show as no more than a slower search. */
class PlainSearchScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Point NEXT_DOOR = new Point(48.8501, 2.3501);
    private static final Question HERE = Question.search(new Area.Circle(PLACE, 100));

    private final Stage stage = new Stage(1, 3, Map.of("merge.after-ms", "600000"));

    PlainSearchScenarioTest() {
        stage.put(bike(0), PLACE);
        stage.split(new Key(Math.max(PLACE.cell(), NEXT_DOOR.cell()), 0));
        stage.rest();
        search(30);
    }

    @Test
    void aCalmClusterAnswersEverySearchAndPingInAFlatFrame() {
        long answers = count("flat.WholeAnswer");
        long pongs = count("flat.Pong");

        search(20);

        assertThat(count("flat.WholeAnswer") - answers).isEqualTo(20);
        assertThat(count("flat.Pong") - pongs).isGreaterThanOrEqualTo(20);
    }

    @Test
    void anItemInTheMiddleOfAMoveIsGivenOnce() {
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 20 * MILLIS);
        int[] repeats = {0};
        var _ = stage.cluster.network.tap(
                (_, _, message) -> repeats[0] += message.getQueryReply().getMayRepeat() ? 1 : 0);
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            stage.world.after(
                    i * MILLIS,
                    () -> stage.client.loop.execute(() -> stage.client.read(HERE, Pace.EAGER, results::add)));
        }

        stage.put(bike(0), NEXT_DOOR);
        stage.cluster.await("every answer", 10, () -> results.size() == 200);

        assertThat(repeats[0]).as("replies with both copies").isPositive();
        assertThat(results).allSatisfy(result -> assertThat(result.hits()).hasSize(1));
    }

    @Test
    void aSearchOfAFrozenServerIsSoonAskedOfAnother() {
        for (Machine frozen : stage.cluster.machines) {
            Runnable thaw = frozen.pause();
            for (int i = 0; i < 10; i++) {
                long began = stage.world.now();
                long[] took = {-1};
                stage.client.loop.execute(() -> stage.client.read(HERE, Pace.EAGER, result -> {
                    assertThat(result.hits()).hasSize(1);
                    took[0] = stage.world.now() - began;
                }));
                stage.cluster.await("the answer", 10, () -> took[0] >= 0);
                assertThat(took[0]).isLessThan(50 * MILLIS);
            }
            thaw.run();
            search(30);
        }
    }

    private void search(int times) {
        for (int i = 0; i < times; i++) {
            assertThat(stage.client.readNow(HERE).hits()).hasSize(1);
            stage.world.runFor(100 * MILLIS);
        }
    }

    private long count(String name) {
        return stage.world.counts().getOrDefault(name, 0L);
    }
}
