package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.MERGES;
import static dev.meander.server.base.Counters.Event.MERGES_ABANDONED;

import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.wire.Command;
import dev.meander.wire.MergeIntent;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.RangeDescriptor;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Merges a ground range with its right neighbour on the same nodes. The left range logs its intent, which pins its
 * members; the right range logs a freeze; once every node has that freeze on its disk, and so no longer answers by the
 * right range's lease alone, the left range logs the merge. Otherwise it logs that it gives up, and only then thaws the
 * right range.
 */
final class Merger {
    private static final long PATIENCE_NANOS = 1_500_000_000L;
    /** What spoiled one attempt is likely to spoil the next, and each holds up the right range's writes. */
    private static final long REST_NANOS = 10 * PATIENCE_NANOS;

    private final Replica left;
    private final Leadership leadership;
    private final Set<Long> frozenNodes = new HashSet<>();
    private long generation;
    private long beganNanos;
    private long restEndNanos = Long.MIN_VALUE;

    Merger(Replica left, Leadership leadership) {
        this.left = left;
        this.leadership = leadership;
    }

    void begin(long rightId) {
        Replica right = left.replicas().get(rightId);
        boolean fits = right != null
                && left.kind() == RangeKind.GROUND
                && right.kind() == RangeKind.GROUND
                && right.span().start().equals(left.span().end())
                && Leadership.isSteady(right.descriptor())
                && !left.isHeld()
                && !right.isHeld()
                && nodes(right).equals(nodes(left))
                && nodes(left).stream().allMatch(left.peers()::canLead)
                && isFollowedByAll(left)
                && left.services().loop().nanos() >= restEndNanos;
        if (right != null && fits) {
            left.redescribe(left.descriptor().toBuilder()
                    .setMerge(MergeIntent.newBuilder()
                            .setRight(rightId)
                            .setRightGeneration(right.descriptor().getGeneration())));
        }
    }

    void step(long nowNanos) {
        RangeDescriptor range = left.descriptor();
        MergeIntent intent = range.getMerge();
        if (intent.getAbandoned()) {
            ClusterMap.Route right = left.services().map().route(left.span().end());
            if (right != null
                    && right.range().getGeneration() > intent.getRightGeneration()
                    && right.range().getFrozenInto() != range.getId()) {
                left.redescribe(range.toBuilder().clearMerge());
            } else {
                signal(MergeSignal.Kind.THAW);
            }
            return;
        }
        if (generation != range.getGeneration()) {
            generation = range.getGeneration();
            beganNanos = nowNanos;
            frozenNodes.clear();
        }
        if (nowNanos - beganNanos > PATIENCE_NANOS) {
            left.services().counters().count(MERGES_ABANDONED);
            restEndNanos = nowNanos + REST_NANOS;
            left.redescribe(range.toBuilder().setMerge(intent.toBuilder().setAbandoned(true)));
        } else {
            signal(MergeSignal.Kind.FREEZE);
        }
    }

    private void frozenOn(long node, MergeSignal signal) {
        RangeDescriptor range = left.descriptor();
        if (signal.getLeftGeneration() != generation || generation != range.getGeneration()) {
            return;
        }
        frozenNodes.add(node);
        Replica right = left.replicas().get(range.getMerge().getRight());
        if (right != null && frozenNodes.containsAll(nodes(left)) && leadership.mayReshape()) {
            RangeDescriptor other = right.descriptor();
            left.services().counters().count(MERGES);
            leadership.reshape(Command.newBuilder()
                    .setMerge(range.toBuilder()
                            .clearMerge()
                            .setSpan(range.getSpan().toBuilder()
                                    .setEndCell(other.getSpan().getEndCell())
                                    .setEndHash(other.getSpan().getEndHash()))
                            .setGeneration(Ids.mergedGeneration(range.getGeneration(), other.getGeneration()))
                            .setSplits(range.getSplits() + other.getSplits())
                            .setMoves(range.getMoves() + other.getMoves())
                            .setMerges(range.getMerges() + other.getMerges() + 1))
                    .build());
        }
    }

