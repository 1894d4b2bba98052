package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What an operator goes by before taking the next server down, or running a recovery. */
class SignalsScenarioTest {
    @Test
    void aNewLeaderOfTheControlRangeReportsNoLostMajority() {
        Stage stage = new Stage(1, 5, Map.of());
        stage.populate(10);
        stage.rest();
        Machine leader = stage.leader(Key.CONTROL);
        leader.stop(false);
        List<String> problems = new ArrayList<>();
        for (long end = stage.world.now() + 4 * SECONDS; stage.world.now() < end; stage.world.runFor(5 * MILLIS)) {
            var _ = stage.client
                    .client
                    .status()
                    .thenAccept(status -> status.getProblemsList().forEach(problem -> problems.add(problem.getWhat())));
        }
        assertThat(problems).noneMatch(what -> what.contains("without a majority"));
        assertThat(problems).anyMatch(what -> what.contains("have yet to report"));
        leader.start();
        stage.finish();
    }

    @Test
    void aRangeWhoseLastTwoServersCannotReachEachOtherIsSaidToFail() {
        assertThat(isSaidToFailWithItsLinksCut(true)).isTrue();
    }

    @Test
    void soIsOneWhoseThreeServersCannot() {
        assertThat(isSaidToFailWithItsLinksCut(false)).isTrue();
    }

    private static boolean isSaidToFailWithItsLinksCut(boolean oneIsDown) {
        Stage stage = new Stage(1, 9, Map.of());
        stage.populate(10);
        stage.rest();
        Key ground = new Key(stage.town.place().cell(), 0);
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        List<Machine> three = stage.cluster.machines.stream()
                .filter(machine -> !control.contains(machine))
                .limit(3)
                .toList();
        stage.place(ground, three);
        stage.world.runFor(300 * MILLIS);
        long range = stage.cluster.rangeOf(ground).getId();
        if (oneIsDown) {
            three.getFirst().stop(true);
        } else {
            var _ = stage.cluster.network.separate(
                    List.of(three.get(0).computer), List.of(three.get(1).computer, three.get(2).computer));
        }
        var _ = stage.cluster.network.separate(List.of(three.get(1).computer), List.of(three.get(2).computer));
        stage.world.runFor(10 * SECONDS);

        return stage.problems().stream()
                .anyMatch(what -> what.contains("queries and writes fail") && what.contains(Long.toString(range)));
    }

    @Test
    void anEmptyDiskHasNotCaughtUpWhileARangeCountsOnTheOldOne() {
        Stage stage = new Stage(1, 3, Map.of("range.max-items", "20"));
        stage.populate(200);
        stage.rest();
        Machine emptied = stage.cluster.machines.getLast();
        emptied.stop(false);
        emptied.wipe();
        emptied.start();

        stage.cluster.await("it to catch up", 120, () -> emptied.host().hasCaughtUp());
        assertThat(stage.cluster.ranges(Span.ALL))
                .allMatch(range -> stage.cluster.holders(range).contains(emptied));
        stage.finish();
    }
}
