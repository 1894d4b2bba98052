package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.ChangeRecords;
import dev.meander.server.range.LoadEstimator;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimNetwork;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A crowd in a cluster that is just large enough for its steps to be combined. */
class CombinedStepsScenarioTest {
    private static final int SERVERS = 2 * LoadEstimator.GROUPS + 2;
    private static final Point STADIUM = new Point(48.85, 2.35);

    private static final class Crowd {
        final Stage stage;
        final SteadyLoad load;

        Crowd(Stage stage) {
            this.stage = stage;
            List<Edit> fans = IntStream.range(0, 2000)
                    .mapToObj(i -> Edit.put(Stage.bike(i), stage.town.place()))
                    .toList();
            stage.client.write(fans, outcomes -> assertThat(outcomes).allMatch(outcome -> outcome.error() == null));
            stage.cluster.await("the fans", 30, () -> stage.client.running() == 0);
            stage.cluster.network.setWeather(new SimNetwork.Weather(MILLIS, 0, 0));
            load = new SteadyLoad(stage.world, stage.client, fans);
            load.run(1000, 20);
            stage.world.runFor(5 * SECONDS);
        }

        Machine leader() {
            return stage.leader(Stage.key(Stage.bike(0), STADIUM));
        }

        /** Those from which the crowd's leader gets steps in the next second. */
        List<Machine> senders() {
            Computer leader = leader().computer;
            Set<Computer> senders = new LinkedHashSet<>();
            Runnable stop = stage.cluster.network.tap((from, to, message) -> {
                if (to == leader && !ChangeRecords.isEmpty(message.getStep())) {
                    senders.add(from);
                }
            });
            stage.world.runFor(SECONDS);
            stop.run();
            return stage.cluster.running().stream()
                    .filter(machine -> senders.contains(machine.computer))
                    .toList();
        }

        void finishCombined() {
            stage.world.runFor(6 * SECONDS);
            assertThat(senders()).hasSizeBetween(LoadEstimator.GROUPS / 2, LoadEstimator.GROUPS + SimCluster.REPLICAS);
            finish();
        }

        void finish() {
            load.run(0, 0);
            stage.cluster.await("the last calls", 3, () -> stage.client.running() == 0);
            assertThat(load.takeFailures()).isEmpty();
        }
    }

    private static Crowd crowd(long seed) {
        return new Crowd(new Stage(seed, SERVERS, Map.of()));
    }

    @Test
    void theDeathOfACombinerFailsNoCall() {
        Crowd crowd = crowd(1);
        crowd.senders().getLast().stop(true);
        crowd.finishCombined();
    }

    @Test
    void theDeathOfTheLeaderFailsNoCall() {
        Crowd crowd = crowd(2);
        Machine leader = crowd.leader();
        leader.stop(true);
        crowd.finishCombined();
        leader.start();
        crowd.stage.finish();
    }

    @Test
    void aCombinerThatCannotReachTheLeaderFailsNoCall() {
        Crowd crowd = crowd(3);
        Runnable heal = crowd.stage.cluster.network.separate(
                List.of(crowd.senders().getLast().computer), List.of(crowd.leader().computer));
        crowd.finishCombined();
        heal.run();
        crowd.stage.finish();
    }
}
