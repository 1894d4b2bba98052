package dev.meander.server.lease;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.protocol.Clocks;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.reconfig.ReplicaMove;
import dev.meander.wire.Grant;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReaderReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's account of read leases, for one term: who gets one, and so how far the log is complete. The descriptor's
 * <em>readers</em> are all who may hold a grant. One is taken off that list only after its last grant has run out, so a
 * later leader need wait for no others.
 */
public final class LeaseGrantor {
    /** What it needs of the leader. */
    public interface Leader {
        /** Whether the range is in service, and the replica's server is meant to answer queries. */
        boolean isEligible(long replica);

        /** Whether no change of the descriptor is under way, be it only proposed. */
        boolean isSteady();

        /** Runs the task once a quorum has confirmed the lead, if it does. */
        void confirm(Runnable confirmed);

        void send(Grant.Builder grant);

        /** When its server last came out of a stall, in which it could hear no reader. */
        long wokeNanos(long nowNanos);
    }

    /** A holder that has not applied what was committed so many ticks ago gets no more grants. */
    private static final int LAG_TICKS = 6;

    /** For how long a replica that was taken off the list stays off it. */
    private static final long READMIT_NANOS = 2_000_000_000L;

    /**
     * For how long a reader with no grant stays on the list. No write waits for it meanwhile, and one that was only late
     * can then have its next grant at once.
     */
    private static final long PATIENCE_NANOS = 2_100_000_000L;

    /** With an epoch it stands, and is renewed whenever the holder's server is heard. */
    private record Issued(
            long index, long askedNanos, @Nullable LocalEpoch epoch) {
        long renewedNanos() {
            return epoch == null ? askedNanos : Math.max(askedNanos, epoch.backedNanos);
        }

        void revoke() {
            if (epoch != null) {
                epoch.ended = true;
            }
        }
    }

    private static final class Holder {
        final long replica;

        /** The grants that may still be in force, oldest first. */
        final ArrayDeque<Issued> issued = new ArrayDeque<>();

        /** The indexes of those that have run out, until a quorum has heard of a time after that (rule 7). */
        final ArrayDeque<Long> lapsing = new ArrayDeque<>();

        long applied;
        long askedNanos = Long.MIN_VALUE / 2;

        /** Set when its removal from the readers is proposed: no grant may follow that. */
        boolean barred;

        long readmitNanos;

        /** From when the last of its grants that have run out ran. */
        long lapsedNanos = Long.MIN_VALUE / 2;

        float readMicros;
        long reportedNanos;

        Holder(long replica) {
            this.replica = replica;
        }

        long lastAskedNanos() {
            return issued.isEmpty() || issued.getLast().epoch == null
                    ? askedNanos
                    : Math.max(askedNanos, issued.getLast().renewedNanos());
        }
    }

    private final Member replica;
    private final Raft raft;
    private final Quiescence quiescence;
    private final Leader leader;
    private final LongSupplier clock;

    /** The longest that a holder's lease can last by this server's clock. */
    private final long termNanos;

    private final long electedNanos;
    private final List<Holder> holders = new ArrayList<>();
    private final ArrayDeque<Long> recentCommits = new ArrayDeque<>();

    /** Counts every reader as holding a grant of an earlier term (rule 5), and the leader as holding one of just now (rule 8). */
    public LeaseGrantor(Member replica, Quiescence quiescence, Leader leader, LongSupplier clock, long electedNanos) {
        this.replica = replica;
        this.raft = replica.raft();
        this.quiescence = quiescence;
        this.leader = leader;
        this.clock = clock;
        this.termNanos = (long) (replica.leaseNanos() * Clocks.DRIFT);
        this.electedNanos = electedNanos;
        checkState(raft.isLeader() && replica.applied() >= raft.termStart(), "the list of readers may be out of date");
        for (long reader : replica.descriptor().getReadersList()) {
            long askedNanos = reader == replica.self() ? clock.getAsLong() : quiescence.backedNanos();
            holder(reader).issued.add(new Issued(0, askedNanos, null));
        }
    }

