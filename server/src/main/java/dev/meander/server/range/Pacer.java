package dev.meander.server.range;

import java.util.function.LongSupplier;

/**
 * Spaces a server's rounds of log writes and messages. A round costs a sync and a packet for each peer, however little
 * it carries. The space is the usual round trip to a peer, which grows as the network or the servers fill up, and of
 * which a write takes several anyway. A busy server whose batches are dear and small stretches it further.
 */
final class Pacer {
    /** An idle server has these in hand, enough for all the steps of a write. */
    private static final int BURST_ROUNDS = 16;
    /** The two clocks differ in rate, so a longer hold would blur the round trip. */
    private static final long MAX_HELD_NANOS = 50_000_000;

    private static final long DEAR_TRIP_NANOS = 1_000_000;

    /** Past two packets, waiting for more saves little. */
    private static final int SMALL_BATCH_BYTES = 3000;

    private static final double MAX_STRETCH = 4;
    private static final double STRETCH_FROM_BUSY = 0.25;
    private static final double STRETCH_PER_BUSY = 8;

    private final long maxPaceNanos;
    private final LongSupplier syncNanos;
    private final Median roundTrip = new Median();
    private double meanBatchBytes;
    private double stretch = 1;
    private long lastNanos;
    /** How far the rounds are ahead of their pace, in rounds. */
    private double debt;

    Pacer(long maxPaceNanos, LongSupplier syncNanos) {
        this.maxPaceNanos = maxPaceNanos;
        this.syncNanos = syncNanos;
    }

    /** A peer has echoed a moment of this age, after holding it for a part of that. */
    void echoed(long ageNanos, long heldNanos) {
        if (heldNanos < MAX_HELD_NANOS) {
            roundTrip.add(ageNanos - heldNanos);
        }
    }

    void sent(int batchBytes) {
        meanBatchBytes += (batchBytes - meanBatchBytes) / 64;
    }

    /** {@code busy} is from 0 to 1. */
    void tick(double busy) {
        stretch = isFrugal() && meanBatchBytes < SMALL_BATCH_BYTES
                ? Math.clamp(1 + (busy - STRETCH_FROM_BUSY) * STRETCH_PER_BUSY, 1, MAX_STRETCH)
                : 1;
    }

    /** Until the next round may begin; 0 or less if now. */
    long waitNanos(long nowNanos) {
        return (long) ((debt - BURST_ROUNDS) * paceNanos()) - (nowNanos - lastNanos);
    }

    void round(long nowNanos) {
        debt = Math.clamp(debt - (nowNanos - lastNanos) / (paceNanos() + 1.0), 0, BURST_ROUNDS + 1) + 1;
        lastNanos = nowNanos;
    }

    /** Whether messages are dear enough to be saved at the price of a sync, or of relying on one follower. */
    boolean isFrugal() {
        return roundTrip.nanos() > Math.max(DEAR_TRIP_NANOS, syncNanos.getAsLong());
    }

    long roundTripNanos() {
        return roundTrip.nanos();
    }

    long paceNanos() {
        return Math.min(maxPaceNanos, (long) (stretch * roundTrip.nanos()));
    }
}
