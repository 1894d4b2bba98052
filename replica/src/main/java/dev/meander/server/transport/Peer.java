package dev.meander.server.transport;

import dev.meander.server.base.ByteSink;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.lease.Epochs;
import dev.meander.server.lease.Quiescence;
import dev.meander.wire.PeerBatch;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What this server knows of another: when it was heard, how late it tends to be, and the epochs between the two.
 * Silence is counted in ticks, of which a stall of this server's own loop makes only one.
 */
final class Peer implements Quiescence.Peer {
    static final long NEVER = Long.MIN_VALUE / 2;
    private static final int LATENESS_MEMORY_TICKS = 100;

    /** No network between a cluster's zones is so slow by itself. */
    private static final long LATE_ROUND_TRIP_NANOS = 40_000_000;

    private static final int BATCHES_PER_ROUND_TRIP = 3;

    final long node;
    private final TickIntervals intervals;
    private final Epochs epochs;

    PeerBatch.@Nullable Builder batch;
    final ByteSink frame = new ByteSink();

    // Made when they are first needed.
    @Nullable
    Stream homes;

    @Nullable
    Stream ground;

    int batchBytes;
    boolean hasVote;
    /** The batch goes with the next round. */
    boolean waiting;
    /** The batch goes on the next tick at the latest. */
    boolean dueOnTick;

    /** A timer will send the batch. */
    boolean paced;

    /** The start that was last heard, or 0. */
    long boot;

    /** The last start of it for which this server has changed its witness token, or 0. */
    long metBoot;

    long sentNanos = NEVER;
    long heardNanos = NEVER;
    long heardTick = NEVER;

    /** When it last showed that it had heard something new from this server. */
    long echoedTick = NEVER;

    long reconnectedNanos;
    boolean full;
    boolean stopping;
    boolean loading;
    boolean diskSlow;
    boolean logHangs;

    /** See {@link Starvation}. */
    long delayNanos;

    boolean straggling;

    /** Something that idle replicas rely on has changed. */
    private boolean changed;

    private long clockNanos;
    private long lastEchoNanos;
    private long roundTripNanos;
    private long sharedTick = NEVER;
    private long sharedSinceTick;
    private int lateTicks;
    private long lateUntilTick;

    /** The first and the last of the latest round trips, if each of those took over a beat. */
    private long firstSlowTick = NEVER;

    private long lastSlowTick = NEVER;

    Peer(long node, TickIntervals intervals, RandomGenerator random) {
        this.node = node;
        this.intervals = intervals;
        this.epochs = new Epochs(random);
    }

    @Override
    public Epochs epochs() {
        return epochs;
    }

    @Override
    public void share(long tick) {
        if (!isShared(tick)) {
            sharedSinceTick = tick;
        }
        sharedTick = tick;
    }

    boolean isShared(long tick) {
        return tick - sharedTick <= 2L * intervals.turn();
    }

    /** For how long it has owed a sign of life. */
    long silentTicks(long tick) {
        return isShared(tick) ? tick - Math.max(heardTick, sharedSinceTick) : 0;
    }

    boolean isOverdue(long tick) {
        return silentTicks(tick) > intervals.beat() + 1;
    }

    /** Silence that is not held against it, because it has lately been late and yet alive. */
    @Override
    public int lateTicks(long tick) {
        return tick < lateUntilTick ? lateTicks : 0;
    }

    /**
     * Whether a sign of life must go on this tick. The peer's leases run from the batch that is echoed, so idle servers
     * take turns, and neither keeps an echo for a whole beat.
     */
    boolean isBeatDue(long nowNanos, long tick) {
        long beatNanos = intervals.beat() * intervals.tickNanos();
        boolean echoDue = isShared(tick)
                && heardNanos > sentNanos
                && nowNanos - heardNanos >= (beatNanos - intervals.tickNanos()) / 2;
        return echoDue
                || ((batch != null || isShared(tick)) && nowNanos - sentNanos >= beatNanos - intervals.tickNanos() / 2);
    }

    /**
     * For how long the next batch should wait. What a batch costs is mostly its packet, so a server that is behind gets fewer
     * and fuller ones, and sends such ones too.
     */
    long waitNanos(long nowNanos) {
        return roundTripNanos < LATE_ROUND_TRIP_NANOS
                ? 0
                : sentNanos + Math.min(roundTripNanos / BATCHES_PER_ROUND_TRIP, intervals.tickNanos()) - nowNanos;
    }

    /** Whether idle replicas may go on skipping ticks. Asking clears the news. */
    boolean takeCalm(long tick) {
        boolean calm = !epochs.takeChanged() && !changed && !isOverdue(tick);
        changed = false;
        return calm;
    }

    void sign(PeerBatch.Builder outgoing, long nowNanos) {
        sentNanos = nowNanos;
        outgoing.setEpoch(epochs.number()).setSentNanos(nowNanos);
        if (boot != 0) {
            outgoing.setEchoBoot(boot).setEchoNanos(clockNanos).setHeldNanos(nowNanos - heardNanos);
        }
    }

    /** {@code echoNanos} is the moment that the batch echoes, or 0 if it echoes an earlier start of this server. */
    void heard(PeerBatch incoming, long echoNanos, long nowNanos, long tick) {
        if (boot == incoming.getBoot()) {
            noteLateness(tick);
        }
        noteRoundTrip(echoNanos, incoming.getHeldNanos(), nowNanos, tick);
        boot = incoming.getBoot();
        clockNanos = incoming.getSentNanos();
        heardNanos = nowNanos;
        heardTick = tick;
        echoedTick = echoNanos == lastEchoNanos ? echoedTick : tick;
        lastEchoNanos = echoNanos;
        epochs.heard(incoming.getEpoch(), echoNanos, nowNanos, tick);
        changed |= stopping != incoming.getStopping() || straggling != incoming.getStraggling();
        straggling = incoming.getStraggling();
        delayNanos = 1000 * Integer.toUnsignedLong(incoming.getDelayMicros());
        full = incoming.getDiskFull();
        stopping = incoming.getStopping();
        changed |= loading != incoming.getLoading();
        loading = incoming.getLoading();
        diskSlow = incoming.getDiskSlow();
        logHangs = incoming.getLogHangs();
    }

    /** Whether round trips to it keep taking over a beat. The batches that a pause has held up come together, and do not count. */
    boolean isDistant() {
        return lastSlowTick - firstSlowTick > intervals.beat();
    }

    private void noteRoundTrip(long echoNanos, long heldNanos, long nowNanos, long tick) {
        long beatNanos = intervals.beat() * intervals.tickNanos();
        // The two clocks differ in rate, so an echo that was held for long says little.
        if (echoNanos != 0 && heldNanos < 2 * beatNanos) {
            roundTripNanos = nowNanos - echoNanos - heldNanos;
            lastSlowTick = roundTripNanos > beatNanos ? tick : NEVER;
            firstSlowTick = firstSlowTick == NEVER ? lastSlowTick : Math.min(firstSlowTick, lastSlowTick);
        }
    }

    private void noteLateness(long tick) {
        long late = silentTicks(tick) - intervals.beat() - 1;
        // A silence of several elections was an outage, which says nothing about load.
        if (late > 0 && late < 3L * intervals.election()) {
            lateTicks = Math.clamp(2 * late + intervals.beat(), lateTicks(tick), intervals.election());
            lateUntilTick = tick + LATENESS_MEMORY_TICKS;
        }
    }
}
