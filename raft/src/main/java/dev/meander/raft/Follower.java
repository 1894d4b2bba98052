package dev.meander.raft;

import com.google.protobuf.ByteString;
import dev.meander.wire.LogEntry;
import dev.meander.wire.RaftMessage;
import java.util.ArrayDeque;

/**
 * Follows one leader for one term. Appends and heartbeats both name the entry that they follow, so a heartbeat finds a
 * lost append and its reply repeats a lost acknowledgement.
 *
 * <p>An acceptance has in {@code hint} how far the logs agree, and in {@code index} how much of that is synced. A
 * rejection has in {@code index} the entry that was missing, and in {@code hint} and {@code log_term} one to try.
 */
final class Follower {
    /** @param needsThird it holds only for what the other follower has received */
    private record Offer(long index, boolean needsThird) {}

    private final long leader;
    private final Log log;
    private final Ledger ledger;
    private final Outbox outbox;
    private long matched;
    private long acknowledged;
    private boolean owesAcknowledgement;
    private long leaderCommit;
    /** What the leader has synced, and holds enough with this replica to commit. */
    private final ArrayDeque<Offer> offers = new ArrayDeque<>();

    /** How far the other follower has this term's log. */
    private long receivedByThird;

    /** The other follower, if it has yet to be told of the last entries; or 0. */
    private long untold;

    /** It has committed on the other follower's word, which the leader may not have. */
    private boolean owesCommit;

    private long round;

    /** It has had no room for some entries, and the leader does not know that they are missing. */
    private boolean dropped;

    Follower(long leader, Log log, Ledger ledger, Outbox outbox) {
        this.leader = leader;
        this.log = log;
        this.ledger = ledger;
        this.outbox = outbox;
    }

    long leader() {
        return leader;
    }

    /** The newest round heard of. A leader starts a new one when it gives up a transfer. */
    long round() {
        return round;
    }

    boolean hasDropped() {
        return dropped;
    }

    void onHeartbeat(RaftMessage heartbeat, boolean hasRoom) {
        round = Math.max(round, heartbeat.getRound());
        RaftMessage.Builder reply =
                outbox.queue(RaftMessage.Type.HEARTBEAT_REPLY, leader).setRound(heartbeat.getRound());
        if (accept(heartbeat)) {
            reply.setHint(matched).setIndex(synced());
        } else if (dropped && !hasRoom) {
            learnCommit(heartbeat);
            reply.setHint(matched).setIndex(synced());
        } else {
            reject(heartbeat, reply);
        }
    }

    /** An append without entries only brings the commit index or an offer, and draws no reply. */
    void onAppend(RaftMessage append, boolean hasRoom) {
        if (append.getEntriesCount() > 0) {
            dropped = !hasRoom;
            if (dropped) {
                learnCommit(append);
                return;
            }
        }
        boolean accepted = accept(append);
        if (accepted && append.getSynced() > log.commit()) {
            offers.add(new Offer(append.getSynced(), append.getThird() != 0));
            commitWhatBothSynced();
        }
        if (append.getEntriesCount() == 0) {
            return;
        }
        if (accepted) {
            owesAcknowledgement = true;
            untold = append.getThird();
        } else {
            reject(append, outbox.queue(RaftMessage.Type.APPEND_REPLY, leader));
        }
    }

    void onReceived(RaftMessage word) {
        receivedByThird = Math.max(receivedByThird, word.getIndex());
        commitWhatBothSynced();
    }

    void commitWhatBothSynced() {
        while (!offers.isEmpty() && (offers.element().index <= log.commit() || mayTake(offers.element()))) {
            owesCommit |= offers.element().needsThird && offers.element().index > log.commit();
            log.commitTo(offers.remove().index);
        }
    }

    private boolean mayTake(Offer offer) {
        return offer.index <= synced() && (!offer.needsThird || offer.index <= receivedByThird);
    }

    void flush(Output output) {
        if (untold != 0) {
            output.send(outbox.message(RaftMessage.Type.RECEIVED, untold).setIndex(matched));
            untold = 0;
        }
        long synced = synced();
        if (owesCommit || (owesAcknowledgement && (synced == matched || synced > acknowledged))) {
            owesCommit = false;
            acknowledged = synced;
            owesAcknowledgement = synced < matched;
            output.send(outbox.message(RaftMessage.Type.APPEND_REPLY, leader)
                    .setHint(matched)
                    .setIndex(synced)
                    .setCommit(log.commit()));
        }
    }

    // Until the term is synced, a restart could let an older leader overwrite what was acknowledged.
    private long synced() {
        return ledger.termIsDurable() ? Math.min(matched, ledger.durable()) : 0;
    }

    private boolean accept(RaftMessage message) {
        leaderCommit = Math.max(leaderCommit, message.getCommit());
        long index = message.getIndex();
        // The base is committed, but it may have come in a snapshot from a later term than this leader's.
        if (index < log.base() ? matched < log.base() : !log.holds(index, message.getLogTerm())) {
            return false;
        }
        for (LogEntry entry : message.getEntriesList()) {
            index++;
            if (index > log.base() && !log.holds(index, entry.getTerm())) {
                if (index <= log.commit()) {
                    throw new IllegalStateException("the leader contradicts committed entry " + index);
                }
                if (index <= log.last()) {
                    ledger.truncateAfter(index - 1);
                }
                log.append(detached(entry));
            }
        }
        matched = Math.max(matched, index);
        learnCommit(message);
        // A leader's commit index covers all earlier terms' only once it has reached an entry of its own.
        if (ledger.isDoubtful() && log.commit() >= leaderCommit && log.termAt(log.commit()) == ledger.term()) {
            ledger.endDoubt();
        }
        return true;
    }

    private void learnCommit(RaftMessage message) {
        leaderCommit = Math.max(leaderCommit, message.getCommit());
        log.commitTo(Math.min(leaderCommit, matched));
    }

    /** An entry shares its bytes with all that came in the same frame, and would keep that in memory too. */
    private static LogEntry detached(LogEntry entry) {
        return entry.getCommand().isEmpty()
                ? entry
                : entry.toBuilder()
                        .setCommand(ByteString.copyFrom(entry.getCommand().asReadOnlyByteBuffer()))
                        .build();
    }

    private void reject(RaftMessage message, RaftMessage.Builder reply) {
        dropped = false;
        long hint = Math.max(log.base(), log.lastPossibleMatch(message.getIndex(), message.getLogTerm()));
        reply.setRejected(true).setIndex(message.getIndex()).setHint(hint).setLogTerm(log.termAt(hint));
    }
}
