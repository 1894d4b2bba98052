package dev.meander.server.lease;

import com.google.common.collect.Maps;
import dev.meander.raft.Message;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.base.Rate;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.base.Urgency;
import dev.meander.server.reconfig.ReplicaMove;
import dev.meander.wire.Grant;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReaderReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A ground replica's side of read leases: it asks for grants, holds the lease that they make, and <em>reports</em> to its
 * leader how far it has applied the log. A report also carries the replica's search work, by which the leader splits.
 */
public final class LeaseHolder {
    /** What it needs of the replica. */
    public interface Owner {
        /** See {@link LeaseGrantor#grantItself}. False if the replica does not lead. */
        boolean grantItself();

        /** Whether the replica's rows are on their way into memory. */
        boolean awaitsRows();

        void send(long leader, ReaderReport.Builder report, Urgency urgency);

        /** Sends at once a report that says only how far the replica has applied the log. */
        void sendApplied(long leader);
    }

    /** Search work below this, in microseconds a second, is not worth a report. */
    private static final double NOTABLE_MICROS = 10;

    /** A grant that every echo renews, until the epoch of the leader's server ends. */
    private record StandingGrant(long term, long index, PeerEpoch epoch) {}

    /** This replica's search work, in microseconds. */
    public final Rate readMicros;

    private final Member replica;
    private final Raft raft;
    private final Quiescence quiescence;
    private final Owner owner;
    private final TickIntervals intervals;
    private final LongSupplier clock;
    private final RandomGenerator random;
    private final Lease lease = new Lease();

    /** Hides the time of asking in a ticket, so that a grant to an earlier process or replica means nothing. */
    private long salt;

    private @Nullable StandingGrant standing;

    /** The highest applied index that the leader has been sent without delay. */
    private long reported;

    /** The term and the generation that it had applied when it last asked, and when that was. */
    private long askedTerm;

    private long askedGeneration;
    private long askedNanos;
    private boolean askDue;
    private boolean reportedWork;

    /** Each task waits for a lease that is asked for after its moment. */
    private final Map<Runnable, Long> waiters = new LinkedHashMap<>();

    public LeaseHolder(
            Member replica,
            Quiescence quiescence,
            Owner owner,
            TickIntervals intervals,
            LongSupplier clock,
            RandomGenerator random) {
        this.replica = replica;
        this.raft = replica.raft();
        this.quiescence = quiescence;
        this.owner = owner;
        this.intervals = intervals;
        this.clock = clock;
        this.random = random;
        this.salt = random.nextLong();
        this.readMicros = new Rate(clock.getAsLong());
    }

    /** The lease's end by this server's clock; 0 if it holds none. */
    public long endNanos() {
        return lease.endNanos;
    }

    /** After each entry, before the next is applied. */
    public void applied() {
        lease.applied(replica.applied());
    }

    /** For the new part of a split: only what was usable before the split entry, never a grant that still waits. */
    public void inherit(LeaseHolder parent) {
        lease.endNanos = parent.lease.endNanos;
    }

    /** Ends the lease. Grants that are still on their way will not count either. */
    public void giveUp() {
        salt = random.nextLong();
        standing = null;
        lease.giveUp();
    }

    /** Returns whether it can do without ticks until its next turn. */
    public boolean tick(long nowNanos, long tick) {
        readMicros.update(nowNanos);
        boolean renewed = renew(nowNanos);
        // The same ticks for all of a server's replicas, so that their asks and reports share messages.
        boolean due = tick % intervals.beat() == 0;
        long remainingNanos = lease.endNanos - nowNanos;
        boolean ample = remainingNanos > replica.leaseNanos() / 2;
        boolean working = reportedWork || readMicros.perSecond() > NOTABLE_MICROS;
        if (!ample || (due && !renewed)) {
            report(true, Urgency.ROUND);
        } else if (working && due) {
            report(false, raft.isLeader() ? Urgency.ROUND : Urgency.BEAT);
        }
        // The range's lease time may be shorter than the setting that this server's turns follow.
        return renewed && ample && !working && remainingNanos > (intervals.turn() + 1) * intervals.tickNanos();
    }

