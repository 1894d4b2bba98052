package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.RANGES_EVICTED;
import static dev.meander.server.base.Counters.Event.RANGES_FILLED_ON_DISK;
import static dev.meander.server.base.Counters.Event.RANGES_LOADED;

import dev.meander.protocol.RangeKind;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.wire.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps ranges' rows in memory while they fit: loads on first use, fills up in the background, evicts the coldest. */
final class Residency {
    private static final int MAX_READS = 2;
    private static final long MIN_IDLE_NANOS = 200_000_000L;
    /** A guess at memory beyond ids and values, for rows that are not loaded yet. */
    private static final int BYTES_PER_ITEM = 80;

    private static final double FILL_TO = 0.8;
    /** An import may go on a little after it counts as over. */
    private static final long IMPORT_TAIL_NANOS = 300_000_000L;

    private final Replicas replicas;
    private final Services services;
    private final long budget;
    /** Replicas that want their rows; with a loader once the read has begun, after which they must not apply. */
    private final Map<Replica, RangeState.Loader> reading = new LinkedHashMap<>();

    /** Replicas that an import is filling on disk alone, and when it last did. */
    private final Map<Replica, Long> imported = new HashMap<>();

    private final List<Replica> wanted = new ArrayList<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private int reads;
    private long used;
    private long logBytes;

    Residency(Replicas replicas) {
        this.replicas = replicas;
        this.services = replicas.services;
        long configured = services.settings().get(Setting.MEMORY_MB) << 20;
        this.budget = configured > 0 ? configured : Runtime.getRuntime().maxMemory() / 2;
    }

    void onLoaded(Runnable listener) {
        listeners.add(listener);
    }

    boolean isLoading(Replica replica) {
        return !reading.isEmpty() && reading.containsKey(replica);
    }

    /** Whether its rows are being read, or wait their turn. */
    boolean isAwaited(Replica replica) {
        return isLoading(replica) || wanted.contains(replica);
    }

    boolean hasRoomForLogs() {
        return logBytes < budget / 8;
    }

    /**
     * Whether the replica can apply the command now; if not, its rows will soon be in memory. A range that an import
     * finds empty leaves memory, since loading it once afterwards, in key order, costs a fraction of inserting its rows.
     */
    boolean prepare(Replica replica, Command command, long nowNanos) {
        RangeState state = replica.state();
        if ((state.resident() && !isWorthShedding(replica)) || state.needsRows(command)) {
            return replica.use(nowNanos);
        }
        if (state.resident()) {
            evict(state);
            services.counters().count(RANGES_FILLED_ON_DISK);
        }
        if (replicas.importing() || imported.containsKey(replica)) {
            imported.put(replica, nowNanos);
        }
        return true;
    }

    /** The leader of a home looks up every name. */
    private boolean isWorthShedding(Replica replica) {
        return replicas.importing()
                && replica.state().items() == 0
                && (replica.kind() == RangeKind.GROUND || !replica.raft().isLeader());
    }

    void load(Replica replica) {
        if (!isAwaited(replica)) {
            wanted.add(replica);
            services.loop().execute(this::startReads);
        }
    }

    /** False if it is resident, or memory is too full for rows that nobody has asked for. */
    boolean loadIfRoom(Replica replica) {
        RangeState state = replica.state();
        boolean fits = !state.resident() && used + state.bytes() + state.items() * BYTES_PER_ITEM < budget * FILL_TO;
        if (fits) {
            load(replica);
        }
        return fits;
    }

    void cancel(Replica replica) {
        reading.remove(replica);
        wanted.remove(replica);
        imported.remove(replica);
    }

    void tick(long nowNanos) {
        used = 0;
        logBytes = 0;
        for (Replica replica : replicas.all()) {
            used += replica.state().memoryBytes();
            logBytes += replica.raft().logBytes();
        }
        if (used > budget) {
            evictColdest(nowNanos);
        }
        if (!replicas.importing()) {
            imported.values().removeIf(nanos -> nowNanos - nanos > IMPORT_TAIL_NANOS);
        }
        fill();
    }

    private void fill() {
        if (reads > 0 || !wanted.isEmpty()) {
            return;
        }
        for (Replica replica : replicas.all()) {
            if (!imported.containsKey(replica) && loadIfRoom(replica)) {
                return;
            }
        }
    }

    /** Ground goes first: writes fall evenly on all homes, so none of those is ever cold. */
    private void evictColdest(long nowNanos) {
        List<Replica> coldestFirst = replicas.all().stream()
                .filter(replica -> replica.state().memoryBytes() > 0 && nowNanos - replica.usedNanos > MIN_IDLE_NANOS)
                .sorted(Comparator.comparing((Replica replica) ->
                                replica.kind() == RangeKind.HOME && nowNanos - replica.usedNanos < 50 * MIN_IDLE_NANOS)
                        .thenComparingLong(replica -> replica.usedNanos))
                .toList();
        for (int i = 0; i < coldestFirst.size() && used > budget; i++) {
            RangeState state = coldestFirst.get(i).state();
            used -= state.memoryBytes();
            evict(state);
            services.counters().count(RANGES_EVICTED);
        }
    }

    private void evict(RangeState state) {
        state.save(replicas.persistence.changes());
        state.evict();
    }

    private void startReads() {
        while (reads < MAX_READS && !wanted.isEmpty()) {
            Replica replica = wanted.removeFirst();
            if (replica.state().resident() || replica.standing == Replica.Standing.REMOVED) {
                continue;
            }
            RangeState.Loader loader = replica.state().loader();
            reading.put(replica, loader);
            reads++;
            replicas.persistence.read(replica, loader, done -> finish(replica, done));
        }
    }

    private void finish(Replica replica, RangeState.Loader loader) {
        reads--;
        if (reading.remove(replica, loader)) {
            loader.install();
            used += replica.state().memoryBytes();
            if (replica.usedNanos != 0) {
                replica.usedNanos = services.loop().nanos();
            }
            services.counters().count(RANGES_LOADED);
            replica.wake();
            listeners.forEach(Runnable::run);
        }
        startReads();
        fill();
    }
}
