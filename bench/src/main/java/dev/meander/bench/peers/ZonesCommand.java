package dev.meander.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import dev.meander.bench.Output;
import dev.meander.bench.report.CpuMeter;
import dev.meander.client.Geometries;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Shapes;
import dev.meander.client.Write;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "zones",
        description =
                "Start Meander and PostGIS, and compare their CPU and answers for the zones that contain a point.",
        sortOptions = false)
public final class ZonesCommand implements Callable<Integer> {
    private static final int DEPTH = 32;
    private static final int CHECKED = 640 * DEPTH;

    /** PostGIS's edges are straight on the map, and part from great circles by less than this. */
    private static final double TOLERANCE_METERS = 0.05;

    /** One connection. It gives the ids of the zones at each place. */
    private interface Line {
        List<Set<String>> lookUp(List<Position> places) throws SQLException;
    }

    private record Store(String name, List<Line> lines, Supplier<List<ProcessHandle>> processes) {}

    @Option(names = "--zones", paramLabel = "N", description = "Default: 100000.")
    private int count = 100_000;

    @Option(
            names = "--spacing",
            paramLabel = "N",
            description = "One zone for so many items of a city. Fewer make them overlap more. Default: 500.")
    private int spacing = 500;

    @Option(
            names = "--subdivide",
            paramLabel = "N",
            description = "The most vertices of a piece in PostGIS. Default: 32.")
    private int subdivide = 32;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Of each trial in each round. Default: 3.")
    private double seconds = 3;

    @Option(names = "--rounds", paramLabel = "N", description = "Default: 3, after one that warms up.")
    private int rounds = 3;

    @Option(names = "--cores", paramLabel = "LIST", description = "Pin every server to these, as taskset -c does.")
    private @Nullable String cores;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where a scratch folder is made. Default: /var/tmp.")
    private Path dir = Path.of("/var/tmp");

    @Option(names = "--postgres-bin", paramLabel = "DIR", description = "Default: /usr/lib/postgresql/15/bin.")
    private Path postgresBin = Path.of("/usr/lib/postgresql/15/bin");

    @Mixin
    private Output output = new Output();

    private final Map<String, Object> figures = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, SQLException {
        checkArgument(count >= 100 && count <= 5_000_000, "--zones must be from 100 to 5000000");
        checkArgument(spacing >= 1 && spacing <= 800, "--spacing must be from 1 to 800");
        checkArgument(seconds >= 0.1 && seconds <= 600, "--duration must be from 0.1 to 600");
        Zones zones = new Zones(count, spacing);
        List<Geometry> all = IntStream.range(0, count)
                .parallel()
                .mapToObj(zone -> Geometries.polygon(zones.rings(zone)))
                .toList();
        long wrong;
        try (Programs programs =
                new Programs(dir.toAbsolutePath(), cores == null ? List.of() : List.of("taskset", "-c", cores))) {
            output.progress("Starting the servers, and loading %,d zones into each".formatted(count));
            Postgres postgres = new Postgres(programs, postgresBin.toAbsolutePath());
            List<Store> stores = List.of(meander(programs, all), postgis(programs, postgres, all));
            wrong = compare(stores, zones, postgres, all);
            List<Map<String, Object>> rows = new ArrayList<>();
            for (int round = 0; round <= rounds; round++) {
                for (int depth : List.of(DEPTH, 1)) {
                    for (Store store : stores) {
                        rows.add(time(store, zones, round, depth));
                    }
                }
            }
            figures.put("trials", rows.subList(2 * stores.size(), rows.size()));
        }
        figures.put("checked", CHECKED);
        figures.put("wrong", wrong);
        output.print(figures);
        return wrong == 0 ? 0 : 1;
    }

    private Store meander(Programs programs, List<Geometry> all) throws IOException {
        LocalCluster cluster = LocalCluster.create(programs.dir.resolve("meander"), 3, Map.of());
        cluster.names().forEach(name -> cluster.prefix(name, programs.pin));
        programs.onClose(cluster::kill);
        cluster.start();
        List<MeanderClient> clients =
                Stream.generate(cluster::connect).limit(Trial.PIPELINES).toList();
        clients.forEach(client -> programs.onClose(client::close));
        long start = System.nanoTime();
        List<Write> puts = IntStream.range(0, count)
                .mapToObj(zone -> Write.put(Zones.LAYER, "z" + zone, all.get(zone), new byte[0]))
                .toList();
        for (List<Write> batch : Lists.partition(puts, 2000)) {
            for (Outcome outcome : clients.getFirst().batch(batch)) {
                if (!outcome.saved()) {
                    throw new IOException("could not load the zones: " + outcome);
                }
            }
        }
        figures.put("meander_load_s", PeersCommand.tenths((System.nanoTime() - start) / 1e9));
        List<Line> lines = IntStream.range(0, Trial.SINGLES)
                .<Line>mapToObj(i -> places -> lookUp(clients.get(i % clients.size()), places))
                .toList();
        return new Store(
                "meander",
                lines,
                () -> cluster.names().stream()
                        .map(name -> cluster.process(name).orElseThrow())
                        .toList());
    }

    private static List<Set<String>> lookUp(MeanderClient client, List<Position> places) {
        List<CompletableFuture<Shapes>> calls = places.stream()
                .map(place -> client.async()
                        .containing(Search.point(place.lat(), place.lon()).layers(Zones.LAYER)))
                .toList();
        return calls.stream()
                .map(call -> call.join().items().stream().map(Item::id).collect(Collectors.toSet()))
                .toList();
    }

