package dev.meander.server.range.schedule;

import dev.meander.protocol.Loop;
import dev.meander.server.base.Median;
import dev.meander.server.base.VersionClock;
import dev.meander.server.config.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Says when a server's leaders propose their writes. But for a crowd's, this is the only place where a write waits for others to join it:
 * messages leave as soon as the loop has no more work, and a sync starts as soon as the last one has ended.
 *
 * <p>Where entries are quick, nobody waits. Where they are slow, as on a distant network or an overloaded server, a short wait adds little,
 * and saves the packets and the work that each entry takes, however small. So while writes overlap and entries take several periods,
 * leaders propose only at multiples of a period on the version clock, which all servers share. A range then logs one entry a period, and
 * a server's entries, its peers' and their replies travel in a few large batches. The period grows by doubling, so servers that differ on it still meet.
 */
public final class ProposalBatcher {
    private static final double FADE_NANOS = 32e6;
    /** One overlap every 4 ms. With fewer, waiting would gather nothing. */
    private static final double CROWDED_OVERLAPS = 8;

    /** A period is at most this part of the time that an entry takes. */
    private static final int PERIODS_PER_ENTRY = 3;

    private static final int MAX_STRETCH = 4;

    private final Median completion = new Median();
    private final Loop loop;
    private final VersionClock clock;
    private final Executor round;
    private final long periodMicros;
    private List<Runnable> waiting = new ArrayList<>();
    private int openProposals;
    /** The tasks that found others waiting or proposals open, in about the last {@link #FADE_NANOS}. */
    private double overlaps;

    private long addedNanos;

    public ProposalBatcher(Loop loop, VersionClock clock, long periodMicros, Executor round) {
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
        long stretch = periodMicros == 0 ? 0 : completion.nanos() / (PERIODS_PER_ENTRY * 1000 * periodMicros);
        // An operator who has asked for a longer period wants fewer packets at that price.
        if (overlaps > CROWDED_OVERLAPS && (stretch > 0 || periodMicros > Setting.PACE_MICROS.byDefault)) {
            long period = periodMicros * Integer.highestOneBit(Math.clamp(stretch, 1, MAX_STRETCH));
            long waitMicros = period - Math.floorMod(clock.now(), period);
            loop.schedule(waitMicros * 1000, () -> round.execute(this::runWaiting));
        } else {
            round.execute(this::runWaiting);
        }
    }

    public void proposed() {
        openProposals++;
    }

    /** Whether writes come so closely that they often overlap, as a lone writer's never do. */
    public boolean isOverlapping() {
        return overlaps > CROWDED_OVERLAPS / 4;
    }

    public void completed(long tookNanos) {
        openProposals--;
        completion.add(tookNanos);
    }

    public void lost(int proposals) {
        openProposals -= proposals;
    }

    private void runWaiting() {
        List<Runnable> due = waiting;
        waiting = new ArrayList<>();
        due.forEach(Runnable::run);
    }
}
