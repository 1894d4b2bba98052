package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class VersionClockScenarioTest {
    @Test
    void anItemInDoubtCanBeWrittenAfterAllServersRestart() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        restartUnderAWrite(stage, _ -> {});
        stage.put(bike(0), stage.town.place());
    }

    @Test
    void anItemInDoubtCanBeWrittenAfterAllDisksAreRestored() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        stage.world.runFor(2 * SECONDS);
        Map<Machine, DiskImage> copies = new HashMap<>();
        stage.cluster.machines.forEach(machine -> copies.put(machine, machine.drive.image.copy()));
        restartUnderAWrite(stage, machine -> machine.restore(copies.get(machine)));
        stage.put(bike(0), stage.town.place());
    }

    @Test
    void anItemInDoubtCanBeWrittenAfterARestartWithRareCheckpoints() {
        Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "60000"));
        stage.put(bike(0), stage.town.place());
        restartUnderAWrite(stage, _ -> {});
        stage.put(bike(0), stage.town.place());
    }

    /** The last version is 50 s old by then, and the wall clocks are further behind. */
    private static void restartUnderAWrite(Stage stage, Consumer<Machine> whileDown) {
        stage.world.runFor(50 * SECONDS);
        // A client sends a write only to a server that it has just heard from.
        var _ = stage.client.client.get(bike(0).layer(), bike(0).id());
        stage.world.runFor(5 * MILLIS);
        stage.cluster.machines.forEach(Machine::pause);
        assertThat(stage.client
                        .writeNow(Edit.put(bike(0), stage.town.place()))
                        .error()
                        .code())
                .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

        for (Machine machine : stage.cluster.machines) {
            machine.stop(true);
            whileDown.accept(machine);
            machine.computer.jumpWallClock(-3600 * SECONDS);
        }
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
        stage.put(bike(1), stage.town.place());
    }
}
