package dev.meander.server.range.stream;

import static dev.meander.server.base.Counters.Event.ENTRIES_STREAMED;

import com.google.protobuf.ByteString;
import dev.meander.protocol.RangeKind;
import dev.meander.raft.Message;
import dev.meander.raft.Raft;
import dev.meander.raft.SteadyFollower;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Member;
import dev.meander.server.base.Urgency;
import dev.meander.server.transport.Stream;
import dev.meander.wire.RaftMessage;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A follower's part in the streams: it logs the records that continue its log, and counts them as they are synced and applied. */
public final class FollowingStream {
    /** Nobody waits for a home's follower, which applies a dozen writes together in far less time than each by itself. */
    private static final long HOME_BATCH_BYTES = 4 << 10;

    private final Member replica;
    private final Raft raft;
    private final StreamHost host;
    private final Counters counters;
    private final boolean ground;

    /** Of the ground: the records that it has taken and not yet counted as applied. */
    private final ArrayDeque<Received> unapplied = new ArrayDeque<>(0);

    private @Nullable SteadyFollower joined;
    private long lastTaken;

    public FollowingStream(Member replica, StreamHost host, Counters counters) {
        this.replica = replica;
        this.raft = replica.raft();
        this.host = host;
        this.counters = counters;
        this.ground = RangeKind.of(replica.descriptor()) == RangeKind.GROUND;
    }

    /** Returns whether it has taken the record. If not, the append is for Raft. */
    public boolean take(Stream stream, long number, Message append, ByteString logged) {
        Received record = new Received(stream, number, append);
        if (ground && append.synced == 0) {
            stream.keep(record, number);
        }
        SteadyFollower follower = join();
        if (follower == null || !follower.isContinuedBy(append) || !host.takeRoom(logged.size())) {
            return false;
        }
        boolean committed = follower.take(append);
        lastTaken = record.index;
        counters.count(ENTRIES_STREAMED);
        host.heardLeader(append);
        host.log(logged, record);
        if (ground) {
            unapplied.add(record);
        }
        if (append.third != 0) {
            host.send(follower.wordTo(append.third));
        }
        applyIf(committed);
        return true;
    }

    /** Returns whether it has taken a message that only tells more of the last records. If not, that is for Raft. */
    public boolean take(Message message) {
        boolean word = message.type == RaftMessage.Type.RECEIVED;
        boolean notice = message.type == RaftMessage.Type.APPEND && message.entries.isEmpty();
        SteadyFollower follower = (word || notice) && lastTaken == raft.lastIndex() ? joinIn(message.term) : null;
        if (follower == null || (notice && !follower.isContinuedBy(message))) {
            return false;
        }
        if (notice) {
            host.heardLeader(message);
        }
        applyIf(word ? follower.receivedByThird(message.index) : follower.take(message));
        return true;
    }

    /** Counts the records up to this index as applied. Returns whether that tells the leader all. */
    public boolean countApplied(long applied) {
        long counted = 0;
        while (!unapplied.isEmpty() && unapplied.element().index <= applied) {
            Received record = unapplied.remove();
            if (record.term == raft.term()) {
                record.stream.count(Stream.Count.APPLIED, record.received, Urgency.ROUND);
                counted = record.index;
            }
        }
        return counted == applied;
    }

    private void applyIf(boolean committed) {
        if (committed && (ground || raft.committedBytesAfter(replica.applied()) > HOME_BATCH_BYTES)) {
            host.nudge();
        }
    }

    private @Nullable SteadyFollower join() {
        if (joined == null || joined.hasEnded()) {
            joined = host.joinAsFollower();
        }
        return joined;
    }

    /** Null unless it is steady in that term. */
    private @Nullable SteadyFollower joinIn(long term) {
        SteadyFollower follower = join();
        return follower != null && follower.term == term ? follower : null;
    }

    /** A record, whether it was taken or left to Raft. */
    private final class Received extends Stream.Numbered implements Runnable {
        final Stream stream;
        final long received;
        final long term;
        final long index;
        private final long leader;
        private final long third;
        private final long logBase;

        /** The leader can do nothing with the sync of an offered entry until the third has it, and then it is applied. */
        private final boolean awaited;

        Received(Stream stream, long number, Message append) {
            this.stream = stream;
            this.received = number;
            this.term = append.term;
            this.index = append.lastIndex();
            this.leader = append.from;
            this.third = append.third;
            this.logBase = append.logBase;
            this.awaited = !append.unhurried && (append.third == 0 || append.synced == 0);
        }

        /** It was taken, and is synced. */
        @Override
        public void run() {
            SteadyFollower follower = joinIn(term);
            if (follower != null) {
                applyIf(follower.synced(index));
            } else {
                raft.synced(term, index);
                host.wake();
            }
            if (follower != null || (host.isActive() && raft.term() == term)) {
                stream.count(Stream.Count.SYNCED, received, awaited ? Urgency.ROUND : Urgency.TICK);
            }
        }

        /** It is offered. */
        @Override
        protected void counted(Stream.Count count) {
            SteadyFollower follower = joinIn(term);
            if (follower != null && index <= follower.lastIndex()) {
                applyIf(follower.offer(index, third != 0));
                return;
            }
            Message offer =
                    new Message(RaftMessage.Type.APPEND, replica.descriptor().getId(), leader, replica.self(), term);
            offer.index = index;
            offer.logTerm = term;
            offer.synced = index;
            offer.third = third;
            offer.logBase = logBase;
            host.receive(offer);
        }
    }
}
