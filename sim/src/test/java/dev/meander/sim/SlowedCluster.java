package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;

import dev.meander.server.config.Settings;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A cluster under a steady load, whose servers can all be kept short of processor time. */
final class SlowedCluster {
    /** Ranges and calls a second are for each server, and prices are those of {@code Processor#setPrices}. */
    record Shape(int servers, int ranges, int clients, int moves, int searches, long messageNanos, long byteNanos) {}

    private final World world = new World(1, null);
    final SimCluster cluster =
            new SimCluster(world, new SimNetwork(world, 4 << 20), new Settings(PresetRanges.SETTINGS), 3);
    final List<SteadyLoad> loads;
    final Set<Long> aside = new HashSet<>();
    final StringBuilder report = new StringBuilder("failed  aside  elections  readers dropped\n");
    int mostAside;

    SlowedCluster(Shape shape) {
        cluster.startServers(shape.servers);
        world.runFor(20 * SECONDS);
        cluster.await("three replicas", 60, cluster::fullyReplicated);
        List<Town> towns = Stream.generate(() -> new Town(world, Town.onEarth(world), 10_000, 0))
                .limit(shape.servers)
                .toList();
        List<Edit> items = PresetRanges.restartWith(cluster, shape.servers * shape.ranges, towns);
        world.runFor(15 * SECONDS);
        List<SimClient> clients = Stream.generate(() -> cluster.addClient(options -> options))
                .limit(shape.clients)
                .toList();
        clients.getFirst().write(items, _ -> {});
        world.runFor(20 * SECONDS);
        loads = clients.stream()
                .map(client -> new SteadyLoad(world, client, items))
                .toList();
        loads.forEach(load ->
                load.run(shape.servers * shape.moves / shape.clients, shape.servers * shape.searches / shape.clients));
        cluster.network.setCensor(message -> {
            if (message.getPeer().getStraggling()) {
                aside.add(message.getPeer().getFrom());
            } else {
                aside.remove(message.getPeer().getFrom());
            }
            return message;
        });
        cluster.machines.forEach(machine -> machine.computer.processor.setPrices(shape.messageNanos, shape.byteNanos));
    }

    Runnable cutOffAZone() {
        String zone = cluster.machines.getLast().zone();
        List<Computer> inside = cluster.machines.stream()
                .filter(machine -> machine.zone().equals(zone))
                .map(machine -> machine.computer)
                .toList();
        return cluster.network.separate(
                inside,
                cluster.computers().stream()
                        .filter(computer -> !inside.contains(computer))
                        .toList());
    }

    /** Every 3 s, each server is slowed by a new factor of up to {@code slowness}. Returns how many calls failed. */
    int run(int seconds, int slowness) {
        int failed = 0;
        for (int second = 0; second < seconds; second += 3) {
            for (Machine machine : cluster.machines) {
                var _ = machine.computer.processor.starve(1 + world.random().nextInt(slowness));
            }
            failed += runAsSlowed(Math.min(3, seconds - second));
        }
        return failed;
    }

    /** Likewise, with each server as slow as it is now. */
    int runAsSlowed(int seconds) {
        int failed = 0;
        for (int second = 0; second < seconds; second++) {
            world.runFor(SECONDS);
            List<Throwable> failures =
                    loads.stream().flatMap(load -> load.takeFailures().stream()).toList();
            failed += failures.size();
            mostAside = Math.max(mostAside, aside.size());
            report.append("%6d %6d %10d %16d%n"
                    .formatted(
                            failures.size(),
                            aside.size(),
                            cluster.total("elections_won"),
                            cluster.total("readers_dropped")));
        }
        return failed;
    }
}
