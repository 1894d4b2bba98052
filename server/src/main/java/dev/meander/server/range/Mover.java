package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.REPLICA_MOVES;
import static dev.meander.server.base.Counters.Event.REPLICA_MOVES_ABANDONED;

import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.config.Setting;
import dev.meander.wire.Members;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a replica: log the intent, add a learner, let it catch up, take the old replica's lease back, swap the two in
 * a joint configuration. Each step follows from the descriptor alone, so a new leader carries on.
 */
final class Mover {
    private static final Logger LOG = LoggerFactory.getLogger(Mover.class);
    private static final long SILENT_LEARNER_NANOS = 5_000_000_000L;

    private final Replica replica;
    private final Leadership leadership;
    private long learnerHeardNanos;
    /** The learner has caught up once it has what was committed a step ago. */
    private long goal = Long.MAX_VALUE;

    Mover(Replica replica, Leadership leadership) {
        this.replica = replica;
        this.leadership = leadership;
        this.learnerHeardNanos = replica.services().loop().nanos();
    }

    /** A replica that is leaving serves until its successor does, and then gives its lease back. */
    static boolean isRelieved(RangeDescriptor range, long replica) {
        return replica == range.getLeaving()
                && (range.getJoining() == 0 || range.getReadersList().contains(range.getJoining()));
    }

    /** A newcomer asks for no lease while its rows are being loaded, as searches would wait for them. */
    static boolean isWarmingUp(Replica replica) {
        return replica.self() == replica.descriptor().getJoining()
                && replica.replicas().residency.isAwaited(replica);
    }

    /** The generation at which the replica was added. */
    static long joinedAt(long replica) {
        return replica - Ids.replica(Ids.nodeOf(replica), 0);
    }

    void begin(Order.Move move) {
        RangeDescriptor range = replica.descriptor();
        long leaving = Wire.replicaOn(range, move.getRemove());
        boolean adds = move.getAdd() != 0;
        int voters = range.getMembers().getVotersCount();
        boolean fits = (adds || leaving != 0)
                && (move.getRemove() == 0 || leaving != 0)
                && (adds
                        ? Wire.replicaOn(range, move.getAdd()) == 0
                        : voters > replica.services().settings().get(Setting.REPLICAS_MIN));
        if (fits) {
            learnerHeardNanos = replica.services().loop().nanos();
            goal = Long.MAX_VALUE;
            long joining = adds ? Ids.replica(move.getAdd(), range.getGeneration() + 1) : 0;
            replica.redescribe(range.toBuilder().setJoining(joining).setLeaving(leaving));
        }
    }

    void step(long nowNanos) {
        RangeDescriptor range = replica.descriptor();
        Members members = range.getMembers();
        long joining = range.getJoining();
        if (members.getOldVotersCount() > 0) {
            leadership.changeMembers(members.toBuilder().clearOldVoters());
        } else if (joining == 0 && members.getLearnersCount() > 0) {
            if (!range.getReadersList().contains(members.getLearners(0))) {
                leadership.changeMembers(members.toBuilder().clearLearners());
            }
        } else if (joining != 0 && !Wire.isMember(range, joining)) {
            leadership.changeMembers(members.toBuilder().addLearners(joining));
        } else if (members.getLearnersCount() > 0) {
            awaitLearner(range, nowNanos);
        } else if (Wire.isMember(range, range.getLeaving())) {
            swap(range);
        } else if (joining != 0 || range.getLeaving() != 0) {
            replica.services().counters().count(REPLICA_MOVES);
            replica.redescribe(range.toBuilder()
                    .clearJoining()
                    .clearLeaving()
                    .setMoves(range.getMoves() + (range.getLeaving() == 0 ? 0 : 1)));
        }
    }

    private void awaitLearner(RangeDescriptor range, long nowNanos) {
        Raft raft = replica.raft();
        long learner = range.getJoining();
        boolean caughtUp = raft.isActive(learner) && raft.match(learner) >= Math.min(goal, raft.commit());
        goal = raft.commit();
        if (replica.peers().canLead(Ids.nodeOf(learner))) {
            learnerHeardNanos = nowNanos;
        }
        if (caughtUp) {
            swap(range);
        } else if (nowNanos - learnerHeardNanos > SILENT_LEARNER_NANOS) {
            replica.services().counters().count(REPLICA_MOVES_ABANDONED);
            LOG.warn(
                    "range {} gives up moving to {}, which is silent or full",
                    range.getId(),
                    replica.services().nameOf(Ids.nodeOf(learner)));
            replica.redescribe(range.toBuilder().clearJoining().clearLeaving());
        }
    }

    private void swap(RangeDescriptor range) {
        if (range.getLeaving() == replica.self()) {
            if (!leadership.handOver(0)
                    && range.getJoining() != 0
                    && range.getMembers().getVotersCount() == 1) {
                // Nobody to hand over to until the newcomer has a vote.
                enterJoint(range, 0);
            }
        } else if (!range.getReadersList().contains(range.getLeaving())) {
            enterJoint(range, range.getLeaving());
        }
    }

    private void enterJoint(RangeDescriptor range, long leaving) {
        List<Long> voters = new ArrayList<>(range.getMembers().getVotersList());
        voters.remove(Long.valueOf(leaving));
        voters.addAll(range.getMembers().getLearnersList());
        leadership.changeMembers(Members.newBuilder()
                .addAllVoters(voters)
                .addAllOldVoters(range.getMembers().getVotersList()));
    }
}
