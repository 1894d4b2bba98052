package dev.meander.server.range;

import dev.meander.protocol.Loop;
import dev.meander.server.base.VersionClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Says when a server's leaders propose their writes. While writes overlap, they do so only at multiples of a period on
 * the version clock, which all servers share. A range then logs one entry a pulse, and a server's own entries and its
 * peers' reach its disk together, so one sync and one batch of replies serve them all. A lone writer never waits.
 */
public final class Pulse {
    /** On a fast network an entry is complete within this, so a write takes one pulse at its home and one on the ground. */
    private static final long PERIOD_MICROS = 2000;

    private static final double FADE_NANOS = 32e6;
    /** One overlap for every two pulses. With fewer, waiting would gather nothing. */
    private static final double CROWDED_OVERLAPS = 8;

    private final Loop loop;
    private final VersionClock clock;
    private final LongSupplier paceNanos;
    private final Executor round;
    private final long periodMicros;
    private List<Runnable> waiting = new ArrayList<>();
    private int openProposals;
    /** The tasks that found others waiting or proposals open, in about the last {@link #FADE_NANOS}. */
    private double overlaps;

    private long addedNanos;

    Pulse(Loop loop, VersionClock clock, long maxWaitMicros, LongSupplier paceNanos, Executor round) {
        this.loop = loop;
        this.clock = clock;
        this.paceNanos = paceNanos;
        this.round = round;
        this.periodMicros = Math.min(PERIOD_MICROS, maxWaitMicros);
    }

    /** Runs a task that proposes, in the next round or at the next pulse. */
    public void add(Runnable task) {
        long now = loop.nanos();
        overlaps /= 1 + (now - addedNanos) / FADE_NANOS;
        overlaps += openProposals > 0 || !waiting.isEmpty() ? 1 : 0;
        addedNanos = now;
        waiting.add(task);
        if (waiting.size() > 1) {
            return;
        }
        // Rounds that are a pulse apart gather as much by themselves.
        if (overlaps > CROWDED_OVERLAPS && paceNanos.getAsLong() < periodMicros * 1000) {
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
