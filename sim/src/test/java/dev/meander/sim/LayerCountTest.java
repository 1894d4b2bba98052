package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Name;
import dev.meander.sim.load.SimClient.Edit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerCountTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLayersCountFollowsEveryKindOfWriteThroughSplitsMovesAndACrash(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        assertThat(count(stage, "bikes")).isZero();
        stage.populate(40);
        stage.put(new Name("lockers", "b0"), stage.town.place());
        long bikes = 40;
        for (int round = 0; round < 6; round++) {
            assertThat(count(stage, "bikes")).isEqualTo(bikes);
            stage.put(bike(20 + round), stage.town.place());
            stage.put(bike(100 + round), stage.town.place());
            stage.put(bike(200 + round), stage.town.place());
            for (int repeat = 0; repeat < 2; repeat++) {
                assertThat(stage.client
                                .writeNow(new Edit(bike(round), null, 0, Condition.NONE))
                                .error())
                        .isNull();
            }
            assertThat(count(stage, "bikes")).isEqualTo(++bikes);
            switch (round) {
                case 2 -> stage.moveAway(bike(round).stored().homeKey());
                case 4 -> stage.leader(bike(round).stored().homeKey()).stop(true);
                default -> stage.split(bike(round).stored().homeKey());
            }
        }
        assertThat(count(stage, "bikes")).isEqualTo(bikes);
        assertThat(count(stage, "lockers")).isEqualTo(1);
    }

    private static long count(Stage stage, String layer) {
        CompletableFuture<Long> count = CompletableFuture.completedFuture(layer)
                .thenComposeAsync(stage.client.client::count, stage.client.loop);
        stage.cluster.await("the count", 20, count::isDone);
        return count.join();
    }
}
