package dev.meander.server.range.core;

import static dev.meander.server.base.Counters.Event.APPENDS_SYNCED_FIRST;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.protocol.RangeKind;
import dev.meander.raft.Message;
import dev.meander.raft.Offers;
import dev.meander.raft.Output;
import dev.meander.raft.Raft;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Urgency;
import dev.meander.server.range.health.SyncMonitor;
import dev.meander.server.range.schedule.ProposalBatcher;
import dev.meander.server.transport.Peers;
import dev.meander.wire.RaftMessage;

/** Takes what a replica's Raft member emits to the peers and the disk, and holds back a follower that lags. */
final class RaftOutput implements Output {
    private static final long MAX_BEHIND_BYTES = 4 << 20;

    /** A larger write is told of at once, since the server's budget counts it until then. */
    private static final long MAX_UNTOLD_BYTES = 64 << 10;

    private static final long SLOW_TRIP_NANOS = 1_000_000;
    private static final long QUICK_SYNC_NANOS = 5_000_000;

    private final Replica replica;
    private final Raft raft;
    private final ReplicaHost.Store store;
    private final Peers peers;
    private final SyncMonitor syncMonitor;
    private final ProposalBatcher batcher;
    private final ReplicaHost host;
    private final Counters counters;
    private Offers offers = Offers.NONE;

    // Numbers of the log's batches: that of its last write, and of its last without entries.
    private long written;
    private long writtenBare;

    /** Up to here Raft knows its writes to be synced. */
    private long told;

    /** The replica is woken when this one is synced. */
    private long alarm;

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
        Leadership leadership = replica.leadership().orElse(null);
        boolean steady = leadership != null && leadership.isSteady();
        // Only plain entries may commit unbeknown to the leader: it must know of a split before it grants again.
        offers = steady ? offers() : Offers.NONE;
        raft.setOffers(offers);
        // Only readers are waited for, so a home's followers can learn late of a plain entry's commit.
        raft.setNoticesUpTo(steady && replica.kind() == RangeKind.HOME ? leadership.reshapeIndex() : Long.MAX_VALUE);
        flushAsBefore();
    }

    /** Only if nothing has woken the replica since its last {@link #flush}. */
    void flushAsBefore() {
        raft.flush(this);
        long awaited = raft.awaitedToken();
        // A write that is withheld must not hide a later one of the term.
        wakeAt(awaited != 0 && awaited <= store.syncedBatch() ? written : awaited);
    }

    private void wakeAt(long batch) {
        if (batch > store.syncedBatch() && (batch < alarm || alarm <= store.syncedBatch())) {
            alarm = batch;
            store.whenSynced(batch, replica::wake);
        }
    }

    private Offers offers() {
        // Only the leader knows whether a pair is recorded.
        if (replica.pairGate.isOn() && !replica.pairGate.expectsAll()) {
            return Offers.NONE;
        }
        if (syncMonitor.expectedNanos() < affordableSyncNanos()) {
            return Offers.WITH_ENTRIES;
        }
        // Only readers are waited for.
        return replica.kind() == RangeKind.GROUND ? Offers.AFTER_ENTRIES : Offers.NONE;
    }

    /**
     * Syncing before sending costs the time of one sync, and saves half of the messages. That pays on a slow network, and
     * under load in a large cluster, where writes seldom share a message. See journal/thin-load.md.
     */
    private long affordableSyncNanos() {
        long roundTrip = peers.roundTripNanos();
        return Math.max(
                roundTrip > SLOW_TRIP_NANOS ? roundTrip : 0,
                batcher.isOverlapping() && host.hasPairReports() ? QUICK_SYNC_NANOS : 0);
    }

    @Override
    public void send(Message message) {
        peers.send(message, stamp(message));
    }

    @Override
    public void sendOnceSynced(Message message) {
        Urgency urgency = stamp(message);
        store.whenSynced(written, () -> peers.send(message, urgency));
    }

    private Urgency stamp(Message message) {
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
        return urgency;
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
        if (raft.match(follower) > raft.match(promptFollower)) {
            promptFollower = follower;
        }
        return follower == promptFollower || !raft.isQuorumWith(promptFollower);
    }

    @Override
    public long persist(long after) {
        written = store.log(replica, after);
        writtenBare = after == raft.lastIndex() ? written : writtenBare;
        if (!syncMonitor.isTiming()) {
            store.whenSynced(written, syncMonitor.time());
        }
        if (raft.unsyncedBytes() > MAX_UNTOLD_BYTES) {
            store.whenSynced(written, replica::wake);
        }
        return written;
    }

    /** Tells Raft what has been synced since the replica last had something to do. False if that is nothing. */
    @CanIgnoreReturnValue
    boolean catchUp() {
        if (told < written) {
            long synced = Math.min(store.syncedBatch(), isWithholding() ? writtenBare : written);
            if (synced > told) {
                told = synced;
                raft.persisted(synced);
                return true;
            }
        }
        return false;
    }

    boolean holdsBackSync() {
        return told < Math.min(written, store.syncedBatch()) && isWithholding();
    }

    /** A follower that is far behind in applying acknowledges nothing, so its leader's window bounds its log. */
    @Override
    public boolean isWithholding() {
        return !raft.isLeader()
                && replica.applied() < raft.commit()
                && (store.isBacklogged() || raft.committedBytesAfter(replica.applied()) > MAX_BEHIND_BYTES);
    }
}
