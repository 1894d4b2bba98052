package dev.meander.raft;

import com.google.protobuf.ByteString;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.RaftMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader of three voters that has committed in its term, and has sent its followers all that it may. */
public final class SteadyLeader extends Steady {
    /** Of all its entries. Followers' windows are counted only when it ends, so this is by how much they can be overrun. */
    private static final long MAX_BYTES = 256 << 10;

    /** What it knows of one follower, as in {@link Progress}. */
    public static final class Other {
        public final long replica;

        /** False while it has no room in its window, or needs a snapshot. It is then sent nothing. */
        public final boolean streams;

        /** The voter whose word it needs to take an offer, or 0. */
        public final long third;

        private final Progress progress;
        private long match;
        private long received;
        private long commit;
        private long commitSent;
        private long offered;

        Other(Progress progress, boolean streams, long third) {
            this.progress = progress;
            this.replica = progress.replica;
            this.streams = streams;
            this.third = third;
            match = progress.match();
            received = progress.received();
            commit = progress.commit;
            commitSent = progress.commitSent;
            offered = progress.offered;
        }
    }

    public final Offers offers;
    public final Other first;
    public final Other second;

    private final Leader leader;
    private final boolean gated;

    /** The last entry that the followers have been sent. */
    private long sent;

    private long bytes;

    SteadyLeader(
            Leader leader,
            Log log,
            Ledger ledger,
            Mailer mailer,
            Offers offers,
            boolean gated,
            long sent,
            Other first,
            Other second) {
        super(log, ledger, mailer);
        this.leader = leader;
        this.offers = offers;
        this.gated = gated;
        this.sent = sent;
        this.first = first;
        this.second = second;
    }

    /** Null if it has no room for that. Otherwise the owner logs the entry at once, and calls {@link #synced} in time. */
    public @Nullable Entry append(ByteString command, List<DiskProgress> hearsay) {
        bytes += command.size();
        if (bytes > MAX_BYTES) {
            return null;
        }
        Entry entry = new Entry(term, command, null, hearsay);
        log.append(entry);
        return entry;
    }

    /** Whether this entry is the next to be sent. If so, the owner sends each follower that streams its {@link #appendTo}. */
    public boolean takeForSending(long index) {
        boolean next = index == sent + 1;
        sent += next ? 1 : 0;
        return next;
    }

    public Message appendTo(Other follower, Entry entry) {
        Message append = noticeTo(follower, sent - 1);
        append.entries = List.of(entry);
        append.third = follower.third;
        append.synced = offer(follower, sent) ? sent : 0;
        return append;
    }

    /** Whether the follower may be told that its own sync of this entry commits it. If so, it counts as told. */
    public boolean offer(Other follower, long index) {
        boolean may = offers != Offers.NONE && index <= durable;
        if (may) {
            follower.offered = Math.max(follower.offered, index);
        }
        return may;
    }

    /** Null unless that replica is a follower. */
    public @Nullable Other find(long replica) {
        return first.replica == replica ? first : second.replica == replica ? second : null;
    }

    /** Returns whether more is committed now. */
    public boolean syncedBy(Other follower, long index) {
        follower.match = Math.max(follower.match, index);
        follower.received = Math.max(follower.received, index);
        return advanceCommit();
    }

    /** Returns whether more is committed now. */
    public boolean committedBy(Other follower, long index) {
        follower.commit = Math.max(follower.commit, index);
        follower.received = Math.max(follower.received, index);
        return advanceCommit();
    }

    /** Whether the follower would not learn of the commit by itself. One that has synced and not committed may have missed the third's word. */
    public boolean owesNotice(Other follower) {
        long commit = log.commit();
        return follower.streams
                && Math.max(follower.commitSent, follower.commit) < commit
                && (follower.offered < commit || (gated && follower.match >= commit));
    }

    public Message noticeTo(Other follower) {
        return noticeTo(follower, sent);
    }

    private Message noticeTo(Other follower, long previous) {
        follower.commitSent = log.commit();
        Message message = mailer.message(RaftMessage.Type.APPEND, follower.replica);
        message.index = previous;
        message.logTerm = term;
        message.commit = log.commit();
        return message;
    }

    /** Behind a gate, only what needs no asking of it. */
    @Override
    long committable() {
        long byTwo = Math.clamp(durable, Math.min(first.match, second.match), Math.max(first.match, second.match));
        long free = Math.max(Math.max(first.commit, second.commit), Math.min(first.received, second.received));
        return gated ? Math.min(byTwo, free) : byTwo;
    }

    @Override
    void end() {
        super.end();
        end(first);
        end(second);
    }

    private void end(Other follower) {
        Progress progress = follower.progress;
        if (follower.received > progress.received() || follower.match > progress.match()) {
            progress.accepted(follower.received, follower.match);
        }
        // Each record counts as a message, so that a slow follower soon gets its entries in a few large ones.
        for (long index = progress.previous() + 1; follower.streams && index <= sent; index++) {
            progress.sent(index, log.bytes(index - 1, index));
        }
        progress.commit = follower.commit;
        progress.commitSent = follower.commitSent;
        leader.offered(progress, follower.offered);
    }
}
