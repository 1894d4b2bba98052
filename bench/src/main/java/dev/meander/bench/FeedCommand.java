package dev.meander.bench;

import com.google.common.collect.Sets;
import dev.meander.bench.world.World;
import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.ItemChange;
import dev.meander.client.MeanderClient;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One consumer of all layers, beside whatever load the cluster has. It times and checks the changes of its own probes. */
@Command(
        name = "feed",
        description =
                "Time the change feed: from a write's acknowledgement to its change, and then reading all of that again.")
final class FeedCommand implements Callable<Integer> {
    private static final String LAYER = "bench-feed-probes";
    private static final int PROBES = 100;

    /** For so long the backlog is read over and over. */
    private static final long BACKLOG_NANOS = 3_000_000_000L;

    private static final int ONE_FAR_MOVE_IN = 20;

    @Mixin
    private ClientsOptions target = new ClientsOptions();

    @Mixin
    private WorldOptions data = new WorldOptions();

    @Mixin
    private Output output = new Output();

    @Option(names = "--rate", description = "Moves of the probes a second. Default: ${DEFAULT-VALUE}.")
    private double rate = 500;

    @Option(names = "--warmup", description = "Seconds before the timing. Default: ${DEFAULT-VALUE}.")
    private int warmup = 10;

    @Option(names = "--duration", description = "Seconds of timing. Default: ${DEFAULT-VALUE}.")
    private int duration = 20;

    private record Version(String id, long version) {}

    /** How many changes have come, and a hash of their sequence. */
    private static final class Digest {
        long count;
        long hash;

        void add(ItemChange change) {
            count++;
            hash = 31 * hash + change.version() + change.id().hashCode();
        }
    }

    private final Map<Version, Long> acknowledgedNanos = new ConcurrentHashMap<>();
    private final Map<Version, Long> givenNanos = new HashMap<>();

    @Override
    public Integer call() {
        if (rate <= 0 || warmup < 0 || duration < 1) {
            throw new IllegalArgumentException("--rate and --duration must be above 0, and --warmup at least 0");
        }
        try (ClientsOptions.Clients clients = target.connect()) {
            MeanderClient client = clients.all().getFirst();
            String start = client.changes(Feed.ofAllLayers()).cursor();
            Digest live = follow(client, start);
            long began = System.nanoTime();
            int readings = 0;
            long differing = 0;
            for (; System.nanoTime() - began < BACKLOG_NANOS; readings++) {
                differing += readAgain(client, start, live.count).hash == live.hash ? 0 : 1;
            }
            double seconds = (System.nanoTime() - began) / 1e9;
            client.dropLayer(LAYER);

            Histogram delays = new Histogram(3);
            acknowledgedNanos.forEach(
                    (version, at) -> delays.recordValue(Math.max(0, givenNanos.getOrDefault(version, at) - at)));
            long wrong = Sets.difference(acknowledgedNanos.keySet(), givenNanos.keySet())
                            .size()
                    + differing;
            Map<String, Object> figures = new LinkedHashMap<>();
            figures.put("changes", live.count);
            figures.put("checked", delays.getTotalCount());
            figures.put("wrong", wrong);
            figures.put("event_p50_ms", delays.getValueAtPercentile(50) / 1e6);
            figures.put("event_p99_ms", delays.getValueAtPercentile(99) / 1e6);
            figures.put("event_max_ms", delays.getMaxValue() / 1e6);
            figures.put("backlog_changes_per_s", Math.round(readings * (double) live.count / seconds));
            output.print(figures);
            return wrong == 0 ? 0 : 1;
        }
    }

    private Digest follow(MeanderClient client, String start) {
        CompletableFuture<Void> probing = CompletableFuture.runAsync(() -> moveProbes(client));
        Digest digest = new Digest();
        String cursor = start;
        for (boolean more = true; more; ) {
            boolean writing = !probing.isDone();
            ChangePage page = client.changes(Feed.ofAllLayers().after(cursor).waitUpTo(Duration.ofSeconds(1)));
            long now = System.nanoTime();
            for (ItemChange change : page.changes()) {
                digest.add(change);
                if (change.layer().equals(LAYER)) {
                    givenNanos.put(new Version(change.id(), change.version()), now);
                }
            }
            cursor = page.cursor();
            more = writing || page.more();
        }
        probing.join();
        return digest;
    }

    private void moveProbes(MeanderClient client) {
        World world = data.world();
        RandomGenerator random = new SplittableRandom(world.seed());
        Position[] places = new Position[PROBES];
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        long start = System.nanoTime();
        for (long i = 0; i < rate * (warmup + duration); i++) {
            LockSupport.parkNanos(start + (long) (i * 1e9 / rate) - System.nanoTime());
            String id = Long.toString(i % PROBES);
            boolean timed = i >= rate * warmup;
            // A move between ranges is given before its departure, and so before its acknowledgement. Those are few.
            int probe = (int) (i % PROBES);
            places[probe] = i < PROBES || random.nextInt(ONE_FAR_MOVE_IN) == 0
                    ? world.position(random.nextLong(world.items()))
                    : World.offset(places[probe], random.nextDouble(-20, 20), random.nextDouble(-20, 20));
            Position to = places[probe];
            writes.add(client.async()
                    .write(Write.put(LAYER, id, to.lat(), to.lon(), world.value(i))
                            .unfolded())
                    .thenAccept(outcome -> {
                        if (timed) {
                            acknowledgedNanos.put(new Version(id, outcome.version()), System.nanoTime());
                        }
                    }));
        }
        writes.forEach(CompletableFuture::join);
    }

    private static Digest readAgain(MeanderClient client, String start, long count) {
        Digest digest = new Digest();
        for (ChangePage page = new ChangePage(List.of(), start, true); page.more() && digest.count < count; ) {
            page = client.changes(Feed.ofAllLayers().after(page.cursor()).limit((int)
                    Math.min(Feed.DEFAULT_LIMIT, count - digest.count)));
            page.changes().forEach(digest::add);
        }
        return digest;
    }
}
