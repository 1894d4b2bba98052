package dev.meander.server.range.core;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.range.core.Replica.Status;
import dev.meander.server.range.schedule.ParallelApply;
import dev.meander.server.range.schedule.ReplicaScheduler;
import dev.meander.server.range.state.Commands;
import dev.meander.server.transport.Peers;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.LogEntry;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a replica's committed entries, as far as its rows are in memory and the checkpoints keep up. */
final class Applier {
    /** Of one range's entries in one parallel run, during which the loop does nothing else. */
    private static final long MAX_JOB_BYTES = 64 << 10;

    /** Of the rows that one thread changes in such a run. A patch of a few bytes changes a whole row. */
    private static final long MAX_CHANGED_BYTES = 1 << 20;

    private final Replica replica;
    private final ReplicaHost host;
    private final ReplicaHost.Store store;
    private final ReplicaHost.Memory memory;
    private final ReplicaScheduler scheduler;
    private final Peers peers;
    private final Raft raft;
    private long applied;

    /** The last entry whose rows had to be read first, and when that was found. */
    private long unread;

    private long unreadSinceNanos;

    Applier(Replica replica, ReplicaHost.Parts parts, long applied) {
        this.replica = replica;
        this.host = parts.host();
        this.store = parts.store();
        this.memory = parts.memory();
        this.scheduler = parts.scheduler();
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
            LogEntry entry = raft.entry(applied + 1);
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

    /** The next committed entries, for another thread to apply as far as they are writes. Null if there are none. */
    ParallelApply.@Nullable Job job(long nowNanos) {
        // A range that an import finds empty may leave memory instead.
        boolean mayLeave = memory.isImporting() && replica.state().items() == 0;
        if (!mayApply() || mayLeave || store.isBacklogged()) {
            return null;
        }
        if (replica.state().resident()) {
            replica.use(nowNanos);
            return new Writes(null);
        }
        Command next = memory.isImporting() ? commandAt(applied + 1) : Command.getDefaultInstance();
        // A read makes room for itself, and could evict the rows of a range that already has its job.
        return replica.state().importsWithoutReading(next) && memory.prepare(replica, next, nowNanos)
                ? new Writes(next)
                : null;
    }

    Command commandAt(long index) {
        Leadership leadership = replica.leadership().orElse(null);
        Command proposed = leadership == null ? null : leadership.proposed(index);
        return proposed == null ? Commands.of(raft.entry(index)) : proposed;
    }

    private boolean mayApply() {
        return applied < raft.commit()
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

    private @Nullable Object apply(LogEntry entry, Command command) {
        if (entry.hasMembers()) {
            RangeDescriptor range = replica.descriptor();
            replica.describe(range.toBuilder()
                    .setMembers(entry.getMembers())
                    .setGeneration(range.getGeneration() + 1)
                    .build());
            // New fellows must sight each other before the next beat, or a loss of power would leave them no witnesses.
            for (long member : Wire.replicas(entry.getMembers())) {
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
                return applyToRows(command, store.changes());
            }
        }
        return null;
    }

    private @Nullable Object applyToRows(Command command, Changes changes) {
        checkState(replica.descriptor().getFrozenInto() == 0, "range %s changes behind its freeze", replica.id());
        return replica.state().apply(command, changes);
    }

    private final class Writes implements ParallelApply.Job {
        private final List<@Nullable Object> results = new ArrayList<>(2);

        /** Of a range that an import is filling on the disk: the one entry that it is prepared for. */
        private final @Nullable Command prepared;

        Writes(@Nullable Command prepared) {
            this.prepared = prepared;
        }

        @Override
        public long bytes() {
            return Math.min(MAX_JOB_BYTES, raft.committedBytesAfter(applied));
        }

        @Override
        public void apply(Changes changes) {
            long bytes = 0;
            long last = prepared == null ? raft.commit() : applied + 1;
            for (long index = applied + 1; index <= last && bytes < MAX_JOB_BYTES; index++) {
                LogEntry entry = raft.entry(index);
                Command command = prepared == null ? commandAt(index) : prepared;
                if ((!command.hasSteps() && !command.hasHome())
                        || changes.bytes() > MAX_CHANGED_BYTES
                        || replica.state().mayHaveLargeResult(command)) {
                    return;
                }
                results.add(applyToRows(command, changes));
                bytes += entry.getCommand().size();
            }
        }

        @Override
        public void finish() {
            for (Object result : results) {
                applied++;
                store.changed(replica);
                settle(result, replica.leadership().orElse(null));
            }
        }
    }
}
