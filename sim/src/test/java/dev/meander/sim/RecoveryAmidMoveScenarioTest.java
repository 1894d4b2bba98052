package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.wire.Order;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryAmidMoveScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    /** The leader outlives the first survey, and may then give a vote to the learner, which it takes to be alive. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 40, 60, 80, 100, 150, 200, 300, 400})
    void aVoterAndALearnerDieJustBeforeTheRunBegins(int millisIntoTheMove) {
        Stage stage = new Stage(1, 5, Map.of());
        stage.put(bike(0), PLACE);
        Key key = bike(0).stored().homeKey();
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(key));
        Machine joining = stage.cluster.machines.stream()
                .filter(machine -> !holders.contains(machine))
                .findFirst()
                .orElseThrow();
        stage.lead(key, holders.getFirst());
        stage.cluster.await("a move to begin", 20, () -> {
            stage.cluster.order(Order.newBuilder()
                    .setRange(stage.cluster.rangeOf(key).getId())
                    .setMove(Order.Move.newBuilder()
                            .setAdd(joining.host().self().getId())
                            .setRemove(holders.getLast().host().self().getId())));
            return stage.cluster.rangeOf(key).getJoining() != 0;
        });
        stage.world.runFor(millisIntoTheMove * MILLIS);
        holders.get(1).stop(true);
        joining.stop(true);

        new Operator(stage.cluster).recover();
        stage.put(bike(0), PLACE);
        stage.world.runFor(SECONDS);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(PLACE, 0)))
                        .hits())
                .hasSize(1);
    }
}
