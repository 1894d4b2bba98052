package dev.meander.server.range.core;

import static dev.meander.server.base.Counters.Event.MERGES;
import static dev.meander.server.base.Counters.Event.MERGES_ABANDONED;
import static dev.meander.server.base.Counters.Event.REPLICA_MOVES;
import static dev.meander.server.base.Counters.Event.REPLICA_MOVES_ABANDONED;

import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.reconfig.Action;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.server.reconfig.ReplicaMove;
import dev.meander.server.reconfig.ReplicaMove.Learner;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers, for one leader, the facts that {@link ReplicaMove} and {@link RangeMerge} go by. The time limits here decide
 * only when to give up; nothing's safety rests on them.
 */
final class Reconfigurer {
    private static final Logger LOG = LoggerFactory.getLogger(Reconfigurer.class);
    private static final long SILENT_LEARNER_NANOS = 5_000_000_000L;
    private static final long MERGE_PATIENCE_NANOS = 1_500_000_000L;

    /** What spoiled one merge is likely to spoil the next, and each holds up the right range's writes. */
    private static final long MERGE_REST_NANOS = 10 * MERGE_PATIENCE_NANOS;

    private final Member leader;
    private final Raft raft;
    private final Services services;
    private final LongPredicate isFit;
    private final LongFunction<@Nullable Member> localReplicas;

    private long learnerHeardNanos;

    /** The learner of this move, once its disk has refused the copy. */
    private long learnerWithoutRoom;

    /** The learner has caught up once it has what was committed at the last review. */
    private long learnerGoal = Long.MAX_VALUE;

    /** The servers that have the right range frozen on their disks, for the intent of {@link #mergeGeneration}. */
    private final Set<Long> frozenNodes = new HashSet<>();

    private long mergeGeneration;
    private long mergeBeganNanos;
    private long mergeRestEndNanos = Long.MIN_VALUE;

    /**
     * @param isFit whether a server is in touch, has room and means to stay
     * @param localReplicas this server's, by range id
     */
    Reconfigurer(Member leader, Services services, LongPredicate isFit, LongFunction<@Nullable Member> localReplicas) {
        this.leader = leader;
        this.raft = leader.raft();
        this.services = services;
        this.isFit = isFit;
        this.localReplicas = localReplicas;
        this.learnerHeardNanos = services.loop().nanos();
    }

    void copyDoesNotFit(long member) {
        if (member == leader.descriptor().getJoining()) {
            learnerWithoutRoom = member;
        }
    }

    Action beginMove(Order.Move move) {
        learnerWithoutRoom = 0;
        learnerHeardNanos = services.loop().nanos();
        learnerGoal = Long.MAX_VALUE;
        return ReplicaMove.begin(leader.descriptor(), move, services.settings().get(Setting.REPLICAS_MIN));
    }

    Action nextOfMove(long nowNanos) {
        RangeDescriptor range = leader.descriptor();
        ReplicaMove.State state = ReplicaMove.State.of(range);
        Learner learner = state == ReplicaMove.State.CATCHING_UP ? watch(range.getJoining(), nowNanos) : Learner.BEHIND;
        if (state == ReplicaMove.State.DONE) {
            services.counters().count(REPLICA_MOVES);
        } else if (learner == Learner.LOST) {
            services.counters().count(REPLICA_MOVES_ABANDONED);
            LOG.warn(
                    "range {} gives up moving to {}, which is silent or full",
                    range.getId(),
                    services.nameOf(Ids.nodeOf(range.getJoining())));
        }
        return ReplicaMove.next(range, leader.self(), learner);
    }

    private Learner watch(long learner, long nowNanos) {
        boolean caughtUp = raft.isActive(learner) && raft.match(learner) >= Math.min(learnerGoal, raft.commit());
        learnerGoal = raft.commit();
        if (isFit.test(Ids.nodeOf(learner))) {
            learnerHeardNanos = nowNanos;
        }
        return caughtUp
                ? Learner.CAUGHT_UP
                : learner == learnerWithoutRoom || nowNanos - learnerHeardNanos > SILENT_LEARNER_NANOS
                        ? Learner.LOST
                        : Learner.BEHIND;
    }

    Action beginMerge(long rightId) {
        Member right = localReplicas.apply(rightId);
        return right != null
                        && RangeMerge.nodes(leader.descriptor()).stream().allMatch(isFit::test)
                        && isFollowedByAll()
                        && services.loop().nanos() >= mergeRestEndNanos
                ? RangeMerge.begin(leader.descriptor(), right.descriptor())
                : Action.WAIT;
    }

    Action nextOfMerge(long nowNanos) {
        RangeDescriptor range = leader.descriptor();
        if (RangeMerge.State.of(range) != RangeMerge.State.ABSORBING) {
            ClusterMap.Route right =
                    range.hasMerge() ? services.map().route(Wire.span(range).end()) : null;
            return RangeMerge.next(range, new RangeMerge.Facts(right == null ? null : right.range(), Set.of(), false));
        }
        if (mergeGeneration != range.getGeneration()) {
            mergeGeneration = range.getGeneration();
            mergeBeganNanos = nowNanos;
            frozenNodes.clear();
        }
        Member right = localReplicas.apply(range.getMerge().getRight());
        boolean overdue = nowNanos - mergeBeganNanos > MERGE_PATIENCE_NANOS;
        Action action = RangeMerge.next(
                range, new RangeMerge.Facts(right == null ? null : right.descriptor(), frozenNodes, overdue));
        if (action instanceof Action.Propose(var command) && command.hasMerge()) {
            services.counters().count(MERGES);
        } else if (overdue) {
            services.counters().count(MERGES_ABANDONED);
            mergeRestEndNanos = nowNanos + MERGE_REST_NANOS;
        }
        return action;
    }

    /** A server has the freeze on its disk. Returns whether it was the last to report that. */
    boolean frozenOn(long node, MergeSignal signal) {
        RangeDescriptor range = leader.descriptor();
        return signal.getLeftGeneration() == mergeGeneration
                && mergeGeneration == range.getGeneration()
                && frozenNodes.add(node)
                && frozenNodes.containsAll(RangeMerge.nodes(range));
    }

    /** As the leader of the right range. */
    Action answer(MergeSignal signal) {
        return signal.getKind() == MergeSignal.Kind.THAW || isFollowedByAll()
                ? RangeMerge.answer(leader.descriptor(), signal)
                : Action.WAIT;
    }

    /** A merge needs every replica, and not just a majority. */
    private boolean isFollowedByAll() {
        return leader.descriptor().getMembers().getVotersList().stream()
                .allMatch(voter -> voter == leader.self() || (raft.isActive(voter) && raft.match(voter) > 0));
    }
}
