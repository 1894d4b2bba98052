package dev.meander.client;

import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Times the client against a running cluster. Arguments: an address, then any of load, cpu, stream, export, tail and
 * both.
 */
final class ClusterBenchmark {
    private static final int ITEMS = 5_000_000;
    /** The side of the square that they fill, which makes 20,000 items a square kilometre. */
    private static final double DEGREES = 0.142;

    private static final Search ALL = Search.circle(DEGREES / 2, DEGREES / 2, 20_000);

    private final SplittableRandom random = new SplittableRandom(1);
    private final MeanderClient client;
    private final long loopThread;
    private long checksum;

    private ClusterBenchmark(MeanderClient client) {
        this.client = client;
        this.loopThread = client.readMap(map -> Thread.currentThread().getId());
    }

    public static void main(String[] args) {
        ClientOptions options = ClientOptions.of(args[0]).withHedging(!Boolean.getBoolean("unhedged"));
        try (MeanderClient client =
                MeanderClient.connect(options.withPageBytes(Integer.getInteger("page", options.pageBytes())))) {
            ClusterBenchmark bench = new ClusterBenchmark(client);
            for (String step : Arrays.copyOfRange(args, 1, args.length)) {
                switch (step) {
                    case "load" -> bench.time("load", bench::load);
                    case "stream" -> bench.time("stream", bench::stream);
                    case "export" -> bench.time("export", bench::export);
                    case "cpu" -> {
                        bench.time("10 items", () -> bench.saturate(() -> bench.circle(12.6)));
                        bench.time("100 items", () -> bench.saturate(() -> bench.circle(40)));
                        bench.time(
                                "nearest 20",
                                () -> bench.saturate(() -> bench.circle(5000).nearest(20)));
                    }
                    case "both" -> {
                        CompletableFuture<Void> tail = CompletableFuture.runAsync(bench::tail);
                        while (!tail.isDone()) {
                            bench.time("stream", bench::stream);
                        }
                    }
                    default -> bench.tail();
                }
            }
        }
    }

    private void time(String what, LongSupplier work) {
        long cpu = ManagementFactory.getThreadMXBean().getThreadCpuTime(loopThread);
        long start = System.nanoTime();
        long count = work.getAsLong();
        double seconds = (System.nanoTime() - start) / 1e9;
        cpu = ManagementFactory.getThreadMXBean().getThreadCpuTime(loopThread) - cpu;
        System.out.printf(
                "%-10s %,d at %,.0f a second, %.2f us of the loop's CPU each (checksum %d)%n",
                what, count, count / seconds, cpu / 1e3 / count, checksum);
    }

    private Search circle(double radiusMeters) {
        return Search.circle(random.nextDouble(DEGREES), random.nextDouble(DEGREES), radiusMeters)
                .layers("a");
    }

    private List<Write> puts(int from, int count) {
        byte[] value = new byte[128];
        List<Write> writes = new ArrayList<>();
        for (int i = from; i < from + count; i++) {
            writes.add(Write.put("a", "item-" + i, random.nextDouble(DEGREES), random.nextDouble(DEGREES), value));
        }
        return writes;
    }

    private long load() {
        for (boolean ready = client.layOut(puts(0, 5000), ITEMS, 140L * ITEMS); !ready; ready = client.isLaidOut()) {
            LockSupport.parkNanos(100_000_000);
        }
        long saved = 0;
        for (int from = 0; from < ITEMS; from += 250_000) {
            saved += client.batch(puts(from, 250_000)).stream()
                    .filter(Outcome::saved)
                    .count();
        }
        return saved;
    }

    private long stream() {
        long[] count = {0};
        client.stream(ALL, page -> count[0] += read(page));
        return count[0];
    }

    private long export() {
        long[] count = {0};
        client.export(List.of(), page -> count[0] += page.size());
        return count[0];
    }

    private int read(Answer answer) {
        for (Cursor cursor = answer.cursor(); cursor.next(); ) {
            checksum += cursor.idLength();
        }
        return answer.size();
    }

    private long saturate(Supplier<Search> searches) {
        int queries = 150_000;
        ArrayDeque<CompletableFuture<Answer>> inFlight = new ArrayDeque<>();
        for (int i = 0; i < queries; i++) {
            inFlight.add(client.async().search(searches.get()));
            if (inFlight.size() == 256) {
                read(inFlight.remove().join());
            }
        }
        inFlight.forEach(future -> read(future.join()));
        return queries;
    }

    /** Five seconds of 3,000 queries a second, timed from when each was due. Disturb a server meanwhile. */
    private void tail() {
        long[] nanos = new long[15_000];
        AtomicInteger hedges = new AtomicInteger();
        AtomicInteger failures = new AtomicInteger();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        long start = System.nanoTime();
        for (int i = 0; i < nanos.length; i++) {
            int index = i;
            long due = start + i * 333_333L;
            LockSupport.parkNanos(due - System.nanoTime());
            calls.add(client.async().search(circle(5000).nearest(20)).handle((answer, error) -> {
                nanos[index] = Math.max(0, System.nanoTime() - due);
                return error != null
                        ? failures.incrementAndGet()
                        : hedges.addAndGet(answer.explain().hedges());
            }));
        }
        calls.forEach(CompletableFuture::join);
        Arrays.sort(nanos);
        System.out.printf(
                "p50 %.2f  p99 %.2f  p99.9 %.2f  max %.2f ms, %s extra servers, %s failed%n",
                nanos[7500] / 1e6, nanos[14_850] / 1e6, nanos[14_985] / 1e6, nanos[14_999] / 1e6, hedges, failures);
    }
}
