package dev.meander.raft;

import com.google.protobuf.ByteString;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Members;
import dev.meander.wire.RaftMessage;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Leads for one term: replicates, commits, confirms rounds and hands over. */
final class Leader implements SteadyGuard.LeaderView {
    static final long MAX_APPEND_BYTES = 1 << 20;

    private final long self;
    private final Log log;
    private final Ledger ledger;
    private final Mailer mailer;
    private final @Nullable CommitGate gate;
    private final int electionTicks;
    private final long termStart;
    private Progress[] followers = {};
    private long tick;
    private Offers offers = Offers.NONE;
    /** The end of the log at the last tick. No entry waits longer than that for the leader's own sync. */
    private long lastAtTick;
    /** The highest index that any follower has been told that its own sync commits. */
    private long offered;

    private long round;
    private long confirmed;
    private @Nullable Progress successor;
    private long transferDeadline;
    private boolean handOverDue;
    private boolean retiring;
    private boolean finished;

    Leader(
            long self,
            Log log,
            Ledger ledger,
            Mailer mailer,
            @Nullable CommitGate gate,
            int electionTicks,
            long round,
            List<Long> electors) {
        this.self = self;
        this.log = log;
        this.ledger = ledger;
        this.mailer = mailer;
        this.gate = gate;
        this.electionTicks = electionTicks;
        this.round = round;
        trackMembers(log.last());
        for (Progress follower : followers) {
            if (electors.contains(follower.replica)) {
                follower.heardTick = tick;
            }
        }
        termStart = append(ByteString.EMPTY, null, List.of());
    }

    @Override
    public long termStart() {
        return termStart;
    }

    long round() {
        return round;
    }

    @Override
    public long confirmed() {
        return confirmed;
    }

    @Override
    public boolean transferring() {
        return successor != null;
    }

    /** Whether it has lost its quorum or its membership, and must step down. */
    boolean finished() {
        return finished;
    }

    long match(long replica) {
        return valueOf(replica, ledger.durable(), Progress::match);
    }

    long received(long replica) {
        return valueOf(replica, log.last(), Progress::received);
    }

    @Override
    public boolean isActive(long replica) {
        Progress follower = find(replica);
        return replica == self || (follower != null && tick - follower.heardTick < electionTicks);
    }

    boolean needsSnapshot(long replica) {
        Progress follower = find(replica);
        return follower != null && follower.previous() < log.base();
    }

    void snapshotSent(long replica, long index) {
        Progress follower = find(replica);
        if (follower != null && index > follower.match()) {
            follower.probeFrom(Math.min(index, log.last()));
            follower.heartbeatDue = true;
        }
    }

    long append(ByteString command, @Nullable Members members, List<DiskProgress> hearsay) {
        long index = log.append(new Entry(ledger.term(), command, members, hearsay));
        if (members != null) {
            // A new member starts with nothing, so it can be sent its snapshot without a probe.
            trackMembers(0);
        }
        return index;
    }

    long confirm() {
        round++;
        countRounds();
        return round;
    }

    void transferTo(long replica) {
        Progress target = find(replica);
        if (target != null && successor == null && log.quorum().isVoter(replica)) {
            successor = target;
            transferDeadline = tick + electionTicks;
            handOverDue = true;
        }
    }

    void giveUpTransferTo(long replica) {
        if (successor != null && successor.replica == replica) {
            transferDeadline = tick;
        }
    }

    void tick() {
        tick++;
        lastAtTick = log.last();
        // While it was steady, the gate was not asked.
        advanceCommit();
        for (Progress follower : followers) {
            follower.heartbeatDue = true;
        }
        handOverDue = true;
        if (successor != null && tick >= transferDeadline) {
            successor = null;
            // The target ignores an order to campaign from an earlier round.
            round++;
            finished |= retiring;
        }
        LongPredicate activeOrNew = replica ->
                tick - valueOf(replica, tick, each -> Math.max(each.heardTick, each.addedTick)) < electionTicks;
        finished |= !log.quorum().agrees(activeOrNew);
    }

    void heard(long replica, long ticksAgo) {
        Progress follower = find(replica);
        if (follower != null) {
            follower.heardTick = tick - ticksAgo;
        }
    }

