package dev.meander.bench.placement;

import dev.meander.bench.placement.Arrangement.Seat;
import dev.meander.geo.Span;
import dev.meander.placement.Forecast;
import dev.meander.placement.ModelCluster;
import dev.meander.placement.Plan;
import dev.meander.placement.Policy;
import dev.meander.server.config.Settings;
import dev.meander.wire.RangeLoad;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Runs the shipped planner on a model and counts the servers that searches need. */
@Command(
        name = "placement",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs the planner on a model of a large cluster, and counts the servers that searches touch.")
public final class PlacementCommand implements Callable<Integer> {
    private static final int[] RADII = {200, 1000, 5000, 20_000};
    private static final int POINTS_PER_RANGE = 300;
    private static final int SEARCHES = 5000;
    private static final int TRAFFIC_SAMPLE = 400_000;
    /** Half of what one core can carry. */
    private static final double READ_MICROS_PER_CORE = 300_000;

    private static final int MAX_ROUNDS = 5000;

    /** Servers touched by searches of one radius. */
    record Reach(int radiusM, double mean, int p99) {}

    /**
     * {@code fullest} and {@code busiest} are for each core, against the mean; {@code copied} is against all stored
     * copies; {@code doubled} is the share of ground ranges that have two replicas on one machine.
     */
    record Row(String placement, List<Reach> servers, double fullest, double busiest, double copied, double doubled) {}

    record Result(int ranges, List<Row> rows, double roundMs) {}

    @Option(names = "--world", description = "GLOBAL has 600 cities, NATIONAL 30.")
    private Population.World world = Population.World.GLOBAL;

    @Option(names = "--items", description = "Items in the model.")
    private long items = 2_000_000_000;

    @Option(names = "--servers", description = "Servers, in three zones.")
    private int servers = 400;

    @Option(names = "--cores", split = ",", description = "Of the machines, in turn.")
    private List<Integer> cores = List.of(1);

    @Option(names = "--per-machine", split = ",", description = "The servers on each machine, in turn.")
    private List<Integer> perMachine = List.of(1);

    @Option(names = "--no-zones", description = "Start the servers without zones.")
    private boolean noZones;

    @Option(names = "--blind", description = "For comparison, tell the planner nothing of machines or cores.")
    private boolean blind;

    @Option(names = "--add", description = "The servers to add in the end, in percent.")
    private int addedPercent = 10;

    @Option(names = "--grow", description = "Let the data grow from one range, with no layout in advance.")
    private boolean grow;

    @Option(names = "--seed", description = "For the items and the searches.")
    private long seed = 1;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean json;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    private final Policy policy = new Settings(Map.of()).placement();
    /** One for each server, by node id less one. */
    private final List<Seat> seats = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        if (servers < 3 || servers > 5000 || items < 1_000_000 || items > 10_000_000_000L) {
            throw new ParameterException(
                    spec.commandLine(), "--servers must be 3 to 5,000, and --items 1 million to 10 billion");
        }
        if (addedPercent < 1 || addedPercent > 1000) {
            throw new ParameterException(spec.commandLine(), "--add must be 1 to 1,000");
        }
        if (Stream.concat(cores.stream(), perMachine.stream()).anyMatch(count -> count < 1 || count > 1024)) {
            throw new ParameterException(spec.commandLine(), "--cores and --per-machine must be 1 to 1,024");
        }
        Population population =
                new Population(world, (int) Math.max(100_000, items / policy.maxItems() * POINTS_PER_RANGE), seed);
        ModelCluster cluster = load(population);
        List<Row> rows = new ArrayList<>();
        rows.add(measure("scattered", Arrangement.scattered(cluster, seed), population, cluster.itemsCopied()));
        rows.add(measure("contiguous", Arrangement.contiguous(cluster), population, cluster.itemsCopied()));
        rows.add(measure("staggered", Arrangement.planned(cluster), population, 0));
        addServers(cluster, servers + Math.ceilDiv(servers * addedPercent, 100));
        long copied = cluster.itemsCopied();
        settle(cluster, "more servers");
        rows.add(measure(addedPercent + "% more servers", Arrangement.planned(cluster), population, copied));
        print(timed(cluster, rows));
        return 0;
    }

    private ModelCluster load(Population population) {
        ModelCluster cluster = new ModelCluster(policy, population.cells, zone(0));
        addServers(cluster, servers);
        SplittableRandom random = new SplittableRandom(seed);
        if (grow) {
            for (long held = policy.maxItems(); held < items; held += held / 4) {
                cluster.setItems(held);
                settle(cluster, held + " items");
            }
        } else {
            long[] sample = random.ints(Math.min(200_000, items / 2000), 0, population.cells.length)
                    .mapToLong(index -> population.cells[index])
                    .toArray();
            cluster.setForecast(new Forecast(sample, items, 0, policy));
            settle(cluster, "layout");
            cluster.setForecast(null);
        }
        cluster.setItems(items);
        long[] centres = LongStream.range(0, TRAFFIC_SAMPLE)
                .map(i -> population.search(0, random).cell())
                .sorted()
                .toArray();
        double allCores = seats.stream().mapToDouble(Seat::cores).sum();
        cluster.setTraffic(span -> RangeLoad.newBuilder()
                .setReadMicros(
                        (float) (READ_MICROS_PER_CORE * allCores * Forecast.count(centres, span) / centres.length))
                .build());
        settle(cluster, "traffic");
        // Long enough for the last small neighbours to merge, so that this is not charged to what comes next.
        LongStream.rangeClosed(0, policy.mergeMillis() / 1000).forEach(second -> cluster.round());
        settle(cluster, "merges");
        return cluster;
    }

    /** Fills new machines. They come in threes of a kind, one for each zone. */
    private void addServers(ModelCluster cluster, int total) {
        for (int machine = seats.isEmpty() ? 0 : seats.getLast().machine() + 1; seats.size() < total; machine++) {
            int count = Math.min(perMachine.get(machine / 3 % perMachine.size()), total - seats.size());
            int machineCores = cores.get(machine / 3 % cores.size());
            for (int i = 0; i < count; i++) {
                long id = seats.isEmpty() ? 1 : cluster.addServer(zone(machine));
                seats.add(new Seat(machine, (double) machineCores / count));
                if (!blind) {
                    cluster.install(id, machine + 1, machineCores);
                }
            }
        }
    }

    private String zone(int machine) {
        return noZones ? "" : "z" + machine % 3;
    }

    private void settle(ModelCluster cluster, String step) {
        int rounds = cluster.settle(MAX_ROUNDS);
        spec.commandLine().getErr().println(step + ": settled in " + rounds + " rounds");
    }

    private Row measure(String name, Arrangement arrangement, Population population, long copiedBefore) {
        ModelCluster cluster = arrangement.cluster();
        SplittableRandom random = new SplittableRandom(~seed);
        List<Reach> reaches = new ArrayList<>();
        for (int radius : RADII) {
            int[] counts =
                    IntStream.range(0, SEARCHES)
                            .mapToObj(i -> population.search(radius, random))
                            .toList()
                            .parallelStream()
                            .mapToInt(circle -> arrangement.servers(Arrangement.touched(cluster, circle)))
                            .sorted()
                            .toArray();
            reaches.add(new Reach(radius, Arrays.stream(counts).average().orElseThrow(), counts[SEARCHES * 99 / 100]));
        }
        return new Row(
                name,
                reaches,
                arrangement.peak(range -> (double) cluster.load(range).getItems(), seats),
                arrangement.peak(range -> cluster.load(range).getReadMicros(), seats),
                (cluster.itemsCopied() - copiedBefore) / (3.0 * items),
                arrangement.doubled(seats));
    }

    private static Result timed(ModelCluster cluster, List<Row> rows) {
        Supplier<Plan> round = cluster.nextRound();
        long start = System.nanoTime();
        var _ = round.get();
        return new Result(cluster.ranges(Span.ALL).size(), rows, (System.nanoTime() - start) / 1e6);
    }

    private void print(Result result) {
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            out.println(JsonMapper.builder()
                    .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .build()
                    .writeValueAsString(result));
            return;
        }
        out.println(
                "| Servers touched, mean / p99 | 200 m | 1 km | 5 km | 20 km | Fullest | Busiest | Copied | Two on a machine |");
        out.println("|---|---|---|---|---|---|---|---|---|");
        for (Row row : result.rows) {
            out.print("| " + row.placement);
            row.servers.forEach(reach -> out.printf(" | %.2f / %d", reach.mean, reach.p99));
            out.printf(
                    " | %.2f | %.2f | %.1f%% | %.1f%% |%n",
                    row.fullest, row.busiest, 100 * row.copied, 100 * row.doubled);
        }
        out.printf("%n%,d ranges. One round of planning takes %.0f ms.%n", result.ranges, result.roundMs);
    }
}
