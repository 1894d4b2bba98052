package dev.meander.server.range.core;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.raft.Entry;
import dev.meander.raft.Raft;
import dev.meander.server.range.core.Replica.Status;
import dev.meander.server.range.history.RangeHistory;
import dev.meander.server.range.schedule.ParallelApply;
import dev.meander.server.range.schedule.ReplicaScheduler;
import dev.meander.server.range.state.Commands;
import dev.meander.server.range.state.Lookahead;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.transport.Peers;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.RangeDescriptor;
import org.jspecify.annotations.Nullable;

/** Applies a replica's committed entries, as far as its rows are in memory and the checkpoints keep up. */
final class Applier {
    /** Of one range's entries in one job, for which the loop may have to wait. */
    private static final long MAX_JOB_BYTES = 64 << 10;

    /** The loop applies less sooner than a thread that it would wait for. */
    private static final long MIN_EXCLUSIVE_BYTES = 2 << 10;

    /** Of the rows that one job changes. A patch of a few bytes changes a whole row. */
    private static final long MAX_CHANGED_BYTES = 1 << 20;

    private static final int PREFETCHED_ENTRIES = 16;

    private final Replica replica;
    private final ReplicaHost host;
    private final ReplicaHost.Store store;
    private final ReplicaHost.Memory memory;
    private final ReplicaScheduler scheduler;
    private final ParallelApply parallelApply;
    private final Peers peers;
    private final Raft raft;
    private long applied;

    /** While there is one, the state may be ahead of {@link #applied}. */
    private ParallelApply.@Nullable Task task;

    // What the state was last told by the loop. Most turns change neither, and the state is far from the cache.
    private long toldApplied = -1;
    private long toldComplete;

    /** The entry at which the last job stopped short. */
    private long leftForLoop;

    /** The last entry whose rows had to be read first, and when that was found. */
    private long unread;

    private long unreadSinceNanos;

    Applier(Replica replica, ReplicaHost.Parts parts, long applied) {
        this.replica = replica;
        this.host = parts.host();
        this.store = parts.store();
        this.memory = parts.memory();
        this.scheduler = parts.scheduler();
        this.parallelApply = parts.parallelApply();
        this.peers = parts.peers();
        this.raft = replica.raft();
        this.applied = applied;
    }

    long applied() {
        return applied;
    }

    /** Whether the range is being loaded, or its next entry has been waiting for a read since then. */
    boolean awaitsRows(long sinceNanos) {
        return memory.isAwaited(replica) || (unread > applied && unreadSinceNanos <= sinceNanos);
    }

    void stateReplaced() {
        toldApplied = -1;
    }

    /** For a snapshot. */
    void jumpTo(long index) {
        applied = index;
    }

    void applyCommitted(long nowNanos) {
        long before = applied;
        while (mayApply()) {
            if (applied > before && scheduler.isSliceOver()) {
                replica.wake();
                return;
            }
            Leadership leadership = replica.leadership().orElse(null);
            Entry entry = raft.entry(applied + 1);
            Command command = commandAt(applied + 1);
            if (changesRows(command) && !memory.prepare(replica, command, nowNanos)) {
                unreadSinceNanos = unread == applied + 1 ? unreadSinceNanos : nowNanos;
                unread = applied + 1;
                return;
            }
            if (changesRows(command) && store.isBacklogged()) {
                return;
            }
            applied++;
            store.changed(replica);
            settle(apply(entry, command), leadership);
        }
    }

    long bytesForJob() {
        return task != null || applied == raft.commit()
                ? 0
                : Math.min(MAX_JOB_BYTES, raft.committedBytesAfter(applied));
    }

    /** Has another thread apply the next committed entries, as far as they are writes. */
    void queueJob(long nowNanos) {
        if (!mayApply() || leftForLoop > applied || store.isBacklogged()) {
            return;
        }
        RangeState state = replica.changingState();
        // A range that an import finds empty may leave memory instead.
        if (memory.isImporting() && state.items() == 0) {
            return;
        }
        if (state.resident()) {
            replica.use(nowNanos);
            // A home's leader reads its rows for every write.
            boolean exclusive = !state.isSelfContained() || (replica.kind() == RangeKind.HOME && raft.isLeader());
            if (!exclusive || bytesForJob() >= MIN_EXCLUSIVE_BYTES) {
                task = parallelApply.add(new Writes(null, exclusive, nowNanos), exclusive);
            }
            return;
        }
        Command next = memory.isImporting() ? commandAt(applied + 1) : Command.getDefaultInstance();
        // A read makes room for itself, for which the loop would have to finish the other jobs.
        if (replica.state().importsWithoutReading(next) && memory.prepare(replica, next, nowNanos)) {
            boolean exclusive = !state.isSelfContained();
            task = parallelApply.add(new Writes(next, exclusive, nowNanos), exclusive);
        }
    }

    void finishJob() {
        if (task != null) {
            task.finish();
        }
    }

    /** A state that has a job is told by its next job, or in the turn that follows this one's end. */
    void progressed(long complete, long nowNanos) {
        if (task == null && (applied != toldApplied || complete != toldComplete)) {
            toldApplied = applied;
            toldComplete = complete;
            replica.changingState().progressed(applied, complete, nowNanos);
        }
    }

