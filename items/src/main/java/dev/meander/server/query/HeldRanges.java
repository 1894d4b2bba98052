package dev.meander.server.query;

import com.google.common.primitives.Longs;
import dev.meander.geo.Span;
import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Claim;
import dev.meander.protocol.Ids;
import dev.meander.server.base.SharedLock;
import dev.meander.server.base.WitnessTokens;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.Members;
import dev.meander.wire.QueryReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The locks of one read, from its start until it is closed, and the ranges that it would have to wait for. */
final class HeldRanges implements AutoCloseable {
    /** A renewal takes a round trip or two. One that takes longer may never come, as after a change of leader. */
    private static final long RENEWAL_NANOS = 100_000_000;

    record Wanted(Replica replica, Span keys) {}

    private final SharedLock layout;
    private final CausalClock clock;
    private final long arrivedNanos;
    private final boolean newLease;
    private final long nowNanos;
    private final int rounds;
    private final List<Replica> held = new ArrayList<>(4);
    private final List<Replica> awaited = new ArrayList<>(0);

    private final List<Wanted> wanted = new ArrayList<>(0);
    private boolean metOldLease;

    /** Of the leases from before the arrival: their ranges' members, and the first of their ends by the causal clock. */
    private final List<Members> claimed = new ArrayList<>(2);

    private long claimEndNanos = Long.MAX_VALUE;

    /** When the oldest of them was asked for. */
    private long claimAskedNanos = Long.MAX_VALUE;

    /** By the causal clock: when it began, or when one of its leases ended, if that is earlier. */
    private long readAtNanos;

    /** With {@code newLease}, it takes only leases that were asked for after the request arrived. */
    HeldRanges(SharedLock layout, CausalClock clock, long arrivedNanos, boolean newLease, long nowNanos, int rounds) {
        this.rounds = rounds;
        this.layout = layout;
        this.clock = clock;
        this.readAtNanos = clock.now();
        this.arrivedNanos = arrivedNanos;
        this.newLease = newLease;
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
        long askedNanos = replica.leaseAskedNanos();
        long causalEnd = causalEnd(askedNanos, replica);
        boolean old = askedNanos <= arrivedNanos;
        // Past its causal end, the peers' clocks show that this server's has stood still.
        if (old && (newLease || clock.now() >= causalEnd)) {
            metOldLease = true;
            awaited.add(replica);
            return null;
        }

        state.rowLock().lockRead();
        held.add(replica);
        readAtNanos = Math.min(readAtNanos, causalEnd);
        if (old) {
            claimEndNanos = Math.min(claimEndNanos, causalEnd);
            claimAskedNanos = Math.min(claimAskedNanos, askedNanos);
            if (!claimed.contains(replica.descriptor().getMembers())) {
                claimed.add(replica.descriptor().getMembers());
            }
        }
        return state;
    }

    private long causalEnd(long askedNanos, Replica replica) {
        return clock.leastAt(askedNanos) + replica.leaseNanos();
    }

    /** What the caller must have confirmed, if anything. */
    @Nullable
    Claim claim(WitnessTokens known) {
        if (claimed.isEmpty()) {
            return null;
        }
        long[][] groups = Claim.groupsOf(claimed);
        long[] tokens = {};
        for (long[] voters : groups) {
            for (long voter : voters) {
                OptionalLong token = known.knownBefore(Ids.nodeOf(voter), claimAskedNanos);
                if (token.isPresent() && !Longs.contains(tokens, token.getAsLong())) {
                    tokens = Arrays.copyOf(tokens, tokens.length + 1);
                    tokens[tokens.length - 1] = token.getAsLong();
                }
            }
        }
        return new Claim(claimEndNanos, groups, tokens);
    }

    long readAtNanos() {
        return readAtNanos;
    }

    /** Tells the caller when the rows were read, and from when their notes are. */
    void addTimes(QueryReply.Builder rows) {
        rows.setReadAtNanos(readAtNanos)
                .setNotesFromNanos(Math.max(0, clock.mostAt(nowNanos) - 1000 * rows.getWindowMicros()));
    }

    /** How often the read has waited for the disk before. */
    int rounds() {
        return rounds;
    }

    /** That of a range which a restore has closed to any of these layers. No layers means all. */
    @Nullable
    RestoreFence fenceAgainst(List<String> layers) {
        for (int i = 0; i < held.size(); i++) {
            RestoreFence fence = held.get(i).state().restoreFence();
            if (fence.closesAny(layers)) {
                return fence;
            }
        }
        return null;
    }

    /** Whether a range that it holds may have shapes. */
    boolean mayHaveShapes() {
        for (int i = 0; i < held.size(); i++) {
            if (!((GroundState) held.get(i).state()).shapeLayers().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Likewise, of this layer. */
    boolean mayHaveShapesOf(String layer) {
        for (int i = 0; i < held.size(); i++) {
            if (((GroundState) held.get(i).state()).shapeLayers().contains(layer)) {
                return true;
            }
        }
        return false;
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
        return metOldLease && (held.isEmpty() || nowNanos - arrivedNanos < RENEWAL_NANOS);
    }

    /** Whether what it holds counts as one instant. {@code laterNanos} must be after the last {@link #hold}. */
    boolean isOneInstant(long laterNanos) {
        for (int i = 0; held.size() > 1 && i < held.size(); i++) {
            Replica replica = held.get(i);
            // A departure that another range has applied brings a causal clock from after its arrival was complete.
            if (!replica.mayAnswer(laterNanos)
                    || clock.mostAt(laterNanos) >= causalEnd(replica.leaseAskedNanos(), replica)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() {
        for (int i = 0; i < held.size(); i++) {
            ((GroundState) held.get(i).state()).rowLock().unlockRead();
        }
        layout.unlockRead();
    }
}
