package dev.meander.server.range;

import dev.meander.protocol.Ids;
import dev.meander.server.base.Rate;
import dev.meander.wire.Grant;
import dev.meander.wire.ReaderReport;

/** A ground replica's side of read leases: it asks, tells its leader how far it has applied, and holds the lease. */
final class Reader {
    final Lease lease = new Lease();
    final Rate readMicros;

    private final Replica replica;
    /** Hides the time of asking in a ticket, so that a grant to an earlier process or replica means nothing. */
    private long salt;

    private long reported;
    private long reportedTerm;
    private long reportedGeneration;

    Reader(Replica replica) {
        this.replica = replica;
        this.salt = replica.services().loop().random().nextLong();
        this.readMicros = new Rate(replica.services().loop().nanos());
    }

    /** {@code renew} is true for all of a node's replicas on the same ticks, so that their asks share messages. */
    void tick(long nowNanos, boolean renew) {
        readMicros.update(nowNanos);
        if (renew || lease.remainingNanos(nowNanos) < replica.leaseNanos() / 2) {
            report(true);
        }
    }

    /** After entries have been applied, or the leader has changed. */
    void progressed() {
        long generation = replica.descriptor().getGeneration();
        boolean news = replica.raft().term() != reportedTerm || generation != reportedGeneration;
        if (news || (replica.applied() > reported && !replica.raft().isLeader())) {
            report(news);
        }
    }

    void receive(Grant grant) {
        long askedNanos = grant.getTicket() ^ salt;
        long age = replica.services().loop().nanos() - askedNanos;
        if (age >= 0 && age < replica.leaseNanos()) {
            lease.granted(grant.getIndex(), askedNanos + replica.leaseNanos());
            lease.applied(replica.applied());
        }
    }

    private void report(boolean ask) {
        long leader = replica.raft().leader();
        // A leader grants nothing before an entry of its own term has committed.
        if (leader == 0 || (ask && replica.appliedTerm() != replica.raft().term() && replica.applied() == reported)) {
            return;
        }
        reported = replica.applied();
        ReaderReport.Builder report = ReaderReport.newBuilder()
                .setRange(replica.id())
                .setFrom(replica.self())
                .setTerm(replica.raft().term())
                .setApplied(reported);
        if (ask) {
            if (Mover.isRelieved(replica.descriptor(), replica.self())) {
                // Grants that are still on their way must not count either.
                salt = replica.services().loop().random().nextLong();
                lease.giveUp();
                report.setReleasedAt(replica.descriptor().getGeneration());
            } else if (!Mover.isWarmingUp(replica)) {
                report.setTicket(replica.services().loop().nanos() ^ salt)
                        .setReadMicros((float) readMicros.perSecond());
            }
            reportedTerm = replica.appliedTerm();
            reportedGeneration = replica.descriptor().getGeneration();
        }
        replica.peers().to(Ids.nodeOf(leader)).addReports(report);
    }
}
