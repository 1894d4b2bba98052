package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;

import dev.meander.client.MeanderException;
import dev.meander.sim.check.Name;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.List;

/** With one link between servers broken, and one between a client and a server, every write must still be saved. */
public final class DetourCheck {
    private static final int WRITES = 12;

    private final SimCluster cluster;
    private final World world;
    private final List<Town> towns;

    public DetourCheck(SimCluster cluster, List<Town> towns) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.towns = towns;
    }

    public void run() {
        world.count("check.detours");
        SimClient client = cluster.addClient(options -> options);
        write(client, 0);
        Machine one = world.pick(cluster.running());
        Machine other = world.pick(
                cluster.running().stream().filter(machine -> machine != one).toList());
        List<Runnable> repairs = List.of(
                breakLink(cluster, one.computer, other.computer),
                breakLink(cluster, client.computer, world.pick(cluster.running()).computer));
        world.runFor(world.random().nextLong(2 * SECONDS));
        for (int i = 0; i < WRITES; i++) {
            write(client, i);
        }
        repairs.forEach(Runnable::run);
    }

    /** One way, the other or both, until the result is run. */
    static Runnable breakLink(SimCluster cluster, Computer one, Computer other) {
        int ways = cluster.world.random().nextInt(3);
        cluster.world.trace(
                () -> "broken: " + one + List.of(" > ", " < ", " <> ").get(ways) + other);
        return switch (ways) {
            case 0 -> cluster.network.cut(List.of(one), List.of(other));
            case 1 -> cluster.network.cut(List.of(other), List.of(one));
            default -> cluster.network.separate(List.of(one), List.of(other));
        };
    }

    private void write(SimClient client, int number) {
        Edit edit = Edit.put(
                new Name("probes", "around" + number % 5), world.pick(towns).place());
        MeanderException error = client.writeNow(edit).error();
        if (error != null) {
            throw new Violation(
                    "broken links", "a write got " + error.code() + ": " + error.getMessage() + cluster.describe());
        }
    }
}
