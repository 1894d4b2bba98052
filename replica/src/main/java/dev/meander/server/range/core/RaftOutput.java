package dev.meander.server.range.core;

import static dev.meander.server.base.Counters.Event.APPENDS_SYNCED_FIRST;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.raft.Entry;
import dev.meander.raft.Message;
import dev.meander.raft.Offers;
import dev.meander.raft.Output;
import dev.meander.raft.Raft;
import dev.meander.raft.SteadyFollower;
import dev.meander.raft.SteadyLeader;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Urgency;
import dev.meander.server.range.health.SyncMonitor;
import dev.meander.server.range.schedule.ProposalBatcher;
import dev.meander.server.range.stream.StreamHost;
import dev.meander.server.transport.Peers;
import dev.meander.server.transport.Stream;
import dev.meander.wire.RaftMessage;
import org.jspecify.annotations.Nullable;

/** Takes what a replica's Raft member emits to the peers and the disk, and holds back a follower that lags. */
final class RaftOutput implements Output, StreamHost {
    private static final long MAX_BEHIND_BYTES = 4 << 20;
    private static final long SLOW_TRIP_NANOS = 1_000_000;
    private static final long QUICK_SYNC_NANOS = 5_000_000;
    private static final int MAX_TRIPS_PER_FIRST_SYNC = 3;

    private final Replica replica;
    private final Raft raft;
    private final ReplicaHost.Store store;
    private final Peers peers;
    private final SyncMonitor syncMonitor;
    private final ProposalBatcher batcher;
    private final ReplicaHost host;
    private final Counters counters;
    private Offers offers = Offers.NONE;
    /** A synced write of entries that Raft has yet to be told of, or 0. */
    private long withheldToken;
    /** The follower of a home whose acknowledgements commit, while the other is fed in batches. */
    private long promptFollower;
    /** As a follower: the leader waits for the reply to a heartbeat, or for the log to be synced up to here. */
    private boolean replyAwaited;

    private long awaitedIndex;

    RaftOutput(Replica replica, ReplicaHost.Parts parts) {
        this.replica = replica;
        this.raft = replica.raft();
        this.store = parts.store();
        this.peers = parts.peers();
        this.syncMonitor = parts.syncMonitor();
        this.batcher = parts.batcher();
        this.host = parts.host();
        this.counters = parts.services().counters();
    }

    void received(Message message) {
        if (message.unhurried) {
            return;
        }
        if (message.type == RaftMessage.Type.HEARTBEAT) {
            replyAwaited = true;
        } else if (!message.entries.isEmpty() && !isAnsweredByReport(message)) {
            awaitedIndex = Math.max(awaitedIndex, message.lastIndex());
        }
    }

    /** The leader can do nothing with the sync of such entries until the third has them, and then this replica reports. */
    private static boolean isAnsweredByReport(Message append) {
        return append.third != 0 && append.synced == append.lastIndex();
    }

    void flush() {
        offers = offers();
        raft.setOffers(offers);
        raft.flush(this);
    }

    private Offers offers() {
        // Only plain entries may commit unbeknown to the leader: it must know of a split before it grants again.
        if (!raft.isLeader() || !keepsItsShape()) {
            return Offers.NONE;
        }
        // Only the leader knows whether a pair is recorded.
        if (replica.pairGate.isOn() && !replica.pairGate.expectsAll()) {
            return Offers.NONE;
        }
        if (syncsFirst()) {
            return Offers.WITH_ENTRIES;
        }
        // Only readers are waited for.
        return replica.kind() == RangeKind.GROUND ? Offers.AFTER_ENTRIES : Offers.NONE;
    }

    private boolean keepsItsShape() {
        return replica.leadership().filter(Leadership::isSteady).isPresent();
    }

    /**
     * Syncing before sending costs the time of one sync, and saves a third of the messages. That pays on a slow network. It also
     * does under load in a large cluster, where writes seldom share a message, unless syncs are most of a write's time. See
     * journal/a-writes-timeline.md.
     */
    @Override
    public boolean syncsFirst() {
        long roundTrip = peers.roundTripNanos();
        return (roundTrip > SLOW_TRIP_NANOS && syncMonitor.expectedNanos() < roundTrip)
                || (batcher.isOverlapping()
                        && host.hasPairReports()
                        && syncMonitor.usualNanos() < MAX_TRIPS_PER_FIRST_SYNC * roundTrip
                        && syncsSoon());
    }

    @Override
    public boolean syncsSoon() {
        return syncMonitor.expectedNanos() < QUICK_SYNC_NANOS;
    }

    @Override
    public void send(Message message) {
        if (raft.isLeader()) {
            message.complete = replica.complete();
            message.logBase = raft.baseIndex();
        }
        if (offers == Offers.WITH_ENTRIES && !message.entries.isEmpty()) {
            counters.count(APPENDS_SYNCED_FIRST);
        }
        replica.quiescence.stamp(message);
        Urgency urgency = message.rejected ? Urgency.ROUND : urgency(message);
        message.unhurried = urgency != Urgency.ROUND;
        peers.send(message, urgency);
    }

