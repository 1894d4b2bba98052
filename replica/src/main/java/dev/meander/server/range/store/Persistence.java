package dev.meander.server.range.store;

import static dev.meander.server.base.Counters.Event.CHECKPOINTS;
import static dev.meander.server.base.Counters.Event.LOG_BATCHES;

import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Loop.Uptime;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.raft.Entry;
import dev.meander.server.base.Services;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Setting;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaHost;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.health.DiskWork;
import dev.meander.server.range.history.HistoryLog;
import dev.meander.server.rollback.DiskPeers;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.wire.DiskHistory;
import dev.meander.wire.LogBatch;
import dev.meander.wire.MapReply;
import dev.meander.wire.Members;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one log for all ranges, and checkpoints. A checkpoint is a cut through the whole server between two tasks: the
 * rows, and each changed replica with the part of its log that is not yet applied. So it retires all of the log before
 * it, and a split, a merge or a snapshot reaches the disk wholly or not at all.
 */
public final class Persistence implements ReplicaHost.Store {
    private static final Logger LOG = LoggerFactory.getLogger(Persistence.class);
    private static final int MAX_LOG_BATCH_BYTES = 4 << 20;

    /** A disk with no space may still have this much left in its log's files, which is enough for elections. */
    private static final long LOG_OF_FULL_DISK_BYTES = 1 << 20;

    /** An idle server saves its clock this often. */
    private static final long CLOCK_STEP_MICROS = 1_000_000;

    /** The causal clock is taken to have run for up to a day since it was last saved, as it can while disks hang. */
    private static final long MAX_UNSAVED_NANOS = 86_400_000_000_000L;

    /** After a loss of power, quorums are counted by the saved servers and voters, so no setting may delay those further. */
    private static final long UNSAVED_MEMBERS_NANOS = 500_000_000;

    private record Waiter(long number, Runnable task) {}

    private record Saved(long index, Span span, Members members) {}

    private interface Read<T> {
        void begin(Span span, T reader, Consumer<T> done, Runnable damaged);
    }

    private final Services services;
    private final ReplicaTable table;
    private final RemovalMarks marks;
    private final RollbackDetector rollback;
    private final Runnable flushSoon;
    private final Runnable finishApplying;

    private final Disk disk;
    private final HistoryLog feedHistory;
    private final Heap heap;
    public final DiskWork work;
    private final List<Replica> changed = new ArrayList<>();
    private final PendingRecords pending = new PendingRecords();
    private final LogRecords records = new LogRecords();
    private final LogRecords framer = new LogRecords();
    private final EntryRecords entries = new EntryRecords();

    /** By range: its replica at the last durable checkpoint, of those since the server started. */
    private final Map<Long, Saved> savedReplicas = new HashMap<>();

    private Changes changes = new Changes();
    private List<Runnable> onDurable = new ArrayList<>();
    private LogBatch.Builder batch = LogBatch.newBuilder();
    private List<Runnable> onSynced = new ArrayList<>();
    private long cluster;
    private long grantsRevision;
    private boolean full;
    private boolean identityChanged = true;
    private List<Server> savedServers = List.of();

    private long savedClock;
    private long checkpointNanos;
    private int checkpointsInFlight;
    private long bytesInFlight;

    // Running totals of the bytes that have been logged, and of those that are synced and retired.
    private long loggedBytes;
    private long syncedBytes;
    private long retiredBytes;

    /** The {@link Changes#number} of the last checkpoint that is durable. */
    private volatile long durable;

    private final List<Waiter> waiters = new ArrayList<>();

