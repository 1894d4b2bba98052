package dev.meander.server.reconfig;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.wire.Members;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds one replica to a range (the <em>joining</em> one), removes one (the <em>leaving</em> one), or both.
 *
 * <pre>
 * NONE → INTENDED → CATCHING_UP → JOINT → DONE → NONE
 *                       ↓
 *                   ABANDONED → NONE
 * NONE → REMOVING → JOINT                      if nobody joins, or the joining replica already votes
 * </pre>
 */
public final class ReplicaMove {
    public enum State {
        NONE,
        /** The intent is logged, and the joining replica is no member yet. */
        INTENDED,
        /** The joining replica is a learner: it gets a copy and the log, and has no vote. */
        CATCHING_UP,
        /** Only the leaving replica's removal is left to do. */
        REMOVING,
        /** Both the old voters and the new must agree. */
        JOINT,
        /** The members are final, and the intent has yet to be cleared. */
        DONE,
        /** The intent was withdrawn, and its learner has yet to be removed. */
        ABANDONED;

        public static State of(RangeDescriptor range) {
            Members members = range.getMembers();
            if (members.getOldVotersCount() > 0) {
                return JOINT;
            } else if (members.getLearnersCount() > 0) {
                return range.getJoining() == 0 ? ABANDONED : CATCHING_UP;
            } else if (range.getJoining() == 0 && range.getLeaving() == 0) {
                return NONE;
            } else if (range.getJoining() != 0 && !Wire.isMember(range, range.getJoining())) {
                return INTENDED;
            }
            return Wire.isMember(range, range.getLeaving()) ? REMOVING : DONE;
        }
    }

    /** How the learner is doing, as the leader sees it. */
    public enum Learner {
        BEHIND,
        CAUGHT_UP,
        /** Its server has long been silent or full. */
        LOST
    }

    private ReplicaMove() {}

    /** Logs the intent, if the order fits the range, which must be steady. */
    public static Action begin(RangeDescriptor range, Order.Move move, long minVoters) {
        checkState(Reconfiguration.isSteady(range), "range %s is not steady", range.getId());
        long leaving = Wire.replicaOn(range, move.getRemove());
        boolean adds = move.getAdd() != 0;
        boolean fits = (adds || leaving != 0)
                && (move.getRemove() == 0 || leaving != 0)
                && (adds
                        ? Wire.replicaOn(range, move.getAdd()) == 0
                        : range.getMembers().getVotersCount() > minVoters);
        long joining = adds ? Ids.replica(move.getAdd(), range.getGeneration() + 1) : 0;
        return fits ? Action.redescribe(range.toBuilder().setJoining(joining).setLeaving(leaving)) : Action.WAIT;
    }

    /** {@code leader} is the replica that is to take the action. */
    public static Action next(RangeDescriptor range, long leader, Learner learner) {
        Members members = range.getMembers();
        RangeDescriptor.Builder cleared = range.toBuilder().clearJoining().clearLeaving();
        return switch (State.of(range)) {
            case NONE -> Action.WAIT;
            case INTENDED -> change(members.toBuilder().addLearners(range.getJoining()));
            case CATCHING_UP ->
                switch (learner) {
                    case BEHIND -> Action.WAIT;
                    case CAUGHT_UP -> swap(range, leader);
                    case LOST -> Action.redescribe(cleared);
                };
            case REMOVING -> swap(range, leader);
            case JOINT -> change(members.toBuilder().clearOldVoters());
            case DONE -> Action.redescribe(cleared.setMoves(range.getMoves() + (range.getLeaving() == 0 ? 0 : 1)));
            case ABANDONED ->
                range.getReadersList().contains(members.getLearners(0))
                        ? Action.WAIT
                        : change(members.toBuilder().clearLearners());
        };
    }

    /**
     * A leaving replica serves until its successor does. It is then <em>relieved</em>, and gives its lease back. A leader
     * never is: clients ask only voters, and it may be the only one that reads.
     */
    public static boolean isRelieved(RangeDescriptor range, long replica, long leader) {
        return replica == range.getLeaving()
                && replica != leader
                && (range.getJoining() == 0 || range.getReadersList().contains(range.getJoining()));
    }

    /** The generation at which the replica was added. */
    public static long joinedAt(long replica) {
        return replica - Ids.replica(Ids.nodeOf(replica), 0);
    }

    private static Action swap(RangeDescriptor range, long leader) {
        if (range.getLeaving() != leader) {
            return range.getReadersList().contains(range.getLeaving())
                    ? Action.WAIT
                    : enterJoint(range.getMembers(), range.getLeaving());
        }
        // A lone voter has nobody to hand over to until the newcomer has a vote.
        return range.getJoining() != 0 && range.getMembers().getVotersCount() == 1
                ? enterJoint(range.getMembers(), 0)
                : new Action.HandOver();
    }

    private static Action enterJoint(Members members, long leaving) {
        List<Long> voters = new ArrayList<>(members.getVotersList());
        voters.remove(Long.valueOf(leaving));
        voters.addAll(members.getLearnersList());
        return change(Members.newBuilder().addAllVoters(voters).addAllOldVoters(members.getVotersList()));
    }

    private static Action change(Members.Builder members) {
        return new Action.ChangeMembers(members.build());
    }
}
