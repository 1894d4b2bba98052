package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.sim.cluster.Fault;
import dev.meander.sim.cluster.Meddler;
import dev.meander.sim.cluster.Nemesis;
import dev.meander.sim.load.SimClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Hasty clients drop layers amid faults, so that many drops are left in doubt and overtaken. */
class ReloadScenarioTest {
    private static final int ITEMS = 40;
    private static final List<Fault> FAULTS = List.of(
            Fault.KILL,
            Fault.PAUSE,
            Fault.SUSPEND,
            Fault.ISOLATION,
            Fault.PARTITION,
            Fault.ONE_WAY_PARTITION,
            Fault.BROKEN_PAIR,
            Fault.BAD_WEATHER);

    private Stage stage;
    private SimClient hasty;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLayerThatIsFilledAfterItsDropSucceededStaysAndADropInDoubtIsWholeOrNothing(long seed) {
        stage = new Stage(seed, 6, Map.of("notes.retention-ms", "3000"));
        hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(400)));
        Meddler meddler = new Meddler(
                stage.cluster,
                List.of(Meddler.Kind.values()),
                () -> Stage.key(Stage.bike(0), stage.town.place()),
                SECONDS);
        Nemesis nemesis = new Nemesis(stage.cluster, meddler, List.of(stage.town), 6 * SECONDS);
        meddler.start();
        List<String> layers = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            String layer = "l" + round;
            layers.add(layer);
            fill(layer);
            fill(layer + "-once");
            nemesis.inject(stage.world.pick(FAULTS));
            nemesis.inject(stage.world.pick(FAULTS));
            var _ = call(hasty, client -> client.dropLayer(layer + "-once"));
            repeat(hasty, client -> client.dropLayer(layer), _ -> true);
            fill(layer);
        }
        meddler.stop();
        nemesis.repairAll();
        stage.rest();
        stage.world.runFor(10 * SECONDS);

        for (String layer : layers) {
            assertThat(count(layer)).as(layer).isEqualTo(ITEMS);
            assertThat(count(layer + "-once")).as(layer + "-once").isIn(0L, (long) ITEMS);
        }
    }

    private void fill(String layer) {
        List<Write> puts = IntStream.range(0, ITEMS)
                .mapToObj(_ -> stage.town.place())
                .map(place -> Write.put(
                        layer, place + "/" + stage.world.random().nextLong(), place.lat(), place.lon(), new byte[0]))
                .toList();
        repeat(
                stage.client,
                client -> client.batch(puts),
                outcomes -> outcomes.stream().allMatch(Outcome::saved));
    }

    /** By the homes, and by the ground. */
    private long count(String layer) {
        long counted = repeat(stage.client, client -> client.count(layer), _ -> true);
        Search all = Search.box(-90, -180, 90, 180).layers(layer);
        long found = repeat(stage.client, client -> client.count(all), _ -> true);
        assertThat(found).isEqualTo(counted);
        return counted;
    }

    private <T> T repeat(SimClient by, Function<AsyncClient, CompletableFuture<T>> call, Predicate<T> done) {
        for (long end = stage.world.now() + 120 * SECONDS; ; stage.world.runFor(50 * MILLIS)) {
            CompletableFuture<T> result = call(by, call);
            if (stage.world.now() > end || (!result.isCompletedExceptionally() && done.test(result.join()))) {
                assertThat(result.join()).matches(done);
                return result.join();
            }
        }
    }

    private <T> CompletableFuture<T> call(SimClient by, Function<AsyncClient, CompletableFuture<T>> call) {
        CompletableFuture<T> result =
                CompletableFuture.completedFuture(by.client).thenComposeAsync(call, by.loop);
        stage.cluster.await("the call", 60, result::isDone);
        return result;
    }
}