    public Persistence(
            Services services,
            ReplicaTable table,
            RollbackDetector rollback,
            Runnable flushSoon,
            Runnable finishApplying,
            Disk disk,
            HistoryLog history,
            SavedState state) {
        NodeRecord saved = state.node();
        this.marks = new RemovalMarks(services.map(), table, state);
        this.services = services;
        this.table = table;
        this.rollback = rollback;
        this.flushSoon = flushSoon;
        this.finishApplying = finishApplying;

        this.disk = disk;
        this.feedHistory = history;
        this.work = new DiskWork(this::isCheckpointUrgent, disk::scrubRead);
        this.heap = services.settings().heap();
        this.cluster = saved.getCluster();
        this.grantsRevision = saved.getGrantsRevision();
        services.clusterTime().restore(saved.getTime());
        services.clock().observe(saved.getClock());
        if (saved.getTime().getReachedMs() != 0) {
            // The wall clock is a floor for a promoted cluster too, or its versions would stand still in an outage.
            // Either of the two times may be years behind, and a lead over that one would grow with each start.
            long wall = services.loop().wallMicros();
            long lead = KeptVersions.leadIn(
                    saved.getClock() - Math.max(wall, 1000 * saved.getTime().getReachedMs()));
            services.clock().observe(wall + lead);
        }
        Uptime up = services.loop().uptime();
        long resumed = causalClockToResume(saved, up);
        services.calls().causalClock().observe(resumed);
        rollback.onConfirmedWithoutContinuity(
                () -> services.calls().causalClock().observe(resumed + MAX_UNSAVED_NANOS));
        changes.setNumber(1);
    }

    /** It counts the time for which only the process was down, or it could not show a peer that was paused meanwhile. */
    private static long causalClockToResume(NodeRecord saved, Uptime up) {
        return up.boot() != 0 && up.boot() == saved.getMachineBoot()
                ? Math.max(saved.getCausalNanos(), saved.getCausalAtBootNanos() + up.millis() * 1_000_000)
                : saved.getCausalNanos();
    }

    public long grantsRevision() {
        return grantsRevision;
    }

    public void saveGrantsRevision(long revision) {
        if (revision != grantsRevision && rollback.confirmed()) {
            grantsRevision = revision;
            identityChanged = true;
            checkpointSoon(() -> {});
        }
    }

    public long cluster() {
        return cluster;
    }

    public void setCluster(long cluster) {
        this.cluster = cluster;
        identityChanged = true;
    }

    @Override
    public boolean hasRoom() {
        return disk.hasRoom();
    }

    @Override
    public void checkpointSoon(Runnable durable) {
        if (onDurable.isEmpty()) {
            services.loop().execute(this::checkpoint);
        }
        onDurable.add(durable);
    }

    /** Changes with this {@link Changes#number} or a lower one are seen by {@link Disk#readStored}. Any thread may ask. */
    public long durableNumber() {
        return durable;
    }

    /** Runs the task, perhaps at once, when {@link #durableNumber} has reached that. It hurries one checkpoint at a time. */
    public void whenDurable(long number, Runnable task) {
        if (number <= durable) {
            task.run();
            return;
        }
        waiters.add(new Waiter(number, task));
        if (waiters.size() == 1) {
            services.loop().execute(this::serveWaiters);
        }
    }

    private void serveWaiters() {
        List<Waiter> due =
                waiters.stream().filter(waiter -> waiter.number <= durable).toList();
        waiters.removeIf(waiter -> waiter.number <= durable);
        due.forEach(waiter -> waiter.task.run());
        if (!waiters.isEmpty() && checkpointsInFlight == 0) {
            checkpoint();
        }
    }

    @Override
    public Changes changesSoFar() {
        return changes;
    }

    /** What the next checkpoint will write. Whatever is added now comes after the rows of all entries begun so far. */
    public Changes changes() {
        finishApplying.run();
        return changes;
    }

    @Override
    public boolean isBacklogged() {
        return nextCheckpointBytes() + bytesInFlight > heap.changedRows();
    }

    /** A drop or a delete changes next to nothing, and may leave far larger records for the feed. */
    private long nextCheckpointBytes() {
        return changes.bytes() + feedHistory.unsavedBytes();
    }

