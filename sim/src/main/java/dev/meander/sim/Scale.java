package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;

import com.google.common.collect.Lists;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.placement.Forecast;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.BarrierCommands;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.StatusRequest;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a large cluster through its worst moments, and measures what each costs a server. */
final class Scale {
    /** Of each kind, a second. Far below the peak, which one thread cannot simulate for long. */
    private static final int CALLS_PER_SERVER = 2;

    /** Each client holds the whole map, so only so many fit in one JVM at a time. */
    private static final int CLIENTS_AT_A_TIME = 100;

    private static final int CITIES = 30;
    private static final int SAMPLE = 200_000;
    private static final int STANDS_FOR = 2000;
    private static final long FULL_READ_NANOS = 400 * World.MILLIS;

    /** At a slowness of 1. Only the control range's servers are timed, so for the others these stand for all work. */
    private static final long MESSAGE_NANOS = 40 * World.MICROS;

    private static final long BYTE_NANOS = 15;

    private final World world = new World(1, null);
    private final SimCluster cluster;
    private final PrintStream out;
    private final List<Meter.Reading> readings = new ArrayList<>();
    private final List<Town> towns;
    private final int slowness;
    private @Nullable SteadyLoad load;

    private Scale(int servers, Map<String, String> settings, int slowness, PrintStream out) {
        this.cluster = new SimCluster(world, new SimNetwork(world, 4 << 20), new Settings(settings), 3);
        this.slowness = slowness;
        this.out = out;
        this.towns = Stream.generate(() -> new Town(world, Town.onEarth(world), 10_000, 0))
                .limit(servers)
                .toList();
    }

    static List<Meter.Reading> run(int servers, int ranges, int clients, PrintStream out) {
        Scale scale = new Scale(servers, PresetRanges.SETTINGS, 0, out);
        scale.play(servers, ranges, clients);
        return scale.readings;
    }

    /** The items are only announced. */
    static List<Meter.Reading> layOut(int servers, long items, int slowness, PrintStream out) {
        Scale scale = new Scale(servers, Map.of(), slowness, out);
        SimClient client = scale.join(servers);
        scale.layOut(client, scale.inCities((int) Math.min(SAMPLE, items)), items);
        scale.loseControlLeader(client);
        return scale.readings;
    }

    /** Each item stands for many, in ranges that are smaller by as much and as slow to read as full ones. */
    static List<Meter.Reading> grow(int servers, int more, long items, int slowness, PrintStream out) {
        long maxItems = new Settings(Map.of()).get(Setting.RANGE_MAX_ITEMS) / STANDS_FOR;
        Scale scale = new Scale(servers, Map.of(Setting.RANGE_MAX_ITEMS.key, Long.toString(maxItems)), slowness, out);
        scale.grow(scale.join(servers), more, scale.inCities((int) (items / STANDS_FOR)));
        return scale.readings;
    }

    private SimClient join(int servers) {
        out.println(Meter.Reading.HEADING);
        start(servers);
        SimClient client = cluster.addClient(options -> options);
        phase("all join", () -> status(client).getSettled() && cluster.fullyReplicated());
        return client;
    }

    private void start(int servers) {
        cluster.startServers(servers);
        if (slowness > 0) {
            cluster.network.setWeather(new SimNetwork.Weather(3 * World.MILLIS / 2, 0, 0));
            for (Machine machine : cluster.machines) {
                machine.computer.processor.setPrices(slowness * MESSAGE_NANOS, slowness * BYTE_NANOS);
                machine.computer.processor.setSlowness(slowness);
            }
        }
    }

    private List<Town> cities() {
        return towns.subList(0, Math.min(CITIES, towns.size()));
    }

    private List<Point> inCities(int count) {
        List<Town> cities = cities();
        return Stream.generate(() -> world.pick(cities).place()).limit(count).toList();
    }

