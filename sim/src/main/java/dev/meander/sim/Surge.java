package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Longs;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Circle;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.Processor;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import dev.meander.wire.RangeDescriptor;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * A crowd ramps into one cell of a busy cluster whose packets are dear. It shows, second by second, how the cell
 * spreads and who suffers meanwhile. A server has one core for its loop, one for searches, and one for the tunnel that
 * carries its packets. This is a model of cost and timing: answers are not checked here.
 */
final class Surge {
    private static final int ITEMS_PER_SERVER = 15_000;
    private static final int QUERIES_PER_SERVER = 750;
    private static final int WRITES_PER_SERVER = 200;
    private static final int CALM_SECONDS = 3;
    // Seconds after the crowd has reached its height.
    private static final int POWER_LOSS = 4;
    private static final int CONTROL_LOSS = 10;
    private static final int LEAVING = 10;
    private static final int ZONE_CUT = 16;
    private static final int END = 24;
    /** Long enough for a repair, or for merges. */
    private static final int LATE_END = 60;

    /** With {@code light}, one in so many of the calm calls is made. The rest take these shares of a loop and a tunnel. */
    private static final int LIGHTNESS = 10;

    private static final double UNMADE_LOOP = 0.21;
    private static final double UNMADE_TUNNEL = 0.43;

    /** As many as 400 servers have. Each then searches the crowd too seldom to know how its servers are doing. */
    private static final int MANY_CLIENTS = 200;

    private static final double WALK_DEGREES_PER_SECOND = 1e-4;
    private static final byte[] VALUE = new byte[130];

    /** It rises to so many writes and queries a second, in so many seconds. */
    record Crowd(int writes, int queries, int rampSeconds) {}

    /**
     * @param lastMove in seconds after the crowd reached its height
     * @param asked the 99th percentile of the servers that a search of a kilometre asked at the stadium
     * @param slowdown that of the time of the searches there, against that in calm
     */
    record Outcome(long failed, int lastMove, long asked, double slowdown) {}

    /** One sort of call. Each counts in the second in which it ends. */
    private final class Flow {
        final Histogram micros = new Histogram(2);
        final Histogram calmMicros = new Histogram(2);
        final Histogram surgeMicros = new Histogram(2);
        final Function<SimClient, CompletableFuture<?>> call;
        long failed;
        long failedInAll;

        Flow(Function<SimClient, CompletableFuture<?>> call) {
            this.call = call;
        }

        void offerForOneSecond(double count) {
            for (int i = 0; i < count; i++) {
                SimClient client = world.pick(cluster.clients);
                long due = world.now() + world.random().nextLong(SECONDS);
                client.loop.at(due, () -> {
                    var _ = call.apply(client).whenComplete((_, error) -> {
                        micros.recordValue((world.now() - due) / MICROS);
                        if (error != null) {
                            failed++;
                            reasons.add(String.valueOf(error.getMessage()).replaceAll("\\d+", "N"));
                        }
                    });
                });
            }
        }

        String report() {
            String text = "%8d %7d".formatted(micros.getValueAtPercentile(99) / 1000, failed);
            failedInAll += failed;
            failed = 0;
            // In the first second, links are being opened.
            if (second > -CALM_SECONDS) {
                (second < 0 ? calmMicros : surgeMicros).add(micros);
            }
            micros.reset();
            return text;
        }

        String summary() {
            return "%.1f to %.1f"
                    .formatted(calmMicros.getValueAtPercentile(99) / 1e3, surgeMicros.getValueAtPercentile(99) / 1e3);
        }
    }

    private final World world;
    private final SimCluster cluster;
    private final int servers;
    /** Multiplies the prices, and divides the calm load and the items, so that a run is that much quicker. */
    private final int slowness;

    private final int lightness;
    private final Crowd crowd;
    private final List<String> twists;
    private final PrintStream out;
    private final List<Point> places;
    private final Multiset<String> reasons = TreeMultiset.create();
    /** By the searches of a kilometre at the stadium, with their witnesses. */
    private final Histogram asked = new Histogram(2);

    private List<Town> stadiums;
    private int second = -CALM_SECONDS;
    private int lastMove;
    private String lostZone = "";
    private int fullestTunnel;