    /** Takes the reader's word, given in this term, that it has applied the log so far. */
    public void appliedBy(long reader, long index) {
        Holder holder = holder(reader);
        holder.applied = Math.max(holder.applied, index);
    }

    /** Takes a report that was made in this term. */
    public void receive(ReaderReport report) {
        checkState(report.getTerm() == raft.term(), "a report of another term");
        Holder holder = holder(report.getFrom());
        holder.applied = Math.max(holder.applied, report.getApplied());
        // At this generation it gets no grant, so it cannot have had another since it gave them up.
        if (report.getReleasedAt() == replica.descriptor().getGeneration()) {
            holder.issued.clear();
        }
        holder.readMicros = report.getReadMicros();
        holder.reportedNanos = clock.getAsLong();
        if (report.getTicket() == 0) {
            return;
        }
        holder.askedNanos = holder.reportedNanos;
        // An ask made in this term is itself a vote of confidence, and in a group of three that is a majority.
        if (raft.isQuorumWith(holder.replica)) {
            grant(holder, report.getTicket());
        } else {
            leader.confirm(() -> grant(holder, report.getTicket()));
        }
    }

    /** Whether the leader may now renew its own lease. If so, that is accounted for. */
    public boolean grantItself() {
        Holder holder = holder(replica.self());
        holder.askedNanos = clock.getAsLong();
        boolean may = mayHold(holder);
        if (may) {
            holder.issued.clear();
            holder.issued.add(new Issued(raft.commit(), holder.askedNanos, null));
        }
        return may;
    }

    private boolean mayHold(Holder holder) {
        return !holder.barred
                && isWanted(holder)
                && replica.descriptor().getReadersList().contains(holder.replica);
    }

    private void grant(Holder holder, long ticket) {
        if (!mayHold(holder)) {
            return;
        }
        boolean stands = holder.replica != replica.self() && raft.isQuorumWith(holder.replica) && leader.isSteady();
        LocalEpoch epoch = stands ? quiescence.nameEpochTo(holder.replica) : null;
        // A restart may have set the holder back behind what it has reported, or what a report on its way will say.
        long index = raft.commitAnywhere();
        Issued last = holder.issued.peekLast();
        // A standing grant never leaves the head of the queue, so the queue must not grow behind one.
        boolean again = last != null && last.epoch != null && !last.epoch.ended;
        Issued oldest = again ? holder.issued.removeLast() : new Issued(index, 0, epoch);
        holder.issued.add(new Issued(oldest.index, clock.getAsLong(), oldest.epoch));
        leader.send(Grant.newBuilder()
                .setRange(replica.descriptor().getId())
                .setTo(holder.replica)
                .setTicket(ticket)
                .setIndex(index)
                .setTerm(raft.term())
                .setEpoch(epoch == null ? 0 : epoch.number));
    }

    /** The highest index that no replica can answer without. It is at most what this one has applied. */
    public long complete() {
        long complete = allowedByGrants();
        for (Holder holder : holders) {
            Long oldest = holder.lapsing.peek();
            if (oldest != null) {
                complete = Math.min(complete, Math.max(holder.applied, oldest));
            }
        }
        return complete;
    }

    private long allowedByGrants() {
        long complete = replica.applied();
        for (Holder holder : holders) {
            Issued oldest = holder.issued.peek();
            if (oldest != null && holder.replica != replica.self()) {
                complete = Math.min(complete, Math.max(holder.applied, oldest.index));
            }
        }
        return complete;
    }

    /** Lets grants run out. Returns whether an entry had been waiting for that. */
    public boolean tick(long nowNanos) {
        recentCommits.add(raft.commit());
        if (recentCommits.size() > LAG_TICKS) {
            recentCommits.remove();
        }
        return expire(nowNanos);
    }