    private Store postgis(Programs programs, Postgres server, List<Geometry> all) throws IOException, SQLException {
        long start = System.nanoTime();
        try (Connection connection = server.connect();
                Statement sql = connection.createStatement()) {
            sql.execute(
                    "CREATE EXTENSION postgis; CREATE EXTENSION pg_prewarm; CREATE TABLE zones (id text, g geometry)");
            try (Writer copy = Postgres.copyInto(connection, "zones")) {
                for (int zone = 0; zone < count; zone++) {
                    copy.write("z" + zone + "\t" + all.get(zone).toWkt() + "\n");
                }
            }
            sql.execute("CREATE TABLE pieces AS SELECT id, ST_Subdivide(g, " + subdivide + ") AS g FROM zones;"
                    + " CREATE INDEX pieces_g ON pieces USING gist (g); CLUSTER pieces USING pieces_g");
            sql.execute("VACUUM ANALYZE");
            sql.execute("SELECT pg_prewarm(oid) FROM pg_class WHERE relname LIKE 'pieces%'");
        }
        figures.put("postgis_load_s", PeersCommand.tenths((System.nanoTime() - start) / 1e9));
        List<Line> lines = new ArrayList<>();
        while (lines.size() < Trial.SINGLES) {
            Connection connection = server.connect();
            programs.onClose(() -> close(connection));
            lines.add(places -> lookUp(connection, places));
        }
        return new Store("postgis", lines, server::processes);
    }

    private static void close(Connection connection) {
        try {
            connection.close();
        } catch (SQLException gone) {
            // Its server is stopped next.
        }
    }

    /** The driver caches prepared statements by their text, and pipelines those that come in one string. */
    private static List<Set<String>> lookUp(Connection connection, List<Position> places) throws SQLException {
        String one = "SELECT id FROM pieces WHERE ST_Intersects(g, ST_MakePoint(?, ?));";
        try (PreparedStatement statement = connection.prepareStatement(one.repeat(places.size()))) {
            for (int i = 0; i < places.size(); i++) {
                statement.setDouble(2 * i + 1, places.get(i).lon());
                statement.setDouble(2 * i + 2, places.get(i).lat());
            }
            statement.execute();
            List<Set<String>> answers = new ArrayList<>();
            do {
                answers.add(new HashSet<>());
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    answers.getLast().add(rows.getString(1));
                }
            } while (statement.getMoreResults());
            return answers;
        }
    }

    /** How many zones the two differ in, other than at an edge. */
    private long compare(List<Store> stores, Zones zones, Postgres postgres, List<Geometry> all) throws SQLException {
        SplittableRandom random = new SplittableRandom(-1);
        long wrong = 0;
        try (Connection connection = postgres.connect();
                PreparedStatement distance = connection.prepareStatement(
                        "SELECT ST_Distance(ST_Boundary(?::geometry)::geography, ST_MakePoint(?, ?)::geography)")) {
            for (int done = 0; done < CHECKED; done += DEPTH) {
                List<Position> places = draw(zones, random, DEPTH);
                List<Set<String>> ours = stores.getFirst().lines.getFirst().lookUp(places);
                List<Set<String>> theirs = stores.getLast().lines.getFirst().lookUp(places);
                for (int i = 0; i < DEPTH; i++) {
                    for (String id : Sets.symmetricDifference(ours.get(i), theirs.get(i))) {
                        distance.setString(
                                1, all.get(Integer.parseInt(id.substring(1))).toWkt());
                        distance.setDouble(2, places.get(i).lon());
                        distance.setDouble(3, places.get(i).lat());
                        ResultSet row = distance.executeQuery();
                        wrong += row.next() && row.getDouble(1) < TOLERANCE_METERS ? 0 : 1;
                    }
                }
            }
        }
        return wrong;
    }

    /** A few connections send so many lookups at a time, or many send one. */
    private Map<String, Object> time(Store store, Zones zones, int round, int depth) {
        CpuMeter server = new CpuMeter(store.processes);
        CpuMeter client = new CpuMeter(() -> List.of(ProcessHandle.current()));
        server.microsSinceLastCall();
        client.microsSinceLastCall();
        long start = System.nanoTime();
        LongAdder done = new LongAdder();
        LongAdder found = new LongAdder();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> running = new ArrayList<>();
            for (Line line : store.lines.subList(0, depth == 1 ? Trial.SINGLES : Trial.PIPELINES)) {
                SplittableRandom random = new SplittableRandom(round * 10_000L + depth * 100L + running.size());
                running.add(threads.submit(() -> {
                    while (System.nanoTime() - start < seconds * 1e9) {
                        line.lookUp(draw(zones, random, depth)).forEach(ids -> found.add(ids.size()));
                        done.add(depth);
                    }
                    return null;
                }));
            }
            running.forEach(Futures::getUnchecked);
        }
        Map<String, Object> row = new LinkedHashMap<>();
        row.put("trial", depth == 1 ? "single" : "pipelined");
        row.put("system", store.name);
        row.put("server_us", PeersCommand.tenths(server.microsSinceLastCall() / done.doubleValue()));
        row.put("client_us", PeersCommand.tenths(client.microsSinceLastCall() / done.doubleValue()));
        row.put("per_second", Math.round(done.doubleValue() * 1e9 / (System.nanoTime() - start)));
        row.put("zones_mean", PeersCommand.tenths(found.sum() / done.doubleValue()));
        output.progress("Round " + round + ": " + row);
        return row;
    }

    private List<Position> draw(Zones zones, SplittableRandom random, int places) {
        return Stream.generate(() -> zones.place(count, random)).limit(places).toList();
    }
}
