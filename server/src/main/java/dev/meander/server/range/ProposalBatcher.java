package dev.meander.server.range;

import dev.meander.protocol.Loop;
import dev.meander.server.base.VersionClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Says when a server's leaders propose their writes. This is the only place where a write waits for others to join it:
 * messages leave as soon as the loop has no more work, and a sync starts as soon as the last one has ended.
 *
 * <p>While writes overlap, leaders propose only at multiples of a period on the version clock, which all servers share.
 * A range then logs one entry a period, and a server's entries, its peers' and their replies travel in a few large
 * batches with no further waiting. A lone writer never waits.
 */
public final class ProposalBatcher {
    private static final double FADE_NANOS = 32e6;
    /** One overlap every 4 ms. With fewer, waiting would gather nothing. */
    private static final double CROWDED_OVERLAPS = 8;

    private final Loop loop;
    private final VersionClock clock;
    private final Executor round;
    private final long periodMicros;
    private List<Runnable> waiting = new ArrayList<>();
    private int openProposals;
    /** The tasks that found others waiting or proposals open, in about the last {@link #FADE_NANOS}. */
    private double overlaps;

    private long addedNanos;

    ProposalBatcher(Loop loop, VersionClock clock, long periodMicros, Executor round) {
        this.loop = loop;
        this.clock = clock;
        this.round = round;
        this.periodMicros = periodMicros;
    }

    /** Runs a task that proposes, in the next round or at the start of the next period. */
    public void add(Runnable task) {
        long now = loop.nanos();
        overlaps /= 1 + (now - addedNanos) / FADE_NANOS;
        overlaps += openProposals > 0 || !waiting.isEmpty() ? 1 : 0;
        addedNanos = now;
        waiting.add(task);
        if (waiting.size() > 1) {
            return;
        }
        if (overlaps > CROWDED_OVERLAPS && periodMicros > 0) {
            long waitMicros = periodMicros - Math.floorMod(clock.now(), periodMicros);
            loop.schedule(waitMicros * 1000, () -> round.execute(this::runWaiting));
        } else {
            round.execute(this::runWaiting);
        }
    }

    void proposed() {
        openProposals++;
    }

    /** So many proposals are complete or lost. */
    void settled(int proposals) {
        openProposals -= proposals;
    }

    private void runWaiting() {
        List<Runnable> due = waiting;
        waiting = new ArrayList<>();
        due.forEach(Runnable::run);
    }
}
