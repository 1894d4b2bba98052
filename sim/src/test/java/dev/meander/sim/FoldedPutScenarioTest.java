package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Puts of one item that queue in a client are folded into the last, wherever each is going. */
class FoldedPutScenarioTest {
    @Test
    void aPutToSoundGroundDoesNotShareTheRefusalOfTheOneAfterIt() {
        putToSoundAndDeadGround(Duration.ofSeconds(10));
    }

    @Test
    void norDoesOneWithUnderASecondLeft() {
        putToSoundAndDeadGround(Duration.ofMillis(900));
    }

    private static void putToSoundAndDeadGround(Duration timeout) {
        Stage stage = new Stage(3, 6, Map.of("merge.after-ms", "600000"));
        Point down = new Point(48.85, 2.35);
        Point sound = new Point(-30, -60);
        stage.split(key(bike(0), down).isBefore(key(bike(0), sound)) ? key(bike(0), sound) : key(bike(0), down));
        stage.rest();
        List<Machine> machines = stage.cluster.machines;
        stage.place(key(bike(0), down), machines.subList(0, 3));
        stage.place(key(bike(0), sound), machines.subList(3, 6));
        stage.place(bike(0).stored().homeKey(), machines.subList(3, 6));
        stage.put(bike(0), sound);
        var client = stage.cluster.addClient(options -> options.withTimeout(timeout));
        assertThat(client.writeNow(Edit.put(bike(0), sound)).error()).isNull();
        machines.subList(0, 2).forEach(machine -> machine.stop(false));
        stage.world.runFor(6 * SECONDS);

        List<Outcome> outcomes = new ArrayList<>();
        client.write(
                Stream.of(sound, sound, sound, down, down)
                        .map(place -> Edit.put(bike(0), place))
                        .toList(),
                outcomes::addAll);
        stage.cluster.await("the writes", 11, () -> outcomes.size() == 5);

        assertThat(outcomes.getFirst().error()).isNull();
        assertThat(outcomes.getLast().error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(outcomes.get(1).error()).isNull();
        assertThat(outcomes.get(2).error()).isNull();
        assertThat(outcomes.get(2).version()).isGreaterThan(outcomes.get(1).version());
        assertThat(outcomes.get(3).error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
        stage.put(bike(0), sound);
    }
}