    void spareHeartbeat(long replica) {
        Progress follower = find(replica);
        // A round's heartbeat or its reply may have been lost, and nothing else repeats them.
        if (follower != null && !follower.probing() && Math.max(confirmed, follower.round) >= round) {
            follower.heartbeatDue = false;
        }
    }

    void setOffers(Offers offers) {
        this.offers = offers;
    }

    long offered() {
        return offered;
    }

    /** Null unless it is steady. Behind a gate, that takes both followers. */
    @Nullable
    SteadyLeader steady() {
        if (followers.length != 2
                || log.quorum().third(self, followers[0].replica) != followers[1].replica
                || successor != null
                || log.commit() < termStart
                || ledger.written() != log.last()) {
            return null;
        }
        long sent =
                offers == Offers.WITH_ENTRIES ? Math.max(followers[0].previous(), followers[1].previous()) : log.last();
        SteadyLeader.Other first = steady(followers[0], sent);
        SteadyLeader.Other second = steady(followers[1], sent);
        return first == null || second == null || sent < termStart
                ? null
                : new SteadyLeader(this, log, ledger, mailer, offers, isGated(), sent, first, second);
    }

    private SteadyLeader.@Nullable Other steady(Progress follower, long sent) {
        boolean waits = follower.previous() < log.base() || !follower.mayAppend();
        return (waits ? !isGated() : !follower.probing() && follower.previous() == sent)
                ? new SteadyLeader.Other(follower, !waits, thirdFor(follower))
                : null;
    }

    void onReply(Message reply) {
        Progress follower = find(reply.from);
        if (follower == null) {
            return;
        }
        follower.heardTick = tick;
        if (reply.round > follower.round) {
            follower.round = reply.round;
            countRounds();
        }
        if (!reply.rejected) {
            follower.accepted(reply.hint, reply.index);
            follower.commit = Math.max(follower.commit, reply.commit);
            if (follower.received() > log.commit()) {
                advanceCommit();
            }
        } else if (follower.isNews(reply.index, reply.hint)) {
            follower.probeFrom(log.lastPossibleMatch(reply.hint, reply.logTerm));
        }
    }

    void advanceCommit() {
        long index = admitted(log.quorum().reached(this::match));
        // An earlier term's entry may be on a majority and still be overwritten.
        if (index >= termStart) {
            log.commitTo(index);
            if (!retiring && log.membersCommitted() && !log.quorum().isVoter(self)) {
                retire();
            }
        }
    }

    /** How much may commit of what a quorum has synced. */
    private long admitted(long synced) {
        if (gate == null || synced <= log.commit() || synced < termStart || !gate.isOn()) {
            return synced;
        }
        long receivedByAll = synced;
        long committed = log.commit();
        for (Progress follower : followers) {
            committed = Math.max(committed, follower.commit);
            if (follower.received() < receivedByAll && log.quorum().isVoter(follower.replica)) {
                receivedByAll = follower.received();
            }
        }
        long free = Math.max(committed, receivedByAll);
        return free >= synced ? synced : gate.admit(free, synced);
    }

    private boolean isGated() {
        return gate != null && gate.isOn();
    }

