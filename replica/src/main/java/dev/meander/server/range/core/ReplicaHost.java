package dev.meander.server.range.core;

import com.google.protobuf.ByteString;
import dev.meander.raft.Entry;
import dev.meander.server.base.Services;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.range.health.Quarantine;
import dev.meander.server.range.health.SyncMonitor;
import dev.meander.server.range.schedule.ParallelApply;
import dev.meander.server.range.schedule.ProposalBatcher;
import dev.meander.server.range.schedule.ReplicaScheduler;
import dev.meander.server.range.state.PostRestartRetention;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.transport.Peers;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.DiskProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a replica needs of its server. It sees the server through nothing else. */
public interface ReplicaHost extends PairGate.Records {
    /** For constructors only: each part of a replica keeps the few that it uses. */
    record Parts(
            Services services,
            TickIntervals intervals,
            Peers peers,
            Quarantine quarantine,
            ProposalBatcher batcher,
            SyncMonitor syncMonitor,
            LogBudget logBudget,
            PostRestartRetention postRestartRetention,
            ReplicaScheduler scheduler,
            ParallelApply parallelApply,
            Store store,
            Memory memory,
            ReplicaHost host) {}

    /** The log and the checkpoints. */
    interface Store {
        boolean hasRoom();

        /** While true, applying waits for the disk. */
        boolean isBacklogged();

        /** What the next checkpoint will write, without the rows of entries that other threads are applying. */
        Changes changesSoFar();

        /** Has the next checkpoint write the replica's record. */
        void changed(Replica replica);

        /** Logs its term and vote, and its entries after this index. */
        void log(Replica replica, long after, Runnable synced);

        /** One entry of a steady range as it is logged, which ends in its command. */
        ByteString frame(long range, long index, Entry entry);

        /** Logs what {@link #frame} has given on some server. */
        void log(Replica replica, ByteString record, Runnable synced);

        /** Runs the task once everything so far is in a durable checkpoint. */
        void checkpointSoon(Runnable durable);
    }

    /** The budget for rows in memory. */
    interface Memory {
        void load(Replica replica);

        void cancel(Replica replica);

        /** For what the log or a home waits for. */
        RangeState.Reads readsFor(Replica replica);

        /** Whether its rows are being read, so that it must not apply. */
        boolean isLoading(Replica replica);

        /** Whether its rows are being read, or wait their turn. */
        boolean isAwaited(Replica replica);

        /** Whether the replica can apply the command now; if not, its rows will soon be in memory. */
        boolean prepare(Replica replica, Command command, long nowNanos);

        boolean hasRoomForLogs();

        /** Whether a bulk import is under way. */
        boolean isImporting();
    }

    /** This server's replica of another range. */
    @Nullable
    Replica neighbour(long range);

    /** Gives the replica every tick again. */
    void stir(Replica replica);

    /** Has {@link Replica#advance} called soon. */
    void wake(Replica replica);

    /** Carries out a split or a merge, which changes which replicas there are. */
    void reshape(Replica replica, Command command);

    void sendSnapshot(Replica replica, long member);

    SplitPolicy newSplitPolicy(Replica replica);

    /** False if a recovery may have given this server up. */
    boolean mayWrite(Replica replica);

    /** How far the disks of the replica's voters have got. */
    List<DiskProgress> progressOfVoters(Replica replica);

    /** For people: why peers have long not confirmed that this server's disk is no old copy, or whom a range without a majority misses; or null. */
    @Nullable
    String whyStuck(Replica replica, boolean lacksMajority);
}
