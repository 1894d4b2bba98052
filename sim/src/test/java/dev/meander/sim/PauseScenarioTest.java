package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All servers stand still for longer than their right to lead lasts. None may hold that time against the others. */
class PauseScenarioTest {
    private static final int ITEMS = 200;

    @ParameterizedTest
    @CsvSource({"1, 6, 8", "2, 6, 60", "3, 24, 8"})
    void everyRangeKeepsItsLeaderAndTakesWritesAtOnce(int seed, int servers, int seconds) {
        Stage stage = new Stage(seed, servers, Map.of("range.max-items", "40"));
        stage.populate(ITEMS);
        stage.rest();
        stopPlanning(stage);
        long elections = stage.cluster.total("elections_won");

        List<Runnable> resumes =
                stage.cluster.machines.stream().map(Machine::pause).toList();
        stage.world.runFor(seconds * SECONDS);
        resumes.forEach(Runnable::run);
        stage.world.runFor(300 * MILLIS);
        long began = stage.world.now();
        stage.put(bike(0), stage.town.place());

        assertThat(stage.world.now() - began).isLessThan(500 * MILLIS);
        stage.world.runFor(5 * SECONDS);
        assertThat(stage.cluster.total("elections_won")).isEqualTo(elections);
        stage.cluster.network.setCensor(message -> message);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void writesThatThePauseHasCaughtCostNoReaderItsPlaceAndNoLaterWriteItsTurn(int seed) {
        Stage stage = new Stage(seed, 6, Map.of("range.max-items", "40"));
        stage.populate(ITEMS);
        stage.rest();
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 100 * MILLIS);
        stopPlanning(stage);
        write(stage, 0, 100, 4 * MILLIS, new ArrayList<>());
        long dropped = stage.cluster.total("readers_dropped");

        List<Runnable> resumes =
                stage.cluster.machines.stream().map(Machine::pause).toList();
        stage.world.runFor(8 * SECONDS);
        resumes.forEach(Runnable::run);
        stage.world.runFor(50 * MILLIS);
        List<Outcome> outcomes = new ArrayList<>();
        write(stage, 100, 100, 10 * MILLIS, outcomes);
        stage.world.runFor(10 * SECONDS);

        assertThat(outcomes).hasSize(100).extracting(Outcome::error).containsOnlyNulls();
        assertThat(stage.cluster.total("readers_dropped")).isEqualTo(dropped);
        stage.cluster.network.setCensor(message -> message);
        stage.finish();
    }

    @Test
    void aClientThatHasGivenUpOnARangeWaitsForItsElectionOnceItsServersAnswerAgain() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(10);
        List<Runnable> resumes =
                stage.cluster.machines.stream().map(Machine::pause).toList();
        write(stage, 0, 80, 100 * MILLIS, new ArrayList<>());

        // For a moment they answer the client, and not each other.
        stage.cluster.network.setCensor(message -> message.hasPeer() ? message.getDefaultInstanceForType() : message);
        stage.world.after(1500 * MILLIS, () -> stage.cluster.network.setCensor(message -> message));
        resumes.forEach(Runnable::run);
        stage.world.runFor(300 * MILLIS);
        List<Outcome> outcomes = new ArrayList<>();
        write(stage, 0, 30, 100 * MILLIS, outcomes);
        stage.world.runFor(11 * SECONDS);

        assertThat(outcomes).hasSize(30).extracting(Outcome::error).containsOnlyNulls();
        stage.finish();
    }

    /** Its moves and handovers would count as elections and as readers dropped. */
    private static void stopPlanning(Stage stage) {
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? message.getDefaultInstanceForType() : message);
        stage.world.runFor(10 * SECONDS);
        stage.leadNothingBesideThePlanner();
        stage.world.runFor(5 * SECONDS);
    }

    private static void write(Stage stage, int first, int writes, long gapNanos, List<Outcome> outcomes) {
        for (int i = first; i < first + writes; i++) {
            stage.client.write(List.of(Edit.put(bike(i), stage.town.place())), outcomes::addAll);
            stage.world.runFor(gapNanos);
        }
    }
}