    /** Half of the room that only a checkpoint frees is taken. Once all is, nothing more is applied or logged. */
    private boolean isCheckpointUrgent() {
        return nextCheckpointBytes() + bytesInFlight > heap.changedRows() / 2
                || loggedBytes - retiredBytes > heap.unretiredLog() / 2;
    }

    /** While true, no entries are to be logged: more would not fit in memory, now or at the next start. */
    public boolean isLogBehind() {
        return loggedBytes - syncedBytes > heap.unsyncedLog() || loggedBytes - retiredBytes > heap.unretiredLog();
    }

    /** Whether so many more bytes of entries would leave room for the checkpoint that retires them. */
    public boolean hasRoomToLog(long bytes) {
        long unretired = loggedBytes - retiredBytes + bytes;
        return disk.waitsForRoom()
                ? unretired <= LOG_OF_FULL_DISK_BYTES
                : Disk.WRITES_PER_ENTRY * unretired + nextCheckpointBytes() + bytesInFlight <= disk.freeBytes();
    }

    @Override
    public void changed(Replica replica) {
        if (!replica.unsaved) {
            replica.unsaved = true;
            changed.add(replica);
        }
    }

    public void removed(Replica replica) {
        savedReplicas.remove(replica.id());
        changes.deleteRecord(replica.id());
        pending.removed(replica.id(), changes);
        entries.removed(replica.id(), changes);
        marks.add(replica, changes);
    }

    @Override
    public void log(Replica replica, long after, Runnable synced) {
        int before = records.bytes();
        records.add(replica.id(), replica.raft(), after);
        logged(replica, records.bytes() - before, synced);
    }

    @Override
    public ByteString frame(long range, long index, Entry entry) {
        framer.add(range, index, entry);
        return framer.take();
    }

    @Override
    public void log(Replica replica, ByteString record, Runnable synced) {
        records.add(record);
        logged(replica, record.size(), synced);
        flushSoon.run();
    }

    private void logged(Replica replica, int bytes, Runnable synced) {
        changed(replica);
        onSynced.add(synced);
        loggedBytes += bytes;
        if (records.bytes() > MAX_LOG_BATCH_BYTES) {
            flushLog();
        }
    }

    public void logHistory(DiskHistory history, Runnable synced) {
        batch.setHistory(history);
        onSynced.add(synced);
        flushSoon.run();
    }

    public void flushLog() {
        if (!onSynced.isEmpty()) {
            List<Runnable> callbacks = onSynced;
            services.counters().count(LOG_BATCHES);
            rollback.addSightings(batch);
            batch.setVersion(services.version().current())
                    .setCausalNanos(services.calls().causalClock().now());
            long logged = loggedBytes;
            disk.append(records.takeWith(batch.build()), () -> {
                syncedBytes = logged;
                callbacks.forEach(Runnable::run);
            });
            batch = LogBatch.newBuilder();
            onSynced = new ArrayList<>();
        }
    }

    /** Reads the rows as they are now, as {@link Disk#read} does. Not to be called in the middle of applying an entry. */
    public <T extends Disk.RowReader> void read(Replica replica, T reader, Consumer<T> done, Runnable damaged) {
        Span span = replica.span();
        if (replica.unsaved) {
            checkpoint();
        }
        readTimed(disk::read, span, reader, done, damaged);
    }

    private <T extends Disk.RowReader> void readTimed(
            Read<T> read, Span span, T reader, Consumer<T> done, Runnable damaged) {
        DiskWork.Queue.Job job = work.longReads.begin();
        read.begin(
                span,
                reader,
                whole -> {
                    job.end();
                    done.accept(whole);
                },
                () -> {
                    job.end();
                    damaged.run();
                });
    }

    /** Keeps the rows as they are now, for as many reads as it takes. */
    public Disk.View view(Replica replica) {
        if (replica.unsaved) {
            checkpoint();
        }
        return disk.view(replica.span());
    }

    public Disk.Stage stage(Span span) {
        return disk.stage(span);
    }

