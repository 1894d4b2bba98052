package dev.meander.bench.peers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.traffic.State;
import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.geo.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MixRunTest {
    private static final World WORLD = new World(5, 3000);

    /** Answers at once, by brute force. */
    private static class InMemory implements MixStore {
        final Map<Long, Item> items = new HashMap<>();

        InMemory() {
            Application.batches(WORLD, 1000)
                    .forEach(batch -> batch.forEach(put -> items.put(put.number(), put.item())));
        }

        Map<Long, State> states() {
            return Maps.transformValues(items, item -> State.of(new Position(item.lat(), item.lon()), item.value()));
        }

        @Override
        public CompletableFuture<List<Item>> ask(Query query) {
            List<Item> ofLayer = items.values().stream()
                    .filter(item -> query.covers(item.layer()))
                    .toList();
            return completedFuture(Application.finish(query, query.radiusMeters(), ofLayer));
        }

        @Override
        public CompletableFuture<?> write(Put put) {
            return completedFuture(items.compute(put.number(), (_, _) -> put.item()));
        }

        @Override
        public double toleranceMeters() {
            return 1;
        }

        @Override
        public List<ProcessHandle> processes() {
            return List.of();
        }
    }

    @Test
    void aRightStorePassesAndIsLeftAsItWas() throws Exception {
        InMemory store = new InMemory();

        MixRun.Figures figures = new MixRun(store, WORLD, 1000, 1).run();

        assertThat(figures.keptUp()).isTrue();
        assertThat(figures.checked()).isPositive();
        assertThat(figures.wrong()).isEmpty();
        assertThat(figures.writeMicros().getTotalCount()).isPositive();
        assertThat(store.states()).isEqualTo(new InMemory().states());
    }

    @Test
    void aStoreThatLosesWritesIsCaught() throws Exception {
        InMemory forgetful = new InMemory() {
            @Override
            public CompletableFuture<?> write(Put put) {
                return completedFuture(null);
            }
        };

        assertThat(new MixRun(forgetful, WORLD, 1000, 1).run().wrong()).isNotEmpty();
    }

    @Test
    void aScoreLeadsBackToItsPositionWithinRedissGrid() {
        Position at = Redis.position(Redis.geohash(-33.8688, 151.2093));

        assertThat(at.lat()).isBetween(-33.868802, -33.868798);
        assertThat(at.lon()).isBetween(151.209297, 151.209303);
    }
}
