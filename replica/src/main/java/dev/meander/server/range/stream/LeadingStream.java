package dev.meander.server.range.stream;

import static dev.meander.server.base.Counters.Event.APPENDS_SYNCED_FIRST;

import com.google.protobuf.ByteString;
import dev.meander.protocol.RangeKind;
import dev.meander.raft.Entry;
import dev.meander.raft.Message;
import dev.meander.raft.Offers;
import dev.meander.raft.Raft;
import dev.meander.raft.SteadyLeader;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Member;
import dev.meander.server.base.Urgency;
import dev.meander.server.transport.Stream;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.RaftMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's part in the streams: it puts its writes on them, and takes the counts that come back. */
public final class LeadingStream {
    /** A larger entry is worth its own messages, which count against a follower's window at once. */
    private static final int MAX_COMMAND_BYTES = 64 << 10;

    /** The steady leader, with the streams to its two followers. */
    private record Joined(SteadyLeader leader, Stream toFirst, Stream toSecond) {}

    private final Member replica;
    private final Raft raft;
    private final StreamHost host;
    private final Counters counters;
    private final boolean ground;
    private @Nullable Joined joined;

    public LeadingStream(Member replica, StreamHost host, Counters counters) {
        this.replica = replica;
        this.raft = replica.raft();
        this.host = host;
        this.counters = counters;
        this.ground = RangeKind.of(replica.descriptor()) == RangeKind.GROUND;
    }

    /** Logs and sends a write, and returns its index; or 0 if that is left to Raft. */
    public long propose(ByteString command, List<DiskProgress> hearsay) {
        if (joined != null && (joined.leader.offers == Offers.WITH_ENTRIES) != host.syncsFirst()) {
            raft.endSteady();
        }
        Joined steady = command.size() <= MAX_COMMAND_BYTES ? join() : null;
        Entry entry = steady == null ? null : steady.leader.append(command, hearsay);
        if (steady == null || entry == null) {
            return 0;
        }
        Proposed proposed = new Proposed(steady.leader.lastIndex(), entry);
        if (steady.leader.offers != Offers.WITH_ENTRIES) {
            proposed.send(steady);
        }
        host.log(proposed.logged, proposed);
        return proposed.index;
    }

    /** At the end of a short turn. Only readers are waited for, so a home's followers learn of a commit with the next record or tick. */
    public void flush() {
        Joined steady = joined;
        if (ground && steady != null && !steady.leader.hasEnded()) {
            tellOfCommit(steady.leader, steady.leader.first);
            tellOfCommit(steady.leader, steady.leader.second);
        }
    }

    private void tellOfCommit(SteadyLeader leader, SteadyLeader.Other follower) {
        if (leader.owesNotice(follower)) {
            host.send(leader.noticeTo(follower));
        }
    }

    private @Nullable Joined join() {
        if (joined == null || joined.leader.hasEnded()) {
            SteadyLeader leader = host.joinAsLeader();
            joined = leader == null ? null : new Joined(leader, streamTo(leader.first), streamTo(leader.second));
        }
        return joined;
    }

    /** Null unless it is steady in that term. */
    private @Nullable Joined joinIn(long term) {
        Joined steady = join();
        return steady != null && steady.leader.term == term ? steady : null;
    }

    private Stream streamTo(SteadyLeader.Other follower) {
        return host.streamTo(follower.replica);
    }

    /** An entry, until this server has synced it. */
    private final class Proposed implements Runnable {
        final long index;
        final ByteString logged;
        private final Entry entry;
        private boolean sent;
        private @Nullable Sent toFirst;
        private @Nullable Sent toSecond;

        Proposed(long index, Entry entry) {
            this.index = index;
            this.entry = entry;
            this.logged = host.frame(index, entry);
        }

        void send(Joined steady) {
            sent = steady.leader.takeForSending(index);
            if (sent) {
                toFirst = send(steady.leader, steady.leader.first, steady.toFirst);
                toSecond = send(steady.leader, steady.leader.second, steady.toSecond);
            } else {
                host.wake();
            }
        }

        private @Nullable Sent send(SteadyLeader leader, SteadyLeader.Other follower, Stream stream) {
            if (!follower.streams) {
                return null;
            }
            Message append = leader.appendTo(follower, entry);
            append.complete = replica.complete();
            append.logBase = raft.baseIndex();
            Urgency urgency = Urgency.ROUND;
            if (append.synced != 0) {
                counters.count(APPENDS_SYNCED_FIRST);
                append.unhurried = !ground && !host.isHurried(follower.replica);
                urgency = append.unhurried ? Urgency.TICK : urgency;
            } else {
                // Behind the gate the follower commits by the offer, and the count of its sync can ride with its
                // report.
                append.unhurried = append.third != 0 && host.syncsSoon();
            }
            Sent record = new Sent(stream, follower, entry.term, index);
            stream.send(record, append, logged, urgency);
            return record;
        }

        /** It is synced. */
        @Override
        public void run() {
            Joined steady = joinIn(entry.term);
            if (steady == null) {
                raft.synced(entry.term, index);
                host.wake();
                return;
            }
            if (steady.leader.synced(index)) {
                host.nudge();
            }
            if (sent) {
                offer(steady.leader, toFirst);
                offer(steady.leader, toSecond);
            } else {
                send(steady);
            }
        }

        private void offer(SteadyLeader leader, @Nullable Sent record) {
            if (record != null && leader.offers != Offers.NONE) {
                record.offer(leader);
            }
        }
    }

    /** An entry's record on the stream to one follower. */
    private final class Sent extends Stream.Numbered {
        private final Stream stream;
        private final long follower;
        private final long third;
        private final long term;
        private final long index;

        Sent(Stream stream, SteadyLeader.Other follower, long term, long index) {
            this.stream = stream;
            this.follower = follower.replica;
            this.third = follower.third;
            this.term = term;
            this.index = index;
        }

        /** The count means what the record has said of a third, and the gate may have been turned on since. */
        void offer(SteadyLeader leader) {
            SteadyLeader.Other other = leader.find(follower);
            if (ground && other != null && other.third == third && leader.offer(other, index)) {
                stream.count(Stream.Count.OFFERED, number(), Urgency.ROUND);
            } else if (ground) {
                host.wake();
            }
        }

        @Override
        protected void counted(Stream.Count count) {
            boolean applied = count == Stream.Count.APPLIED;
            Joined steady = joinIn(term);
            SteadyLeader.Other other = steady == null ? null : steady.leader.find(follower);
            if (steady == null || other == null) {
                host.receive(asReply(applied));
            } else if ((applied ? steady.leader.committedBy(other, index) : steady.leader.syncedBy(other, index))
                    || (ground && steady.leader.owesNotice(other))) {
                host.nudge();
            }
            if (applied && raft.term() == term) {
                host.appliedBy(follower, index);
            }
        }

        private Message asReply(boolean applied) {
            Message reply = new Message(
                    RaftMessage.Type.APPEND_REPLY, replica.descriptor().getId(), follower, replica.self(), term);
            reply.hint = index;
            reply.index = applied ? 0 : index;
            reply.commit = applied ? index : 0;
            return reply;
        }
    }
}
