package dev.meander.raft;

import dev.meander.wire.Members;
import dev.meander.wire.RaftState;
import java.util.ArrayDeque;

/** The term and the vote, and how much of them and of the log has reached the disk. */
final class Ledger {
    private static final class Write {
        final long token;
        // Lowered when the log is cut, so a late completion never vouches for the entries that took their place.
        long lastIndex;

        Write(long token, long lastIndex) {
            this.token = token;
            this.lastIndex = lastIndex;
        }
    }

    private final Log log;
    private final ArrayDeque<Write> writes = new ArrayDeque<>();
    private long term;
    private long vote;
    private boolean doubtful;
    /** The rest of a passing doubt, which is not saved. */
    private int doubtTicks;

    private long written;
    private long durable;
    private long lastToken;
    private long syncedToken;
    // The write that carries the present term and vote; above lastToken until it is issued.
    private long termToken;

    Ledger(Log log, RaftState state) {
        this.log = log;
        term = Math.max(state.getTerm(), log.lastTerm());
        vote = term == state.getTerm() ? state.getVote() : 0;
        doubtful = state.getDoubtful();
        written = log.last();
        durable = log.last();
    }

    long term() {
        return term;
    }

    long vote() {
        return vote;
    }

    void set(long newTerm, long newVote) {
        if (newTerm != term || newVote != vote) {
            term = newTerm;
            vote = newVote;
            termToken = lastToken + 1;
        }
    }

    /** See {@link Raft#isDoubtful} and {@link Raft#doubtFor}. */
    boolean isDoubtful() {
        return doubtful || doubtTicks > 0;
    }

    boolean hasSavedDoubt() {
        return doubtful;
    }

    void endSavedDoubt() {
        doubtful = false;
    }

    void doubtFor(int ticks) {
        doubtTicks = ticks;
    }

    void tick() {
        doubtTicks = Math.max(0, doubtTicks - 1);
    }

    void endDoubt() {
        doubtful = false;
        doubtTicks = 0;
    }

    boolean termIsDurable() {
        return syncedToken >= termToken;
    }

    /** The last index handed to the disk. */
    long written() {
        return written;
    }

    /** The last index synced. */
    long durable() {
        return durable;
    }

    void truncateAfter(long index) {
        log.truncateAfter(index);
        forgetAfter(index);
    }

    /** The owner makes the snapshot durable before the next flush. */
    void restore(long index, long indexTerm, Members members) {
        if (log.holds(index, indexTerm)) {
            log.commitTo(index);
            log.compact(index);
        } else {
            log.reset(index, indexTerm, members);
            forgetAfter(index);
        }
        written = Math.max(written, index);
        durable = Math.max(durable, index);
    }

    RaftState stateAfter(long index) {
        return log.tail(index).setTerm(term).setVote(vote).setDoubtful(doubtful).build();
    }

    void flush(Output output) {
        if (written < log.last() || termToken > lastToken) {
            long after = written;
            written = log.last();
            writes.add(new Write(++lastToken, written));
            output.persist(after, lastToken);
        }
    }

    void persisted(long token) {
        while (!writes.isEmpty() && writes.getFirst().token <= token) {
            Write write = writes.removeFirst();
            syncedToken = write.token;
            durable = Math.max(durable, write.lastIndex);
        }
    }

    /** The owner has handed the last entries to the disk by itself. */
    void loggedAll() {
        written = log.last();
    }

    /** It has synced such an entry, which was logged in this term. */
    void synced(long index) {
        durable = Math.max(durable, index);
    }

    private void forgetAfter(long index) {
        written = Math.min(written, index);
        durable = Math.min(durable, index);
        for (Write write : writes) {
            write.lastIndex = Math.min(write.lastIndex, index);
        }
    }
}
