package dev.meander.server.query;

import dev.meander.geo.Span;
import dev.meander.server.base.Arrival;
import dev.meander.server.base.SharedLock;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The locks of one read, from its start until it is closed, and the ranges that it would have to wait for. */
final class HeldRanges implements AutoCloseable {
    /** A renewal takes a round trip or two. One that takes longer may never come, as after a change of leader. */
    private static final long RENEWAL_NANOS = 100_000_000;

    record Wanted(Replica replica, Span keys) {}

    private final SharedLock layout;
    private final Arrival arrival;
    private final long nowNanos;
    private final int rounds;
    private final List<Replica> held = new ArrayList<>(4);
    private final List<Replica> awaited = new ArrayList<>(0);

    private final List<Wanted> wanted = new ArrayList<>(0);
    private boolean metOldLease;

    /** {@code nowNanos} must be after the arrival. */
    HeldRanges(SharedLock layout, Arrival arrival, long nowNanos, int rounds) {
        this.rounds = rounds;
        this.layout = layout;
        this.arrival = arrival;
        this.nowNanos = nowNanos;
        layout.lockRead();
    }

    /** False if waiting a moment would not help. */
    boolean isLeased(Replica replica) {
        return replica.mayAnswer(nowNanos);
    }

    /** The state of a leased ground replica, which then stays as it is. Null if it has to be waited for. */
    @Nullable
    GroundState hold(Replica replica) {
        GroundState state = (GroundState) replica.state();
        if (held.contains(replica)) {
            return state;
        }
        if (!arrival.isCoveredBy(replica.leaseEndNanos(), replica.leaseNanos())) {
            metOldLease = true;
            awaited.add(replica);
            return null;
        }

        state.rowLock().lockRead();
        held.add(replica);
        return state;
    }

    /** How often the read has waited for the disk before. */
    int rounds() {
        return rounds;
    }

    boolean hasCallerClock() {
        return arrival.callerClock() != null;
    }

    List<Replica> held() {
        return held;
    }

    /** Those that need a newer lease. */
    List<Replica> awaited() {
        return awaited;
    }

    /** Has these keys of a range that it holds read from the disk, before the read runs again. */
    void want(Replica replica, Span keys) {
        wanted.add(new Wanted(replica, keys));
    }

    List<Wanted> wanted() {
        return wanted;
    }

    /** Whether it met a lease that is too old, and should wait for a newer one rather than answer for the rest. */
    boolean metOldLease() {
        return metOldLease && (held.isEmpty() || nowNanos - arrival.nanos() < RENEWAL_NANOS);
    }

    /** Whether what it holds counts as one instant. {@code laterNanos} must be after the last {@link #hold}. */
    boolean isOneInstant(long laterNanos) {
        for (int i = 0; held.size() > 1 && i < held.size(); i++) {
            if (!held.get(i).mayAnswer(laterNanos)) {
                return false;
            }
        }
        return true;
    }

    /** See {@code QueryReply.good_for_nanos}. */
    long goodForNanos() {
        long least = held.size() > 1 ? Long.MAX_VALUE : 0;
        for (int i = 0; held.size() > 1 && i < held.size(); i++) {
            Replica replica = held.get(i);
            least = Math.min(least, arrival.marginNanos(replica.leaseEndNanos(), replica.leaseNanos()));
        }
        return least;
    }

    @Override
    public void close() {
        for (int i = 0; i < held.size(); i++) {
            ((GroundState) held.get(i).state()).rowLock().unlockRead();
        }
        layout.unlockRead();
    }
}
