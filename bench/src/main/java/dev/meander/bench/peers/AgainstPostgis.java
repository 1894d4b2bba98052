package dev.meander.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Futures;
import dev.meander.bench.Output;
import dev.meander.bench.report.CpuMeter;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that starts Meander and PostGIS, and compares their answers and their CPU. */
abstract class AgainstPostgis implements Callable<Integer> {
    /** One system, with {@link Trial#SINGLES} connections. */
    record Store<C>(String name, List<C> connections, Supplier<List<ProcessHandle>> processes) {}

    interface Asker<C> {
        /** Makes so many calls at once, and returns how many items they have found. */
        long ask(C connection, int calls, SplittableRandom random) throws SQLException;
    }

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
    Output output = new Output();

    final Map<String, Object> figures = new LinkedHashMap<>();
    private final List<Map<String, Object>> trials = new ArrayList<>();

    /** Before anything is started. */
    abstract void checkOptions();

    /** Loads both systems, and times them in the rounds from 0 to this one. Returns in how many answers they differ. */
    abstract long compare(Programs programs, Postgres postgres, int lastRound) throws IOException, SQLException;

    @Override
    public final Integer call() throws IOException, SQLException {
        checkArgument(seconds >= 0.1 && seconds <= 600, "--duration must be from 0.1 to 600");
        checkOptions();
        long wrong;
        try (Programs programs =
                new Programs(dir.toAbsolutePath(), cores == null ? List.of() : List.of("taskset", "-c", cores))) {
            output.progress("Starting the servers, and loading each");
            wrong = compare(programs, new Postgres(programs, postgresBin.toAbsolutePath()), rounds);
        }
        figures.put("trials", trials);
        figures.put("wrong", wrong);
        output.print(figures);
        return wrong == 0 ? 0 : 1;
    }

    /** Three servers that hold these. */
    final Store<MeanderClient> meander(Programs programs, Iterable<Write> puts) throws IOException {
        LocalCluster cluster = LocalCluster.create(programs.dir.resolve("meander"), 3, Map.of());
        cluster.names().forEach(name -> cluster.prefix(name, programs.pin));
        programs.onClose(cluster::kill);
        cluster.start();
        List<MeanderClient> clients =
                Stream.generate(cluster::connect).limit(Trial.PIPELINES).toList();
        clients.forEach(client -> programs.onClose(client::close));
        long start = System.nanoTime();
        for (List<Write> batch : Iterables.partition(puts, 2000)) {
            for (Outcome outcome : clients.getFirst().batch(batch)) {
                if (!outcome.saved()) {
                    throw new IOException("could not load the items: " + outcome);
                }
            }
        }
        figures.put("meander_load_s", PeersCommand.tenths((System.nanoTime() - start) / 1e9));
        return new Store<>(
                "meander",
                ImmutableList.copyOf(Iterables.limit(Iterables.cycle(clients), Trial.SINGLES)),
                () -> cluster.names().stream()
                        .map(name -> cluster.process(name).orElseThrow())
                        .toList());
    }

    static Store<Connection> postgis(Programs programs, Postgres server) throws SQLException {
        List<Connection> connections = new ArrayList<>();
        while (connections.size() < Trial.SINGLES) {
            Connection connection = server.connect();
            programs.onClose(() -> close(connection));
            connections.add(connection);
        }
        return new Store<>("postgis", connections, server::processes);
    }

    private static void close(Connection connection) {
        try {
            connection.close();
        } catch (SQLException gone) {
            // Its server is stopped next.
        }
    }

    /** So many connections each make so many calls at a time. Round 0 only warms up. */
    final <C> void time(String trial, Store<C> store, int round, int connections, int depth, Asker<C> asker) {
        CpuMeter server = new CpuMeter(store.processes);
        CpuMeter client = new CpuMeter(() -> List.of(ProcessHandle.current()));
        server.microsSinceLastCall();
        client.microsSinceLastCall();
        long start = System.nanoTime();
        LongAdder done = new LongAdder();
        LongAdder found = new LongAdder();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> running = new ArrayList<>();
            for (C connection : store.connections.subList(0, connections)) {
                SplittableRandom random = new SplittableRandom(round * 10_000L + depth * 100L + running.size());
                running.add(threads.submit(() -> {
                    while (System.nanoTime() - start < seconds * 1e9) {
                        found.add(asker.ask(connection, depth, random));
                        done.add(depth);
                    }
                    return null;
                }));
            }
            running.forEach(Futures::getUnchecked);
        }
        Map<String, Object> row = new LinkedHashMap<>();
        row.put("trial", trial);
        row.put("system", store.name);
        row.put("server_us", PeersCommand.tenths(server.microsSinceLastCall() / done.doubleValue()));
        row.put("client_us", PeersCommand.tenths(client.microsSinceLastCall() / done.doubleValue()));
        row.put("per_second", Math.round(done.doubleValue() * 1e9 / (System.nanoTime() - start)));
        row.put("found_mean", PeersCommand.tenths(found.sum() / done.doubleValue()));
        output.progress("Round " + round + ": " + row);
        if (round > 0) {
            trials.add(row);
        }
    }
}
