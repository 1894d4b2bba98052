package dev.meander.server.lease;

import dev.meander.protocol.Ids;
import dev.meander.raft.Message;
import dev.meander.raft.Output;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.base.Urgency;
import dev.meander.wire.Grant;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReaderReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The lease's state machines round a real Raft, on a server with one range, an instant disk and no network of its own. */
final class TestReplica implements Member, Output, LeaseHolder.Owner, LeaseGrantor.Leader {
    static final TickIntervals INTERVALS = new TickIntervals(100_000_000, 10, 3, 5);

    /** This server's end of its link to another. */
    static final class Link implements Quiescence.Peer {
        final Epochs epochs;
        PeerBatch.Builder outgoing = PeerBatch.newBuilder();
        long echoNanos;

        Link(Epochs epochs) {
            this.epochs = epochs;
        }

        @Override
        public Epochs epochs() {
            return epochs;
        }

        @Override
        public void share(long tick) {}

        @Override
        public int lateTicks(long tick) {
            return 0;
        }
    }

    private record Confirmation(long round, Runnable confirmed) {}

    final long node;
    final Quiescence quiescence;
    final LeaseHolder holder;

    @Nullable
    LeaseGrantor grantor;

    boolean applying = true;

    private final RangeDescriptor descriptor;
    private final Raft raft;
    private final LongSupplier clock;
    private final SplittableRandom random;
    private final Map<Long, Link> links = new TreeMap<>();
    private final List<Confirmation> confirmations = new ArrayList<>();
    private final List<Long> unsynced = new ArrayList<>();
    private long applied = 1;
    private long complete;
    private long ticks;

    TestReplica(long node, RangeDescriptor descriptor, LongSupplier clock) {
        this.node = node;
        this.descriptor = descriptor;
        this.clock = clock;
        this.random = new SplittableRandom(node);
        RaftState born =
                RaftState.newBuilder().setTerm(1).setBaseIndex(1).setBaseTerm(1).build();
        this.raft = new Raft(descriptor.getId(), self(), born, descriptor.getMembers(), INTERVALS.election(), random);
        this.quiescence = new Quiescence(this, INTERVALS, this::link, clock);
        this.holder = new LeaseHolder(this, quiescence, this, INTERVALS, clock, random);
    }

    Link link(long other) {
        return links.computeIfAbsent(other, _ -> new Link(new Epochs(random)));
    }

    boolean mayAnswer() {
        return clock.getAsLong() < holder.endNanos();
    }

    void tick() {
        quiescence.tick(++ticks, 1);
        holder.tick(clock.getAsLong(), ticks);
        if (grantor != null) {
            grantor.tick(clock.getAsLong());
        }
    }

    /** Does all that the last inputs have made possible. */
    void advance() {
        quiescence.follow();
        while (applying && applied < raft.commit()) {
            applied++;
            holder.applied();
        }
        if (!raft.isLeader()) {
            grantor = null;
            confirmations.clear();
        } else if (grantor == null && applied >= raft.termStart()) {
            grantor = new LeaseGrantor(this, quiescence, this, clock, clock.getAsLong());
        }
        while (!confirmations.isEmpty() && confirmations.getFirst().round <= raft.confirmed()) {
            confirmations.removeFirst().confirmed.run();
        }
        complete = Math.max(complete, grantor == null ? 0 : grantor.complete());
        holder.progressed();
        raft.flush(this);
        unsynced.forEach(raft::persisted);
        unsynced.clear();
    }

    PeerBatch takeBatchFor(long other) {
        Link link = link(other);
        PeerBatch.Builder batch = link.outgoing;
        link.outgoing = PeerBatch.newBuilder();
        return batch.setFrom(node)
                .setTo(other)
                .setEpoch(link.epochs.number())
                .setSentNanos(clock.getAsLong())
                .setEchoNanos(link.echoNanos)
                .build();
    }

    void receive(PeerBatch batch) {
        Link link = link(batch.getFrom());
        link.epochs.heard(batch.getEpoch(), batch.getEchoNanos(), clock.getAsLong(), ticks);
        link.echoNanos = batch.getSentNanos();
        for (RaftMessage wire : batch.getRaftList()) {
            Message message = Message.of(wire);
            raft.receive(message);
            quiescence.received(message, ticks);
            complete = Math.max(complete, message.complete);
        }
        for (ReaderReport report : batch.getReportsList()) {
            if (grantor != null && raft.isLeader() && report.getTerm() == raft.term()) {
                grantor.receive(report);
            }
        }
        batch.getGrantsList().forEach(grant -> holder.receive(grant, link.epochs));
    }

    @Override
    public long self() {
        return Ids.replica(node, 1);
    }

    @Override
    public Raft raft() {
        return raft;
    }

    @Override
    public RangeDescriptor descriptor() {
        return descriptor;
    }

    @Override
    public long applied() {
        return applied;
    }

    @Override
    public long complete() {
        return complete;
    }

    @Override
    public void send(Message message) {
        message.complete = raft.isLeader() ? complete : 0;
        quiescence.stamp(message);
        link(Ids.nodeOf(message.to)).outgoing.addRaft(message.toWire());
    }

    @Override
    public void sendApplied(long leader) {
        send(
                leader,
                ReaderReport.newBuilder().setFrom(self()).setTerm(raft.term()).setApplied(applied),
                Urgency.ROUND);
    }

    @Override
    public void send(long leader, ReaderReport.Builder report, Urgency urgency) {
        link(Ids.nodeOf(leader)).outgoing.addReports(report);
    }

    @Override
    public void send(Grant.Builder grant) {
        link(Ids.nodeOf(grant.getTo())).outgoing.addGrants(grant);
    }

    @Override
    public void persist(long after, long token) {
        unsynced.add(token);
    }

    @Override
    public boolean grantItself() {
        return grantor != null && grantor.grantItself();
    }

    @Override
    public boolean awaitsRows() {
        return false;
    }

    @Override
    public boolean isEligible(long replica) {
        return true;
    }

    @Override
    public long wokeNanos(long nowNanos) {
        return Long.MIN_VALUE;
    }

    @Override
    public boolean isSteady() {
        return true;
    }

    @Override
    public void confirm(Runnable confirmed) {
        confirmations.add(new Confirmation(raft.confirm(), confirmed));
    }
}