    Command commandAt(long index) {
        Command proposed = proposedAt(index);
        return proposed == null ? Commands.of(raft.entry(index).command) : proposed;
    }

    private @Nullable Command proposedAt(long index) {
        Leadership leadership = replica.leadership().orElse(null);
        return leadership == null ? null : leadership.proposed(index);
    }

    private boolean mayApply() {
        return applied < raft.commit()
                && task == null
                && replica.status == Status.ACTIVE
                && !replica.isQuarantined()
                && !memory.isLoading(replica);
    }

    /** After each entry. */
    private void settle(@Nullable Object result, @Nullable Leadership leadership) {
        replica.lease.applied();
        if (leadership != null) {
            leadership.applied(applied, result);
        }
    }

    private static boolean changesRows(Command command) {
        return command.hasSteps()
                || command.hasHome()
                || command.hasForget()
                || command.hasSplit()
                || command.hasDrop();
    }

    private @Nullable Object apply(Entry entry, Command command) {
        if (entry.members != null) {
            RangeDescriptor range = replica.descriptor();
            replica.describe(range.toBuilder()
                    .setMembers(entry.members)
                    .setGeneration(range.getGeneration() + 1)
                    .build());
            // New fellows must sight each other before the next beat, or a loss of power would leave them no witnesses.
            for (long member : Wire.replicas(entry.members)) {
                if (member != replica.self()) {
                    var _ = peers.to(Ids.nodeOf(member));
                }
            }
        }
        switch (command.getActionCase()) {
            case REDESCRIBE -> replica.describe(command.getRedescribe());
            case SPLIT, MERGE -> host.reshape(replica, command);
            case ACTION_NOT_SET -> {}
            default -> {
                return applyToRows(command, store.changesSoFar());
            }
        }
        return null;
    }

    private @Nullable Object applyToRows(Command command, Changes changes) {
        checkState(replica.descriptor().getFrozenInto() == 0, "range %s changes behind its freeze", replica.id());
        return replica.changingState().apply(command, changes);
    }

    /** It has its own list of the entries, since the loop goes on changing the log. */
    private final class Writes implements ParallelApply.Job {
        private final RangeState state = replica.changingState();
        private final ByteString[] entries;

        /** Each is null until it has been parsed. A leader has those that it proposed. */
        private final @Nullable Command[] commands;

        private final @Nullable Object[] results;
        private final long appliedBefore = applied;
        private final long complete = replica.complete();
        private final boolean exclusive;
        private final long queuedNanos;
        private long bytes;
        private int done;

        /** @param prepared of a range that an import is filling on the disk: the one entry that it is prepared for */
        Writes(@Nullable Command prepared, boolean exclusive, long nowNanos) {
            this.exclusive = exclusive;
            this.queuedNanos = nowNanos;
            if (replica.kind() == RangeKind.GROUND) {
                state.history().holdBack();
            }
            long last = prepared == null ? raft.commit() : applied + 1;
            int count = 0;
            while (applied + count < last && bytes < MAX_JOB_BYTES) {
                bytes += raft.entry(applied + ++count).command.size();
            }
            entries = new ByteString[count];
            commands = new Command[count];
            results = new Object[count];
            for (int i = 0; i < count; i++) {
                entries[i] = raft.entry(applied + 1 + i).command;
                commands[i] = prepared == null ? proposedAt(applied + 1 + i) : prepared;
            }
        }

        @Override
        public long bytes() {
            return bytes;
        }

        @Override
        public int touch() {
            ByteString first = entries[0];
            return (first.isEmpty() ? 0 : first.byteAt(0) + first.byteAt(first.size() / 2))
                    + (state.resident() ? 1 : 0);
        }

        @Override
        public void prefetch(Lookahead lookahead) {
            for (int i = done; i < Math.min(entries.length, done + PREFETCHED_ENTRIES); i++) {
                state.prefetch(command(i), lookahead);
            }
        }

        @Override
        public void apply(Changes changes) {
            state.progressed(appliedBefore, complete, queuedNanos);
            long mostBytes = changes.bytes() + MAX_CHANGED_BYTES;
            for (; done < entries.length; done++) {
                if (done > 0 && done % PREFETCHED_ENTRIES == 0) {
                    Lookahead lookahead = new Lookahead();
                    prefetch(lookahead);
                    lookahead.run();
                }
                Command command = command(done);
                if ((!command.hasSteps() && !command.hasHome())
                        || (!exclusive && RangeHistory.changesLayers(command.getHistory()))
                        || changes.bytes() > mostBytes
                        || state.mayHaveLargeResult(command)) {
                    return;
                }
                results[done] = applyToRows(command, changes);
            }
        }

        private Command command(int i) {
            Command command = commands[i];
            if (command == null) {
                command = Commands.of(entries[i]);
                commands[i] = command;
            }
            return command;
        }

        @Override
        public void finish() {
            task = null;
            if (replica.kind() == RangeKind.GROUND) {
                state.history().release();
            }
            for (int i = 0; i < done; i++) {
                applied++;
                store.changed(replica);
                settle(results[i], replica.leadership().orElse(null));
            }
            leftForLoop = done < entries.length ? applied + 1 : 0;
            replica.nudge();
        }
    }
}