    private Urgency urgency(Message message) {
        return switch (message.type) {
            case APPEND -> {
                if (!message.entries.isEmpty()) {
                    // One follower is enough only if it learns of the leader's sync too, and so can expose an old disk.
                    boolean synced = message.synced == message.lastIndex();
                    yield synced && replica.kind() == RangeKind.HOME && !isPrompt(message.to)
                            ? Urgency.TICK
                            : Urgency.ROUND;
                }
                // Only readers are waited for, so the followers of a home can learn of a commit with the next append.
                yield replica.kind() == RangeKind.HOME || message.unhurried ? Urgency.BEAT : Urgency.ROUND;
            }
            case APPEND_REPLY -> {
                boolean awaited = awaitedIndex != 0;
                awaitedIndex = message.index < awaitedIndex ? awaitedIndex : 0;
                yield awaited ? Urgency.ROUND : Urgency.TICK;
            }
            case HEARTBEAT -> message.unhurried ? Urgency.BEAT : Urgency.ROUND;
            case HEARTBEAT_REPLY -> {
                boolean awaited = replyAwaited;
                replyAwaited = false;
                yield awaited ? Urgency.ROUND : Urgency.BEAT;
            }
            default -> Urgency.ROUND;
        };
    }

    /** The other follower takes over as soon as it is ahead, which its batches let it be within two ticks. */
    private boolean isPrompt(long follower) {
        preferIfAhead(follower);
        return follower == promptFollower || !raft.isQuorumWith(promptFollower);
    }

    private void preferIfAhead(long follower) {
        if (raft.match(follower) > raft.match(promptFollower)) {
            promptFollower = follower;
        }
    }

    @Override
    public void persist(long after, long token) {
        boolean hasEntries = after < raft.lastIndex();
        store.log(replica, after, syncMonitor.watch(() -> {
            if (hasEntries && isBehind()) {
                withheldToken = token;
            } else {
                raft.persisted(token);
            }
            replica.wake();
        }));
    }

    @Override
    public boolean isActive() {
        return replica.status == Replica.Status.ACTIVE;
    }

    @Override
    public @Nullable SteadyLeader joinAsLeader() {
        if (!mayJoin() || !keepsItsShape() || (replica.pairGate.isOn() && !replica.pairGate.expectsAll())) {
            return null;
        }
        offers = offers();
        raft.setOffers(offers);
        for (long voter : raft.members().getVotersList()) {
            if (voter != replica.self()) {
                preferIfAhead(voter);
            }
        }
        return raft.steadyLeader();
    }

    @Override
    public @Nullable SteadyFollower joinAsFollower() {
        return mayJoin() && !isWithholding() && !isBehind() ? raft.steadyFollower() : null;
    }

    /** Ground that has to read before it applies may take long, and Raft's replies do not wait for that. */
    private boolean mayJoin() {
        host.stir(replica);
        return isActive()
                && !replica.isQuarantined()
                && (replica.kind() == RangeKind.HOME || replica.changingState().resident());
    }

    @Override
    public Stream streamTo(long follower) {
        return peers.stream(Ids.nodeOf(follower), replica.kind() == RangeKind.GROUND);
    }

    @Override
    public boolean isHurried(long follower) {
        return follower == promptFollower || promptFollower == 0;
    }

    @Override
    public boolean takeRoom(int bytes) {
        return replica.account.take(bytes);
    }

    @Override
    public ByteString frame(long index, Entry entry) {
        return store.frame(replica.id(), index, entry);
    }

    @Override
    public void log(ByteString record, Runnable synced) {
        store.log(replica, record, syncMonitor.watch(synced));
    }

    @Override
    public void heardLeader(Message append) {
        replica.heardLeader(append);
    }

    @Override
    public void receive(Message message) {
        if (isActive()) {
            replica.receive(message);
        }
    }

    @Override
    public void appliedBy(long reader, long index) {
        replica.leadership().ifPresent(leader -> leader.appliedBy(reader, index));
    }

    @Override
    public void wake() {
        replica.wake();
    }

    @Override
    public void nudge() {
        replica.nudge();
    }

    boolean isWithholding() {
        return withheldToken != 0;
    }

    void releaseIfCaughtUp() {
        if (withheldToken != 0 && !isBehind()) {
            raft.persisted(withheldToken);
            withheldToken = 0;
            replica.wake();
        }
    }

    /** A follower that is far behind in applying acknowledges nothing, so its leader's window bounds its log. */
    private boolean isBehind() {
        return !raft.isLeader()
                && replica.applied() < raft.commit()
                && (store.isBacklogged() || raft.committedBytesAfter(replica.applied()) > MAX_BEHIND_BYTES);
    }
}
