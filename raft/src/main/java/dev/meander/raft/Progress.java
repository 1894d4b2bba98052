package dev.meander.raft;

import java.util.ArrayDeque;

/**
 * What a leader knows of one follower. While probing, it does not know where their logs part, and has one append out
 * at a time. Otherwise it streams appends within a window.
 */
final class Progress {
    static final int WINDOW_MESSAGES = 256;
    static final long WINDOW_BYTES = 8 << 20;
    static final long NEVER = Long.MIN_VALUE / 2;

    private record Sent(long lastIndex, long bytes) {}

    final long replica;
    final long addedTick;
    long heardTick = NEVER;
    long round;
    long roundSent;
    long commitSent;
    /** Up to here it has been told that its own sync commits. */
    long offered;
    /** Up to here it has said that it knows of the commit. */
    long commit;

    boolean heartbeatDue;

    private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();
    private long inFlightBytes;
    private long match;
    private long received;
    private long previous;
    private boolean probing = true;
    private boolean probeSent;

    Progress(long replica, long previous, long tick, long roundSent) {
        this.roundSent = roundSent;
        this.replica = replica;
        this.previous = previous;
        addedTick = tick;
    }

    /** The last index known to be on the follower's disk. */
    long match() {
        return match;
    }

    /** The last index known to be in the follower's log, synced or not. */
    long received() {
        return received;
    }

    /** The index that the next append follows. */
    long previous() {
        return previous;
    }

    boolean probing() {
        return probing;
    }

    boolean mayAppend() {
        return probing ? !probeSent : inFlight.size() < WINDOW_MESSAGES && inFlightBytes < WINDOW_BYTES;
    }

    void sent(long lastIndex, long bytes) {
        if (probing) {
            probeSent = true;
        } else {
            previous = lastIndex;
            inFlight.add(new Sent(lastIndex, bytes));
            inFlightBytes += bytes;
        }
    }

    /** The follower's log agrees up to {@code held}, and is synced up to {@code durable}. */
    void accepted(long held, long durable) {
        match = Math.max(match, durable);
        received = Math.max(received, held);
        if (held >= previous) {
            previous = held;
            probing = false;
        }
        while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= match) {
            inFlightBytes -= inFlight.removeFirst().bytes();
        }
    }

    /** Whether a rejection of the entry at {@code index} says anything that later replies have not overtaken. */
    boolean isNews(long index, long hint) {
        if (hint > index) {
            return hint > match;
        }
        return index > match && (!probing || index == previous);
    }

    void probeFrom(long index) {
        previous = Math.max(match, index);
        received = match;
        probing = true;
        probeSent = false;
        commitSent = 0;
        offered = 0;
        inFlight.clear();
        inFlightBytes = 0;
    }
}
