package dev.meander.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.bench.Output;
import dev.meander.bench.peers.Contender.Ask;
import dev.meander.bench.peers.Trial.Timing;
import dev.meander.bench.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "peers",
        description = "Start Meander, Redis and PostGIS, and compare their CPU on the same data and queries.",
        sortOptions = false)
public final class PeersCommand implements Callable<Integer> {
    private static final int QUERY_DEPTH = 32;
    private static final int NEAREST = 10;
    private static final int HTTP_RESULTS = 100;
    private static final int MIX_SEED = 77;

    enum Peer {
        redis,
        postgis,
        none
    }

    private record Entry(Trial trial, Contender contender) {}

    @Option(names = "--peers", split = ",", paramLabel = "PEER", description = "Or none. Default: redis,postgis.")
    private List<Peer> peers = List.of(Peer.redis, Peer.postgis);

    @Option(names = "--mix", description = "Find each system's ceiling on the peak mix, in place of the trials.")
    private boolean mix;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description =
                    "With --mix: Redis's shards, and half of PostGIS's readers. Give the servers' cores. Default: 4.")
    private int shards = 4;

    @Option(names = "--trials", paramLabel = "REGEX", description = "Only those so named, such as circle-10+.")
    private Pattern trials = Pattern.compile(".*");

    @Option(names = "--items", paramLabel = "N", description = "Default: 2000000.")
    private long items = 2_000_000;

    @Option(names = "--values", description = "Ids are random UUIDs, and answers carry values.")
    private boolean values;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Of each trial in each round. Default: 3.")
    private double seconds = 3;

    @Option(names = "--rounds", paramLabel = "N", description = "Each system's best round counts. Default: 3.")
    private int rounds = 3;

    @Option(names = "--cores", paramLabel = "LIST", description = "Pin every server to these, as taskset -c does.")
    private @Nullable String cores;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where a scratch folder is made. Default: /var/tmp.")
    private Path dir = Path.of("/var/tmp");

    @Option(
            names = "--redis-server",
            paramLabel = "PROGRAM",
            description = "7.2 or later, or valkey-server. Default: from PATH.")
    private String redisServer = "redis-server";

    @Option(names = "--postgres-bin", paramLabel = "DIR", description = "Default: /usr/lib/postgresql/15/bin.")
    private Path postgresBin = Path.of("/usr/lib/postgresql/15/bin");

    @Mixin
    private Output output = new Output();

    private final List<String> wrong = new ArrayList<>();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        checkArgument(items >= 50_000 && items <= 20_000_000, "--items must be from 50000 to 20000000");
        checkArgument(seconds >= 0.1 && seconds <= 600, "--duration must be from 0.1 to 600");
        checkArgument(rounds >= 1 && rounds <= 100, "--rounds must be from 1 to 100");
        checkArgument(shards >= 1 && shards <= 256, "--shards must be from 1 to 256");
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put(mix ? "mix" : "trials", mix ? compareMix() : compareTrials());
        figures.put("wrong", wrong.size());
        figures.put("problems", wrong.stream().limit(10).toList());
        output.print(figures);
        return wrong.isEmpty() ? 0 : 1;
    }

    private Programs newPrograms() throws IOException {
        return new Programs(dir.toAbsolutePath(), cores == null ? List.of() : List.of("taskset", "-c", cores));
    }

    /** One system runs at a time. A peer's wrong answers are among its figures: Redis misses items that move between keys. */
    private List<Map<String, Object>> compareMix() throws IOException, SQLException, InterruptedException {
        World world = new World(MIX_SEED, items);
        MixComparison comparison = new MixComparison(world, Math.max(1, seconds), output::progress);
        output.progress("Loading %,d items into each system in its turn".formatted(items));
        try (Programs programs = newPrograms()) {
            wrong.addAll(comparison.measure("meander", new MeanderStore(programs, world)));
        }
        if (peers.contains(Peer.redis)) {
            try (Programs programs = newPrograms()) {
                MixStore store = new RedisStore(programs, redisServer, shards, world);
                comparison.measure(Redis.nameOf(redisServer), store).stream()
                        .limit(1)
                        .forEach(output::progress);
            }
        }
        if (peers.contains(Peer.postgis)) {
            try (Programs programs = newPrograms()) {
                MixStore store = new PostgisStore(programs, postgresBin.toAbsolutePath(), 2 * shards, world);
                comparison.measure("postgis", store).stream().limit(1).forEach(output::progress);
            }
        }
        return comparison.rows;
    }

    private List<Map<String, Object>> compareTrials() throws IOException, SQLException {
        Places places = new Places(items, values);
        try (Programs programs = newPrograms()) {
            output.progress("Starting the servers, and loading %,d items into each".formatted(items));
            List<Contender> all = new ArrayList<>();
            if (peers.contains(Peer.redis)) {
                all.add(new Redis(programs, redisServer, places));
            }
            if (peers.contains(Peer.postgis)) {
                all.add(new Postgis(programs, postgresBin.toAbsolutePath(), places));
            }
            Meander meander = new Meander(programs, places);
            all.addFirst(meander);
            return measure(queries(places, meander, withHashes(all)), places);
        }
    }

    private static List<Contender> withHashes(List<Contender> all) {
        return all.stream()
                .flatMap(each -> each instanceof Redis redis ? Stream.of(redis, redis.withHashes()) : Stream.of(each))
                .toList();
    }

    private static List<Entry> queries(Places places, Meander meander, List<Contender> all) {
        List<Entry> entries = new ArrayList<>();
        for (int results = 10; results <= 10_000; results *= 10) {
            double radius = places.radiusFor(results);
            Trial trial = new Trial(
                    "circle-" + results,
                    Trial.PIPELINES,
                    Math.min(QUERY_DEPTH, 40_000 / results),
                    random -> new Ask(Places.MAIN, places.centre(random), radius, 0, 0));
            all.forEach(contender -> entries.add(new Entry(trial, contender)));
            if (results == HTTP_RESULTS) {
                all.forEach(contender -> entries.add(new Entry(trial.singly(), contender)));
                if (!places.hasValues(Places.MAIN)) {
                    entries.add(new Entry(trial.singly(), new Http(meander)));
                }
            }
        }
        for (int share : Places.FLEET_SHARES) {
            Trial filtered = new Trial(
                    "where-" + share,
                    Trial.PIPELINES,
                    QUERY_DEPTH,
                    random -> new Ask(Places.FLEET, places.centre(random), 1000, NEAREST, 100 - share));
            all.stream()
                    .filter(contender -> !(contender instanceof Redis))
                    .forEach(contender -> entries.add(new Entry(filtered, contender)));
        }
        return entries;
    }

    /** The systems take turns, so that a slow minute of the machine does not fall on one of them. */
    private List<Map<String, Object>> measure(List<Entry> all, Places places) throws IOException, SQLException {
        List<Entry> entries = all.stream()
                .filter(entry -> trials.matcher(entry.trial.name()).matches())
                .toList();
        Map<Entry, Timing> best = new LinkedHashMap<>();
        Duration duration = Duration.ofMillis(Math.round(seconds * 1000));
        for (int round = 1; round <= rounds; round++) {
            for (Entry entry : entries) {
                Timing timing = entry.trial.run(entry.contender, places, round, duration, wrong);
                output.progress("Round %d, %s, %s: %.1f us"
                        .formatted(round, entry.trial.name(), entry.contender.name(), timing.serverMicros()));
                best.merge(entry, timing, BinaryOperator.minBy(Comparator.comparingDouble(Timing::serverMicros)));
            }
        }
        List<Map<String, Object>> rows = new ArrayList<>();
        Map<String, Double> ours = new LinkedHashMap<>();
        best.forEach((entry, timing) -> {
            Map<String, Object> row = new LinkedHashMap<>();
            row.put("trial", entry.trial.name());
            row.put("system", entry.contender.name());
            row.put("server_us", tenths(timing.serverMicros()));
            row.put("client_us", tenths(timing.clientMicros()));
            row.put("per_second", Math.round(timing.perSecond()));
            row.put("items_mean", Math.round(timing.itemsMean()));
            double first = ours.computeIfAbsent(entry.trial.name(), _ -> timing.serverMicros());
            row.put("times_meander", tenths(timing.serverMicros() / first));
            rows.add(row);
        });
        return rows;
    }

    static double tenths(double value) {
        return Math.round(value * 10) / 10.0;
    }
}
