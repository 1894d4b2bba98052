package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;

import dev.meander.sim.world.Computer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Pauses whole machines with their clocks stopped, and often a client's with a server's. Under cluster version 1 those
 * two only check each other's clock, so there they are never paused close together.
 */
final class Suspensions {
    /** Longer than any query, and than a reading of a clock is used before it. */
    private static final long APART_NANOS = 45 * SECONDS;

    private final SimCluster cluster;

    /** When each machine's last pause ended; the greatest time while it lasts. */
    private final Map<Computer, Long> resumed = new LinkedHashMap<>();

    Suspensions(SimCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns what ends the pause. Does nothing if the pause is not allowed now. */
    Runnable suspend(Computer computer) {
        Runnable first = pause(computer.host());
        if (!hasWitnesses() || cluster.clients.isEmpty() || cluster.world.chance(0.5)) {
            return first;
        }
        Runnable second = pause(cluster.world.pick(cluster.clients).computer.host());
        return () -> {
            first.run();
            second.run();
        };
    }

    private boolean hasWitnesses() {
        return !cluster.running().isEmpty()
                && cluster.running().stream()
                        .allMatch(machine -> machine.host().version().current() > 1);
    }

    private Runnable pause(Computer host) {
        resumed.values().removeIf(time -> time < cluster.world.now() - APART_NANOS);
        if (resumed.getOrDefault(host, 0L) == Long.MAX_VALUE
                || (!hasWitnesses()
                        && resumed.keySet().stream().anyMatch(other -> calls(host, other) || calls(other, host)))) {
            return () -> {};
        }
        cluster.world.count(hasServer(host) ? "suspended.server" : "suspended.client");
        cluster.world.trace(() -> host + " is suspended");
        resumed.put(host, Long.MAX_VALUE);
        Runnable resume = host.suspend();
        return () -> {
            resumed.put(host, cluster.world.now());
            resume.run();
        };
    }

    private boolean calls(Computer from, Computer to) {
        return from != to
                && hasServer(to)
                && cluster.clients.stream().anyMatch(client -> client.computer.host() == from);
    }

    private boolean hasServer(Computer host) {
        return cluster.machines.stream().anyMatch(machine -> machine.computer.host() == host);
    }
}
