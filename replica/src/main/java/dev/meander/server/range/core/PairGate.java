package dev.meander.server.range.core;

import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.raft.CommitGate;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.transport.Peers;
import dev.meander.wire.Command;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayDeque;
import java.util.function.LongFunction;

/**
 * Keeps a write that some voter of a ground range lacks from committing, and so from being shown or acknowledged, until the
 * cluster has recorded that its leader commits with the voter that has it. {@code server.rollback} says why. A
 * home commits freely, since its writes pass the ground's gate. Only its answers that no ground bears out wait here.
 *
 * <p>If two servers die while they are recorded as a pair, each must wait for the other. So a voter that is expected to
 * have the write in a moment is waited for, and no pair is reported.
 */
public final class PairGate implements CommitGate {
    /** Between the offers of a leader that cannot get its report recorded. It may lack links that its partner has. */
    private static final int HAND_OVER_TICKS = 20;

    /** What this server knows of the cluster's records of pairs. */
    public interface Records {
        /** Whether two servers must be recorded as a pair before they commit a write that a third lacks. */
        boolean hasPairReports();

        /** Whether this server and that node are recorded as a pair. If not, it reports them, and wakes the leaders once they are. */
        boolean mayCommitWith(long partner);

        /** Whether enough servers to record a pair have been heard just now, or have yet to be missed. */
        boolean reachesRecorders();
    }

    private record Waiter(long index, Runnable action) {}

    private final Member replica;
    private final RangeKind kind;
    private final Runnable wake;
    private final Raft raft;
    private final Records host;
    private final Peers peers;
    private final LongFunction<Command> commands;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);

    /** The last entry that was held back: by now, by the last tick, and by the one before. */
    private long held;

    private long heldAtTick;
    private long overdue;

    /** In a home, the last entry that has passed. */
    private long shown;

    private int closedTicks;

    PairGate(Member replica, Records host, Peers peers, LongFunction<Command> commands, Runnable wake) {
        this.replica = replica;
        this.raft = replica.raft();
        this.host = host;
        this.peers = peers;
        this.kind = RangeKind.of(replica.descriptor());
        this.wake = wake;
        this.commands = commands;
    }

    @Override
    public boolean isOn() {
        return kind == RangeKind.GROUND && host.hasPairReports();
    }

    @Override
    public long admit(long from, long to) {
        long admitted = from;
        while (admitted < to && !isWrite(commands.apply(admitted + 1))) {
            admitted++;
        }
        if (admitted == to || (!expectsAll() && isPairRecorded(to))) {
            closedTicks = 0;
            return to;
        }
        held = to;
        return admitted;
    }

    /** For a home's leader: whether an answer may show this committed entry. If not, ask again. */
    public boolean mayShow(long index) {
        if (index <= shown
                || !host.hasPairReports()
                || raft.findVoter(voter -> raft.received(voter) < index) == 0
                || (!expectsAll() && isPairRecorded(index))) {
            shown = Math.max(shown, index);
            return true;
        }
        if (index > held) {
            held = index;
            // A follower that is fed in batches gets its entries with the round, and says so in its reply.
            var _ = raft.confirm();
            wake.run();
        }
        return false;
    }

    /** Runs the action once an answer may show all that is committed now, unless this replica stops leading first. */
    public void whenShown(Runnable action) {
        if (!host.hasPairReports() || (raft.isLeader() && mayShow(raft.commit()))) {
            action.run();
        } else {
            waiters.add(new Waiter(raft.commit(), action));
        }
    }

    private static boolean isWrite(Command command) {
        return command.hasSteps() || command.hasDrop() || command.hasIndexes();
    }

    private boolean isPairRecorded(long index) {
        long partner = raft.findVoter(voter -> voter != replica.self() && raft.match(voter) >= index);
        return partner == 0 || host.mayCommitWith(Ids.nodeOf(partner));
    }

    /** Whether every voter is worth waiting for. Ground waits for a reader anyway, and a move is soon over. */
    boolean expectsAll() {
        return raft.findVoter(voter -> voter != replica.self() && !keepsUp(voter)) == 0;
    }

    private boolean keepsUp(long voter) {
        RangeDescriptor range = replica.descriptor();
        return raft.received(voter) >= overdue
                && !peers.isOverdue(Ids.nodeOf(voter))
                && (kind == RangeKind.HOME
                        || voter == range.getJoining()
                        || voter == range.getLeaving()
                        || range.getReadersList().contains(voter));
    }

    /** Lets through what no longer has to wait. */
    void review() {
        if (!raft.isLeader()) {
            held = 0;
            waiters.clear();
        } else if (held > raft.commit()) {
            raft.advanceCommit();
        } else if (held > passed()) {
            var _ = mayShow(held);
        }
        while (!waiters.isEmpty() && mayShow(waiters.element().index)) {
            waiters.remove().action.run();
        }
    }

    private long passed() {
        return kind == RangeKind.HOME ? shown : raft.commit();
    }

    void tick() {
        overdue = heldAtTick;
        heldAtTick = held;
        closedTicks = overdue > passed() ? closedTicks + 1 : 0;
    }

    /** Whether this server could get no pair recorded, were it to lead. */
    boolean wouldStayShut() {
        return host.hasPairReports() && kind != RangeKind.CONTROL && !host.reachesRecorders();
    }

    /** A successor answers no query until it has committed these writes, so it must stand a better chance. */
    boolean shouldHandOver() {
        return closedTicks > 0 && (closedTicks - 1) % HAND_OVER_TICKS == 0 && !host.reachesRecorders();
    }
}
