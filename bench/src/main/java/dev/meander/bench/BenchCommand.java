package dev.meander.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.bench.Ceiling.Trial;
import dev.meander.bench.floor.FloorCommand;
import dev.meander.bench.peers.LookupsCommand;
import dev.meander.bench.peers.PeersCommand;
import dev.meander.bench.peers.RanksCommand;
import dev.meander.bench.peers.ZonesCommand;
import dev.meander.bench.placement.PlacementCommand;
import dev.meander.bench.report.Figures;
import dev.meander.bench.report.Result;
import dev.meander.bench.report.Tally;
import dev.meander.bench.traffic.Generated;
import dev.meander.bench.traffic.Mix;
import dev.meander.bench.traffic.Pace;
import dev.meander.bench.traffic.Replay;
import dev.meander.bench.traffic.Stadium;
import dev.meander.bench.watch.WatchCommand;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.Stock;
import dev.meander.bench.world.World;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Open-loop load through the Java client, with answers checked.",
        sortOptions = false,
        abbreviateSynopsis = true,
        subcommands = {
            LoadCommand.class,
            MergeCommand.class,
            VerifyCommand.class,
            StreamCommand.class,
            FeedCommand.class,
            WatchCommand.class,
            FloorCommand.class,
            PeersCommand.class,
            ZonesCommand.class,
            RanksCommand.class,
            LookupsCommand.class,
            PlacementCommand.class
        })
public final class BenchCommand implements Callable<Integer> {
    @Mixin
    private ClientsOptions target = new ClientsOptions();

    @Option(names = "--rate", paramLabel = "N", description = "Operations a second, over all shards. Default: 5000.")
    private double rate = 5000;

    @Option(names = "--ramp-to", paramLabel = "N", description = "Raise the rate evenly to this by the end.")
    private @Nullable Double lastRate;

    @Option(
            names = "--rate-at",
            split = ",",
            paramLabel = "SECOND=N",
            description = "Reach this rate at this second, evenly from the one before.")
    private Map<Double, Double> laterRates = new LinkedHashMap<>();

    @Option(names = "--duration", paramLabel = "SECONDS", description = "How long is measured. Default: 30.")
    private double seconds = 30;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Traffic before that. Default: 10; 3 for a replay.")
    private @Nullable Double warmUpSeconds;

    @Option(
            names = "--ceiling",
            arity = "0..1",
            fallbackValue = "10",
            paramLabel = "P99_MS",
            description =
                    "Search from --rate for the highest rate with no error and query p99 within this. Default: 10.")
    private @Nullable Double ceilingMillis;

    @Option(names = "--replay", paramLabel = "OPS.csv", description = "Play this file instead of generated traffic.")
    private @Nullable Path replay;

    @Option(names = "--speed", paramLabel = "X", description = "Play the file X times as fast. Default: 1.")
    private double speed = 1;

    @Option(
            names = "--checks",
            paramLabel = "N",
            description = "Answers checked a second, over all shards. Default: 200.")
    private double checksPerSecond = 200;

    @Option(names = "--no-load", description = "The items are there, loaded by another number of shards.")
    private boolean noLoad;

    @Option(names = "--no-undo", description = "Leave the run's writes in place.")
    private boolean noUndo;

    @Option(names = "--start-at", paramLabel = "UNIX_SECONDS", description = "When the warm-up begins, for all shards.")
    private @Nullable Long startAt;

    @Option(names = "--save", paramLabel = "FILE", description = "Write the histograms, for bench merge.")
    private @Nullable Path save;

    @Option(names = "--timeline", description = "Print each second's figures too.")
    private boolean timeline;

    @Option(names = "--watch", paramLabel = "SERVER", description = "Also time the queries on this server's ground.")
    private @Nullable String watched;

    @Mixin
    private Output output = new Output();

    @Mixin
    private WorldOptions data = new WorldOptions();

    @Mixin
    private Mix mix = new Mix();

