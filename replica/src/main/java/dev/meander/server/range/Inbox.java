package dev.meander.server.range;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.raft.Message;
import dev.meander.server.base.Services;
import dev.meander.server.lease.MembershipLease;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.Replica.Status;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.lifecycle.Lifecycle;
import dev.meander.server.range.snapshot.SnapshotSender;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.server.transport.Frames;
import dev.meander.server.transport.Peers;
import dev.meander.server.transport.Stream;
import dev.meander.wire.Absent;
import dev.meander.wire.Declined;
import dev.meander.wire.Grant;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RangeHint;
import dev.meander.wire.ReaderReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Hands each part of a peer's batch to the replica that it is for. */
final class Inbox implements Frames.Reader {
    private static final long EARLY_NANOS = 1_000_000_000L;
    private static final int MAX_EARLY_RANGES = 1024;
    private static final int MAX_EARLY_MESSAGES = 4;

    private record Early(long sinceNanos, List<Message> messages) {}

    private final Services services;
    private final ReplicaTable table;
    private final Lifecycle lifecycle;
    private final Peers peers;
    private final SnapshotSender snapshotSender;
    private final MembershipLease membership;
    private final RollbackDetector rollback;

    /** A new range's first election often arrives a moment before the split has been applied and saved here. */
    private final Map<Long, Early> early = new HashMap<>();

    /** Of the batch that is being read. */
    private long sender;

    Inbox(
            Services services,
            ReplicaTable table,
            Lifecycle lifecycle,
            Peers peers,
            SnapshotSender snapshotSender,
            MembershipLease membership,
            RollbackDetector rollback) {
        this.rollback = rollback;
        this.services = services;
        this.table = table;
        this.lifecycle = lifecycle;
        this.peers = peers;
        this.snapshotSender = snapshotSender;
        this.membership = membership;
    }

    void deliver(PeerBatch batch) {
        sender = batch.getFrom();
        Frames.read(batch, this);
        if (!rollback.confirmed()) {
            return;
        }
        for (ReaderReport report : batch.getReportsList()) {
            Replica replica = table.get(report.getRange());
            if (replica != null && replica.raft().term() == report.getTerm()) {
                replica.leadership().ifPresent(leader -> leader.receive(report));
            }
        }
        for (Grant grant : batch.getGrantsList()) {
            Replica replica = table.get(grant.getRange());
            if (replica != null && replica.self() == grant.getTo()) {
                replica.lease.receive(grant, peers.view(batch.getFrom()).epochs());
            }
        }
        for (RangeHint hint : batch.getHintsList()) {
            services.map().learn(hint);
            Replica replica = table.get(hint.getRange().getId());
            if (replica != null) {
                lifecycle.removeIfGarbage(replica);
            }
        }
        for (Absent absent : batch.getAbsentList()) {
            Replica replica = table.get(absent.getRange());
            // Without a leader any replica sends its copy: the absent one may be the missing vote.
            if (replica != null && (replica.raft().isLeader() || replica.raft().leader() == 0)) {
                snapshotSender.send(replica, absent.getReplica());
            }
        }
        for (Declined declined : batch.getDeclinedList()) {
            Replica replica = table.get(declined.getRange());
            if (replica != null) {
                replica.raft().giveUpTransferTo(declined.getReplica());
                replica.leadership().ifPresent(leader -> leader.declinedBy(declined.getReplica()));
            }
        }
        batch.getMergesList().forEach(this::deliver);
    }

    @Override
    public void message(Message message) {
        hear(message);
        if (rollback.confirmed()) {
            deliver(message);
        }
    }

    private void hear(Message message) {
        for (int i = 0; i < message.entries.size(); i++) {
            rollback.hear(message.entries.get(i).hearsay);
        }
    }

    @Override
    public void applied(long range, long from, long term, long index) {
        Replica replica = table.get(range);
        if (replica != null && replica.raft().term() == term) {
            replica.leadership().ifPresent(leader -> leader.appliedBy(from, index));
        }
    }

