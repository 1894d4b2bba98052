package dev.meander.server.base;

import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Loop;
import dev.meander.server.config.Settings;
import dev.meander.wire.Server;
import org.jspecify.annotations.Nullable;

/** What every part of one server is handed. {@code node} is the id of its disk. The loop holds {@code layout} while it changes which replicas there are, their descriptors, or whether their rows are in memory; query threads hold it to read those. */
public record Services(
        long node,
        Loop loop,
        Calls calls,
        ClusterMap map,
        Settings settings,
        VersionClock clock,
        Counters counters,
        ClusterVersion version,
        ClusterTime clusterTime,
        SharedLock layout,
        WitnessTokens tokens) {
    public Services(
            long node,
            Loop loop,
            Calls calls,
            ClusterMap map,
            Settings settings,
            VersionClock clock,
            Counters counters,
            ClusterVersion version) {
        this(
                node,
                loop,
                calls,
                map,
                settings,
                clock,
                counters,
                version,
                new ClusterTime(loop, calls.causalClock(), clock),
                new SharedLock(),
                new WitnessTokens());
    }

    /** For people to read. */
    public String nameOf(long other) {
        Server server = map.server(other);
        return server == null ? "an unknown server" : server.getName();
    }

    /** Null for a node that is unknown or gone for good. */
    public @Nullable String addressOf(long other) {
        Server server = map.server(other);
        return server == null || server.getState() == Server.State.GONE ? null : server.getAddress();
    }
}
