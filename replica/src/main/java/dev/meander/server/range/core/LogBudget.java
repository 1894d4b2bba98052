package dev.meander.server.range.core;

import dev.meander.raft.Message;
import dev.meander.raft.Raft;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.wire.RaftMessage;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Bounds the memory that the logs of all ranges on one server take together. Each replica has an {@link Account}.
 *
 * <p>No total may be spent by entries that only further entries can free, or servers would wait for each other for good.
 * So proposals have a total apart from what followers take, and an entry that a follower has synced counts against no
 * total until it is committed: meanwhile its leader's bounds it.
 *
 * <p>The second half of a total is only for ranges that have nothing waiting, so that those in trouble leave room for the others.
 */
public final class LogBudget {
    /** About what a leader sends a follower that asks again for the entries that it has dropped. */
    private static final long RESEND_BYTES = 1 << 20;

    private final Heap heap;
    private final long maxKept;
    private final BooleanSupplier isDiskBehind;
    private final LongPredicate fitsOnDisk;

    private int accounts;
    private long proposed;
    private long waiting;
    private long stranded;
    private long kept;

    /** What followers have asked for again in this tick. All at once would get far more than they can take. */
    private long expected;

    /** While {@code isDiskBehind}, nothing more is to be logged. A follower takes only as many bytes as {@code fitsOnDisk}. */
    public LogBudget(Settings settings, BooleanSupplier isDiskBehind, LongPredicate fitsOnDisk) {
        this.heap = settings.heap();
        this.maxKept = settings.keptLogBytes();
        this.isDiskBehind = isDiskBehind;
        this.fitsOnDisk = fitsOnDisk;
    }

    public void tick() {
        expected = 0;
    }

    /** An {@code essential} range logs little, and is never refused for what others hold. */
    Account open(Raft raft, boolean essential) {
        accounts++;
        return new Account(raft, essential);
    }

    private static boolean fits(long total, long limit, boolean hasSomeWaiting) {
        return total < (hasSomeWaiting ? limit / 2 : limit);
    }

    /** One replica's part of the totals. */
    final class Account {
        private final Raft raft;
        private final boolean essential;
        private long applied;
        private boolean stopped;
        private boolean closed;
        private long ownWaiting;
        private long ownStranded;
        private long ownKept;

        /** The size of the last entries that it was sent, and the end of its log then. Asking again brings no less. */
        private long offeredBytes;

        private long offeredAfter;

        private Account(Raft raft, boolean essential) {
            this.raft = raft;
            this.essential = essential;
            this.applied = raft.baseIndex();
        }

        /** After the log has changed. A replica is {@code stopped} if no wait of its own would let it apply. */
        void settle(long appliedIndex, boolean isStopped) {
            if (!closed) {
                applied = appliedIndex;
                stopped = isStopped;
                long unapplied = raft.committedBytesAfter(applied) + raft.unsyncedBytes();
                charge(stopped ? 0 : unapplied, stopped ? unapplied : 0, appliedBytesAfter(0));
            }
        }

        void close() {
            accounts -= closed ? 0 : 1;
            closed = true;
            charge(0, 0, 0);
        }

        private void charge(long nowWaiting, long nowStranded, long nowKept) {
            waiting += nowWaiting - ownWaiting;
            stranded += nowStranded - ownStranded;
            kept += nowKept - ownKept;
            ownWaiting = nowWaiting;
            ownStranded = nowStranded;
            ownKept = nowKept;
        }

        /** Whether a follower has room for what this message brings, or for what its reply would ask for. */
        boolean admits(Message message) {
            if (essential || (message.entries.isEmpty() && message.type != RaftMessage.Type.HEARTBEAT)) {
                return true;
            }
            boolean again = raft.hasDroppedEntries();
            long coming = again ? expected : 0;
            if (!message.entries.isEmpty()) {
                offeredBytes = message.bytes();
                offeredAfter = raft.lastIndex();
            }
            boolean room = !isDiskBehind.getAsBoolean()
                    && fitsOnDisk.test(waiting + (offeredAfter == raft.lastIndex() ? offeredBytes : 0))
                    && (stopped
                            // Such a leader has no snapshot that is new enough, and may need this replica to commit.
                            ? stranded + coming < heap.strandedEntries() || message.commit < applied
                            : fits(waiting + coming, heap.waitingEntries(), applied < raft.commit()));
            expected += room && again ? RESEND_BYTES : 0;
            return room;
        }

        /** For a steady follower, which has no more than the first half. The bytes count as waiting until the next {@link #settle}. */
        boolean take(long bytes) {
            boolean room = fits(waiting, heap.waitingEntries(), true)
                    && !isDiskBehind.getAsBoolean()
                    && fitsOnDisk.test(waiting + bytes);
            charge(ownWaiting + (room ? bytes : 0), ownStranded, ownKept);
            return room;
        }

        /** For a leader that has so much proposed and not yet applied. */
        boolean mayPropose(long unappliedBytes) {
            return unappliedBytes <= heap.proposalsOfOneRange()
                    && (essential
                            || (!isDiskBehind.getAsBoolean() && fits(proposed, heap.proposals(), unappliedBytes > 0)));
        }

        /** Negative once the proposals are complete or lost. */
        void addProposed(long bytes) {
            proposed += bytes;
        }

        /** Whether the applied entries after this index may stay. Once the total is spent, only those of a short lag may. */
        boolean mayKeepAfter(long index) {
            return kept < maxKept || appliedBytesAfter(index) <= maxKept / 2 / accounts;
        }

        private long appliedBytesAfter(long index) {
            return raft.committedBytesAfter(Math.clamp(index, raft.baseIndex(), applied))
                    - raft.committedBytesAfter(applied);
        }
    }
}
