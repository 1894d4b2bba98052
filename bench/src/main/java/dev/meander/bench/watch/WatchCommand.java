package dev.meander.bench.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.meander.bench.Output;
import dev.meander.bench.WorldOptions;
import dev.meander.bench.world.World;
import dev.meander.client.MeanderClient;
import dev.meander.launch.ClusterOptions;
import dev.meander.launch.LocalCluster;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "watch", description = "Time many watches or fences on one gateway, and check all their events.")
public final class WatchCommand implements Callable<Integer> {
    /** Events that have not come after so long a silence count as missed. */
    private static final Duration SILENCE = Duration.ofSeconds(3);

    private static final int STARTING_AT_ONCE = 500;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private WorldOptions data = new WorldOptions();

    @Mixin
    private Output output = new Output();

    @Option(names = "--http", paramLabel = "URL", description = "A gateway. Default: the local cluster's.")
    private @Nullable String gateway;

    @Option(names = "--circles", description = "How many, each with a watch of its own. Default: ${DEFAULT-VALUE}.")
    private int circles = 10_000;

    @Option(names = "--fences", description = "Send the circles as the fences of one call.")
    private boolean fences;

    @Option(names = "--radius", description = "Of the largest, in metres. Default: ${DEFAULT-VALUE}.")
    private double radius = 50;

    @Option(names = "--movers", description = "How many items move. Default: ${DEFAULT-VALUE}.")
    private int moverCount = 20_000;

    @Option(names = "--rate", description = "Moves a second. Default: ${DEFAULT-VALUE}.")
    private double rate = 5000;

    @Option(names = "--warmup", description = "Seconds before the timing. Default: ${DEFAULT-VALUE}.")
    private int warmup = 10;

    @Option(names = "--duration", description = "Seconds of timing. Default: ${DEFAULT-VALUE}.")
    private int duration = 20;

    @Override
    public Integer call() throws InterruptedException {
        if (rate <= 0 || radius <= 0 || warmup < 0 || Ints.min(duration, circles, moverCount) < 1) {
            throw new IllegalArgumentException("--warmup must be at least 0, and the other numbers above 0");
        }
        String url = Optional.ofNullable(gateway)
                .or(() -> cluster.local().map(LocalCluster::http))
                .orElseThrow(() -> new IllegalArgumentException("name a gateway with --http"));
        World world = data.world();
        Zones zones = new Zones(world, circles, radius);
        Movers movers = new Movers(zones, moverCount);
        Map<String, Object> figures = new LinkedHashMap<>();
        List<Listener> listeners = listeners(url, zones);
        try (MeanderClient client = cluster.connect()) {
            client.dropLayer(Movers.LAYER);
            long began = System.nanoTime();
            for (List<Listener> some : Lists.partition(listeners, STARTING_AT_ONCE)) {
                some.stream().map(Listener::start).toList().forEach(CompletableFuture::join);
            }
            long ready = System.nanoTime();
            movers.move(client.async(), world, rate, warmup + duration);
            do {
                Thread.sleep(SILENCE);
            } while (listeners.stream().anyMatch(listener -> listener.hasHeardWithin(SILENCE)));
            listeners.forEach(listener -> listener.finish(movers));
            Movers.Verdict verdict = movers.judge(!fences, ready + warmup * 1_000_000_000L);
            client.dropLayer(Movers.LAYER);

            figures.put("start_s", (ready - began) / 1e9);
            figures.put("moves_per_s", Math.round(verdict.movesPerSecond()));
            figures.put("refused_moves", verdict.refused());
            figures.put("events", verdict.events());
            figures.put("wrong", verdict.wrong());
            figures.put("event_p50_ms", verdict.delays().getValueAtPercentile(50) / 1e6);
            figures.put("event_p99_ms", verdict.delays().getValueAtPercentile(99) / 1e6);
            figures.put("event_max_ms", verdict.delays().getMaxValue() / 1e6);
            output.print(figures);
            return verdict.wrong() == 0 ? 0 : 1;
        } finally {
            listeners.forEach(Listener::stop);
        }
    }

    private List<Listener> listeners(String url, Zones zones) {
        if (fences) {
            return List.of(new Listener(
                    url + "/v1/fences?layer=" + Movers.LAYER, zones.geoJson().getBytes(UTF_8), 0));
        }
        return zones.all.stream()
                .map(zone -> new Listener(
                        url + "/v1/watch?layer=" + Movers.LAYER + "&lat="
                                + zone.centre().lat() + "&lon=" + zone.centre().lon() + "&radius_m=" + zone.meters(),
                        new byte[0],
                        zone.number()))
                .toList();
    }
}
