package dev.meander.server.range;

import static dev.meander.protocol.Clocks.DRIFT;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ground leader's account of read leases: who gets one, and so how far the log is complete. The descriptor's readers
 * are all who may hold a grant; one is taken off that list only after its last grant has run out.
 */
final class Grants {
    private static final Logger LOG = LoggerFactory.getLogger(Grants.class);
    /** Monotonic clocks may differ in rate by this much. */
    static final double DRIFT = 1.05;

    private static final int LAG_TICKS = 6;
    private static final long READMIT_NANOS = 2_000_000_000L;

    /** With a pledge it stands, and is renewed whenever the holder's server is heard. */
    private record Issued(
            long index, long askedNanos, @Nullable Pledge pledge) {
        long renewedNanos() {
            return pledge == null ? askedNanos : Math.max(askedNanos, pledge.backedNanos);
        }

        void revoke() {
            if (pledge != null) {
                pledge.broken = true;
            }
        }
    }

    private static final class Holder {
        final long replica;
        final ArrayDeque<Issued> issued = new ArrayDeque<>();
        long applied;
        long askedNanos = Long.MIN_VALUE / 2;
        /** Set when it is being dropped: no grant may follow that proposal. */
        boolean barred;

        long readmitNanos;
        float readMicros;
        long reportedNanos;

        Holder(long replica) {
            this.replica = replica;
        }

        long lastAskedNanos() {
            return issued.isEmpty() || issued.getLast().pledge == null
                    ? askedNanos
                    : Math.max(askedNanos, issued.getLast().renewedNanos());
        }
    }

    private final Replica replica;
    private final Services services;
    private final long termNanos;
    private final long electedNanos;
    private final List<Holder> holders = new ArrayList<>();
    private final ArrayDeque<Long> recentCommits = new ArrayDeque<>();

    /** Made once the leader has applied its term's first entry, so that the descriptor is current. */
    Grants(Replica replica, long electedNanos) {
        this.replica = replica;
        this.services = replica.services();
        this.termNanos = (long) (replica.leaseNanos() * DRIFT);
        this.electedNanos = electedNanos;
        for (long reader : replica.descriptor().getReadersList()) {
            holder(reader).issued.add(new Issued(0, replica.contacts.backedNanos(), null));
        }
    }

    void receive(ReaderReport report) {
        Holder holder = holder(report.getFrom());
        holder.applied = Math.max(holder.applied, report.getApplied());
        // At this generation it gets no grant, so it cannot have had another since it gave them up.
        if (report.getReleasedAt() == replica.descriptor().getGeneration()) {
            holder.issued.clear();
        }
        holder.readMicros = report.getReadMicros();
        holder.reportedNanos = services.loop().nanos();
        if (report.getTicket() == 0) {
            return;
        }
        holder.askedNanos = holder.reportedNanos;
        // An ask made in this term is itself a vote of confidence, and in a group of three that is a majority.
        if (replica.raft().isQuorumWith(holder.replica)) {
            grant(holder, report.getTicket());
        } else {
            replica.leadership()
                    .ifPresent(leadership -> leadership.confirm(() -> grant(holder, report.getTicket()), () -> {}));
        }
    }

    boolean grantLeader() {
        Holder holder = holder(replica.self());
        holder.askedNanos = services.loop().nanos();
        boolean may = mayHold(holder);
        if (may) {
            holder.issued.clear();
            holder.issued.add(new Issued(replica.raft().commit(), holder.askedNanos, null));
        }
        return may;
    }

    private boolean mayHold(Holder holder) {
        return !holder.barred
                && wanted(holder)
                && replica.descriptor().getReadersList().contains(holder.replica);
    }

    private void grant(Holder holder, long ticket) {
        if (!mayHold(holder)) {
            return;
        }
        boolean stands = holder.replica != replica.self()
                && replica.raft().isQuorumWith(holder.replica)
                && replica.leadership().filter(Leadership::isSteady).isPresent();
        Pledge pledge = stands ? replica.contacts.pledgeTo(holder.replica) : null;
        // A restart may have set it back behind what it has reported, or what a report on its way will say.
        long index = replica.raft().commitAnywhere();
        Issued last = holder.issued.peekLast();
        // A grant that stands is never dropped from the head of the queue, so it must not grow behind one.
        boolean again = last != null && last.pledge != null && !last.pledge.broken;
        Issued oldest = again ? holder.issued.removeLast() : new Issued(index, 0, pledge);
        holder.issued.add(new Issued(oldest.index, services.loop().nanos(), oldest.pledge));
        replica.peers()
                .to(Ids.nodeOf(holder.replica))
                .addGrants(Grant.newBuilder()
                        .setRange(replica.id())
                        .setTo(holder.replica)
                        .setTicket(ticket)
                        .setIndex(index)
                        .setTerm(replica.raft().term())
                        .setEpoch(pledge == null ? 0 : pledge.epoch));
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
            if (!holder.issued.isEmpty() && !wanted(holder)) {
                holder.issued.getLast().revoke();
            }
            while (!holder.issued.isEmpty() && holder.issued.element().renewedNanos() + termNanos <= nowNanos) {
                // Or the holder's next batch would revive it.
                holder.issued.remove().revoke();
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
            boolean fit = wanted(holder) && nowNanos - holder.lastAskedNanos() < termNanos;
            // The grants that a leader inherits may be over before their holders have had time to ask it.
            boolean unheard = holder.reportedNanos == 0 && nowNanos - electedNanos < termNanos;
            boolean reads =
                    listed ? fit || unheard || !holder.issued.isEmpty() : fit && nowNanos >= holder.readmitNanos;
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
            sum += nowNanos - holder.reportedNanos < termNanos ? holder.readMicros : 0;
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
