package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.server.config.Settings;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.Message;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every server is up, but one more stop would cause an outage. So the status must have a problem, which holds up a rolling restart. */
class HealthScenarioTest {
    @Test
    void aServerThatWasPausedStillWaitsForCopies() {
        Stage stage = new Stage(1, 3, Map.of("raft.log-keep-bytes", "0"));
        stage.rest();
        Machine paused = followersOfControl(stage).getFirst();
        assertThat(paused.host().hasCaughtUp()).isTrue();
        Runnable resume = paused.pause();
        stage.world.runFor(5 * SECONDS);
        stage.populate(300);
        stage.cluster.network.resetLinks(1);
        stage.world.runFor(5 * SECONDS);
        stage.cluster.network.setCensor(message -> message.hasSnapshot() ? Message.getDefaultInstance() : message);
        resume.run();
        stage.world.runFor(2 * SECONDS);
        assertThat(paused.host().hasCaughtUp()).as("ready").isFalse();
        assertLagsUntil(stage, () -> stage.cluster.network.setCensor(message -> message));
        assertThat(paused.host().hasCaughtUp()).isTrue();
    }

    @Test
    void twoReplicasCannotReachEachOther() {
        Stage stage = new Stage(1, 3, Map.of("range.max-items", "20"));
        stage.populate(100);
        stage.rest();
        List<Machine> ends = followersOfControl(stage);
        assertLagsUntil(
                stage,
                stage.cluster.network.separate(List.of(ends.getFirst().computer), List.of(ends.getLast().computer)));
    }

    @Test
    void halfOfTheServersShareAZoneAndTheRestHaveNone() {
        Iterator<String> zones = List.of("", "", "", "b", "b", "b").iterator();
        Stage stage = new Stage(
                1, 6, new Settings(Map.of("range.max-items", "20")), machine -> machine.setZone(zones.next()));
        stage.populate(300);
        stage.world.runFor(30 * SECONDS);
        assertThat(stage.problems()).singleElement().asString().contains("no quorum: b");
    }

    private static void assertLagsUntil(Stage stage, Runnable mend) {
        stage.world.runFor(10 * SECONDS);
        assertThat(stage.problems()).anyMatch(problem -> problem.contains("far behind"));
        mend.run();
        stage.world.runFor(30 * SECONDS);
        assertThat(stage.problems()).isEmpty();
    }

    private static List<Machine> followersOfControl(Stage stage) {
        Machine leader = stage.leader(Key.CONTROL);
        return stage.cluster.machines.stream()
                .filter(machine -> machine != leader)
                .toList();
    }
}
