package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;

/** Many servers are short of processor time at once, and how they react must not keep them so. */
class SharedOverloadScenarioTest {
    private static final int SERVERS = 18;
    private static final int RANGES_PER_SERVER = 20;
    private static final int CLIENTS = 6;
    private static final int MOVES_PER_SERVER = 20;
    private static final int SEARCHES_PER_SERVER = 75;

    private final World world = new World(1, null);
    private final SimCluster cluster =
            new SimCluster(world, new SimNetwork(world, 4 << 20), new Settings(PresetRanges.SETTINGS), 3);
    private final List<SteadyLoad> loads;
    private final Set<Long> aside = new HashSet<>();
    private final StringBuilder report = new StringBuilder("failed  aside  elections  readers dropped\n");
    private int mostAside;

    SharedOverloadScenarioTest() {
        cluster.startServers(SERVERS);
        world.runFor(20 * SECONDS);
        cluster.await("three replicas", 60, cluster::fullyReplicated);
        List<Town> towns = Stream.generate(() -> new Town(world, Town.onEarth(world), 10_000, 0))
                .limit(SERVERS)
                .toList();
        List<Edit> items = PresetRanges.restartWith(cluster, SERVERS * RANGES_PER_SERVER, towns);
        world.runFor(15 * SECONDS);
        List<SimClient> clients = Stream.generate(() -> cluster.addClient(options -> options))
                .limit(CLIENTS)
                .toList();
        clients.getFirst().write(items, _ -> {});
        world.runFor(20 * SECONDS);
        loads = clients.stream()
                .map(client -> new SteadyLoad(world, client, items))
                .toList();
        loads.forEach(load -> load.run(SERVERS * MOVES_PER_SERVER / CLIENTS, SERVERS * SEARCHES_PER_SERVER / CLIENTS));
        cluster.network.setCensor(message -> {
            if (message.getPeer().getStraggling()) {
                aside.add(message.getPeer().getFrom());
            } else {
                aside.remove(message.getPeer().getFrom());
            }
            return message;
        });
        cluster.machines.forEach(machine -> machine.computer.processor.setPrices(300 * MICROS, 200));
    }

    @Test
    void fewStepAsideNoCallFailsAndAllComeBack() {
        int failed = run(30, 6) + run(10, 1);

        assertThat(failed).as("%s", report).isZero();
        assertThat(mostAside).as("%s", report).isBetween(1, SERVERS / 3);
        loads.forEach(load -> load.run(0, 0));
        cluster.await("the last straggler's return", 32, aside::isEmpty);
    }

    @Test
    void noCallFailsAsAZoneOfSlowedServersIsCutOffAndReturns() {
        int failed = run(3, 1);
        Runnable heal = cutOffAZone();
        failed += run(20, 3);
        heal.run();
        failed += run(20, 3);

        assertThat(failed).as("%s", report).isZero();
        assertThat(mostAside).as("%s", report).isLessThanOrEqualTo(SERVERS / 3);
    }

    private Runnable cutOffAZone() {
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
    private int run(int seconds, int slowness) {
        int failed = 0;
        for (int second = 0; second < seconds; second++) {
            if (second % 3 == 0) {
                for (Machine machine : cluster.machines) {
                    var _ = machine.computer.processor.starve(1 + world.random().nextInt(slowness));
                }
            }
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