    /** When the next holder will have no grant left, unless it is heard before then. */
    public long nextLapseNanos() {
        long next = Long.MAX_VALUE;
        for (Holder holder : holders) {
            if (!holder.issued.isEmpty()) {
                next = Math.min(next, holder.issued.getLast().renewedNanos() + termNanos);
            }
        }
        return next;
    }

    /** As {@link #tick}, but between ticks. */
    public boolean expire(long nowNanos) {
        long before = allowedByGrants();
        for (Holder holder : holders) {
            if (!holder.issued.isEmpty() && !isWanted(holder)) {
                holder.issued.getLast().revoke();
            }
            while (!holder.issued.isEmpty() && holder.issued.element().renewedNanos() + termNanos <= nowNanos) {
                holder.lapsedNanos = holder.issued.element().renewedNanos();
                // Its epoch must end with it, or the next echo would renew a lease that is no longer waited for.
                Issued lapsed = holder.issued.remove();
                lapsed.revoke();
                // Later entries need a quorum anyway.
                if (holder.replica != replica.self() && Math.max(holder.applied, lapsed.index) < raft.lastIndex()) {
                    holder.lapsing.add(lapsed.index);
                    leader.confirm(holder.lapsing::remove);
                }
            }
        }
        holders.removeIf(holder -> holder.issued.isEmpty()
                && holder.lapsing.isEmpty()
                && !Wire.isMember(replica.descriptor(), holder.replica));
        return allowedByGrants() > before;
    }

    /** The list of readers that is due, or null if the descriptor's will do. The caller must propose it at once. */
    public @Nullable List<Long> reviseReaders(long nowNanos) {
        List<Long> readers = new ArrayList<>();
        boolean changed = false;
        for (Holder holder : holders) {
            boolean listed = replica.descriptor().getReadersList().contains(holder.replica);
            boolean fit = isWanted(holder) && nowNanos - holder.lastAskedNanos() < termNanos;
            // The grants that a leader inherits may be over before their holders have had time to ask it.
            boolean unheard = holder.reportedNanos == 0 && nowNanos - electedNanos < termNanos;
            boolean excused = mayRead(holder)
                    && nowNanos - Math.max(holder.lapsedNanos, leader.wokeNanos(nowNanos)) < PATIENCE_NANOS;
            boolean reads = listed
                    ? fit || unheard || excused || !holder.issued.isEmpty()
                    : fit && nowNanos >= holder.readmitNanos;
            checkState(reads || holder.issued.isEmpty(), "replica %s has a grant, and is no reader", holder.replica);
            holder.barred = !reads;
            changed |= reads != listed;
            if (reads) {
                readers.add(holder.replica);
            } else if (listed) {
                holder.readmitNanos = nowNanos + READMIT_NANOS;
            }
        }
        return changed ? readers : null;
    }

    /** The search work that the holders have lately reported, in microseconds a second. */
    public double readMicros(long nowNanos) {
        double sum = 0;
        for (Holder holder : holders) {
            sum += nowNanos - holder.reportedNanos < termNanos ? holder.readMicros : 0;
        }
        return sum;
    }

    /** Whether it may read, and keeps up with the log. */
    private boolean isWanted(Holder holder) {
        return mayRead(holder)
                && (holder.replica == replica.self()
                        || recentCommits.isEmpty()
                        || holder.applied >= recentCommits.element());
    }

    /** Whether it has a place in the range, and its server answers queries. */
    private boolean mayRead(Holder holder) {
        RangeDescriptor range = replica.descriptor();
        boolean belongs = holder.replica == range.getLeaving()
                ? !ReplicaMove.isRelieved(range, holder.replica, replica.self())
                : holder.replica == range.getJoining()
                        || range.getMembers().getVotersList().contains(holder.replica);
        return belongs && leader.isEligible(holder.replica);
    }

    private Holder holder(long id) {
        for (Holder holder : holders) {
            if (holder.replica == id) {
                return holder;
            }
        }
        Holder holder = new Holder(id);
        holders.add(holder);
        return holder;
    }
}
