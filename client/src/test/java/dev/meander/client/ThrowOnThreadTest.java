package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The heap is full for a moment, at each point in turn at which a call uses its loop. */
class ThrowOnThreadTest {
    private static final Search ALL = Search.circle(10, 10, 50_000);
    private static final int ITEMS = 150;

    @Test
    void aCountIsWholeOrFails() {
        atEveryPoint(
                client -> client.count(ALL),
                (cluster, count) -> assertThat(count).isEqualTo(ITEMS));
    }

    @Test
    void aSearchIsWholeOrFails() {
        atEveryPoint(
                client -> client.search(ALL),
                (cluster, answer) -> assertThat(answer.size()).isEqualTo(ITEMS));
    }

    @Test
    void aStreamIsWholeOrFails() {
        atEveryPoint(
                ThrowOnThreadTest::stream, (cluster, count) -> assertThat(count).isEqualTo(ITEMS));
    }

    @Test
    void aWriteIsRefusedOnlyIfItDoesNotHappen() {
        List<Write> writes = IntStream.range(0, 6)
                .mapToObj(i -> Write.put("new", "id" + i % 4, 0, 0, new byte[0]))
                .toList();
        atEveryPoint(client -> client.batch(writes), (cluster, outcomes) -> {
            assertThat(outcomes).hasSize(6);
            assertThat(outcomes)
                    .allMatch(outcome -> outcome.saved() || outcome.error().code() == ErrorCode.OUTCOME_UNKNOWN);
        });
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void callsThatAMissingClassHoldsUpAreToldOfItAndNotOfAnOverload() {
        VirtualLoop loop = new FakeCluster(3, 1).loop;
        loop.carriesOnAfterErrors = true;
        Network broken = new Network() {
            @Override
            public Link connect(String address, Link.Handler handler) {
                throw new ExceptionInInitializerError(new ClassNotFoundException("a.Library"));
            }

            @Override
            public void listen(String address, Link.Handler handler) {
                throw new UnsupportedOperationException();
            }
        };
        AsyncClient client = AsyncClient.on(loop, broken, ClientOptions.of("n:1"), () -> false);
        loop.runFor(10 * MS);

        for (CompletableFuture<?> call : List.of(client.search(ALL), client.count(ALL), client.delete("a", "b"))) {
            String outcome = loop.await(call.handle((result, error) -> String.valueOf(error)));
            assertThat(outcome).contains("ClassNotFoundException: a.Library");
        }
    }

    private static CompletableFuture<Integer> stream(AsyncClient client) {
        Pages<Answer> pages = client.stream(ALL);
        return rest(pages, 0).whenComplete((count, error) -> pages.close());
    }

    private static CompletableFuture<Integer> rest(Pages<Answer> pages, int soFar) {
        return pages.next()
                .thenCompose(page -> page.isEmpty()
                        ? CompletableFuture.completedFuture(soFar)
                        : rest(pages, soFar + page.get().size()));
    }

    private static <T> void atEveryPoint(
            Function<AsyncClient, CompletableFuture<T>> call, BiConsumer<FakeCluster, T> check) {
        for (int point = 0; ; point++) {
            FakeCluster cluster = new FakeCluster(3, 1);
            for (int i = 0; i < ITEMS; i++) {
                cluster.store.put("a", "id" + i, 10 + i % 50 * 1e-3, 10 + i * 1e-5);
            }
            FailingLoop loop = new FailingLoop(cluster.loop);
            ClientOptions options =
                    ClientOptions.of("n:1").withPageBytes(500).withMaxReads(1).withMaxWrites(6);
            AsyncClient client = AsyncClient.on(loop, cluster, options, () -> false);
            cluster.loop.await(client.ready());
            cluster.loop.carriesOnAfterErrors = true;

            CompletableFuture<T> future = call.apply(client);
            loop.usesLeft = point;
            cluster.loop.await(future.handle((result, error) -> true));
            boolean hasThrown = loop.usesLeft < 0;
            loop.usesLeft = -1;

            if (future.isCompletedExceptionally()) {
                assertThat(future.handle((result, error) -> error.toString()).join())
                        .contains("OutOfMemoryError");
                assertThat(cluster.loop.await(client.count("new"))).isZero();
            } else {
                check.accept(cluster, future.join());
            }
            cluster.loop.runFor(200 * MS);
            // The limits are so low that this needs all of them back.
            check.accept(cluster, cluster.loop.await(call.apply(client)));
            if (!hasThrown) {
                assertThat(point).isGreaterThan(10);
                return;
            }
        }
    }

    private static final class FailingLoop implements Loop {
        final VirtualLoop loop;
        int usesLeft = -1;

        FailingLoop(VirtualLoop loop) {
            this.loop = loop;
        }

        private VirtualLoop use() {
            if (usesLeft >= 0 && --usesLeft < 0) {
                throw new OutOfMemoryError("for a moment");
            }
            return loop;
        }

        @Override
        public long nanos() {
            return use().nanos();
        }

        @Override
        public long wallMicros() {
            return use().wallMicros();
        }

        @Override
        public RandomGenerator random() {
            return use().random();
        }

        @Override
        public void execute(Runnable task) {
            use().execute(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            use().schedule(delayNanos, task);
        }
    }
}
