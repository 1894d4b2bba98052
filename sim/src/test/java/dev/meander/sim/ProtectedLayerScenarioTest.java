package dev.meander.sim;

import static dev.meander.sim.DropScenarios.begin;
import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.server.home.state.LayerPolicies;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtectedLayerScenarioTest {
    private static final int BIKES = 20;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aProtectionOutlastsSplitsOfItsHomeAndARestartOfAllServers(long seed) {
        Stage stage = stage(seed);
        call(stage, client -> client.setProtected("bikes", true)).join();
        Key own = LayerNames.homeKey("bikes");
        stage.split(new Key(own.cell() - 1000, 0));
        stage.split(new Key(own.cell() + 1000, 0));
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);

        assertThat(call(stage, client -> client.dropLayer("bikes")).exceptionNow())
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.CONFLICT));
        assertThat(call(stage, client -> client.isProtected("lockers")).join()).isFalse();

        call(stage, client -> client.setProtected("bikes", false)).join();
        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(BIKES);
    }

    @Test
    void aFullHomeTakesTheProtectionsThatARestoreCopies() {
        Stage stage = stage(1);
        Span home = stage.leader(LayerNames.homeKey("bikes"))
                .host()
                .map()
                .routes(Span.of(LayerNames.homeKey("bikes")))
                .getFirst()
                .span();
        List<String> layers = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "tenant" + i)
                .filter(layer -> home.contains(LayerNames.homeKey(layer)))
                .limit(LayerPolicies.MAX_PROTECTED + 1)
                .toList();
        layers.stream()
                .skip(1)
                .forEach(layer ->
                        call(stage, client -> client.setProtected(layer, true)).join());
        assertThat(call(stage, client -> client.setProtected(layers.getFirst(), true))
                        .exceptionNow())
                .hasMessageContaining("at most 1024");
        assertThat(call(stage, client -> client.setProtected(layers.getLast(), true))
                        .join())
                .isTrue();

        long restore = DropScenarios.beginRestore(stage);
        call(stage, client -> client.beginRestore(restore)).join();

        assertThat(call(stage, client -> client.setProtectedAs(restore, layers.getFirst(), true))
                        .join())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDropThatWasAskedForButHasNotBegunIsStoppedByAProtection(long seed) {
        Stage stage = stage(seed);
        stage.split(Stage.bike(1).stored().homeKey());
        SimClient dropper = stage.cluster.addClient(options -> options);
        List<Runnable> heal = DropScenarios.holdUpStart(stage, dropper);
        CompletableFuture<Long> drop = begin(dropper, client -> client.dropLayer("bikes"));
        stage.cluster.await("the drop's name", 5, () -> !heal.isEmpty());

        call(stage, client -> client.setProtected("bikes", true)).join();
        heal.getFirst().run();
        stage.cluster.await("the drop to fail", 30, drop::isCompletedExceptionally);

        assertThat(call(stage, client -> client.count("bikes")).join()).isEqualTo(BIKES);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLiftThatComesLateUndoesNoLaterProtection(long seed) {
        Stage stage = stage(seed);
        call(stage, client -> client.setProtected("bikes", true)).join();
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(300)));
        List<Runnable> heal = new ArrayList<>();
        stage.cluster.network.tap((_, to, message) -> {
            if (to.equals(hasty.computer) && message.hasPolicyReply() && heal.isEmpty()) {
                heal.add(stage.cluster.network.cut(List.of(hasty.computer), stage.cluster.computers()));
            }
        });
        CompletableFuture<Boolean> lift = begin(hasty, client -> client.setProtected("bikes", false));
        stage.cluster.await("the lift to fail", 5, lift::isCompletedExceptionally);

        call(stage, client -> client.setProtected("bikes", true)).join();
        heal.getFirst().run();
        stage.world.runFor(3 * SECONDS);

        assertThat(call(stage, client -> client.isProtected("bikes")).join()).isTrue();
    }

    private static Stage stage(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.populate(BIKES);
        return stage;
    }
}
