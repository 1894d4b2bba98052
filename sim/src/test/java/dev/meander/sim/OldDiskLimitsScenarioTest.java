package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.world.DiskImage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Old copies that look to every server in reach like a case that must serve. They are outside the fault model. */
class OldDiskLimitsScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    /** The third cannot tell this from a restart of the first while the second is still dead. */
    @Test
    void aServerThatReturnedBehindTheThirdsBackServesWithoutItsLaterWrite() {
        Stage stage = new Stage(1, 3, Map.of());
        List<Machine> all = stage.cluster.machines;
        stage.world.runFor(3 * SECONDS);
        all.get(1).stop(true);
        stage.world.runFor(5 * SECONDS);
        Runnable heal = stage.cluster.network.separate(List.of(all.get(2).computer), stage.cluster.computers());
        DiskImage copy = all.getFirst().drive.image.copy();
        stage.world.runFor(5 * SECONDS);
        all.get(1).start();
        stage.world.runFor(10 * SECONDS);
        assertServesWithoutTheWrite(stage, all.subList(0, 2), copy, heal);
    }

    /** The other two cannot tell this from a loss of power of all four. */
    @Test
    void aServerThatWentOnWhileMostWereWithoutPowerServesWithoutItsLaterWrite() {
        Stage stage = new Stage(1, 4, Map.of());
        // Each of these is alone in its zone, so every range has both.
        List<Machine> pair = stage.cluster.machines.subList(1, 3);
        List<Machine> others = List.of(stage.cluster.machines.getFirst(), stage.cluster.machines.getLast());
        stage.world.runFor(3 * SECONDS);
        others.forEach(machine -> machine.stop(true));
        DiskImage copy = pair.getFirst().drive.image.copy();
        stage.world.runFor(5 * SECONDS);
        assertServesWithoutTheWrite(stage, pair, copy, () -> others.forEach(Machine::start));
    }

    /** The pair saves a write and loses power. Its first server returns on the copy, and meets the others. */
    private static void assertServesWithoutTheWrite(
            Stage stage, List<Machine> pair, DiskImage copy, Runnable othersReturn) {
        stage.put(bike(0), PLACE);
        pair.forEach(machine -> machine.stop(true));
        pair.getFirst().restore(copy);
        stage.cluster.network.resetLinks(1);
        othersReturn.run();
        pair.getFirst().start();
        stage.world.runFor(20 * SECONDS);
        Result result = stage.client.readNow(Question.search(new Area.Circle(PLACE, 1)));
        assertThat(result.error()).isNull();
        assertThat(result.hits()).isEmpty();
    }
}
