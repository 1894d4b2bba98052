package dev.meander.server.range.memory;

import static dev.meander.server.base.Counters.Event.RANGES_FILLED_ON_DISK;
import static dev.meander.server.base.Counters.Event.RANGES_LOADED;
import static dev.meander.server.range.state.RangeState.Shortage.MIN_STAY_NANOS;

import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.LoadOrder;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.MemoryUse;
import dev.meander.server.base.Services;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaHost;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.store.Persistence;
import dev.meander.storage.Disk;
import dev.meander.wire.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps rows in memory within the budget. While there is ample room it loads whole ranges in the background. Otherwise each
 * range reads the parts that it needs. The {@link RowBudget} makes room before a read begins.
 */
public final class Residency implements ReplicaHost.Memory {
    private static final int MAX_READS = 4;

    /** Whoever waits for a range asks for it at every tick. After this long, nothing is evicted for its sake. */
    private static final long WANTED_NANOS = 1_000_000_000L;

    private static final double FILL_TO = 0.8;

    /** Leaves room for the estimates to be wrong, or ranges would be loaded and cut up in turn. */
    private static final double ALL_FIT_IN = 0.9;

    /** An import may go on a little after it counts as over. */
    private static final long IMPORT_TAIL_NANOS = 300_000_000L;

    private final Services services;
    private final ReplicaTable table;
    private final Persistence persistence;

    private final Disk disk;
    private final RowBudget budget;
    private final MemoryEstimate estimate = new MemoryEstimate();
    private final HomeSweeps sweeps;
    private final PartialReads forLogs;
    private final PartialReads forSearches;
    /** Replicas that want their rows; with a loader once the read has begun, after which they must not apply. */
    private final Map<Replica, RangeState.Loader> reading = new LinkedHashMap<>();

    /** Replicas that an import is filling on disk alone, and when it last did. */
    private final Map<Replica, Long> imported = new HashMap<>();

    /** Replicas that an import has filled so, and that have yet to be loaded. */
    private final Set<Replica> leftOnDisk = new HashSet<>();

    /** When one of those was last being loaded. */
    private long warmingNanos = Long.MIN_VALUE / 2;

    /** Those that hold up a log or a home come first, since writes wait for every replica and a search for any. */
    private final LinkedHashSet<Replica> wanted = new LinkedHashSet<>();

    private final List<Runnable> listeners = new ArrayList<>();
    private boolean importing;
    private boolean starting = true;
    private int reads;

    /** How many of an import's ranges are loaded at once while nobody waits for them. */
    private int readsForImport = 1;

    private long logBytes;

    /** Whether every range would fit whole, as of the last tick. Pages are then only a stopgap, and far dearer for each row. */
    private boolean allFit;

    private volatile boolean loadsAllWhole;

    public Residency(Services services, ReplicaTable table, Persistence persistence, Disk disk) {
        this.services = services;
        this.table = table;
        this.persistence = persistence;

        this.disk = disk;
        this.budget = new RowBudget(services, table, persistence, this::resumeReads);
        this.sweeps = new HomeSweeps(services.loop(), table, persistence);
        this.forLogs = new PartialReads(services, disk, persistence.work, budget, 0);
        this.forSearches = new PartialReads(services, disk, persistence.work, budget, MIN_STAY_NANOS);
    }

    @Override
    public boolean isImporting() {
        return importing;
    }

    public void setImporting(boolean importing) {
        this.importing = importing;
    }

    /** Begins to load what an import has left on the disk, as far as it fits. Gives how many replicas are yet to come. */
    public int endImport(int threads) {
        readsForImport = Math.min(threads, Disk.MOST_READS);
        imported.clear();
        fill();
        return (int) leftOnDisk.stream()
                .filter(replica -> isLoadable(replica) || isAwaited(replica))
                .count();
    }

    /** Whether the ranges that the server started with are still being loaded, as far as they fit. */
    public boolean isStarting() {
        return starting;
    }