    @Mixin
    private Stadium stadium = new Stadium();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions();
        Replay file = replay == null ? null : new Replay(replay, speed, warmUp(3), target.shard());
        try (ClientsOptions.Clients clients = target.connect()) {
            Bench bench = new Bench(
                    clients.all(),
                    target.cluster.clientOptions().timeout(),
                    checksPerSecond / target.shard().count(),
                    target::servers,
                    (tally, second) -> output.progress(Figures.line(Figures.of(second, tally))));
            return file != null ? report(bench.run(file, start(), watch(bench)).result(), Map.of()) : generate(bench);
        }
    }

    private void checkOptions() {
        checkArgument(checksPerSecond >= 1 && checksPerSecond <= 1e6, "--checks must be from 1 to 1000000");
        checkArgument(replay != null || speed == 1, "--speed needs --replay");
        checkArgument(
                ceilingMillis == null
                        || (replay == null
                                && startAt == null
                                && lastRate == null
                                && laterRates.isEmpty()
                                && target.shard().equals(Shard.WHOLE)),
                "--ceiling does not go with --replay, --ramp-to, --rate-at, --start-at or --shard");
        checkArgument(
                save == null
                        || (Files.isDirectory(save.toAbsolutePath().resolveSibling(".")) && !Files.isDirectory(save)),
                "--save needs a file in a folder that exists");
        mix.check();
        stadium.check();
    }

    private int generate(Bench bench) throws IOException, InterruptedException {
        World world = data.world();
        Pace pace = pace(rate);
        Stock stock = new Stock(world, target.shard(), bench.clients(), output::progress);
        if (!noLoad) {
            stock.load();
        }
        if (ceilingMillis == null) {
            return report(runOnce(bench, world, stock, pace), Map.of());
        }
        List<Trial> trials = Ceiling.search(rate, ceilingMillis, each -> runOnce(bench, world, stock, pace(each)));
        Trial last = trials.getLast();
        Optional<Trial> best = last.result().total().count(Tally.Count.WRONG) > 0
                ? Optional.empty()
                : trials.reversed().stream().filter(Trial::passed).findFirst();
        Map<String, Object> search = new LinkedHashMap<>();
        search.put("trials", trials.stream().map(BenchCommand::figures).toList());
        search.put("ceiling_ops_per_second", best.map(Trial::rate).orElse(0L));
        return report(best.orElse(last).result(), search);
    }

    private Result runOnce(Bench bench, World world, Stock stock, Pace pace) throws InterruptedException {
        boolean undoes = mix.writes() && !noUndo;
        if (undoes) {
            stock.putBikesBack();
        }
        Generated traffic = new Generated(world, mix, stadium, pace, target.shard(), stock.isAsGenerated());
        if (mix.writes()) {
            stock.beginChanges();
        }
        output.progress("Running at %,.0f operations a second, after %.0f s of warm-up"
                .formatted(pace.rateAt(0), pace.warmUpSeconds()));
        Bench.Run run = bench.run(traffic, start(), watch(bench));
        try {
            if (undoes) {
                output.progress("Undoing the run's writes");
                stock.endChanges(run.undo(stock));
            }
        } catch (MeanderException e) {
            output.progress("Could not undo them all, so the next run puts the bikes back first: " + e.getMessage());
        }
        return run.result();
    }

    private int report(Result result, Map<String, Object> more) throws IOException {
        Map<String, Object> figures = Figures.of(result);
        if (timeline) {
            figures.put("timeline", Figures.timeline(result, 0));
        }
        figures.putAll(more);
        output.print(figures);
        if (save != null) {
            result.write(save);
        }
        return Output.exitCode(result);
    }

    private static Map<String, Object> figures(Trial trial) {
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("rate", trial.rate());
        figures.put("passed", trial.passed());
        Map<String, Object> all = Figures.of(trial.result());
        all.keySet()
                .retainAll(
                        List.of("errors", "wrong", "query_p99_ms", "write_p99_ms", "send_lag_p99_ms", "server_cores"));
        figures.putAll(all);
        return figures;
    }

    private ClusterWatch watch(Bench bench) {
        MeanderClient client = bench.clients().getFirst();
        ClusterWatch watch =
                watched == null ? ClusterWatch.NONE : ClusterWatch.NONE.withGroundOf(watched, client.status());
        return (timeline || save != null) && target.shard().index() == 0 ? watch.withGauges(client) : watch;
    }

    private Pace pace(double firstRate) {
        Pace pace = Pace.steady(firstRate, warmUp(10), seconds).through(laterRates);
        return lastRate == null ? pace : pace.through(Map.of(seconds, lastRate));
    }

    private double warmUp(double byDefault) {
        return warmUpSeconds == null ? byDefault : warmUpSeconds;
    }

    private @Nullable Instant start() {
        return startAt == null ? null : Instant.ofEpochSecond(startAt);
    }
}
