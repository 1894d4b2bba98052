package dev.meander.server.range;

import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.raft.Raft;
import dev.meander.server.base.Rate;
import dev.meander.server.config.Setting;
import dev.meander.server.range.Peers.Urgency;
import dev.meander.wire.Grant;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.ReaderReport;
import org.jspecify.annotations.Nullable;

/** A ground replica's side of read leases: it asks, tells its leader how far it has applied, and holds the lease. */
final class Reader {
    /** Search work below this, in microseconds a second, is not worth a report. */
    private static final double NOTABLE_MICROS = 10;

    /** A grant that every echo renews, for as long as the leader's server keeps its pledge. */
    private record StandingGrant(long term, long index, Backing backing) {}

    final Lease lease = new Lease();
    final Rate readMicros;

    private final Replica replica;
    private final Raft raft;
    /** Hides the time of asking in a ticket, so that a grant to an earlier process or replica means nothing. */
    private long salt;

    private @Nullable StandingGrant standing;
    private long reported;
    private long reportedTerm;
    private long reportedGeneration;
    private boolean reportedWork;

    /** When it last asked for a lease. */
    private long askedNanos;

    /** Requests wait for a lease that is asked for after this moment, and for {@link #onRenewed} to say that it has come. */
    private long awaitedNanos;

    private @Nullable Runnable onRenewed;

    private boolean askDue;

    Reader(Replica replica) {
        this.replica = replica;
        this.raft = replica.raft();
        this.salt = replica.services().loop().random().nextLong();
        this.readMicros = new Rate(replica.services().loop().nanos());
    }

    /** Returns whether it can do without the next ticks. */
    boolean tick(long nowNanos) {
        readMicros.update(nowNanos);
        boolean renewed = renew(nowNanos);
        // The same ticks for all of a server's replicas, so that their asks share messages.
        boolean due = replica.replicas().ticks() % replica.replicas().cadence.beat() == 0;
        boolean ample = lease.remainingNanos(nowNanos) > replica.leaseNanos() / 2;
        boolean working = reportedWork || readMicros.perSecond() > NOTABLE_MICROS;
        if (!ample || (due && !renewed)) {
            report(true, Urgency.ROUND);
        } else if (working) {
            report(false, raft.isLeader() ? Urgency.ROUND : Urgency.BEAT);
        }
        return renewed && ample && !working && outlastsTurn(nowNanos);
    }

    /** The range's term may be shorter than the setting that this server's turns follow. */
    private boolean outlastsTurn(long nowNanos) {
        long tickNanos = replica.services().settings().nanos(Setting.TICK_MS);
        return lease.remainingNanos(nowNanos) > (replica.replicas().cadence.turn() + 1) * tickNanos;
    }

    /** Renews the lease without a message, if it can. */
    private boolean renew(long nowNanos) {
        if (raft.isLeader()) {
            long confirmedNanos = replica.contacts.confirmedNanos(nowNanos);
            boolean granted = confirmedNanos != 0
                    && replica.leadership().filter(Leadership::grantItself).isPresent();
            if (granted) {
                extend(raft.commit(), confirmedNanos);
            }
            return granted;
        }
        // An echo is this replica's vote of confidence too, so it must not have moved on to another term.
        if (standing == null || standing.term != raft.term()) {
            return false;
        }
        if (standing.backing.confirmedNanos != 0) {
            extend(standing.index, standing.backing.confirmedNanos);
        }
        return !standing.backing.ended;
    }

    /** Asks for a lease in the next round, unless one that was asked for after the arrival may be on its way. */
    void renewAfter(long arrivedNanos, Runnable renewed) {
        awaitedNanos = onRenewed == null ? arrivedNanos : Math.min(awaitedNanos, arrivedNanos);
        onRenewed = renewed;
        long waitedNanos = replica.services().loop().nanos() - askedNanos;
        if (askedNanos <= arrivedNanos
                || waitedNanos >= replica.services().settings().nanos(Setting.TICK_MS)) {
            askDue = true;
            replica.wake();
        }
    }

    private void announceIfRenewed() {
        Runnable renewed = onRenewed;
        if (renewed != null && lease.endNanos() - replica.leaseNanos() > awaitedNanos) {
            onRenewed = null;
            renewed.run();
        }
    }

    /** After entries have been applied, or the leader has changed. */
    void progressed() {
        long generation = replica.descriptor().getGeneration();
        announceIfRenewed();
        boolean news = askDue || raft.term() != reportedTerm || generation != reportedGeneration;
        askDue = false;
        if (news || (replica.applied() > reported && !raft.isLeader())) {
            report(news, Urgency.ROUND);
        }
    }

    /** The leader may be waiting for a report that was lost. */
    void heartbeat(RaftMessage heartbeat) {
        if (replica.kind() == RangeKind.GROUND && heartbeat.getComplete() < reported) {
            report(false, Urgency.TICK);
        }
    }

    void receive(Grant grant, Peer from) {
        long askedNanos = grant.getTicket() ^ salt;
        long age = replica.services().loop().nanos() - askedNanos;
        // Its vote in a later term has told the next leader of all the leases that it holds.
        if (age >= 0 && age < replica.leaseNanos() && grant.getTerm() == raft.term()) {
            extend(grant.getIndex(), askedNanos);
            Backing backing = from.backing(grant.getEpoch());
            if (backing != null) {
                standing = new StandingGrant(grant.getTerm(), grant.getIndex(), backing);
            }
        }
    }

    private void extend(long index, long askedNanos) {
        replica.contacts.back(askedNanos);
        lease.granted(index, askedNanos + replica.leaseNanos());
        lease.applied(replica.applied());
        announceIfRenewed();
    }

    private void report(boolean ask, Urgency urgency) {
        long leader = raft.leader();
        // A leader grants nothing before an entry of its own term has committed.
        if (leader == 0 || (ask && replica.appliedTerm() != raft.term() && replica.applied() == reported)) {
            return;
        }
        if (urgency == Urgency.ROUND) {
            reported = replica.applied();
        }
        reportedWork = readMicros.perSecond() > NOTABLE_MICROS;
        ReaderReport.Builder report = ReaderReport.newBuilder()
                .setRange(replica.id())
                .setFrom(replica.self())
                .setTerm(raft.term())
                .setApplied(replica.applied())
                .setReadMicros(reportedWork ? (float) readMicros.perSecond() : 0);
        if (ask) {
            if (Mover.isRelieved(replica.descriptor(), replica.self())) {
                // Grants that are still on their way must not count either.
                salt = replica.services().loop().random().nextLong();
                standing = null;
                lease.giveUp();
                report.setReleasedAt(replica.descriptor().getGeneration());
            } else if (!Mover.isWarmingUp(replica)) {
                askedNanos = replica.services().loop().nanos();
                report.setTicket(askedNanos ^ salt);
            }
            reportedTerm = replica.appliedTerm();
            reportedGeneration = replica.descriptor().getGeneration();
        }
        replica.peers().to(Ids.nodeOf(leader), urgency).addReports(report);
    }
}