    /** Checkpoints now, with the stage's rows in the place of all others of its span. */
    public void commit(Disk.Stage stage, Runnable durable) {
        stage.commitWith(changes());
        onDurable.add(durable);
        checkpoint();
    }

    /** Reads some of a replica's rows as the checkpoints asked for so far leave them, unless it has none such. */
    public <T extends Disk.RowReader> void readSaved(
            Replica replica, Span span, T reader, Consumer<T> done, Runnable failed) {
        if (holds(replica, span)) {
            readTimed(disk::read, span, reader, done, failed);
        } else {
            failed.run();
        }
    }

    /** Likewise, as they were at this index of its log or later. It waits for no checkpoint but the first that has them. */
    public <T extends Disk.RowReader> void readSince(
            Replica replica, long index, Span span, T reader, Consumer<T> done, Runnable failed) {
        Saved saved = savedReplicas.get(replica.id());
        if (!holds(replica, span) || replica.applied() < index) {
            failed.run();
        } else if (saved != null
                && saved.index >= index
                && saved.span.intersect(span).equals(span)) {
            readTimed(disk::readDurable, span, reader, done, failed);
        } else {
            changed(replica);
            whenDurable(changes.number(), () -> readSince(replica, index, span, reader, done, failed));
        }
    }

    private static boolean holds(Replica replica, Span span) {
        return replica.status == Replica.Status.ACTIVE
                && !replica.isQuarantined()
                && replica.span().intersect(span).equals(span);
    }

    public void tick(long nowNanos) {
        if (full == disk.hasRoom()) {
            full = !full;
            LOG.warn(full ? "the disk is full: writes are refused until there is room" : "the disk has room again");
        }
        long ageNanos = nowNanos - checkpointNanos;
        boolean due = ageNanos >= services.settings().nanos(Setting.CHECKPOINT_MS)
                || (ageNanos >= UNSAVED_MEMBERS_NANOS && hasUnsavedMembers());
        boolean large =
                nextCheckpointBytes() > heap.earlyCheckpoint() || loggedBytes - retiredBytes > heap.unretiredLog() / 4;
        boolean cramped = loggedBytes > retiredBytes && !hasRoomToLog(loggedBytes - retiredBytes);
        if (checkpointsInFlight == 0 && (due || large || cramped)) {
            checkpoint();
        }
    }

    private boolean hasUnsavedMembers() {
        return !services.map().servers().equals(savedServers)
                || changed.stream().anyMatch(replica -> {
                    Saved saved = savedReplicas.get(replica.id());
                    return saved == null
                            || !saved.members.equals(replica.descriptor().getMembers());
                });
    }

    private void checkpoint() {
        finishApplying.run();
        flushLog();
        checkpointNanos = services.loop().nanos();
        List<Runnable> callbacks = new ArrayList<>();
        for (Replica replica : changed) {
            replica.unsaved = false;
            if (replica.status != Replica.Status.REMOVED) {
                RangeDescriptor range = replica.descriptor();
                replica.state().save(changes);
                ReplicaRecord record = pending.withoutOld(replica.record(), changes);
                record = record.toBuilder()
                        .setMeta(replica.state().withUnreplicated(record.getMeta()))
                        .build();
                changes.putRecord(replica.id(), entries.withoutEntries(record, changes));
                long index = replica.applied();
                callbacks.add(replica.state().checkpointed());
                callbacks.add(() -> saved(replica, range, index));
            }
        }
        if (feedHistory.unsavedBytes() > 0) {
            feedHistory.save(changes);
        }
        // Nothing is logged when a doubt ends, so only a further checkpoint takes it off the disk.
        changed.removeIf(replica -> replica.status == Replica.Status.REMOVED
                || replica.status == Replica.Status.SEALED
                || !replica.raft().isDoubtful());
        changed.forEach(replica -> replica.unsaved = true);
        int version = services.version().current();
        if (services.version().saved() < version) {
            identityChanged = true;
            callbacks.add(() -> services.version().setSaved(version));
        }
        saveNode();
        callbacks.addAll(onDurable);
        onDurable = new ArrayList<>();
        long bytes = changes.bytes();
        long logged = loggedBytes;
        Changes written = changes;
        changes = new Changes();
        if (bytes == 0 && callbacks.isEmpty() && waiters.isEmpty()) {
            changes.setNumber(written.number());
            return;
        }
        changes.setNumber(written.number() + 1);

        estimateLive(written);
        checkpointsInFlight++;
        bytesInFlight += bytes;
        services.counters().count(CHECKPOINTS);
        DiskWork.Queue.Job job = work.checkpoints.begin();
        disk.checkpoint(written, () -> {
            job.end();
            changes.reuse(written);
            checkpointsInFlight--;
            bytesInFlight -= bytes;
            retiredBytes = logged;
            durable = written.number();
            callbacks.forEach(Runnable::run);
            serveWaiters();
        });
    }

