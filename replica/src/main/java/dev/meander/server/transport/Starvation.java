package dev.meander.server.transport;

import dev.meander.protocol.Loop;
import java.util.stream.LongStream;

/**
 * Says whether this server is a <em>straggler</em>: its machine or its network holds it up, far more than its peers' do. A
 * straggler leads nothing and holds no lease, so no write waits for it.
 *
 * <p>The measure is its <em>delay</em>: for how long in one pass the loop had work and no processor. So a server that is
 * merely overloaded is no straggler, and neither is one whose own other threads have the processors. One whose loop is on time, and whose round trips to all peers are slow, has the
 * greatest delay: a lease runs from the asking, and would be over when it came.
 *
 * <p>Stepping aside gives the peers more work, so none does it while a quarter of them
 * are late, unfit or refusing clients, or while one of them is aside. Nothing's safety rests on it.
 */
final class Starvation {
    /** One pause, however long, makes no straggler. It is also the delay of a peer that can take no leads. */
    static final long MAX_DELAY_NANOS = 60_000_000;

    private static final long LEAST_DELAY_NANOS = 10_000_000;
    private static final int TIMES_THE_PEERS = 5;
    /** On two cores, a server's own network, disk and collector leave its loop more than this. Its leads would take that work along. */
    private static final double FAIR_SHARE = 1 / 3.0;

    /** An import keeps two cores so busy that each cycle of the collector starves the loop, for a second or a few. */
    private static final int IMPORT_PATIENCE_TICKS = 100;

    private static final double WEIGHT = 0.15;
    private static final long PUNCTUAL_NANOS = 3_000_000;

    /** With its leads gone it has less to do, and may look well for a moment. */
    private static final long MIN_HOLD_NANOS = 4_000_000_000L;

    /** Each relapse within this time doubles the hold, up to this. */
    private static final long MAX_HOLD_NANOS = 32_000_000_000L;

    /** Clients that are refused hold back, so an overloaded server refuses some only now and then. */
    private static final long REFUSING_NANOS = 3_000_000_000L;

    private final Loop loop;
    private final long tickNanos;
    private long lastNanos;
    private long processNanos;

    /** Of its cores, what the whole process has lately had. */
    private double processShare;

    private long refusals;
    private long refusedNanos = Long.MIN_VALUE / 2;
    private double lateNanos;
    private double delayNanos;
    private long starvedNanos = Long.MIN_VALUE / 2;
    private long holdNanos = MIN_HOLD_NANOS;
    /** For how long its delay has been over the limit. */
    private long starvedTicks;

    /** For how long it has been over half of the least limit, which one starved pass brings about. */
    private long risenTicks;

    private boolean straggling;

    Starvation(Loop loop, long tickNanos) {
        this.loop = loop;
        this.tickNanos = tickNanos;
        this.lastNanos = loop.nanos();
        this.processNanos = loop.processNanosPerCore();
    }

    /** Takes how many requests of clients it has ever refused for want of time. */
    void countRefusals(long total, long nowNanos) {
        refusedNanos = total > refusals ? nowNanos : refusedNanos;
        refusals = total;
    }

    /** It is {@code needed} if another straggler has the better right to be aside. */
    void tick(long nowNanos, boolean importing, boolean distant, boolean needed, LongStream peerDelays) {
        long late = nowNanos - lastNanos - tickNanos;
        lateNanos = smoothed(lateNanos, late);
        long spentNanos = loop.processNanosPerCore() - processNanos;
        processNanos += spentNanos;
        processShare = (processShare + (double) spentNanos / Math.max(1, nowNanos - lastNanos)) / 2;
        if (late < PUNCTUAL_NANOS) {
            add(distant ? MAX_DELAY_NANOS : 0);
        } else {
            // A loop does not sleep while it has a task.
            long beganNanos = loop.nanos();
            long processorNanos = loop.processorNanos();
            loop.executeLast(() -> addPass(loop.nanos() - beganNanos, loop.processorNanos() - processorNanos));
        }
        lastNanos = nowNanos;
        risenTicks = 2 * delayNanos > LEAST_DELAY_NANOS ? risenTicks + 1 : 0;

        long[] others = delayNanos > LEAST_DELAY_NANOS || straggling
                ? peerDelays.sorted().toArray()
                : new long[0];
        // It takes two others to make a majority without this one.
        if (others.length < 2) {
            starvedTicks = 0;
            straggling = false;
            return;
        }
        double limit = Math.max(LEAST_DELAY_NANOS, TIMES_THE_PEERS * others[others.length * 3 / 4]);
        starvedTicks = delayNanos > limit ? starvedTicks + 1 : 0;
        if (needed) {
            straggling = false;
        } else if (straggling ? delayNanos > limit / 3 : starvedTicks > (importing ? IMPORT_PATIENCE_TICKS : 0)) {
            if (!straggling) {
                boolean relapse = nowNanos - starvedNanos < holdNanos + MAX_HOLD_NANOS;
                holdNanos = relapse ? Math.min(2 * holdNanos, MAX_HOLD_NANOS) : MIN_HOLD_NANOS;
            }
            starvedNanos = nowNanos;
            straggling = true;
        }
        straggling &= nowNanos - starvedNanos < holdNanos;
    }

    private void addPass(long nanos, long processorNanos) {
        add(processorNanos < FAIR_SHARE * nanos && processShare < FAIR_SHARE ? nanos - processorNanos : 0);
    }

    private void add(long sampleNanos) {
        delayNanos = smoothed(delayNanos, sampleNanos);
    }

    private static double smoothed(double mean, long sampleNanos) {
        return mean + (Math.clamp(sampleNanos, 0, MAX_DELAY_NANOS) - mean) * WEIGHT;
    }

    /**
     * For peers to compare theirs with. A starved server may wait for the processor between passes rather than in them,
     * so one whose ticks are all very late, for whatever reason, gives a figure that makes nobody a straggler. So does one that refuses clients.
     */
    long delayNanos() {
        return lastNanos - refusedNanos < REFUSING_NANOS
                ? MAX_DELAY_NANOS
                : (long) Math.max(delayNanos, lateNanos / (TIMES_THE_PEERS - 1));
    }

    /** Whether it has a straggler's delay, and so should put off what work it can. */
    boolean isNear() {
        return starvedTicks > 0;
    }

    /** Whether it has just been starved for the first time. The next pass will show whether it is a straggler. */
    boolean isUndecided() {
        return risenTicks == 1;
    }

    boolean isStraggling() {
        return straggling;
    }
}
