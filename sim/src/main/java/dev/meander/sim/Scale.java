package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.LayoutRequest;
import dev.meander.wire.StatusRequest;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes a large cluster through its worst moments, and measures what each costs a server. */
final class Scale {
    private static final int RANGE_MAX_ITEMS = 8;
    private static final int ITEMS_PER_RANGE = 4;
    /** Each client holds the whole map, so only so many fit in one JVM at a time. */
    private static final int CLIENTS_AT_A_TIME = 100;

    private final World world = new World(1, null);
    private final SimCluster cluster;
    private final PrintStream out;
    private final List<Meter.Reading> readings = new ArrayList<>();
    private final List<Town> towns;

    private Scale(int servers, PrintStream out) {
        Settings settings = new Settings(Map.of(Setting.RANGE_MAX_ITEMS.key, Integer.toString(RANGE_MAX_ITEMS)));
        this.cluster = new SimCluster(world, new SimNetwork(world, 4 << 20), settings, 3);
        this.out = out;
        this.towns = Stream.generate(() -> new Town(world, Town.onEarth(world), 10_000, 0))
                .limit(servers)
                .toList();
    }

    static List<Meter.Reading> run(int servers, int ranges, int clients, PrintStream out) {
        Scale scale = new Scale(servers, out);
        scale.play(servers, ranges, clients);
        return scale.readings;
    }

    private void play(int servers, int ranges, int clients) {
        out.println(Meter.Reading.HEADING);
        cluster.startServers(servers);
        SimClient client = cluster.addClient(options -> options);
        phase("all join", () -> settled(client) && cluster.fullyReplicated());

        List<Edit> items = IntStream.range(0, ranges * ITEMS_PER_RANGE)
                .mapToObj(i ->
                        Edit.put(new Name("shops", "s" + i), world.pick(towns).place()))
                .toList();
        layOut(client, items);
        phase("layout", () -> settled(client));
        Lists.partition(items, 1000).forEach(batch -> client.write(batch, outcomes -> {}));
        phase("import", () -> client.running() == 0 && settled(client));
        long end = world.now() + 10 * SECONDS;
        phase("idle", () -> world.now() >= end);

        Meter meter = new Meter(cluster);
        for (int started = 0; started < clients; started += CLIENTS_AT_A_TIME) {
            startClients(Math.min(CLIENTS_AT_A_TIME, clients - started));
        }
        report(meter.finish(clients + " clients start"));

        cluster.machines.forEach(machine -> machine.stop(true));
        world.forgetTheDead();
        cluster.machines.forEach(Machine::start);
        phase("all restart", () -> settled(client) && cluster.fullyReplicated());
        query(client);

        List<Machine> zone = cluster.machines.stream()
                .filter(machine ->
                        machine.zone().equals(cluster.machines.getFirst().zone()))
                .toList();
        zone.forEach(machine -> machine.stop(true));
        world.forgetTheDead();
        long outage = world.now() + 60 * SECONDS;
        phase("a third die", () -> world.now() >= outage);
        query(client);
        out.printf(
                "%d of %d writes saved; the answers held all %d items that they owed%n",
                world.counts().get("write.saved"), items.size(), cluster.history.check());
    }

    private void layOut(SimClient client, List<Edit> items) {
        LayoutRequest.Builder layout = LayoutRequest.newBuilder().setItems(items.size());
        items.forEach(item -> layout.addSample(Wire.of(
                item.name().stored().groundKey(requireNonNull(item.place()).cell()))));
        ask(client, ControlRequest.newBuilder().setLayout(layout));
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

    private void query(SimClient client) {
        for (int i = 0; i < 20; i++) {
            SimClient.Result result =
                    client.readNow(Question.search(world.pick(towns).whole()));
            if (result.error() != null) {
                throw new Violation("liveness", result.error().toString());
            }
        }
    }

    private boolean settled(SimClient client) {
        StatusRequest.Builder status = StatusRequest.newBuilder().setWithoutRanges(true);
        return ask(client, ControlRequest.newBuilder().setStatus(status))
                .getStatus()
                .getSettled();
    }

    /** The reply is empty if the request failed. */
    private ControlReply ask(SimClient client, ControlRequest.Builder request) {
        CompletableFuture<ControlReply> reply = client.client.control(request.build());
        cluster.await("the control range", 60, reply::isDone);
        return reply.exceptionally(error -> ControlReply.getDefaultInstance()).join();
    }

    private void phase(String name, BooleanSupplier over) {
        Meter meter = new Meter(cluster);
        long deadline = world.now() + 1800 * SECONDS;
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
    }
}
