package dev.meander.server.home.link;

import dev.meander.protocol.Ids;
import dev.meander.protocol.Loop;
import dev.meander.wire.RangeHint;
import java.util.List;

/** A home's guess at who leads one ground range. While the leader is lost it names the voters in turn, ever more slowly. */
final class GroundLeader {
    private static final long MIN_REST_NANOS = 25_000_000L;
    /** A write that waits for a verdict needs several failures in turn, and must have it before its client gives up. */
    private static final long MAX_URGENT_REST_NANOS = 100_000_000L;

    private static final long MAX_REST_NANOS = 500_000_000L;

    private final Loop loop;
    private final Runnable rested;
    private long node;
    private int itemWrite;
    private boolean lost;
    private long lostNanos;
    private boolean resting;

    GroundLeader(Loop loop, RangeHint hint, Runnable rested) {
        this.loop = loop;
        this.rested = rested;
        this.node = hint.getLeader() != 0 ? hint.getLeader() : nextVoter(hint);
    }

    /** The node to try next. */
    long node() {
        return node;
    }

    /** Whether that node is only a candidate, to be asked before it is sent any steps. */
    boolean isLost() {
        return lost;
    }

    /** Whether it is too soon to try again. */
    boolean isResting() {
        return resting;
    }

    void found(long leader) {
        node = leader;
        lost = false;
    }

    /** Rests, and then tries {@code next}. */
    void missed(long next, boolean urgent) {
        long now = loop.nanos();
        node = next;
        lostNanos = lost ? lostNanos : now;
        lost = true;
        resting = true;
        long longest = urgent ? MAX_URGENT_REST_NANOS : MAX_REST_NANOS;
        loop.schedule(Math.clamp((now - lostNanos) / 8, MIN_REST_NANOS, longest), () -> {
            resting = false;
            rested.run();
        });
    }

    /** The next in turn other than the present guess, unless there is no other. */
    long nextVoter(RangeHint hint) {
        List<Long> voters = hint.getRange().getMembers().getVotersList();
        for (int tries = 1; ; tries++) {
            long next = Ids.nodeOf(voters.get(Math.floorMod(itemWrite++, voters.size())));
            if (next != node || tries > voters.size()) {
                return next;
            }
        }
    }
}