    void flush(Output output) {
        boolean syncFirst = offers == Offers.WITH_ENTRIES;
        long sendable = syncFirst ? Math.max(ledger.durable(), Math.max(lastAtTick, termStart)) : log.last();
        for (Progress follower : followers) {
            while (follower.previous() >= log.base() && follower.previous() < sendable && follower.mayAppend()) {
                sendEntries(follower, sendable, output);
            }
            boolean streaming = !follower.probing() && follower.previous() >= log.base();
            if (offers == Offers.AFTER_ENTRIES
                    && streaming
                    && offerable(follower, follower.previous()) > Math.max(follower.offered, log.commit())) {
                output.send(withOffer(messageTo(follower, RaftMessage.Type.APPEND), follower, follower.previous()));
            }
            boolean owesCommit = Math.max(follower.commitSent, follower.commit) < log.commit();
            // One that has synced and not committed has missed the other follower's word.
            boolean commitsItself =
                    syncFirst && follower.offered >= log.commit() && !(follower.match() >= log.commit() && isGated());
            boolean awaitsCommit = owesCommit && !commitsItself;
            if (follower.heartbeatDue || follower.roundSent < round) {
                Message heartbeat = messageTo(follower, RaftMessage.Type.HEARTBEAT);
                heartbeat.round = round;
                heartbeat.unhurried = !awaitsCommit && follower.roundSent == round && !follower.probing();
                output.send(heartbeat);
                follower.heartbeatDue = false;
                follower.roundSent = round;
            } else if (owesCommit && streaming) {
                Message notice = messageTo(follower, RaftMessage.Type.APPEND);
                notice.unhurried = !awaitsCommit;
                output.send(notice);
            }
        }
        if (successor != null && handOverDue && successor.match() == log.last()) {
            handOverDue = false;
            finished |= retiring;
            Message order = mailer.message(RaftMessage.Type.CAMPAIGN_NOW, successor.replica);
            order.round = round;
            output.send(order);
        }
    }

    private void sendEntries(Progress follower, long last, Output output) {
        Message append = messageTo(follower, RaftMessage.Type.APPEND);
        long after = follower.previous();
        long index = after;
        do {
            index++;
        } while (index < last && log.bytes(after, index + 1) <= MAX_APPEND_BYTES);
        append.entries = log.between(after, index);
        follower.sent(index, log.bytes(after, index));
        output.send(withOffer(append, follower, index));
    }

    /** How much of the log up to {@code sent} the follower's own sync would commit, if it may be told so; or 0. */
    private long offerable(Progress follower, long sent) {
        long synced = Math.min(sent, ledger.durable());
        // An earlier term's entry may be on a majority and still be overwritten.
        return offers != Offers.NONE
                        && synced >= termStart
                        && log.quorum().isMadeBy(self, follower.replica)
                        && (!isGated() || thirdFor(follower) != 0)
                ? synced
                : 0;
    }

    /** The voter whose word the follower needs to take an offer, or 0. */
    private long thirdFor(Progress follower) {
        return offers != Offers.NONE && isGated() ? log.quorum().third(self, follower.replica) : 0;
    }

    void offered(Progress follower, long index) {
        follower.offered = Math.max(follower.offered, index);
        offered = Math.max(offered, index);
    }

    private Message withOffer(Message append, Progress follower, long sent) {
        long synced = offerable(follower, sent);
        offered(follower, synced);
        append.synced = synced;
        append.third = thirdFor(follower);
        return append;
    }

    private Message messageTo(Progress follower, RaftMessage.Type type) {
        long previous = Math.max(follower.previous(), log.base());
        follower.commitSent = log.commit();
        Message message = mailer.message(type, follower.replica);
        message.index = previous;
        message.logTerm = log.termAt(previous);
        message.commit = log.commit();
        return message;
    }

    /** Its own removal has committed. Handing over spares the group an election time-out. */
    private void retire() {
        retiring = true;
        Progress best = null;
        for (Progress follower : followers) {
            if (log.quorum().isVoter(follower.replica) && (best == null || follower.match() > best.match())) {
                best = follower;
            }
        }
        if (best != null) {
            transferTo(best.replica);
        }
    }

    private void countRounds() {
        confirmed = Math.max(confirmed, log.quorum().reached(replica -> valueOf(replica, round, each -> each.round)));
    }

    private void trackMembers(long previousOfNew) {
        followers = log.quorum().everyone().stream()
                .filter(replica -> replica != self)
                .map(replica -> {
                    Progress known = find(replica);
                    return known != null ? known : new Progress(replica, previousOfNew, tick, round);
                })
                .toArray(Progress[]::new);
    }

    private long valueOf(long replica, long own, ToLongFunction<Progress> theirs) {
        if (replica == self) {
            return own;
        }
        Progress follower = find(replica);
        return follower == null ? 0 : theirs.applyAsLong(follower);
    }

    private @Nullable Progress find(long replica) {
        for (Progress follower : followers) {
            if (follower.replica == replica) {
                return follower;
            }
        }
        return null;
    }
}
