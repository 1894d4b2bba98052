package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.World;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DropScenarioTest {
    /** The drop's deletes are not in the history, so this looks at the items itself. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noItemEscapesByMovingWhileRangesSplitAndALeaderDies(long seed) {
        Stage stage = new Stage(seed, 5, Map.of());
        stage.populate(60);
        stage.put(new Name("lockers", "b0"), stage.town.place());
        stage.split(bike(1).stored().homeKey());
        stage.split(Stage.key(bike(1), stage.town.place()));
        assertThat(call(stage, AsyncClient::layers).join())
                .containsExactly(Map.entry("bikes", 60L), Map.entry("lockers", 1L));

        Details move = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());
        SimClient mover = stage.cluster.addClient(options -> options);
        for (int i = 0; i < 600; i++) {
            Edit edit = new Edit(bike(i % 60), stage.town.place(), 0, Condition.NONE, move);
            stage.world.after(1 + i * MILLIS, () -> mover.write(List.of(edit), outcomes -> {}));
        }
        Machine victim =
                stage.leader(seed % 2 == 0 ? bike(1).stored().homeKey() : Stage.key(bike(1), stage.town.place()));
        stage.world.after((100 + seed) * MILLIS, () -> victim.stop(true));
        stage.world.runFor(100 * MILLIS);

        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(60);
        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .extracting(hit -> hit.item().layer())
                .containsExactly("lockers");
        assertThat(call(stage, AsyncClient::layers).join()).containsOnlyKeys("lockers");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDropThatMeetsAnOutageIsFinishedWithoutItsClientAndSparesLaterPuts(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        stage.populate(40);
        Key ground = Stage.key(bike(1), stage.town.place());
        List<Machine> machines = stage.cluster.running();
        Point elsewhere = new Point(-33.9, 151.2);
        stage.split(new Key(elsewhere.cell(), 0));
        for (RangeDescriptor range : stage.cluster.ranges(Span.ALL)) {
            int first = Wire.span(range).contains(ground) ? 3 : 0;
            stage.place(Wire.span(range).start(), machines.subList(first, first + 3));
        }
        List<Machine> down = machines.subList(3, 5);
        down.forEach(machine -> machine.stop(true));
        List<MeanderException> failures = new ArrayList<>();
        stage.client.onFailure(failures::add);

        stage.client.drop(IntStream.rangeClosed(0, 40).mapToObj(Stage::bike).toList(), () -> {});
        stage.cluster.await("the drop to time out", 30, () -> !failures.isEmpty());

        assertThat(failures.getFirst().code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(failures.getFirst())
                .hasMessageContaining("range " + stage.cluster.rangeOf(ground).getId());
        assertThat(stage.client.readNow(Question.get(bike(1))).hits()).isEmpty();
        stage.put(bike(40), elsewhere);
        // The server that runs the drop forgets it.
        Machine runner = stage.leader(LayerNames.homeKey("bikes"));
        runner.stop(true);
        runner.start();
        down.forEach(Machine::start);
        stage.rest();
        stage.world.runFor(10 * World.SECONDS);

        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .isEmpty();
        assertThat(call(stage, AsyncClient::layers).join()).containsExactly(Map.entry("bikes", 1L));
        stage.finish();
    }

    private static <T> CompletableFuture<T> call(Stage stage, Function<AsyncClient, CompletableFuture<T>> call) {
        CompletableFuture<T> result =
                CompletableFuture.completedFuture(stage.client.client).thenComposeAsync(call, stage.client.loop);
        stage.cluster.await("the call", 30, result::isDone);
        return result;
    }
}
