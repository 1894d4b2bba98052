package dev.meander.bench.watch;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.meander.bench.Output;
import dev.meander.bench.WorldOptions;
import dev.meander.bench.world.World;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.launch.ClusterOptions;
import dev.meander.launch.LocalCluster;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "watch", description = "Time many watches or fences on one gateway, and check all their events.")
public final class WatchCommand implements Callable<Integer> {
    private static final JsonMapper JSON = new JsonMapper();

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

    record Data(int id, long version, @Nullable Integer fence) {}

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
        HttpClient http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .executor(Runnable::run)
                .build();
        try (MeanderClient client = cluster.connect()) {
            client.dropLayer(Movers.LAYER);
            List<HttpRequest> requests = requests(url, zones);
            long began = System.nanoTime();
            for (List<Integer> some :
                    Lists.partition(IntStream.range(0, requests.size()).boxed().toList(), STARTING_AT_ONCE)) {
                some.stream()
                        .map(zone -> listen(http, requests.get(zone), zone, movers))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            long ready = System.nanoTime();
            movers.move(client.async(), world, rate, warmup + duration);
            do {
                Thread.sleep(SILENCE);
            } while (movers.quietNanos() < SILENCE.toNanos());
            http.shutdownNow();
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
            http.shutdownNow();
        }
    }

    private List<HttpRequest> requests(String url, Zones zones) {
        if (fences) {
            return List.of(HttpRequest.newBuilder(URI.create(url + "/v1/fences?layer=" + Movers.LAYER))
                    .POST(BodyPublishers.ofString(zones.geoJson()))
                    .build());
        }
        return zones.all.stream()
                .map(zone -> url + "/v1/watch?layer=" + Movers.LAYER + "&lat="
                        + zone.centre().lat() + "&lon=" + zone.centre().lon() + "&radius_m=" + zone.meters())
                .map(target -> HttpRequest.newBuilder(URI.create(target)).build())
                .toList();
    }

    /** Completes when it is ready. A later failure shows as missed events. */
    private static CompletableFuture<Void> listen(HttpClient http, HttpRequest request, int zone, Movers movers) {
        CompletableFuture<Void> ready = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            String line = "";
            try (Stream<String> body =
                    http.sendAsync(request, BodyHandlers.ofLines()).join().body()) {
                String type = "";
                for (Iterator<String> lines = body.iterator(); lines.hasNext(); ) {
                    line = lines.next();
                    if (line.startsWith("event: ")) {
                        type = line.substring("event: ".length());
                    } else if (line.startsWith("data: ")) {
                        switch (type) {
                            case "ready" -> ready.complete(null);
                            case "error" -> System.err.println("A watch has failed: " + line);
                            default -> {
                                Data data = JSON.readValue(line.substring("data: ".length()), Data.class);
                                movers.told(data.id, data.version, Objects.requireNonNullElse(data.fence, zone), type);
                            }
                        }
                    }
                }
            } catch (UncheckedIOException | CompletionException e) {
                line = e.toString();
            }
            ready.completeExceptionally(new MeanderException(ErrorCode.UNAVAILABLE, "a watch did not begin: " + line));
        });
        return ready;
    }
}
