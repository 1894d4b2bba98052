package dev.meander.server.range.core;

import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.Member;
import dev.meander.server.lease.LeaseGrantor;
import dev.meander.wire.Command;
import dev.meander.wire.Members;
import java.util.function.LongPredicate;

/**
 * Keeps a ground range's leader from acknowledging a write that some voter lacks, until the cluster has recorded that
 * this server does so with the voter that has it. {@code server.rollback} says why. While every voter is a reader, a
 * complete entry has reached them all, and nothing waits here.
 */
final class PairGate {
    /** A leader that cannot get its report recorded for so long may lack links that its partner has. */
    private static final int HAND_OVER_TICKS = 20;

    private final Member replica;
    private final boolean ground;
    private final LeaseGrantor grantor;
    private final LongPredicate mayAcknowledgeWith;
    private boolean closed;
    private int closedTicks;

    PairGate(Member replica, LeaseGrantor grantor, LongPredicate mayAcknowledgeWith) {
        this.replica = replica;
        this.grantor = grantor;
        this.ground = RangeKind.of(replica.descriptor()) == RangeKind.GROUND;
        this.mayAcknowledgeWith = mayAcknowledgeWith;
    }

    /** For a complete entry. */
    boolean admits(Command command, long index) {
        if (!ground || !(command.hasSteps() || command.hasDrop())) {
            return true;
        }
        Members members = replica.raft().members();
        long partner = 0;
        boolean lacking = false;
        for (int i = 0; i < members.getVotersCount() + members.getOldVotersCount(); i++) {
            long voter = i < members.getVotersCount()
                    ? members.getVoters(i)
                    : members.getOldVoters(i - members.getVotersCount());
            if (voter == replica.self()) {
                continue;
            }
            if (replica.raft().match(voter) >= index || grantor.appliedBy(voter) >= index) {
                partner = voter;
            } else {
                lacking = true;
            }
        }
        closed = lacking && partner != 0 && !mayAcknowledgeWith.test(Ids.nodeOf(partner));
        closedTicks = closed ? closedTicks : 0;
        return !closed;
    }

    /** Returns whether another voter should try leading. */
    boolean tick() {
        return closed && ++closedTicks % HAND_OVER_TICKS == 0;
    }
}
