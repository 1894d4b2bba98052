package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Items fall due while their ranges have no majority, so they are long overdue when those return. */
class OverdueScenarioTest {
    private static final int ITEMS = 60;

    enum Outage {
        ALL_KILLED,
        MOST_KILLED,
        MOST_KILLED_AND_ONE_STAYS_AWAY,
        MOST_PAUSED,
        HALVES
    }

    /** Nothing has been written for most of the item's life. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aShortOutageInWhichTheClocksAreSetBackCostsOnlySeconds(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        List<Machine> machines = stage.cluster.machines;
        Details details = new Details(null, Map.of(), 220_000, List.of());
        Edit edit = new Edit(bike(0), stage.town.place(), 0, Condition.NONE, details);
        assertThat(stage.client.writeNow(edit).error()).isNull();
        stage.world.runFor(200 * SECONDS);

        machines.forEach(machine -> machine.stop(true));
        machines.forEach(machine -> machine.computer.jumpWallClock(-3600 * SECONDS));
        machines.forEach(Machine::start);
        Question all = Question.search(stage.town.whole());
        stage.world.runFor(19 * SECONDS);
        assertThat(stage.client.readNow(all).hits()).hasSize(1);
        stage.world.runFor(16 * SECONDS);

        SimClient.Result found = stage.client.readNow(all);
        assertThat(found.error()).isNull();
        assertThat(found.hits()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(Outage.class)
    void theyGoWithinFiveSecondsOfTheFirstWritesAfterIt(Outage outage) {
        Stage stage = new Stage(1, 6, Map.of());
        stage.client.onFailure(_ -> {});
        for (int number = 0; number < ITEMS; number++) {
            Details details = new Details(null, Map.of(), 8000, List.of());
            Edit edit = new Edit(bike(number), stage.town.place(), 0, Condition.NONE, details);
            assertThat(stage.client.writeNow(edit).error()).isNull();
        }
        Runnable end = begin(outage, stage);
        stage.world.runFor(30 * SECONDS);
        end.run();

        // One of these has each home.
        for (int number = ITEMS; number < 2 * ITEMS; number++) {
            long began = stage.world.now();
            while (stage.client
                            .writeNow(Edit.put(bike(number), stage.town.place()))
                            .error()
                    != null) {
                assertThat(stage.world.now() - began).isLessThan(60 * SECONDS);
                stage.world.runFor(100 * MILLIS);
            }
        }
        stage.world.runFor(5 * SECONDS);

        SimClient.Result found = stage.client.readNow(Question.search(stage.town.whole()));
        assertThat(found.hits())
                .extracting(hit -> hit.item().id())
                .containsExactlyInAnyOrderElementsOf(IntStream.range(ITEMS, 2 * ITEMS)
                        .mapToObj(number -> bike(number).id())
                        .toList());
    }

    /** Gives what ends it. */
    private static Runnable begin(Outage outage, Stage stage) {
        List<Machine> all = stage.cluster.machines;
        return switch (outage) {
            case ALL_KILLED -> kill(all);
            case MOST_KILLED -> kill(all.subList(0, 4));
            case MOST_KILLED_AND_ONE_STAYS_AWAY -> {
                all.getFirst().stop(true);
                stage.world.runFor(4 * SECONDS);
                yield kill(all.subList(1, 5));
            }
            case MOST_PAUSED -> {
                List<Runnable> resumes =
                        all.subList(0, 4).stream().map(Machine::pause).toList();
                yield () -> resumes.forEach(Runnable::run);
            }
            case HALVES -> stage.cluster.network.separate(computers(all.subList(0, 3)), computers(all.subList(3, 6)));
        };
    }

    private static Runnable kill(List<Machine> machines) {
        machines.forEach(machine -> machine.stop(false));
        return () -> machines.forEach(Machine::start);
    }

    private static List<Computer> computers(List<Machine> machines) {
        return machines.stream().map(machine -> machine.computer).toList();
    }
}
