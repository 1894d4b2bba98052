package dev.meander.sim.cluster;

import dev.meander.sim.world.Computer;
import java.util.HashSet;
import java.util.Set;

/** Pauses whole machines with their clocks stopped, and often a client's together with a server's. */
final class Suspensions {
    private final SimCluster cluster;
    private final Set<Computer> paused = new HashSet<>();

    Suspensions(SimCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns what ends the pause. */
    Runnable suspend(Computer computer) {
        Runnable first = pause(computer.host());
        if (cluster.clients.isEmpty() || cluster.world.chance(0.5)) {
            return first;
        }
        Runnable second = pause(cluster.world.pick(cluster.clients).computer.host());
        return () -> {
            first.run();
            second.run();
        };
    }

    private Runnable pause(Computer host) {
        if (!paused.add(host)) {
            return () -> {};
        }
        cluster.world.count(hasServer(host) ? "suspended.server" : "suspended.client");
        cluster.world.trace(() -> host + " is suspended");
        Runnable resume = host.suspend();
        return () -> {
            paused.remove(host);
            resume.run();
        };
    }

    private boolean hasServer(Computer host) {
        return cluster.machines.stream().anyMatch(machine -> machine.computer.host() == host);
    }
}