    private void signal(MergeSignal.Kind kind) {
        RangeDescriptor range = left.descriptor();
        MergeSignal signal = MergeSignal.newBuilder()
                .setKind(kind)
                .setLeft(range.getId())
                .setLeftGeneration(range.getGeneration())
                .setRight(range.getMerge().getRight())
                .setRightGeneration(range.getMerge().getRightGeneration())
                .build();
        nodes(left).forEach(node -> left.peers().to(node).addMerges(signal));
    }

    static void receive(Replicas replicas, long fromNode, MergeSignal signal) {
        if (signal.getKind() == MergeSignal.Kind.FROZEN) {
            Replica left = replicas.get(signal.getLeft());
            if (left != null) {
                left.leadership().ifPresent(leader -> leader.merger.frozenOn(fromNode, signal));
            }
            return;
        }
        Replica right = replicas.get(signal.getRight());
        if (right == null) {
            return;
        }
        RangeDescriptor range = right.descriptor();
        boolean free = right.leadership().filter(Leadership::mayReshape).isPresent();
        boolean untouched = range.getGeneration() == signal.getRightGeneration();
        if (signal.getKind() == MergeSignal.Kind.FREEZE) {
            if (free && untouched && isFollowedByAll(right)) {
                right.redescribe(
                        range.toBuilder().setFrozenInto(signal.getLeft()).setFrozenAt(signal.getLeftGeneration()));
            }
            reportFrozen(right);
            return;
        }
        // A thaw of an untouched range still raises its generation, so that a late freeze finds it changed.
        boolean frozen =
                range.getFrozenInto() == signal.getLeft() && range.getGeneration() == signal.getRightGeneration() + 1;
        if (free && (untouched || frozen)) {
            right.redescribe(range.toBuilder().clearFrozenInto().clearFrozenAt());
        }
        long leaderNode = Ids.nodeOf(right.raft().leader());
        if (leaderNode != 0 && leaderNode != fromNode && !right.raft().isLeader()) {
            // The link between the two leaders may have broken since the freeze.
            right.peers().to(leaderNode).addMerges(signal);
        }
        right.peers().to(fromNode).addHints(right.hint());
    }

    /** For a leader. A merge needs every replica, and not just a majority. */
    private static boolean isFollowedByAll(Replica replica) {
        Raft raft = replica.raft();
        return replica.descriptor().getMembers().getVotersList().stream()
                .allMatch(voter -> voter == replica.self() || (raft.isActive(voter) && raft.match(voter) > 0));
    }

    /**
     * Until when a frozen replica is sure to miss no write. The merged range's writes wait for this server as long as the
     * absorbing replica here holds a lease, and that one has not come to the merge yet.
     */
    static long holdsUpWritesUntil(Replica right) {
        Replica left = right.replicas().get(right.descriptor().getFrozenInto());
        return left != null
                        && left.descriptor().getGeneration()
                                <= right.descriptor().getFrozenAt()
                ? left.reader.lease.endNanos()
                : 0;
    }

    /** Tells the absorbing range's leader, if this replica's freeze is on the disk. */
    static void reportFrozen(Replica right) {
        RangeDescriptor range = right.descriptor();
        Replica left = right.replicas().get(range.getFrozenInto());
        if (left != null && left.raft().leader() != 0 && right.savedGeneration == range.getGeneration()) {
            right.peers()
                    .to(Ids.nodeOf(left.raft().leader()))
                    .addMerges(MergeSignal.newBuilder()
                            .setKind(MergeSignal.Kind.FROZEN)
                            .setLeft(left.id())
                            .setLeftGeneration(range.getFrozenAt()));
        }
    }

    private static Set<Long> nodes(Replica replica) {
        Set<Long> nodes = new TreeSet<>();
        Wire.replicas(replica.descriptor().getMembers()).forEach(member -> nodes.add(Ids.nodeOf(member)));
        return nodes;
    }
}
