package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.AsyncClient;
import dev.meander.client.Lookup;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.RecoveryException;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.StandbyRegion;
import dev.meander.wire.IndexTable;
import dev.meander.wire.Ping;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeps writes and drops out must outlive the ranges that a recovery founds anew. */
class RecoveredGuardsScenarioTest {
    private static final Search ALL = Search.circle(1, 2, 21_000_000);

    /** Every other home loses its majority too. */
    private static void loseHomeOf(Stage stage, Key key) {
        List<Machine> lost = stage.cluster.holders(stage.cluster.rangeOf(key));
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        lost.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        var _ = new Operator(stage.cluster).recover();
    }

    @Test
    void aStandbyTakesNoWriteInAHomeThatHadNoCopy() {
        Stage stage = new Stage(1, 4, Map.of());
        long number = DropScenarios.beginRestore(stage) & ~1L;
        call(stage, client -> client.beginRestore(number, LayerNames.MIRROR)).join();

        loseHomeOf(stage, bike(0).stored().homeKey());

        assertThat(call(stage, client -> client.write(Write.put("bikes", bike(0).id(), 1, 2, new byte[0])))
                        .exceptionNow())
                .hasMessageContaining("standby");
        assertThat(call(stage, AsyncClient::status).join().hasMirror()).isTrue();
    }

    @Test
    void theRestoreOfOneLayerKeepsThatClosedAndNoOther() {
        Stage stage = new Stage(1, 4, Map.of());
        long number = DropScenarios.beginRestore(stage);
        call(stage, client -> client.beginRestore(number, "lockers")).join();

        loseHomeOf(stage, bike(0).stored().homeKey());

        IntStream.range(0, 20)
                .forEach(i -> DropScenarios.restoreLocker(stage, i, number).join());
        stage.put(bike(0), stage.town.place());
        assertThat(call(stage, client -> client.search(ALL.layers("lockers")))).isCompletedExceptionally();
    }

    @Test
    void aMirrorWhoseNumberTheStandbyHasLostTakesAnother() {
        Stage source = new Stage(1, 3, Map.of());
        StandbyRegion standby = new StandbyRegion(source.cluster);
        source.populate(20);
        var _ = standby.startMirror();
        standby.catchUp();
        List<Machine> servers = standby.cluster.machines;
        servers.getFirst().stop(false);
        standby.killMirrors();
        CompletableFuture<Void> mirror = standby.startMirror();
        source.world.runFor(5 * SECONDS);
        standby.catchUp();
        // Its next step is a write, which gets through only after the recovery.
        standby.cluster.network.setCensor(message -> message.hasWrite()
                ? message.toBuilder()
                        .clearWrite()
                        .setCall(Integer.MAX_VALUE)
                        .setPing(Ping.getDefaultInstance())
                        .build()
                : message);
        source.populate(20);
        source.world.runFor(SECONDS);
        servers.subList(1, 3).forEach(machine -> machine.stop(true));
        servers.subList(1, 3).forEach(Machine::wipe);
        servers.forEach(Machine::start);
        source.world.runFor(10 * SECONDS);
        var _ = new Operator(standby.cluster).recover();
        standby.cluster.network.setCensor(message -> message);

        standby.catchUp();
        assertThat(mirror).isNotDone();
        assertThat(standby.promote()).hasSize(20);
    }

    @Test
    void aLayerStaysProtectedThoughItsHomeIsLostWhole() {
        Stage stage = new Stage(1, 6, Map.of());
        Key key = LayerNames.homeKey("bikes");
        String lifted = IntStream.range(0, 1000)
                .mapToObj(i -> "fair" + i)
                .filter(layer -> Wire.span(stage.cluster.rangeOf(key)).contains(LayerNames.homeKey(layer)))
                .findFirst()
                .orElseThrow();
        for (String layer : List.of("bikes", lifted)) {
            call(stage, client -> client.setProtected(layer, true)).join();
            stage.world.runFor(SECONDS);
        }
        call(stage, client -> client.setProtected(lifted, false)).join();
        stage.world.runFor(SECONDS);

        loseHomeOf(stage, key);

        assertThat(call(stage, client -> client.dropLayer("bikes")).exceptionNow())
                .hasMessageContaining("protected");
        assertThat(call(stage, client -> client.isProtected(lifted)).join()).isFalse();
    }

    /** Before version 6 no other home has a copy of them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 90})
    void aHomeWithABadBlockKeepsItsProtections(int secondsAgo) {
        Stage stage = Stage.atVersion(5, 1, 3, Map.of());
        stage.populate(20);
        stage.world.runFor(90 * SECONDS);
        call(stage, client -> client.setProtected("bikes", true)).join();
        stage.world.runFor(secondsAgo * SECONDS + 200 * MILLIS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.subList(1, 3).forEach(Machine::wipe);
        stage.cluster.machines.getFirst().drive.damage(Span.HOMES);
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);

        var _ = new Operator(stage.cluster).recover();

        assertThat(call(stage, client -> client.isProtected("bikes")).join()).isTrue();
    }

    @Test
    void aRunThatWakesAfterAnotherHasFinishedLeavesTheIndexesInService() {
        Stage stage = indexedAndLost();
        AtomicBoolean founded = new AtomicBoolean();
        stage.cluster.network.setCensor(message -> {
            founded.compareAndSet(false, message.getRecovery().hasEnroll());
            return message;
        });
        Operator.Run first = new Operator(stage.cluster).begin(true);
        stage.runExactlyUntil("the new ranges", 120, founded::get);
        Runnable wake = first.suspend();
        var _ = new Operator(stage.cluster).recover();
        stage.world.runFor(5 * SECONDS);

        wake.run();
        assertThatThrownBy(first::await).isInstanceOf(RecoveryException.class);

        assertLookupsWork(stage);
    }

    /** The run's last table never arrives. A run that holds nothing leaves the same if it is killed. */
    @Test
    void indexesThatAreLeftOutOfServiceAreAnUnfinishedRecovery() {
        Stage stage = indexedAndLost();
        stage.cluster.network.setCensor(message -> message.getRecovery().hasIndexes()
                        && !IndexEntries.hasSuspended(message.getRecovery().getIndexes())
                ? message.toBuilder()
                        .setRecovery(message.getRecovery().toBuilder().setIndexes(IndexTable.getDefaultInstance()))
                        .build()
                : message);
        var _ = new Operator(stage.cluster).recover();
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(3 * SECONDS);
        assertThat(stage.problems()).anyMatch(problem -> problem.contains("indexes out of service"));

        var _ = new Operator(stage.cluster).recover();

        assertLookupsWork(stage);
    }

    private static void index(Stage stage) {
        call(
                        stage,
                        client -> client.write(
                                Write.put("bikes", "b", 1, 2, new byte[0]).fields(Map.of("user", "u17"))))
                .join();
        call(stage, client -> client.createIndex("bikes", "user")).join();
        stage.world.runFor(SECONDS);
    }

    private static Stage indexedAndLost() {
        Stage stage = new Stage(1, 3, Map.of());
        index(stage);
        List<Machine> lost = stage.cluster.machines.subList(1, 3);
        lost.forEach(machine -> machine.stop(true));
        lost.forEach(Machine::wipe);
        lost.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        return stage;
    }

    private static void assertLookupsWork(Stage stage) {
        stage.world.runFor(5 * SECONDS);
        assertThat(call(stage, client -> client.lookUp(Lookup.in("bikes").where("user=u17")))
                        .join()
                        .items())
                .hasSize(1);
    }
}
