package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.FieldIndex;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.protocol.LayerNames;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.testkit.KnownIssue;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway serves a request about a whole layer long after its caller has gone on through another. */
class LateRequestScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of());
    private final AsyncClient client = stage.client.client;
    private final SimClient gateway = stage.cluster.addClient(options -> options);
    private final AsyncClient late = gateway.client.onBehalfOf(new SentAt(gateway.loop.nanos()));

    @Test
    void itLiftsNoProtection() {
        stage.world.runFor(3 * SECONDS);
        await(client.setProtected("bikes", true));

        assertThat(failureOf(late.setProtected("bikes", false))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(await(late.setProtected("bikes", true))).isTrue();
        assertThat(await(client.isProtected("bikes"))).isTrue();
    }

    @Test
    void oneThatWasGivenUpWithinASecondLiftsNoProtection() {
        await(client.setProtected("bikes", true));
        SentAt sent = new SentAt(gateway.loop.nanos());
        stage.world.runFor(SECONDS / 4);
        await(client.setProtected("bikes", true));
        await(gateway.client.onBehalfOf(sent).setProtected("bikes", false).exceptionally(_ -> true));

        KnownIssue.shows(
                "the protection",
                () -> assertThat(await(client.isProtected("bikes")))
                        .as("the protection")
                        .isTrue());
    }

    @Test
    void itNeitherRemovesAnIndexNorBringsOneBack() {
        stage.world.runFor(3 * SECONDS);
        await(client.createIndex("bikes", "user"));

        assertThat(failureOf(late.dropIndex("bikes", "user"))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(failureOf(late.createIndex("bikes", "other"))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(await(client.indexes("bikes"))).containsExactly(new FieldIndex("bikes", "user", true));
    }

    /** It comes without a fence, as if a proxy had held it. In the longer time the servers forget the drop. */
    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void aNamedDropHappensOnceThroughOtherDropsAndLeaders(int seconds) {
        await(client.write(Write.put("bikes", "old", 1, 2, new byte[0])));
        String name = await(gateway.client.nameDrop("bikes"));
        restartTheLayersLeader();
        assertThat(await(client.dropLayer("bikes", name))).isOne();
        await(client.dropLayer("bikes"));
        await(client.write(Write.put("bikes", "new", 1, 2, new byte[0])));
        restartTheLayersLeader();
        stage.world.runFor(seconds * SECONDS);

        await(gateway.client.dropLayer("bikes", name).exceptionally(_ -> 0L));
        assertThat(await(client.get("bikes", "new"))).isPresent();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3600, 3600})
    void aLeapOfTheClockChangesNoKeyedWritesAge(long seconds) {
        Write add = Write.patch("bikes", "b").add("rides", 1).key("k");
        await(client.write(Write.put("bikes", "b", 1, 2, new byte[0])));
        await(gateway.client.get("bikes", "b"));
        stage.world.runFor(25 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(false));
        stage.cluster.machines.forEach(machine -> machine.computer.jumpWallClock(seconds * SECONDS));
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(5 * SECONDS);

        assertThat(failureOf(late.write(add))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        AsyncClient prompt = gateway.client.onBehalfOf(new SentAt(gateway.loop.nanos()));
        assertThat(await(prompt.write(add)).replayed()).isFalse();
    }

    private void restartTheLayersLeader() {
        Machine leader = stage.leader(LayerNames.homeKey("bikes"));
        leader.stop(false);
        leader.start();
        stage.world.runFor(5 * SECONDS);
    }

    private ErrorCode failureOf(CompletableFuture<?> call) {
        Throwable thrown = await(call.handle((_, failure) -> failure));
        assertThat(thrown).isNotNull();
        return ((MeanderException) Throwables.getRootCause(thrown)).code();
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("the call", 30, call::isDone);
        return call.join();
    }
}
