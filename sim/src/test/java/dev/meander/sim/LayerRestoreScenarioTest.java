package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.DropScenarios.restoreLocker;
import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.SimLoop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The layer of the lockers is being restored, beside that of the bikes. */
class LayerRestoreScenarioTest {
    private static final int BIKES = 10;
    private static final int LOCKERS = 5;
    private static final Search ALL = Search.circle(1, 2, 21_000_000);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theLayerIsClosedUntilItsRestoreEndsAndTheOthersGoOnThroughSplitsAndRestarts(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.populate(BIKES);
        long restore = DropScenarios.beginRestore(stage);
        call(stage, client -> client.beginRestore(restore, "lockers")).join();
        IntStream.range(0, LOCKERS)
                .forEach(number -> restoreLocker(stage, number, restore).join());
        stage.split(bike(1).stored().homeKey());
        stage.split(Stage.key(bike(1), stage.town.place()));
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);

        assertRefused(stage, client -> client.search(ALL.layers("lockers")));
        assertRefused(stage, client -> client.search(ALL.layers("bikes", "lockers")));
        assertRefused(stage, client -> client.get("lockers", "l0"));
        assertRefused(stage, client -> client.count("lockers"));
        assertRefused(stage, client -> client.list("lockers", 10, null));
        assertRefused(stage, client -> client.export(List.of("lockers")).next());
        assertRefused(stage, client -> client.export(List.of()).next());
        assertRefused(stage, client -> client.watch(Watch.of(ALL)).next());
        assertRefused(stage, client -> client.write(Write.put("lockers", "other", 1, 2, new byte[0])));
        assertRefused(stage, client -> client.dropLayer("lockers"));
        assertThat(call(stage, client -> client.countRestored("lockers")).join())
                .isEqualTo(LOCKERS);

        stage.put(bike(BIKES), stage.town.place());
        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(BIKES + 1);
        assertThat(call(stage, client -> client.get("bikes", bike(0).id())).join())
                .isPresent();
        assertThat(call(stage, client -> client.export(List.of("bikes")).next()).join())
                .isPresent();
        assertThat(call(stage, AsyncClient::layers).join()).containsOnlyKeys("bikes", LayerNames.RESTORE);
        assertThat(layersFound(stage, ALL.layers("bikes"))).hasSize(BIKES + 1);
        assertThat(layersFound(stage, ALL)).contains("bikes").doesNotContain("lockers");
        assertThat(layersFound(stage, ALL.nearest(3))).hasSize(3).doesNotContain("lockers");
        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(BIKES + 1);

        call(stage, client -> client.endRestore(restore)).join();
        assertThat(layersFound(stage, ALL)).hasSize(LOCKERS).containsOnly("lockers");
        assertThat(restoreLocker(stage, LOCKERS, restore)).isCompletedExceptionally();
    }

    /** The request is what a watch of any release sends. So no client has to know that a layer can be hidden. */
    @Test
    void theServerItselfRefusesToListAllLayersForAWatch() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(BIKES);
        long restore = DropScenarios.beginRestore(stage);
        call(stage, client -> client.beginRestore(restore, "lockers")).join();
        restoreLocker(stage, 0, restore).join();

        SimLoop loop = new SimLoop(stage.cluster.network.add("raw", 0));
        Calls calls = new Calls(loop, stage.cluster.network.attach(loop));
        Message.Builder listing = Message.newBuilder()
                .setQuery(QueryRequest.newBuilder().setRadiusM(21_000_000).setWindowMicros(0));
        String server = stage.cluster.machines.getFirst().computer.address();
        List<Message> replies = new ArrayList<>();
        loop.at(stage.world.now(), () -> calls.call(server, listing, 5 * SECONDS, replies::add));
        stage.cluster.await("a reply", 10, () -> !replies.isEmpty());

        assertThat(replies.getFirst().getFailure().getMessage()).contains("lockers answers no reads");
    }

    @Test
    void noHomeTakesAWriteOfTheLayerWhileTheGroundHidesIt() {
        Stage stage = new Stage(1, 6, Map.of());
        List<Key> asked = new ArrayList<>();
        long restore = DropScenarios.beginRestore(stage);
        stage.cluster.network.setCensor(message -> {
            if (message.hasBeginRestore()) {
                asked.add(Wire.key(message.getBeginRestore().getKey()));
            }
            // No reply to these finds its call.
            return message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE
                    ? message.toBuilder().setCall(Integer.MAX_VALUE).build()
                    : message;
        });
        call(stage, client -> client.beginRestore(restore, "lockers")).join();
        assertThat(asked.stream().map(Span.GROUND::contains)).isSorted().contains(false, true);

        Machine own = stage.leader(LayerNames.homeKey(LayerNames.RESTORE));
        stage.lead(
                Key.FIRST,
                stage.cluster.holders(stage.cluster.rangeOf(Key.FIRST)).stream()
                        .filter(machine -> !machine.equals(own))
                        .findFirst()
                        .orElseThrow());
        CompletableFuture<Long> end = stage.client.client.endRestore(restore);
        stage.world.runFor(SECONDS);
        assertThat(end).isNotDone();
        Write put = Write.put("lockers", "own", 1, 2, new byte[0]);
        assertRefused(stage, client -> client.write(put));

        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(10 * SECONDS);
        call(stage, client -> client.write(put)).join();
        assertThat(layersFound(stage, ALL)).containsExactly("lockers");
    }

    /** As when a recovery has lost its record, or another program has written over that. */
    @Test
    void noOtherRestoreReplacesOrEndsOneThatIsLoading() {
        Stage stage = new Stage(1, 3, Map.of());
        long replaced = DropScenarios.beginRestore(stage);
        call(stage, client -> client.closeHomes(replaced, "fair")).join();
        long restore = DropScenarios.beginRestore(stage);
        call(stage, client -> client.beginRestore(restore, "lockers")).join();
        restoreLocker(stage, 0, restore).join();

        long other = DropScenarios.beginRestore(stage);
        assertThat(call(stage, client -> client.closeHomes(other, "docks")).exceptionNow())
                .hasMessageContaining("the layer lockers is closed by an unfinished restore");
        assertThat(call(stage, client -> client.endRestore(other)).exceptionNow())
                .hasMessageContaining("the layer lockers is closed by an unfinished restore");
        assertRefused(stage, client -> client.count("lockers"));

        call(stage, client -> client.dropLayer(LayerNames.RESTORE)).join();
        assertThat(call(stage, client -> client.count("lockers")).join()).isOne();
    }

    private static void assertRefused(Stage stage, Function<AsyncClient, CompletableFuture<?>> request) {
        assertThat(call(stage, client -> request.apply(client).thenApply(String::valueOf))
                        .exceptionNow())
                .hasMessageContaining("`meander restore` is complete")
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    private static List<String> layersFound(Stage stage, Search search) {
        return call(stage, client -> client.search(search)).join().hits().stream()
                .map(hit -> hit.item().layer())
                .toList();
    }
}
