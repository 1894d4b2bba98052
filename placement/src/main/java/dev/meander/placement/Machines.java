package dev.meander.placement;

import dev.meander.placement.ClusterState.ServerState;
import dev.meander.wire.Hardware;
import dev.meander.wire.Server;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides each machine's cores among the servers that run on it, and says what a server's cores are good for. */
public final class Machines {
    /** The loop, and the disk with the collector. */
    private static final int BASE_CORES = 2;
    /** With more, a server is no faster at writes: one loop orders them, and four threads apply them. */
    private static final int MOST_WRITING_CORES = 8;

    /** By machine: the cores that its servers would use if each were alone. */
    private final Map<Integer, Integer> wanted = new HashMap<>();

    /** A silent server keeps its part, so that a restart shifts no shares. */
    public Machines(List<ServerState> servers) {
        for (ServerState state : servers) {
            if (state.server().getState() == Server.State.ACTIVE) {
                wanted.merge(state.hardware().getMachine(), state.hardware().getCores(), Integer::sum);
            }
        }
    }

    /** A server's part of its machine. 0 if it has not reported. */
    public double cores(Hardware hardware) {
        int all = Math.max(hardware.getCores(), wanted.getOrDefault(hardware.getMachine(), 0));
        return hardware.getCores() * Math.min(1, (double) hardware.getMachineCores() / Math.max(1, all));
    }

    /** Those of a server's cores that only searches can use. */
    public static double spare(double cores) {
        return Math.max(0, cores - BASE_CORES);
    }

    /** What a server's share of the ranges is in proportion to. Ranges bring writes as well as searches. */
    static double capacity(double cores) {
        return Math.min(cores, MOST_WRITING_CORES);
    }
}