    Surge(long seed, int servers, Crowd crowd, List<String> twists, PrintStream out) {
        this.servers = servers;
        this.crowd = crowd;
        this.twists = twists;
        this.out = out;
        slowness = twists.contains("slow") ? 5 : 1;
        lightness = twists.contains("light") ? LIGHTNESS : 1;
        world = new World(seed, null);
        // A range is full with 4,000 bikes, or with the whole crowd, which has no values: about the real proportions.
        // A real crowd's rows are four times as large, and are copied four times as fast.
        Settings settings = new Settings(Map.of(
                Setting.RANGE_MAX_BYTES.key,
                "550000",
                Setting.SNAPSHOT_MB_PER_S.key,
                Integer.toString(16 / slowness),
                Setting.THREADS.key,
                twists.contains("one-core") ? "1" : "3"));
        cluster = new SimCluster(world, new SimNetwork(world, 4 << 20), settings, 3);
        List<Town> towns = Stream.generate(() -> new Town(world, Town.onEarth(world), 6000, 0))
                .limit(servers)
                .toList();
        places = Stream.generate(() -> world.pick(towns).place())
                .limit((long) servers * ITEMS_PER_SERVER / Math.max(slowness, lightness / 2))
                .toList();
        stadiums = towns.stream()
                .limit(twists.contains("three") ? 3 : 1)
                .map(town -> stadiumNorthOf(town, 0))
                .toList();
    }

    private Town stadiumNorthOf(Town town, double degrees) {
        Point centre = town.whole().centre();
        return new Town(world, new Point(centre.lat() + degrees, centre.lon()), 500, 0);
    }

    Outcome run() {
        prepare();
        Flow calmQueries = new Flow(client -> client.client.search(search(world.pick(places))));
        Flow calmWrites =
                new Flow(client -> client.client.write(bikeMove(world.random().nextInt(places.size()))));
        Flow crowdQueries = new Flow(this::searchInCrowd);
        Flow crowdWrites = new Flow(client -> client.client.write(fanMove()));
        List<Flow> flows = List.of(calmQueries, calmWrites, crowdQueries, crowdWrites);
        out.println("For queries and writes elsewhere, then at the stadium: p99 in ms, and failures.");
        out.println("second  crowd/s" + "     p99  failed".repeat(flows.size())
                + "  ranges moves elections  servers leaders  loop: mean max  tunnel: mean max");
        long movesBefore = moves();
        int end = Stream.of("walk", "leave", "death").anyMatch(twists::contains) ? LATE_END : END;
        for (; sinceHeight() < end; second++) {
            strike();
            if (twists.contains("walk")) {
                stadiums = stadiums.stream()
                        .map(stadium -> stadiumNorthOf(stadium, WALK_DEGREES_PER_SECOND))
                        .toList();
            }
            boolean left = twists.contains("leave") && sinceHeight() >= LEAVING;
            double strength = left ? 0 : Math.clamp((second + 0.5) / crowd.rampSeconds, 0, 1);
            calmQueries.offerForOneSecond((double) servers * QUERIES_PER_SERVER / slowness / lightness);
            calmWrites.offerForOneSecond((double) servers * WRITES_PER_SERVER / slowness / lightness);
            crowdQueries.offerForOneSecond(strength * crowd.queries);
            crowdWrites.offerForOneSecond(strength * crowd.writes);
            out.printf("%6d %8.0f", second, strength * crowd.writes);
            String state = runOneSecond();
            flows.forEach(flow -> out.print(flow.report()));
            out.println(state);
        }
        reasons.forEachEntry((reason, count) -> out.println(count + " times: " + reason));
        out.printf(
                "failed %s; p99 from calm to surge %s; servers asked for 1 km, p99: %d; %d moves, the last %d s after the height%n",
                flows.stream().map(flow -> flow.failedInAll).toList(),
                flows.stream().map(Flow::summary).toList(),
                asked.getValueAtPercentile(99),
                moves() - movesBefore,
                lastMove);
        return new Outcome(
                reasons.size(),
                lastMove,
                asked.getValueAtPercentile(99),
                (double) crowdQueries.surgeMicros.getValueAtPercentile(99)
                        / calmQueries.calmMicros.getValueAtPercentile(99));
    }

    private int sinceHeight() {
        return second - crowd.rampSeconds;
    }

