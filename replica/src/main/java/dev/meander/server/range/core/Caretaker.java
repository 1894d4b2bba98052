package dev.meander.server.range.core;

import dev.meander.protocol.RangeKind;
import dev.meander.raft.Message;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.lease.Quiescence;
import dev.meander.wire.Command;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RangeDescriptor;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Lets a leader answer reads before it has committed in its term, which it never will while its only follower is too full
 * to catch up. Its log has all that was ever committed. So if it has applied all of that log but for leaders' opening
 * entries, no state is newer than its own. This keeps lease rules 8 and 9.
 */
final class Caretaker {
    private final Member replica;
    private final BooleanSupplier serves;
    private final Quiescence quiescence;
    private final Raft raft;
    private final LongFunction<Command> commands;

    Caretaker(Member replica, BooleanSupplier serves, Quiescence quiescence, LongFunction<Command> commands) {
        this.replica = replica;
        this.serves = serves;
        this.quiescence = quiescence;
        this.raft = replica.raft();
        this.commands = commands;
    }

    boolean isActing() {
        return replica.applied() < raft.termStart()
                && serves.getAsBoolean()
                && LongStream.rangeClosed(replica.applied() + 1, raft.lastIndex())
                        .mapToObj(raft::entry)
                        .allMatch(entry -> entry.command.isEmpty() && entry.members == null);
    }

    boolean mayHoldLease() {
        RangeDescriptor range = replica.descriptor();
        return isActing() && range.getReadersList().contains(replica.self()) && range.getLeaving() != replica.self();
    }

    /** Whether this is a vote that must not count, since a caretaker may still hold a lease that its winner would overlook. */
    boolean isEarlyVote(Message message) {
        return message.type == RaftMessage.Type.VOTE_REPLY
                && !message.rejected
                && message.term == raft.term()
                && raft.leader() == 0
                && RangeKind.of(replica.descriptor()) == RangeKind.GROUND
                && quiescence.mayBackLeaseWith(message)
                && LongStream.rangeClosed(raft.commit() + 1, raft.lastIndex())
                        .anyMatch(index -> raft.termAt(index) < raft.term() - 1 && changesDescriptor(index));
    }

    private boolean changesDescriptor(long index) {
        Command command = commands.apply(index);
        return raft.entry(index).members != null || command.hasRedescribe() || command.hasSplit() || command.hasMerge();
    }
}
