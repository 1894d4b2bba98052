package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader that some caller cannot reach, while the rest of the cluster serves. */
class OutOfReachScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    @Test
    void aStatusComesWithinAScrapesWaitThoughMostOfTheControlRangeIsSilent() {
        Stage stage = new Stage(1, 6, Map.of());
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        control.subList(0, 2).forEach(Machine::pause);

        for (int scrape = 0; scrape < 12; scrape++) {
            stage.world.runFor(10 * SECONDS);
            CompletableFuture<ClusterStatus> status = stage.client.client.status();
            stage.cluster.await("a status", 3, status::isDone);
            assertThat(status.join().getCurrent()).isFalse();
        }
    }

    @Test
    void aServerThatIsCutFromTheControlLeaderAloneIsNotDown() {
        Stage stage = new Stage(1, 6, Map.of());
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        Machine other = stage.cluster.machines.stream()
                .filter(machine -> !control.contains(machine))
                .findFirst()
                .orElseThrow();
        stage.cluster.network.separate(List.of(stage.leader(Key.CONTROL).computer), List.of(other.computer));
        stage.world.runFor(15 * SECONDS);

        KnownIssue.shows(
                "Servers that are down: " + other,
                () -> assertThat(stage.problems()).noneMatch(problem -> problem.startsWith("Servers that are down")));
    }

    @Test
    void withoutFollowerReadsASearchGoesRoundABrokenLinkToTheLeader() {
        Stage stage = new Stage(1, 3, Map.of("reads.followers", "0"));
        stage.put(bike(0), PLACE);
        Machine leader = stage.leader(key(bike(0), PLACE));
        stage.cluster.network.separate(List.of(stage.client.computer), List.of(leader.computer));
        stage.world.runFor(5 * SECONDS);

        KnownIssue.shows(
                leader + " is not answering",
                () -> assertThat(stage.client
                                .readNow(Question.search(stage.town.circle()))
                                .error())
                        .isNull());
    }
}
