package dev.meander.server.range.history;

import com.google.common.primitives.Longs;
import dev.meander.protocol.Ids;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.storage.Changes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The times from which this server and its peers would resume their causal clocks. While a server records any history it
 * keeps such a time on its disk, a little ahead of the clock. See rule 5 of this package.
 */
public final class ClockCeilings {
    static final long RECORD = 100;

    /** A restart that takes less makes the cluster's clock jump by the rest, and a slower checkpoint stalls feeds. */
    private static final long MIN_LEAD_NANOS = 4_000_000_000L;

    private static final int MIN_LEAD_TICKS = 40;

    private record Told(long ceiling, long heardNanos) {}

    private final Services services;
    private final Map<Long, Told> peers = new HashMap<>();
    private final long leadNanos;
    private final long started;
    private long durable;
    private boolean saving;

    public ClockCeilings(Services services, Map<Long, byte[]> saved) {
        this.services = services;
        this.leadNanos =
                Math.max(MIN_LEAD_NANOS, MIN_LEAD_TICKS * services.settings().nanos(Setting.TICK_MS));
        this.durable = Longs.fromByteArray(saved.getOrDefault(RECORD, new byte[Long.BYTES]));
        services.calls().causalClock().observe(durable);
        this.started = services.calls().causalClock().now();
    }

    /** This server's, or 0 if it has never had one. */
    public long own() {
        return durable;
    }

    public void heard(long node, long ceiling, long nowNanos) {
        if (ceiling != 0) {
            peers.put(node, new Told(ceiling, nowNanos));
        }
    }

    /** Whether this server has run since that time, and has heard nothing to show that the peer recorded any history after it. */
    public boolean isAbsentSince(long node, long time) {
        Told told = peers.get(node);
        return node != services.node() && started <= time && (told == null || told.ceiling <= time);
    }

    /** The latest time that this server and a majority of the voters have saved. Only those heard since then count. */
    public long ofQuorum(List<Long> voters, long sinceNanos) {
        long[] ceilings = new long[voters.size()];
        for (int i = 0; i < ceilings.length; i++) {
            long node = Ids.nodeOf(voters.get(i));
            Told told = peers.get(node);
            ceilings[i] = node == services.node()
                    ? durable
                    : told != null && told.heardNanos >= sinceNanos ? told.ceiling : 0;
        }
        Arrays.sort(ceilings);
        return voters.isEmpty() ? durable : Math.min(durable, ceilings[(ceilings.length - 1) / 2]);
    }

    public boolean isDue() {
        return !saving && durable - services.calls().causalClock().now() < leadNanos * 3 / 4;
    }

    /** Gives what is to run once the changes are durable. Feeds wait for the first, so that then has the peers told. */
    public Runnable raise(Changes changes, Runnable tellPeers) {
        long next = services.calls().causalClock().now() + leadNanos;
        changes.putRecord(RECORD, Longs.toByteArray(next));
        saving = true;
        return () -> {
            boolean first = durable <= started;
            durable = next;
            saving = false;
            if (first) {
                tellPeers.run();
            }
        };
    }
}
