package dev.meander.server.range.stream;

import com.google.protobuf.ByteString;
import dev.meander.raft.Entry;
import dev.meander.raft.Message;
import dev.meander.raft.SteadyFollower;
import dev.meander.raft.SteadyLeader;
import dev.meander.server.transport.Stream;
import org.jspecify.annotations.Nullable;

/** What a range's part in the streams needs of its replica. */
public interface StreamHost {
    /** Whether the replica takes part in its group. */
    boolean isActive();

    /** Null unless it leads, and both Raft and the range are steady. */
    @Nullable
    SteadyLeader joinAsLeader();

    /** Null unless it follows, is steady, and keeps up with applying. */
    @Nullable
    SteadyFollower joinAsFollower();

    /** Whether entries should now wait for the leader's sync before they are sent. */
    boolean syncsFirst();

    /** False if the disk is slow, or stalls just now. */
    boolean syncsSoon();

    /** That of this kind of range, to the follower's server. */
    Stream streamTo(long follower);

    /** For a home that syncs before it sends: whether this follower gets its entries at once, and not only each tick. */
    boolean isHurried(long follower);

    /** Whether a follower has memory and disk for an entry, which it must then take. */
    boolean takeRoom(int bytes);

    /** The entry as it is logged. */
    ByteString frame(long index, Entry entry);

    void log(ByteString record, Runnable synced);

    /** Takes what an append says beside Raft's part. */
    void heardLeader(Message append);

    /** As if it had come from a peer. */
    void receive(Message message);

    void send(Message message);

    /** As that reader's report, in the present term. */
    void appliedBy(long reader, long index);

    /** Asks for a whole turn. */
    void wake();

    /** Asks for a turn that applies and completes what it can. */
    void nudge();
}
