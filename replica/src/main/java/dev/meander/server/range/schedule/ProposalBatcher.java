package dev.meander.server.range.schedule;

import dev.meander.protocol.Loop;
import dev.meander.server.base.VersionClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Says when a server's leaders propose their writes: with the next round, which is whatever has gathered during the last one. Messages
 * leave as soon as the loop has no more work, and a sync starts as soon as the last one has ended.
 *
 * <p>There are two reasons for a period. An operator whose packets are dear may set one. And a straggler must log and apply each entry
 * by itself, so it catches up sooner on fewer, if ranges have enough writes to merge. While writes overlap, leaders then propose only at the period's multiples on the version
 * clock, which all servers share. So a server's entries, its peers' and their replies travel in a few large batches.
 */
public final class ProposalBatcher {
    private static final double FADE_NANOS = 32e6;
    /** One overlap every 4 ms. With fewer, waiting would gather nothing. */
    private static final double CROWDED_OVERLAPS = 8;

    private static final long STRAGGLER_PERIOD_MICROS = 8000;

    private final Loop loop;
    private final VersionClock clock;
    private final Executor round;
    private final long setPeriodMicros;
    private long periodMicros;
    private List<Runnable> waiting = new ArrayList<>();
    private int openProposals;
    /** The tasks that found others waiting or proposals open, in about the last {@link #FADE_NANOS}. */
    private double overlaps;

    private long addedNanos;

    /** Of the last few dozen entries, the share that followed another of their range so closely that a straggler's period saves some. */
    private double mergeable;

    public ProposalBatcher(Loop loop, VersionClock clock, long periodMicros, Executor round) {
        this.loop = loop;
        this.clock = clock;
        this.round = round;
        this.setPeriodMicros = periodMicros;
        this.periodMicros = periodMicros;
    }

    public void setFeedsStraggler(boolean feeds) {
        periodMicros = Math.max(setPeriodMicros, feeds && mergeable > 0.5 ? STRAGGLER_PERIOD_MICROS : 0);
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
        if (periodMicros > 0 && overlaps > CROWDED_OVERLAPS) {
            long waitMicros = periodMicros - Math.floorMod(clock.now(), periodMicros);
            loop.schedule(waitMicros * 1000, () -> round.execute(this::runWaiting));
        } else {
            round.execute(this::runWaiting);
        }
    }

    /** So long after the range's last. */
    public void proposed(long gapNanos) {
        mergeable += ((gapNanos < 2000 * STRAGGLER_PERIOD_MICROS ? 1 : 0) - mergeable) / 32;
        openProposals++;
    }

    /** Whether writes come so closely that they often overlap, as a lone writer's never do. */
    public boolean isOverlapping() {
        return overlaps > CROWDED_OVERLAPS / 4;
    }

    /** They are complete, or lost. */
    public void ended(int proposals) {
        openProposals -= proposals;
    }

    private void runWaiting() {
        List<Runnable> due = waiting;
        waiting = new ArrayList<>();
        due.forEach(Runnable::run);
    }
}