    /** Renews the lease without a message, if it can. */
    private boolean renew(long nowNanos) {
        if (raft.isLeader()) {
            long confirmedNanos = quiescence.confirmedNanos(nowNanos);
            boolean granted = confirmedNanos != 0 && owner.grantItself();
            if (granted) {
                extend(raft.commit(), confirmedNanos);
            }
            return granted;
        }
        // Rule 3: this replica is half of the quorum that the renewal rests on.
        if (standing == null || standing.term != raft.term()) {
            return false;
        }
        if (standing.epoch.confirmedNanos != 0) {
            extend(standing.index, standing.epoch.confirmedNanos);
        }
        return !standing.epoch.ended;
    }

    /**
     * Runs the task once it holds a lease that was asked for after the given moment. Returns whether it must ask, which
     * it does at the next {@link #progressed}, since no such ask is on its way. A task that already waits runs once, for the earlier moment.
     */
    public boolean renewAfter(long arrivedNanos, Runnable renewed) {
        waiters.merge(renewed, arrivedNanos, Math::min);
        askDue |= askedNanos <= arrivedNanos || clock.getAsLong() - askedNanos >= intervals.tickNanos();
        return askDue;
    }

    /** After entries have been applied, or the leader has changed. */
    public void progressed() {
        announceIfRenewed();
        boolean ask = askDue || raft.term() != askedTerm || replica.descriptor().getGeneration() != askedGeneration;
        askDue = false;
        if (ask) {
            report(true, Urgency.ROUND);
        } else if (replica.applied() > reported && !raft.isLeader() && raft.leader() != 0) {
            reported = replica.applied();
            owner.sendApplied(raft.leader());
        }
    }

    /** A heartbeat shows whether the leader is waiting for a report that was lost. */
    public void heard(Message heartbeat) {
        if (heartbeat.complete < reported) {
            report(false, Urgency.TICK);
        }
    }

    /** {@code epochs} are those with the server that sent it. */
    public void receive(Grant grant, Epochs epochs) {
        long ticketNanos = grant.getTicket() ^ salt;
        long age = clock.getAsLong() - ticketNanos;
        // Rule 3: its vote in a later term has told the next leader of all the leases that it holds.
        if (age >= 0 && age < replica.leaseNanos() && grant.getTerm() == raft.term()) {
            extend(grant.getIndex(), ticketNanos);
            PeerEpoch epoch = epochs.remote(grant.getEpoch());
            if (epoch != null) {
                standing = new StandingGrant(grant.getTerm(), grant.getIndex(), epoch);
            }
        }
    }

    private void extend(long index, long fromNanos) {
        // A leader backs all leases when it stops leading. Until then, that moment is of earlier terms' grants.
        if (!raft.isLeader()) {
            quiescence.back(fromNanos);
        }
        lease.granted(index, fromNanos + replica.leaseNanos());
        applied();
        announceIfRenewed();
    }

    private void announceIfRenewed() {
        if (!waiters.isEmpty()) {
            long asked = lease.endNanos - replica.leaseNanos();
            List<Runnable> due = List.copyOf(
                    Maps.filterValues(waiters, moment -> moment < asked).keySet());
            due.forEach(waiters::remove);
            due.forEach(Runnable::run);
        }
    }

    private void report(boolean ask, Urgency urgency) {
        long appliedTerm = raft.termAt(replica.applied());
        // A leader grants nothing before an entry of its own term has committed.
        if (raft.leader() == 0 || (ask && appliedTerm != raft.term() && replica.applied() == reported)) {
            return;
        }
        if (urgency == Urgency.ROUND) {
            reported = replica.applied();
        }
        reportedWork = readMicros.perSecond() > NOTABLE_MICROS;
        RangeDescriptor range = replica.descriptor();
        ReaderReport.Builder report = ReaderReport.newBuilder()
                .setRange(range.getId())
                .setFrom(replica.self())
                .setTerm(raft.term())
                .setApplied(replica.applied())
                .setReadMicros(reportedWork ? (float) readMicros.perSecond() : 0);
        if (ask) {
            if (ReplicaMove.isRelieved(range, replica.self(), raft.leader())) {
                giveUp();
                report.setReleasedAt(range.getGeneration());
            } else if (replica.self() != range.getJoining() || !owner.awaitsRows()) {
                // A joining replica waits for its rows first, or searches would come and wait for them.
                askedNanos = clock.getAsLong();
                report.setTicket(askedNanos ^ salt);
            }
            askedTerm = appliedTerm;
            askedGeneration = range.getGeneration();
        }
        owner.send(raft.leader(), report, urgency);
    }
}
