package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.LEASES_WAITED_OUT;
import static dev.meander.server.base.Counters.Event.READERS_DROPPED;

import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.wire.Grant;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReaderReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ground leader's account of read leases: who gets one, and so how far the log is complete. The descriptor's readers
 * are all who may hold a grant; one is taken off that list only after its last grant has run out.
 */
final class Grants {
    private static final Logger LOG = LoggerFactory.getLogger(Grants.class);
    /** Monotonic clocks may differ in rate by this much. */
    private static final double DRIFT = 1.05;

    private static final int LAG_TICKS = 4;
    private static final long READMIT_NANOS = 2_000_000_000L;

    private record Issued(long index, long endNanos) {}

    private static final class Holder {
        final long replica;
        final ArrayDeque<Issued> issued = new ArrayDeque<>();
        long applied;
        long askedNanos = Long.MIN_VALUE / 2;
        /** Set when it is being dropped: no grant may follow that proposal. */
        boolean barred;

        long readmitNanos;
        float readMicros;

        Holder(long replica) {
            this.replica = replica;
        }
    }

    private final Replica replica;
    private final Services services;
    private final long termNanos;
    private final List<Holder> holders = new ArrayList<>();
    private final ArrayDeque<Long> recentCommits = new ArrayDeque<>();

    /** Made once the leader has applied its term's first entry, so that the descriptor is current. */
    Grants(Replica replica, long electedNanos) {
        this.replica = replica;
        this.services = replica.services();
        this.termNanos = (long) (replica.leaseNanos() * DRIFT);
        for (long reader : replica.descriptor().getReadersList()) {
            holder(reader).issued.add(new Issued(0, electedNanos + termNanos));
        }
    }

    void receive(ReaderReport report) {
        Holder holder = holder(report.getFrom());
        holder.applied = Math.max(holder.applied, report.getApplied());
        // At this generation it gets no grant, so it cannot have had another since it gave them up.
        if (report.getReleasedAt() == replica.descriptor().getGeneration()) {
            holder.issued.clear();
        }
        if (report.getTicket() == 0) {
            return;
        }
        holder.askedNanos = services.loop().nanos();
        holder.readMicros = report.getReadMicros();
        // An ask made in this term is itself a vote of confidence, and in a group of three that is a majority.
        if (replica.raft().isQuorumWith(holder.replica)) {
            grant(holder, report.getTicket());
        } else {
            replica.leadership()
                    .ifPresent(leadership -> leadership.confirm(() -> grant(holder, report.getTicket()), () -> {}));
        }
    }

    private void grant(Holder holder, long ticket) {
        if (holder.barred
                || !wanted(holder)
                || !replica.descriptor().getReadersList().contains(holder.replica)) {
            return;
        }
        long index = replica.raft().commit();
        holder.issued.add(new Issued(index, services.loop().nanos() + termNanos));
        replica.peers()
                .to(Ids.nodeOf(holder.replica))
                .addGrants(Grant.newBuilder()
                        .setRange(replica.id())
                        .setTo(holder.replica)
                        .setTicket(ticket)
                        .setIndex(index));
    }

    /** The highest index that no replica can answer without. */
    long complete() {
        long complete = replica.applied();
        for (Holder holder : holders) {
            Issued oldest = holder.issued.peek();
            if (oldest != null && holder.replica != replica.self()) {
                complete = Math.min(complete, Math.max(holder.applied, oldest.index));
            }
        }
        return complete;
    }

    void tick(long nowNanos) {
        recentCommits.add(replica.raft().commit());
        if (recentCommits.size() > LAG_TICKS) {
            recentCommits.remove();
        }
        long before = complete();
        for (Holder holder : holders) {
            while (!holder.issued.isEmpty() && holder.issued.element().endNanos <= nowNanos) {
                holder.issued.remove();
            }
        }
        holders.removeIf(holder -> holder.issued.isEmpty() && !Wire.isMember(replica.descriptor(), holder.replica));
        if (complete() > before) {
            services.counters().count(LEASES_WAITED_OUT);
        }
    }

    /** Proposes a new list of readers if one is due. The range must be free to change. */
    boolean reviseReaders(long nowNanos) {
        RangeDescriptor range = replica.descriptor();
        List<Long> readers = new ArrayList<>();
        boolean changed = false;
        for (Holder holder : holders) {
            boolean listed = range.getReadersList().contains(holder.replica);
            boolean fit = wanted(holder) && nowNanos - holder.askedNanos < termNanos;
            boolean reads = listed ? fit || !holder.issued.isEmpty() : fit && nowNanos >= holder.readmitNanos;
            holder.barred = !reads;
            changed |= reads != listed;
            if (reads) {
                readers.add(holder.replica);
            } else if (listed) {
                holder.readmitNanos = nowNanos + READMIT_NANOS;
                services.counters().count(READERS_DROPPED);
                if (holder.replica != range.getLeaving()) {
                    LOG.info(
                            "range {} stops waiting for {}, which is slow or away",
                            replica.id(),
                            services.nameOf(Ids.nodeOf(holder.replica)));
                }
            }
        }
        if (changed) {
            replica.redescribe(range.toBuilder().clearReaders().addAllReaders(readers));
        }
        return changed;
    }

    double readMicros(long nowNanos) {
        double sum = 0;
        for (Holder holder : holders) {
            sum += nowNanos - holder.askedNanos < termNanos ? holder.readMicros : 0;
        }
        return sum;
    }

    private boolean wanted(Holder holder) {
        RangeDescriptor range = replica.descriptor();
        boolean self = holder.replica == replica.self();
        boolean followersRead = services.settings().get(Setting.FOLLOWER_READS) == 1;
        if (!replica.replicated()
                || !(self || followersRead)
                || replica.peers().isStopping(Ids.nodeOf(holder.replica))) {
            return false;
        }
        if (holder.replica == range.getLeaving()) {
            if (Mover.isRelieved(range, holder.replica)) {
                return false;
            }
        } else if (holder.replica != range.getJoining()
                && !range.getMembers().getVotersList().contains(holder.replica)) {
            return false;
        }
        return self || recentCommits.isEmpty() || holder.applied >= recentCommits.element();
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