    private void prepare() {
        boolean oneCore = twists.contains("one-core");
        cluster.equip(machine -> {
            machine.computer.hasQueryThread = !oneCore;
            machine.computer.small = twists.contains("half-core") || twists.contains("two-cores");
        });
        cluster.startServers(servers);
        for (int i = 0; i < (twists.contains("sparse") ? MANY_CLIENTS : Math.ceilDiv(servers, 2)); i++) {
            cluster.addClient(options -> options);
        }
        world.runFor(20 * SECONDS);
        SimClient first = cluster.clients.getFirst();
        List<Write> items =
                IntStream.range(0, places.size()).mapToObj(this::bikeMove).toList();
        await(first.client.layOut(items, items.size(), (long) items.size() * VALUE.length));
        do {
            world.runFor(SECONDS);
        } while (!await(first.client.isLaidOut()));
        Lists.partition(items, 10_000).forEach(batch -> await(first.client.batch(batch)));
        world.runFor(35 * SECONDS);
        cluster.network.setWeather(new SimNetwork.Weather(MILLIS, 0, 0));
        for (Machine machine : cluster.machines) {
            Computer computer = machine.computer;
            computer.processor.setPrices((oneCore ? 130 : 50) * MICROS * slowness, oneCore ? 8 : 2);
            computer.processor.setLogPrice(oneCore ? 0 : 80L * slowness);
            if (twists.contains("half-core")) {
                // As on a machine of two cores, which the collector, the disk and the tunnel use too.
                var _ = computer.processor.starve(2);
            }
            computer.queryProcessor.setPrices(50 * MICROS * slowness, 2);
            computer.tunnel.setPrices(oneCore ? 0 : 65 * MICROS * slowness, oneCore ? 0 : 6);
        }
        if (twists.contains("two-cores")) {
            shareCores();
        }
        if (lightness > 1) {
            chargeUnmadeCalls();
        }
    }

    /** The crowd begins on the servers from which the hosts take most. */
    private void shareCores() {
        var first = cluster.holders(cell().getFirst());
        for (Machine machine : cluster.machines) {
            machine.computer.processor.setLogPrice(130L * slowness);
            new SharedCores(world, machine.computer, first.contains(machine) ? 0.35 : 0.08).share();
        }
    }

    private void chargeUnmadeCalls() {
        for (Machine machine : cluster.machines) {
            machine.computer.processor.spend((long) (UNMADE_LOOP * MILLIS));
            machine.computer.tunnel.spend((long) (UNMADE_TUNNEL * MILLIS));
        }
        world.after(MILLIS, this::chargeUnmadeCalls);
    }

    /** The servers that fail are in the zone that is cut off in the end, so every range keeps a majority. */
    private void strike() {
        boolean faults = twists.contains("faults");
        if ((faults || twists.contains("death")) && sinceHeight() == POWER_LOSS) {
            String zone = controlLeader().zone();
            List<RangeDescriptor> cell = cell();
            cluster.running().stream()
                    .filter(machine ->
                            machine.zone().equals(zone) && !machine.host().leadsControl())
                    .filter(machine -> leadsAny(machine, cell))
                    .findFirst()
                    .ifPresent(machine -> powerOff(machine, "a leader at the stadium"));
        } else if (faults && sinceHeight() == CONTROL_LOSS) {
            powerOff(controlLeader(), "the control range's leader");
        } else if (faults && sinceHeight() == ZONE_CUT) {
            List<Computer> zone = cluster.machines.stream()
                    .filter(machine -> machine.zone().equals(lostZone))
                    .map(machine -> machine.computer)
                    .toList();
            List<Computer> rest = new ArrayList<>(cluster.computers());
            rest.removeAll(zone);
            cluster.network.separate(zone, rest);
            out.println("zone " + lostZone + " is cut off");
        }
    }

    private Machine controlLeader() {
        return cluster.running().stream()
                .filter(machine -> machine.host().leadsControl())
                .findFirst()
                .orElseThrow();
    }

    private void powerOff(Machine machine, String role) {
        lostZone = machine.zone();
        machine.stop(true);
        out.println(machine + " in zone " + lostZone + ", " + role + ", loses power");
    }

    private List<RangeDescriptor> cell() {
        List<Circle> circles = stadiums.stream()
                .map(stadium -> stadium.whole().centre())
                .map(centre -> new Circle(centre.lat(), centre.lon(), 250))
                .toList();
        return cluster.ranges(Span.GROUND).stream()
                .filter(range -> circles.stream().anyMatch(circle -> circle.meets(Wire.span(range))))
                .toList();
    }

    private long holders(List<RangeDescriptor> ranges) {
        return ranges.stream()
                .flatMap(range -> cluster.holders(range).stream())
                .distinct()
                .count();
    }