    /** Peers know an old disk by its count of log syncs, so one must come between a freeze's checkpoint and its report. */
    private void saved(Replica replica, RangeDescriptor range, long index) {
        if (replica.status != Replica.Status.REMOVED) {
            savedReplicas.put(replica.id(), new Saved(index, Wire.span(range), range.getMembers()));
        }
        if (range.getFrozenInto() != 0 && replica.savedGeneration < range.getGeneration()) {
            onSynced.add(() -> {
                replica.savedGeneration = range.getGeneration();
                replica.reportFrozen();
            });
            flushLog();
        }
        replica.wake();
    }

    /** A ground row holds its name beside the bytes that its range counts. The homes know how long names are. */
    private void estimateLive(Changes written) {
        long items = 0;
        long bytes = 0;
        long names = 0;
        long nameBytes = 0;
        for (Replica replica : table.all()) {
            items += replica.state().items();
            bytes += replica.state().bytes();
            if (replica.kind() == RangeKind.HOME) {
                names += replica.state().items();
                nameBytes += replica.state().bytes();
            }
        }
        written.estimateLive(items, bytes + (items - names) * (nameBytes / Math.max(1, names)));
        written.setLargerThanMemory(services.counters().memory.isShort());
    }

    private void saveNode() {
        // Clients' stamps follow the clock also while nothing is written, so versions do not show how far it got.
        long clock = services.clock().now();
        // The checkpoint retires the log, and the causal clock in it.
        boolean clocksDue = clock - savedClock > CLOCK_STEP_MICROS || changes.bytes() > 0;
        if (rollback.takeChanged() || identityChanged || clocksDue) {
            identityChanged = false;
            savedClock = clock;
            NodeRecord.Builder node = NodeRecord.newBuilder()
                    .setFormat(SavedState.FORMAT)
                    .setVersion(services.version().current())
                    .setClock(clock)
                    .setCausalNanos(services.calls().causalClock().now())
                    .setNode(services.node())
                    .setGrantsRevision(grantsRevision)
                    .setCluster(cluster);
            // Read after the clock, so that a stall between the two cannot put the next start ahead.
            Uptime up = services.loop().uptime();
            node.setMachineBoot(up.boot()).setCausalAtBootNanos(node.getCausalNanos() - up.millis() * 1_000_000);
            if (services.clusterTime().millis() != 0) {
                node.setTime(services.clusterTime().save());
            }
            rollback.save(node, peer -> DiskPeers.isGone(services.map(), peer));
            changes.putRecord(SavedState.NODE_RECORD, node.build().toByteArray());
        }
        List<Server> servers = services.map().servers();
        if (marks.sweep(changes) || !servers.equals(savedServers)) {
            savedServers = servers;
            changes.putRecord(
                    SavedState.SERVERS_RECORD,
                    MapReply.newBuilder()
                            .addAllServers(servers)
                            .addAllRanges(marks.absorbers())
                            .build()
                            .toByteArray());
        }
    }
}
