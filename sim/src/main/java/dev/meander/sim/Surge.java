package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import com.google.common.collect.Lists;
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
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import dev.meander.wire.RangeDescriptor;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * A crowd ramps into one cell of a cluster whose servers are slow and already busy. It shows, second by second, how
 * fast the cell spreads and who suffers meanwhile. Then one of its servers loses power, then the control range's
 * leader, and last a zone is cut off. This is a model of cost and timing: answers are not checked here.
 */
final class Surge {
    private static final int ITEMS_PER_SERVER = 6000;
    private static final int QUERIES_PER_SERVER = 750;
    private static final int WRITES_PER_SERVER = 200;

    private static final int CALM_SECONDS = 3;
    // Seconds after the crowd has reached its height.
    private static final int POWER_LOSS = 4;
    private static final int CONTROL_LOSS = 10;
    private static final int ZONE_CUT = 16;
    private static final int END = 24;

    private static final byte[] VALUE = new byte[130];

    /** One sort of call. Each counts in the second in which it ends. */
    private final class Flow {
        final Histogram micros = new Histogram(2);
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
                        failed += error == null ? 0 : 1;
                    });
                });
            }
        }

        String report() {
            String text = "%8d %7d".formatted(micros.getValueAtPercentile(99) / 1000, failed);
            failedInAll += failed;
            failed = 0;
            micros.reset();
            return text;
        }
    }

    private final World world;
    private final SimCluster cluster;
    private final List<Point> places;
    private final Town stadium;
    private final Circle cellCircle;
    private String lostZone = "";

    private Surge(long seed, int servers) {
        world = new World(seed, null);
        // A range is full with 4,000 bikes, or with the whole crowd, which has no values: about the real proportions.
        Settings settings = new Settings(Map.of(Setting.RANGE_MAX_BYTES.key, "550000"));
        cluster = new SimCluster(world, new SimNetwork(world, 4 << 20), settings, 3);
        List<Town> towns = Stream.generate(() -> new Town(world, Town.onEarth(world), 3000, 0))
                .limit(servers)
                .toList();
        places = Stream.generate(() -> world.pick(towns).place())
                .limit((long) servers * ITEMS_PER_SERVER)
                .toList();
        Point centre = towns.getFirst().whole().centre();
        stadium = new Town(world, centre, 500, 0);
        cellCircle = new Circle(centre.lat(), centre.lon(), 250);
    }

    /** The surge rises to so many writes and queries a second, in so many seconds. */
    static void run(long seed, int servers, int writes, int queries, int rampSeconds, PrintStream out) {
        Surge surge = new Surge(seed, servers);
        surge.prepare(servers);
        surge.play(writes, queries, rampSeconds, out);
    }

    private void prepare(int servers) {
        cluster.startServers(servers);
        for (int i = 0; i < servers; i += 4) {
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
        cluster.machines.forEach(machine -> machine.computer.processor.setPrices(130 * MICROS, 8));
    }

    private void play(int writes, int queries, int rampSeconds, PrintStream out) {
        int servers = cluster.machines.size();
        Flow calmQueries = new Flow(client -> client.client.search(search(world.pick(places))));
        Flow calmWrites =
                new Flow(client -> client.client.write(bikeMove(world.random().nextInt(places.size()))));
        Flow crowdQueries = new Flow(client -> client.client.search(search(stadium.place())));
        Flow crowdWrites = new Flow(client -> client.client.write(
                put("fans", world.random().nextInt(1 + writes * 5 / 2), stadium.place(), new byte[0])));
        List<Flow> flows = List.of(calmQueries, calmWrites, crowdQueries, crowdWrites);
        out.println("For queries and writes elsewhere, then at the stadium: p99 in ms, and failures.");
        out.println("second  crowd/s" + "     p99  failed".repeat(flows.size())
                + "  ranges moves elections  servers leaders  busy: mean max full");
        for (int second = -CALM_SECONDS; second < rampSeconds + END; second++) {
            strike(second - rampSeconds, out);
            double strength = Math.clamp((second + 0.5) / rampSeconds, 0, 1);
            calmQueries.offerForOneSecond(servers * QUERIES_PER_SERVER);
            calmWrites.offerForOneSecond(servers * WRITES_PER_SERVER);
            crowdQueries.offerForOneSecond(strength * queries);
            crowdWrites.offerForOneSecond(strength * writes);
            out.printf("%6d %8.0f", second, strength * writes);
            String state = runOneSecond();
            flows.forEach(flow -> out.print(flow.report()));
            out.println(state);
        }
        out.println(
                "failed in all: " + flows.stream().map(flow -> flow.failedInAll).toList());
    }

    /** The servers that fail are in the zone that is cut off in the end, so every range keeps a majority. */
    private void strike(int second, PrintStream out) {
        if (second == POWER_LOSS) {
            String zone = controlLeader().zone();
            List<RangeDescriptor> cell = cell();
            cluster.running().stream()
                    .filter(machine ->
                            machine.zone().equals(zone) && !machine.host().leadsControl())
                    .filter(machine -> leadsAny(machine, cell))
                    .findFirst()
                    .ifPresent(machine -> powerOff(machine, "a leader at the stadium", out));
        } else if (second == CONTROL_LOSS) {
            powerOff(controlLeader(), "the control range's leader", out);
        } else if (second == ZONE_CUT) {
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

    private void powerOff(Machine machine, String role, PrintStream out) {
        lostZone = machine.zone();
        machine.stop(true);
        out.println(machine + " in zone " + lostZone + ", " + role + ", loses power");
    }

    private List<RangeDescriptor> cell() {
        return cluster.ranges(Span.GROUND).stream()
                .filter(range -> cellCircle.meets(Wire.span(range)))
                .toList();
    }

    private String runOneSecond() {
        IntFunction<Long> spent =
                index -> cluster.machines.get(index).computer.processor.spentNanos();
        List<Long> before =
                IntStream.range(0, cluster.machines.size()).mapToObj(spent).toList();
        long moves = -cluster.total("replica_moves");
        long elections = -cluster.total("elections_won");
        world.runFor(SECONDS);
        List<Long> busy = new ArrayList<>();
        for (int i = 0; i < before.size(); i++) {
            busy.add(100 * (spent.apply(i) - before.get(i)) / SECONDS);
        }
        List<RangeDescriptor> cell = cell();
        return "  %6d %5d %9d  %7d %7d  %10.0f %3d %4d"
                .formatted(
                        cell.size(),
                        moves + cluster.total("replica_moves"),
                        elections + cluster.total("elections_won"),
                        cell.stream()
                                .flatMap(range -> cluster.holders(range).stream())
                                .distinct()
                                .count(),
                        cluster.machines.stream()
                                .filter(machine -> leadsAny(machine, cell))
                                .count(),
                        busy.stream().mapToLong(Long::longValue).average().orElse(0),
                        busy.stream().mapToLong(Long::longValue).max().orElse(0),
                        busy.stream().filter(percent -> percent >= 98).count());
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
