package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gets of items whose homes have logged a write that the ground cannot take. The history's checker judges each answer. */
class HeldUpWriteScenarioTest {
    private static final int ITEMS = 40;
    private static final Point SPOT = new Point(48.85, 2.35);
    private static final Details PATCH = new Details(new Details.Patch(true, true), Map.of(), 0, List.of());

    private final Map<Name, Long> seen = new HashMap<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("held.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void getsAreAnsweredWhileDisksAreFull(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.populate(ITEMS * 3 / 4);
        stage.split(key(bike(0), stage.town.place()));
        stage.rest();
        List<Machine> full = stage.cluster.machines.subList(0, 2);

        for (int round = 0; round < 3; round++) {
            // Its home has yet to log this as done, so the next leader repeats a change that has been acknowledged.
            stage.put(bike(100), stage.town.place());
            for (int i = 0; i < ITEMS; i++) {
                Details details = i % 3 == 0 ? PATCH : Details.NONE;
                Point place = i % 4 == 0 ? SPOT : stage.town.place();
                stage.client.write(List.of(new Edit(bike(round * 5 + i), place, 0, Condition.NONE, details)), _ -> {});
                stage.world.runFor(MILLIS / 20);
            }
            full.forEach(machine -> machine.drive.nearlyFull++);
            stage.world.runFor(seed % 2 == 0 ? 12 * SECONDS : 0);
            get(stage, bike(100));
            for (int i = 0; i < ITEMS; i++) {
                get(stage, bike(round * 5 + i));
            }
            full.forEach(machine -> machine.drive.nearlyFull--);
            for (int i = 0; i < 20 * ITEMS; i++) {
                get(stage, bike(round * 5 + i % ITEMS));
            }
            stage.rest();
        }
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void getsAreAnsweredWhileDisksAreFullSoonAfterADrop(boolean ofTheirLayer) {
        Stage stage = new Stage(1, 3, Map.of());
        Name dropped = ofTheirLayer ? bike(ITEMS) : new Name("cars", "c");
        stage.put(dropped, SPOT);
        var drop = stage.client.client.dropLayer(dropped.layer());
        stage.cluster.await("the drop", 10, drop::isDone);
        assertThat(drop.join()).isEqualTo(1);
        stage.populate(ITEMS);

        for (int i = 0; i < ITEMS; i++) {
            stage.client.write(List.of(Edit.put(bike(i), stage.town.place())), _ -> {});
            stage.world.runFor(MILLIS / 20);
        }
        stage.cluster.machines.subList(0, 2).forEach(machine -> machine.drive.nearlyFull++);
        List<MeanderException> errors = IntStream.range(0, ITEMS)
                .mapToObj(i -> stage.client.readNow(Question.get(bike(i))).error())
                .filter(Objects::nonNull)
                .toList();

        assertThat(errors).isEmpty();
    }

    /** All homes have cut when the writes begin. Some of those replace dropped rows, which the ground may have erased. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 8, 12, 24})
    void getsGiveNoDroppedRowWhileDisksFillDuringADrop(int millis) {
        // Only at this version does a layer take writes while its dropped rows are left.
        Stage stage = Stage.atVersion(2, 1, 3, Map.of());
        stage.populate(ITEMS);
        stage.rest();
        IntStream.range(0, ITEMS).forEach(i -> get(stage, bike(i)));

        var _ = stage.client.client.dropLayer(bike(0).layer());
        stage.world.runFor(millis * MILLIS);
        for (int i = 0; i < ITEMS; i++) {
            stage.client.write(List.of(Edit.put(bike(i), stage.town.place())), _ -> {});
            stage.world.runFor(MILLIS / 20);
        }
        stage.cluster.machines.subList(0, 2).forEach(machine -> machine.drive.nearlyFull++);
        stage.world.runFor(SECONDS);

        for (int i = 0; i < ITEMS; i++) {
            Name name = bike(i);
            var got = stage.client.client.get(name.layer(), name.id());
            stage.cluster.await("a get", 30, got::isDone);
            assertThat(got.join().filter(item -> item.version() <= seen.get(name)))
                    .isEmpty();
        }
    }

    private void get(Stage stage, Name name) {
        SimClient.Result result = stage.client.readNow(Question.get(name));
        assertThat(result.error()).isNull();
        long version =
                result.hits().isEmpty() ? 0 : result.hits().getFirst().item().version();
        assertThat(version).as("the version of %s", name).isGreaterThanOrEqualTo(seen.getOrDefault(name, 0L));
        seen.put(name, version);
    }
}