    private long moves() {
        return cluster.total("replica_moves") + world.counts().getOrDefault("replica_moves", 0L);
    }

    private String runOneSecond() {
        Supplier<String> loops = meter(computer -> computer.processor);
        Supplier<String> tunnels = meter(computer -> computer.tunnel);
        long moves = moves();
        long elections = cluster.total("elections_won");
        Supplier<String> messages = twists.contains("messages") ? countMessages() : () -> "";
        world.runFor(SECONDS);
        lastMove = moves() > moves ? sinceHeight() + 1 : lastMove;
        List<RangeDescriptor> cell = cell();
        return "  %6d %5d %9d  %7d %7d  %14s  %16s%s"
                .formatted(
                        cell.size(),
                        moves() - moves,
                        cluster.total("elections_won") - elections,
                        holders(cell),
                        cluster.machines.stream()
                                .filter(machine -> leadsAny(machine, cell))
                                .count(),
                        loops.get(),
                        tunnels.get(),
                        messages.get());
    }

    /** A second later, it gives the messages and their kB, by kind, in the tunnel that was fullest in the second before. */
    private Supplier<String> countMessages() {
        List<Computer> computers = Lists.transform(cluster.machines, machine -> machine.computer);
        MessageCounts counts = new MessageCounts(cluster, computers.get(fullestTunnel));
        Supplier<long[]> busy = percentages(computer -> computer.tunnel);
        return () -> {
            long[] percentages = busy.get();
            fullestTunnel = Longs.indexOf(percentages, Longs.max(percentages));
            return "  "
                    + Maps.transformValues(counts.finish(), sizes -> sizes.getCount() + "/" + sizes.getSum() / 1000);
        };
    }

    /** A second later, it gives the percentage for which that core of the mean and of the busiest server has worked. */
    private Supplier<String> meter(Function<Computer, Processor> core) {
        Supplier<long[]> percentages = percentages(core);
        return () -> {
            LongSummaryStatistics busy = Arrays.stream(percentages.get()).summaryStatistics();
            return "%.0f %3d".formatted(busy.getAverage(), busy.getMax());
        };
    }

    private Supplier<long[]> percentages(Function<Computer, Processor> core) {
        List<Processor> cores = Lists.transform(cluster.machines, machine -> core.apply(machine.computer));
        long[] before = cores.stream().mapToLong(Processor::spentNanos).toArray();
        return () -> IntStream.range(0, before.length)
                .mapToLong(i -> 100 * (cores.get(i).spentNanos() - before[i]) / SECONDS)
                .toArray();
    }

    private static boolean leadsAny(Machine machine, List<RangeDescriptor> ranges) {
        return machine.ranges().stream()
                .anyMatch(
                        local -> local.leading() && ranges.contains(local.hint().getRange()));
    }

    /** Three in four want the nearest few; the rest want a circle, which at the stadium meets most of its pieces. */
    private Search search(Point centre) {
        Search search = world.chance(0.75)
                ? Search.circle(centre.lat(), centre.lon(), 5000).nearest(10)
                : Search.circle(centre.lat(), centre.lon(), world.random().nextDouble(100, 400));
        return search.layers(List.of("bikes"));
    }

    private CompletableFuture<?> searchInCrowd(SimClient client) {
        Point centre = world.pick(stadiums).place();
        return world.chance(0.05)
                ? client.client
                        .search(Search.circle(centre.lat(), centre.lon(), 1000).layers(List.of("bikes")))
                        .thenAccept(answer -> asked.recordValue(answer.serversContacted()))
                : client.client.search(search(centre));
    }

    /** A fan keeps to one stadium. */
    private Write fanMove() {
        int fan = world.random().nextInt(1 + crowd.writes * 5 / 2);
        Town stadium = stadiums.get(fan % stadiums.size());
        Point seat = twists.contains("even")
                ? places.get(fan % places.size())
                : twists.contains("point") ? stadium.whole().centre() : stadium.place();
        return put("fans", fan, seat, new byte[0]);
    }

    private Write bikeMove(int bike) {
        Point place = places.get(bike);
        return put("bikes", bike, new Point(place.lat() * (1 - world.random().nextDouble(1e-5)), place.lon()), VALUE);
    }

    private static Write put(String layer, int number, Point place, byte[] value) {
        return Write.put(layer, "i" + number, place.lat(), place.lon(), value);
    }

    private <T> T await(CompletableFuture<T> call) {
        cluster.await("a call of the import", 120, call::isDone);
        return call.join();
    }
}
