package dev.meander.launch;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Times what expiry and dropping a layer cost the searches beside them, on three local servers. Arguments: a folder, and how many items the dropped layer has.
 */
public final class UpkeepTimings {
    private static final int STANDING = 1_000_000;
    private static final int QUERIES_PER_SECOND = 10_000;
    private static final int WRITES_PER_SECOND = 20_000;
    private static final byte[] VALUE = new byte[32];

    private final MeanderClient reader;
    private final MeanderClient writer;
    private final SplittableRandom random = new SplittableRandom(1);
    private long checkIns;

    private UpkeepTimings(MeanderClient reader, MeanderClient writer) {
        this.reader = reader;
        this.writer = writer;
    }

    public static void main(String[] args) {
        LocalCluster cluster = LocalCluster.create(Path.of(args[0]), 3, Map.of());
        cluster.start();
        try (MeanderClient reader = cluster.connect();
                MeanderClient writer = cluster.connect()) {
            new UpkeepTimings(reader, writer).run(Integer.parseInt(args[1]));
        } finally {
            cluster.kill();
        }
    }

    private void run(int doomed) {
        load("standing", STANDING);
        load("doomed", doomed);
        phase("warming up", null, after(15));
        phase("nothing expires", null, after(10));
        phase("deadlines build up", Duration.ofSeconds(1), after(4));
        phase("all that is put expires", Duration.ofSeconds(1), after(10));
        phase("the last expire", null, after(4));
        phase("dropping " + doomed, null, writer.async().dropLayer("doomed"));
        System.out.println(reader.layers());
    }

    private void load(String layer, int count) {
        for (int from = 0; from < count; from += 100_000) {
            List<Write> puts = IntStream.range(from, Math.min(count, from + 100_000))
                    .mapToObj(i -> put(layer, i))
                    .toList();
            checkState(writer.batch(puts).stream().allMatch(Outcome::saved), "the load failed");
        }
    }

    /** Nearest 20 and new items at steady rates, each millisecond's together, until the end has come. */
    private void phase(String what, @Nullable Duration ttl, CompletableFuture<?> end) {
        Queue<Long> latencies = new ConcurrentLinkedQueue<>();
        AtomicLong failed = new AtomicLong();
        long splits = reader.status().getSplits();
        long began = System.nanoTime();
        for (long due = began; !end.isDone(); due += 1_000_000) {
            LockSupport.parkNanos(due - System.nanoTime());
            long sent = System.nanoTime();
            for (int i = 0; i < QUERIES_PER_SECOND / 1000; i++) {
                Search search = Search.circle(52 + random.nextDouble(), 13 + random.nextDouble(), 2000)
                        .layers("standing")
                        .nearest(20);
                var _ = reader.async().search(search).whenComplete((_, error) -> {
                    latencies.add(System.nanoTime() - sent);
                    failed.addAndGet(error == null ? 0 : 1);
                });
            }
            for (int i = 0; i < WRITES_PER_SECOND / 1000; i++) {
                Write put = put(ttl == null ? "staying" : "expiring", checkIns++);
                var _ = writer.async()
                        .write(ttl == null ? put : put.ttl(ttl))
                        .whenComplete((_, error) -> failed.addAndGet(error == null ? 0 : 1));
            }
        }
        end.join();
        long[] sorted = latencies.stream().mapToLong(Long::longValue).sorted().toArray();
        System.out.printf(
                "%-24s %5.1f s, query p50 %.2f ms, p99 %.2f ms, %d failed, %d splits%n",
                what,
                (System.nanoTime() - began) / 1e9,
                sorted[sorted.length / 2] / 1e6,
                sorted[sorted.length / 100 * 99] / 1e6,
                failed.get(),
                reader.status().getSplits() - splits);
    }

    private Write put(String layer, long number) {
        return Write.put(layer, "item-" + number, 52 + random.nextDouble(), 13 + random.nextDouble(), VALUE);
    }

    private static CompletableFuture<Boolean> after(int seconds) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, seconds, TimeUnit.SECONDS);
    }
}