    public void onLoaded(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public boolean isLoading(Replica replica) {
        return !reading.isEmpty() && reading.containsKey(replica);
    }

    @Override
    public boolean isAwaited(Replica replica) {
        return isLoading(replica) || wanted.contains(replica);
    }

    @Override
    public boolean hasRoomForLogs() {
        return logBytes < services.settings().memoryBytes() / 8;
    }

    /**
     * Whether the replica can apply the command now; if not, its rows will soon be in memory. A range that an import
     * finds empty leaves memory, since loading it once afterwards, in key order, costs a fraction of inserting its rows.
     */
    @Override
    public boolean prepare(Replica replica, Command command, long nowNanos) {
        RangeState state = replica.state();
        replica.usedNanos = nowNanos;
        if (command.hasSplit() && !state.prepareSplit(readsFor(replica))) {
            return false;
        }
        if (state.resident()) {
            if (!isWorthShedding(replica) || state.needsRows(command) || !budget.tryEvict(replica)) {
                return true;
            }
            services.counters().count(RANGES_FILLED_ON_DISK);
        }
        if (isImportedInto(replica) && !state.needsRows(command)) {
            imported.put(replica, nowNanos);
            leftOnDisk.add(replica);
        }
        if (allFit && leftOnDisk.contains(replica) && changesOldItems(command)) {
            // With pages it would apply one entry for each wait for the disk, until the import counts as over.
            load(replica);
        }
        return state.prepare(command, readsFor(replica));
    }

    private static boolean changesOldItems(Command command) {
        return (command.hasHome() && !command.getHome().getFresh())
                || !ChangeRecords.of(command.getSteps()).stream().allMatch(ChangeRecord::isFresh);
    }

    /** Whether what a start or an import left on disk has been loaded so lately that the writes which this held up may still be in the queues. */
    public boolean isWarming() {
        return services.loop().nanos() - warmingNanos
                < services.map().failover().catchUpNanos();
    }

    @Override
    public RangeState.Reads readsFor(Replica replica) {
        return new ReplicaReads(replica, forLogs);
    }

    public RangeState.@Nullable Reads readsForSearch(Replica replica) {
        replica.usedNanos = services.loop().nanos();

        return forSearches.isBehind() ? null : new ReplicaReads(replica, forSearches);
    }

    /**
     * True if a search had better wait for the whole range, which is then loaded next, or at a start in its turn. Where all
     * ranges fit, reading pages meanwhile would take the threads and the time that loading needs.
     */
    public boolean loadsWholeForSearch(Replica replica) {
        if (!allFit || isImportedInto(replica) || !isLoadable(replica)) {
            return false;
        }
        replica.usedNanos = services.loop().nanos();
        if (!starting) {
            load(replica);
        }
        return true;
    }

    /** Whether {@link #loadsWholeForSearch} held of every range at the last tick, as it does during a start. From any thread. */
    public boolean loadsAllWhole() {
        return loadsAllWhole;
    }

    private boolean isImportedInto(Replica replica) {
        return importing || imported.containsKey(replica);
    }

    private boolean isWorthShedding(Replica replica) {
        return importing && replica.state().items() == 0;
    }

    @Override
    public void load(Replica replica) {
        if (!isAwaited(replica) && !replica.isQuarantined()) {
            if (replica.kind() == RangeKind.HOME) {
                wanted.addFirst(replica);
            } else {
                wanted.addLast(replica);
            }
            services.loop().execute(this::startReads);
        }
    }

    public void loadIfRoom(Replica replica) {
        if (isLoadable(replica)) {
            load(replica);
        }
    }

    /** False if it is resident, or memory is too full for rows that nobody has asked for. */
    private boolean isLoadable(Replica replica) {
        return !replica.state().resident() && !replica.isQuarantined() && fitsAmply(replica);
    }

    private boolean fitsAmply(Replica replica) {
        return allFit || budget.taken() + estimate.of(replica) < budget.limit() * FILL_TO;
    }

    @Override
    public void cancel(Replica replica) {
        reading.remove(replica);
        wanted.remove(replica);
        imported.remove(replica);
        leftOnDisk.remove(replica);
        budget.stopSparing(replica);
    }

    public void tick(long nowNanos) {
        sweeps.tick();
        logBytes = 0;
        long rowBytes = 0;
        long homeBytes = 0;
        long wholeBytes = 0;
        long pendingBytes = 0;
        for (Replica replica : table.all()) {
            long bytes = replica.state().memoryBytes();
            wholeBytes += replica.state().resident() ? bytes : estimate.of(replica);
            rowBytes += bytes;
            homeBytes += replica.kind() == RangeKind.HOME ? bytes : 0;
            logBytes += replica.raft().logBytes();
            pendingBytes += replica.state().pendingBytes();
        }
        long indexBytes = disk.indexBytes();
        budget.recount(indexBytes, rowBytes, homeBytes, logBytes + pendingBytes);
        allFit = wholeBytes + logBytes < budget.limit() * ALL_FIT_IN;
        services.counters().memory = new MemoryUse(
                indexBytes + budget.taken(),
                indexBytes + (long) ((wholeBytes + logBytes) / ALL_FIT_IN),
                services.settings().memoryBytes());
        startReads();
        if (!importing) {
            imported.values().removeIf(nanos -> nowNanos - nanos > IMPORT_TAIL_NANOS);
        }
        fill();
        starting &= reads > 0 || !wanted.isEmpty();
        loadsAllWhole = starting && allFit && !importing && imported.isEmpty();
        leftOnDisk.removeIf(replica -> replica.state().resident());
        readsForImport = leftOnDisk.isEmpty() ? 1 : readsForImport;
        if (allFit && (starting || leftOnDisk.stream().anyMatch(this::isAwaited))) {
            warmingNanos = nowNanos;
        }
    }

    /**
     * Of the ranges that fit, loads those that were used last. At a start where all fit, the ground comes first, in its
     * {@link LoadOrder}. The homes serve by the row meanwhile.
     */
    private void fill() {
        int free = (!allFit ? 1 : leftOnDisk.isEmpty() ? mostReads() : readsForImport) - reads - wanted.size();
        if (free <= 0) {
            return;
        }
        table.all().stream()
                .filter(replica -> isLoadable(replica) && !isAwaited(replica) && !imported.containsKey(replica))
                .sorted(Comparator.comparingInt((Replica replica) -> -priority(replica))
                        .thenComparingLong(replica -> -replica.usedNanos))
                .limit(free)
                .forEach(this::load);
    }

    private int priority(Replica replica) {
        return starting && allFit && replica.kind() == RangeKind.GROUND
                ? LoadOrder.priority(replica.descriptor(), services.node())
                : 0;
    }

    /** The highest {@link LoadOrder} priority among the ground that a start has yet to load, or 0. */
    public int unloaded() {
        return !starting
                ? 0
                : table.overlapping(Span.GROUND).stream()
                        .filter(this::isLoadable)
                        .mapToInt(this::priority)
                        .max()
                        .orElse(0);
    }

    /** A reader waits for the loop between two ranges, so at a start each core has two. More would starve the loop. */
    private int mostReads() {
        return starting ? Math.min(2 * services.loop().processors(), Disk.MOST_READS) : MAX_READS;
    }

    private void resumeReads() {
        forLogs.start();
        startReads();
        forSearches.start();
    }

    private void startReads() {
        while (reads < Math.max(mostReads(), readsForImport) && !wanted.isEmpty()) {
            Replica replica = wanted.getFirst();
            if (replica.state().resident()
                    || replica.status == Replica.Status.REMOVED
                    || (services.loop().nanos() - replica.usedNanos > WANTED_NANOS && !fitsAmply(replica))) {
                wanted.removeFirst();
                continue;
            }
            long bytes = estimate.of(replica);
            // What can never fit is let in alone, since some commands need all the rows.
            if (!budget.makeRoom(bytes) && (reads > 0 || budget.mayYetFree())) {
                return;
            }
            budget.add(bytes, 0);
            wanted.removeFirst();
            RangeState.Loader loader = replica.state().budgetedLoader();
            reading.put(replica, loader);
            reads++;
            WholeRead read = new WholeRead(loader, bytes);
            persistence.read(replica, read, _ -> finish(replica, read), () -> {
                reading.remove(replica, loader);
                finish(replica, read);
                // Those who wait for it must try another replica.
                listeners.forEach(Runnable::run);
            });
        }
    }

    private void finish(Replica replica, WholeRead read) {
        reads--;
        budget.add(-read.reservedBytes, 0);
        RangeState.Loader loader = read.loader;
        boolean current = reading.remove(replica, loader);
        if (current && read.isFull()) {
            estimate.correct(replica, read.bytesFor(replica.state().items()));
            // Whoever needs the rows asks again, and then gets the room that they take.
            allFit = false;
            replica.wake();
            listeners.forEach(Runnable::run);
        } else if (current) {
            long before = replica.state().memoryBytes();
            services.layout().write(loader::install);
            budget.add(0, replica.state().memoryBytes() - before);
            budget.spare(replica);
            estimate.loaded(replica);
            services.loop().schedule(MIN_STAY_NANOS + 1, this::startReads);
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

    private final class ReplicaReads implements RangeState.Reads {
        private final Replica replica;
        private final PartialReads queue;

        ReplicaReads(Replica replica, PartialReads queue) {
            this.replica = replica;
            this.queue = queue;
        }

        @Override
        public void loadWhole() {
            if (!replica.use(nanos()) && !isLoading(replica) && !replica.isQuarantined()) {
                wanted.addFirst(replica);
            }
        }

        @Override
        public void read(List<Span> spans, long bytes, long checkpoint, RangeState.Loader loader, Runnable ended) {
            PartialReads.Request request =
                    new PartialReads.Request(replica, replica.state(), spans, bytes, loader, ended);
            persistence.whenDurable(Math.max(checkpoint, replica.storedIn), () -> queue.add(request));
        }

        @Override
        public Span blocksAround(Span keys) {
            return disk.blocksAround(keys);
        }

        @Override
        public long bytesIn(Span keys) {
            return disk.bytesIn(keys);
        }

        @Override
        public void wake() {
            replica.wake();
        }

        @Override
        public boolean isImporting() {
            return isImportedInto(replica);
        }

        @Override
        public long nanos() {
            return services.loop().nanos();
        }
    }
}