    private void grow(SimClient client, int more, List<Point> places) {
        layOut(client, places, places.size());
        save(
                client,
                IntStream.range(0, places.size())
                        .mapToObj(i -> Edit.put(new Name("shops", "s" + i), places.get(i)))
                        .toList());
        phase("after the import", 10);
        long movesBefore = status(client).getMoves();
        start(more);
        cluster.machines.forEach(machine -> machine.drive.readNanos = FULL_READ_NANOS);
        phase(more + " more join", () -> {
            for (int i = 0; i < 100; i++) {
                int item = world.random().nextInt(places.size());
                client.write(List.of(Edit.put(new Name("shops", "s" + item), places.get(item))), outcomes -> {});
            }
            ClusterStatus status = status(client);
            return status.getNodesCount() == cluster.machines.size() && status.getSettled();
        });
        describe(client, places, movesBefore);
        query(client, cities());
        out.printf("the answers held all %d items that they owed%n", cluster.history.check());
    }

    private void holdBarrier() {
        BarrierCommands script = new BarrierCommands(cluster);
        Meter meter = new Meter(cluster);
        long id = script.begin(300);
        report(meter.finish("snapshot begin"));
        phase("in the barrier", 10);
        meter = new Meter(cluster);
        script.end(id);
        report(meter.finish("snapshot end"));
        phase("after the barrier", 10);
    }

    /** Until its successor has heard from all the others. */
    private void loseControlLeader(SimClient client) {
        cluster.running().stream()
                .filter(machine -> machine.host().leadsControl())
                .forEach(machine -> machine.stop(true));
        phase(
                "control leader dies",
                () -> status(client).getNodesList().stream()
                                .filter(node -> node.getState().equals("up"))
                                .count()
                        == cluster.running().size());
    }

    private void save(SimClient client, List<Edit> items) {
        Meter meter = new Meter(cluster);
        for (List<Edit> batch : Lists.partition(items, 20_000)) {
            Lists.partition(batch, 1000).forEach(part -> client.write(part, outcomes -> {}));
            cluster.await("the import", 600, () -> client.running() == 0);
        }
        report(meter.finish("import"));
    }

    private void layOut(SimClient client, List<Point> places, long items) {
        List<Write> sample = places.stream()
                .map(place -> Write.put("shops", "s", place.lat(), place.lon(), new byte[0]))
                .toList();
        long movesBefore = status(client).getMoves();
        CompletableFuture<Boolean> taken = client.client.layOut(sample, items, 0);
        phase("layout", () -> answer(taken) || answer(client.client.isLaidOut()));
        describe(client, places, movesBefore);
    }

    private void describe(SimClient client, List<Point> places, long movesBefore) {

        long[] cells = places.stream().mapToLong(Point::cell).sorted().toArray();
        Map<Long, Integer> held = new HashMap<>();
        for (RangeDescriptor range : cluster.ranges(Span.GROUND)) {
            int count = Forecast.count(cells, Wire.span(range));
            range.getMembers().getVotersList().forEach(voter -> held.merge(Ids.nodeOf(voter), count, Integer::sum));
        }
        ClusterStatus status = status(client);
        out.printf(
                "%s after %d moves; %d servers hold ground, the fullest %.2f times the mean%n",
                status.getSettled() ? "settled" : "not settled",
                status.getMoves() - movesBefore,
                held.size(),
                (double) Collections.max(held.values()) * cluster.machines.size() / SimCluster.REPLICAS / cells.length);
    }

    private boolean answer(CompletableFuture<Boolean> call) {
        cluster.await("the control range", 60, call::isDone);
        return call.exceptionally(error -> false).join();
    }

