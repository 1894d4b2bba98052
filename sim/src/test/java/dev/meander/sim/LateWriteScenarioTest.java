package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.protocol.LayerNames;
import dev.meander.sim.check.Name;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network holds a write until its client has given up on it. */
class LateWriteScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {300, 1000})
    void itDoesNotOutliveItsClientsNextDropOfTheLayer(long timeoutMillis) {
        Stage stage = new Stage(1, 3, Map.of());
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(timeoutMillis)));
        AsyncClient client = hasty.client;
        Machine dropper = stage.leader(LayerNames.homeKey("bikes"));
        Name name = IntStream.range(0, 100)
                .mapToObj(Stage::bike)
                .filter(bike -> !stage.leader(bike.stored().homeKey()).equals(dropper))
                .findFirst()
                .orElseThrow();
        Write put = Write.put(name.layer(), name.id(), 1, 2, new byte[0]);
        assertThat(await(stage, client.write(put)).saved()).isTrue();
        stage.world.runFor(5 * MILLIS);

        Machine home = stage.leader(name.stored().homeKey());
        Runnable release = stage.cluster.network.cut(List.of(hasty.computer), List.of(home.computer));
        // Or a retry would get through another server.
        stage.cluster.network.setCensor(message -> message.hasWrite() && message.getRelayTo() != 0
                ? message.toBuilder().setRelayTo(1).build()
                : message);
        Throwable failure = await(stage, client.write(put).handle((_, error) -> error));
        assertThat(failure)
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        assertThat(await(stage, client.dropLayer(name.layer()))).isEqualTo(1);
        release.run();
        stage.world.runFor(2 * SECONDS);

        assertThat(await(stage, stage.client.client.get(name.layer(), name.id())))
                .isEmpty();
    }

    private static <T> T await(Stage stage, CompletableFuture<T> call) {
        stage.cluster.await("a call", 10, call::isDone);
        return call.join();
    }
}