    @Override
    public void record(boolean ground, long number, Message append, ByteString logged) {
        hear(append);
        if (rollback.confirmed()) {
            Replica replica = table.get(append.range);
            if (replica == null
                    || replica.self() != append.to
                    || !replica.following.take(peers.stream(sender, ground), number, append, logged)) {
                deliver(append);
            }
        }
    }

    @Override
    public void count(boolean ground, Stream.Count count, long firstNumber, int records) {
        if (rollback.confirmed()) {
            peers.stream(sender, ground).take(count, firstNumber, records);
        }
    }

    private void deliver(MergeSignal signal) {
        Replica replica = table.get(signal.getKind() == MergeSignal.Kind.FROZEN ? signal.getLeft() : signal.getRight());
        if (replica == null) {
            return;
        }
        replica.leadership().ifPresent(leader -> leader.receive(signal, sender));
        if (signal.getKind() == MergeSignal.Kind.FREEZE) {
            replica.reportFrozen();
        } else if (signal.getKind() == MergeSignal.Kind.THAW) {
            long leader = Ids.nodeOf(replica.raft().leader());
            if (leader != 0 && leader != sender && !replica.raft().isLeader()) {
                // The link between the two leaders may have broken since the freeze.
                peers.to(leader).addMerges(signal);
            }
            peers.to(sender).addHints(replica.hint());
        }
    }

    private void deliver(Message message) {
        Replica replica = table.get(message.range);
        if (replica != null
                && isVoteFor(message)
                && !membership.mayLead(replica, services.loop().nanos())) {
            return;
        }
        long from = Ids.nodeOf(message.from);
        if (replica != null && message.type == RaftMessage.Type.CAMPAIGN_NOW && !mayServe(replica)) {
            replica.decline(message);
            return;
        }
        if (replica != null && replica.self() < message.to) {
            // This node has been added again, so the replica that it still holds was removed.
            lifecycle.destroy(replica);
            replica = null;
        }
        if (replica == null) {
            if (!lifecycle.displacement.isGone(message.range, message.to)) {
                keep(message);
                peers.to(from)
                        .addAbsent(Absent.newBuilder().setRange(message.range).setReplica(message.to));
            }
        } else if (replica.self() == message.to) {
            if (replica.status == Status.ACTIVE) {
                if (!replica.following.take(message)) {
                    replica.receive(message);
                }
            } else {
                keep(message);
            }
            if (message.type == RaftMessage.Type.PRE_VOTE && !Wire.isMember(replica.descriptor(), message.from)) {
                peers.to(from).addHints(replica.hint());
            }
        }
    }

    /** Not so just after a start, until this server has asked around. */
    private boolean mayServe(Replica replica) {
        long now = services.loop().nanos();
        return membership.mayLead(replica, now) && membership.mayWrite(replica, now);
    }

    private static boolean isVoteFor(Message message) {
        return message.type == RaftMessage.Type.PRE_VOTE_REPLY || message.type == RaftMessage.Type.VOTE_REPLY;
    }

    private void keep(Message message) {
        if (early.size() < MAX_EARLY_RANGES && message.bytes() < 4096) {
            long now = services.loop().nanos();
            List<Message> kept =
                    early.computeIfAbsent(message.range, range -> new Early(now, new ArrayList<>())).messages;
            if (kept.size() < MAX_EARLY_MESSAGES) {
                kept.add(message);
            }
        }
    }

    void redeliver(Replica replica) {
        Early kept = early.remove(replica.id());
        if (kept != null) {
            kept.messages.stream()
                    .filter(message -> message.to == replica.self())
                    .forEach(replica::receive);
        }
    }

    void tick(long nowNanos) {
        early.values().removeIf(kept -> nowNanos - kept.sinceNanos > EARLY_NANOS);
    }
}
