package dev.meander.raft;

import dev.meander.wire.RaftMessage;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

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
    private final Mailer mailer;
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

    Follower(long leader, Log log, Ledger ledger, Mailer mailer) {
        this.leader = leader;
        this.log = log;
        this.ledger = ledger;
        this.mailer = mailer;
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

    void onHeartbeat(Message heartbeat, boolean hasRoom) {
        round = Math.max(round, heartbeat.round);
        Message reply = mailer.queue(RaftMessage.Type.HEARTBEAT_REPLY, leader);
        reply.round = heartbeat.round;
        if (accept(heartbeat)) {
            acknowledge(reply);
        } else if (dropped && !hasRoom) {
            learnCommit(heartbeat);
            acknowledge(reply);
        } else {
            reject(heartbeat, reply);
        }
    }

    /** An append without entries only brings the commit index or an offer, and draws no reply. */
    void onAppend(Message append, boolean hasRoom) {
        if (!append.entries.isEmpty()) {
            dropped = !hasRoom;
            if (dropped) {
                learnCommit(append);
                return;
            }
        }
        boolean accepted = accept(append);
        if (accepted && append.synced > log.commit()) {
            offers.add(new Offer(append.synced, append.third != 0));
            commitWhatBothSynced();
        }
        if (append.entries.isEmpty()) {
            return;
        }
        if (accepted) {
            owesAcknowledgement = true;
            untold = append.third;
        } else {
            reject(append, mailer.queue(RaftMessage.Type.APPEND_REPLY, leader));
        }
    }

    void onReceived(Message word) {
        receivedByThird = Math.max(receivedByThird, word.index);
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

    /** Null unless it is steady. All that follows a committed entry of this term is this leader's. */
    @Nullable
    SteadyFollower steady() {
        if (dropped
                || ledger.written() != log.last()
                || !ledger.termIsDurable()
                || ledger.isDoubtful()
                || log.termAt(log.commit()) != ledger.term()) {
            return null;
        }
        SteadyFollower steady = new SteadyFollower(this, log, ledger, mailer);
        steady.receivedByThird = receivedByThird;
        for (Offer offer = offers.poll(); offer != null; offer = offers.poll()) {
            if (offer.needsThird) {
                steady.offeredWithThird = offer.index;
            } else {
                steady.offered = offer.index;
            }
        }
        return steady;
    }

    void takeBack(SteadyFollower steady) {
        matched = log.last();
        receivedByThird = steady.receivedByThird;
        if (steady.offered > log.commit()) {
            offers.add(new Offer(steady.offered, false));
        }
        if (steady.offeredWithThird > Math.max(steady.offered, log.commit())) {
            offers.add(new Offer(steady.offeredWithThird, true));
        }
    }

    void flush(Output output) {
        if (untold != 0) {
            Message word = mailer.message(RaftMessage.Type.RECEIVED, untold);
            word.index = matched;
            output.send(word);
            untold = 0;
        }
        long synced = synced();
        if (owesCommit || (owesAcknowledgement && (synced == matched || synced > acknowledged))) {
            owesCommit = false;
            acknowledged = synced;
            owesAcknowledgement = synced < matched;
            Message reply = mailer.message(RaftMessage.Type.APPEND_REPLY, leader);
            acknowledge(reply);
            reply.commit = log.commit();
            output.send(reply);
        }
    }

    private void acknowledge(Message reply) {
        reply.hint = matched;
        reply.index = synced();
    }

    // Until the term is synced, a restart could let an older leader overwrite what was acknowledged.
    private long synced() {
        return ledger.termIsDurable() ? Math.min(matched, ledger.durable()) : 0;
    }

    private boolean accept(Message message) {
        leaderCommit = Math.max(leaderCommit, message.commit);
        long index = message.index;
        // The base is committed, but it may have come in a snapshot from a later term than this leader's.
        if (index < log.base() ? matched < log.base() : !log.holds(index, message.logTerm)) {
            return false;
        }
        for (int i = 0; i < message.entries.size(); i++) {
            Entry entry = message.entries.get(i);
            index++;
            if (index > log.base() && !log.holds(index, entry.term)) {
                if (index <= log.commit()) {
                    throw new IllegalStateException("the leader contradicts committed entry " + index);
                }
                if (index <= log.last()) {
                    ledger.truncateAfter(index - 1);
                }
                log.append(entry);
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

    private void learnCommit(Message message) {
        leaderCommit = Math.max(leaderCommit, message.commit);
        log.commitTo(Math.min(leaderCommit, matched));
    }

    private void reject(Message message, Message reply) {
        dropped = false;
        reply.rejected = true;
        reply.index = message.index;
        reply.hint = Math.max(log.base(), log.lastPossibleMatch(message.index, message.logTerm));
        reply.logTerm = log.termAt(reply.hint);
    }
}