    private void play(int servers, int ranges, int clients) {
        SimClient client = join(servers);
        List<Edit> items = PresetRanges.restartWith(cluster, ranges, towns);
        phase("all restart", () -> status(client).getServing());
        phase("after the restart", 10);
        save(client, items);
        phase("after the import", 10);
        query(client, towns);

        Meter meter = new Meter(cluster);
        for (int started = 0; started < clients; started += CLIENTS_AT_A_TIME) {
            startClients(Math.min(CLIENTS_AT_A_TIME, clients - started));
        }
        report(meter.finish(clients + " clients start"));

        SteadyLoad steady = new SteadyLoad(world, client, items);
        load = steady;
        steady.run(CALLS_PER_SERVER * servers, CALLS_PER_SERVER * servers);
        phase("under load", 10);
        loseServers(client);
        steady.run(0, 0);
        out.printf(
                "%d writes saved; the answers held all %d items that they owed%n",
                world.counts().get("write.saved"), cluster.history.check());
        holdBarrier();
    }

    private void loseServers(SimClient client) {
        Machine one = cluster.holders(cluster.rangeOf(Key.FIRST)).getLast();
        one.stop(true);
        phase("one loses power", 4);
        one.start();
        phase("it catches up", () -> one.host().hasCaughtUp());

        List<Machine> zone = cluster.machines.stream()
                .filter(machine ->
                        machine.zone().equals(cluster.machines.getFirst().zone()))
                .toList();
        zone.forEach(machine -> machine.stop(true));
        world.forgetTheDead();
        phase("a zone loses power", 20);
        query(client, towns);
        zone.forEach(Machine::start);
        phase(
                "it catches up",
                () -> zone.stream().allMatch(machine -> machine.host().hasCaughtUp()));
        phase("after its return", 10);

        cluster.machines.forEach(machine -> machine.drive.readNanos = FULL_READ_NANOS);
        one.stop(true);
        phase("one is replaced", cluster::fullyReplicated);
    }

    private void startClients(int count) {
        List<SimClient> wave = Stream.generate(() -> cluster.addClient(options -> options))
                .limit(count)
                .toList();
        List<CompletableFuture<Void>> ready =
                wave.stream().map(client -> client.client.ready()).toList();
        cluster.await("clients to get the map", 60, () -> ready.stream().allMatch(CompletableFuture::isDone));
        ready.forEach(CompletableFuture::join);
        wave.forEach(client -> cluster.network.kill(client.loop, false));
        cluster.clients.removeAll(wave);
        world.forgetTheDead();
    }

    private void query(SimClient client, List<Town> among) {
        for (int i = 0; i < 20; i++) {
            SimClient.Result result =
                    client.readNow(Question.search(world.pick(among).whole()));
            if (result.error() != null) {
                throw new Violation("liveness", result.error().toString());
            }
        }
    }

    /** Empty if the request failed. */
    private ClusterStatus status(SimClient client) {
        CompletableFuture<ControlReply> reply = client.client.control(ControlRequest.newBuilder()
                .setStatus(StatusRequest.newBuilder().setWithoutRanges(true))
                .build());
        cluster.await("the control range", 60, reply::isDone);
        return reply.exceptionally(error -> ControlReply.getDefaultInstance())
                .join()
                .getStatus();
    }

    private void phase(String name, long seconds) {
        long end = world.now() + seconds * SECONDS;
        phase(name, () -> world.now() >= end);
    }

    private void phase(String name, BooleanSupplier over) {
        Meter meter = new Meter(cluster);
        long deadline = world.now() + 600 * SECONDS;
        do {
            world.runFor(2 * SECONDS);
            if (world.now() > deadline) {
                throw new Violation("liveness", name + " did not end" + cluster.describe());
            }
        } while (!over.getAsBoolean());
        report(meter.finish(name));
    }

    private void report(Meter.Reading reading) {
        readings.add(reading);
        out.println(reading);
        List<Throwable> failures = load == null ? List.of() : load.takeFailures();
        if (!failures.isEmpty()) {
            out.printf(
                    "    %d calls FAILED, the first with: %s%n",
                    failures.size(), failures.getFirst().getMessage());
        }
    }
}
