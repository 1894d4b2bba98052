package dev.meander.client.internal.routing;

import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;

/**
 * How much work may be in flight to one receiver: the congestion window that every attempt must pass. See {@link
 * dev.meander.client.internal.routing the package} for which there are.
 *
 * <p>Each reply moves the size by its <em>ease</em>, which falls from 1 to -1 as the request's wait at the server rises
 * past the target. A refusal takes its place away. A size below 1 is a pace: at 1/4, one attempt is followed by a pause of
 * three times its length. So thousands of clients can together ask less of a server than one request each.
 */
public final class Window {
    /** Far below the wait from which a server refuses, and far above what it needs to stay busy. */
    private static final long TARGET_NANOS = 15_000_000;

    private static final int TOOK_PER_TARGET = 4;
    private static final double LEAST_EASE = -3;
    private static final double LEAST = 1.0 / 32;

    /** Added in each round trip whatever the size, which brings competing windows to the same size. */
    private static final double FAIR_STEP = 0.02;

    /** A refusal costs its server nearly as much as an answer, so for a while only one attempt in five may meet one. */
    private static final double CAUTIOUS_GAIN = 0.25;

    /** A collection or a stolen core makes all replies late for a moment, after which a pace would leave the server idle. */
    private static final long HICCUP_NANOS = 100_000_000;

    /** A window that is not used says little of its receiver. It grows only so many times, for bursts, and only in calm. */
    private static final int IDLE_GROWTH = 16;

    private static final long MAX_PAUSE_NANOS = 1_000_000_000;
    private static final long CAUTION_NANOS = 1_000_000_000;

    private final int first;
    private final int most;
    private final long periodNanos;

    private double size;

    /** What was in flight when the last attempt left. Replies come in batches, so what is left at one of them says less. */
    private double used;

    private long pausedUntilNanos = Long.MIN_VALUE;
    private long cautiousUntilNanos = Long.MIN_VALUE;
    private long lateUntilNanos = Long.MIN_VALUE;
    private long waryUntilNanos = Long.MIN_VALUE;

    /** When the latest attempt that was served in time was sent. */
    private long timelySentNanos = Long.MIN_VALUE;

    /** The attempts that were sent by then do not slow the pace. */
    private long slowedNanos = Long.MIN_VALUE;

    private long periodStartNanos = Long.MIN_VALUE / 2;
    private double sentInAll;
    private double sentInPeriod;
    private double sentInLastPeriod;

    /**
     * An attempt holds its place until it ends, but for two periods at most. One that takes longer is held up by something
     * of its own, such as a disk or a range with no leader, and must not keep the others waiting.
     */
    public Window(int first, int most, long periodNanos) {
        this.first = first;
        this.most = most;
        this.periodNanos = periodNanos;
        this.size = first;
    }

    /** By the server's own word, which neither distance, nor a large answer, nor a slow client can falsify. */
    public static double easeOf(Message reply) {
        return easeOf(reply.getQueuedMs());
    }

    /** For a request that takes long anyway. Beside that, a short wait shows no queue, but a server that runs only now and then. */
    public static double easeOf(Message reply, long tookNanos) {
        return Math.max(
                LEAST_EASE, 1 - reply.getQueuedMs() * 1e6 / Math.max(TARGET_NANOS, tookNanos / TOOK_PER_TARGET));
    }

    public static double easeOf(int queuedMillis) {
        return Math.max(LEAST_EASE, 1 - queuedMillis * 1e6 / TARGET_NANOS);
    }

    /** Whether the server as a whole has had no time for the request. Other refusals are of one range, or of one grant. */
    public static boolean isBusy(Failure failure) {
        return failure.getCause().equals(Wire.SERVER_BUSY) || failure.getCause().equals(Wire.PAST_DEADLINE);
    }

    public boolean hasRoom(long now) {
        return hasRoom(0, now);
    }

    /** For one more, beside so many units that are about to be sent. */
    public boolean hasRoom(double unsent, long now) {
        return inFlight(now) + unsent < Math.max(1, size) && now >= pausedUntilNanos;
    }

    public double size() {
        return size;
    }

    public double inFlight(long now) {
        long passed = now - periodStartNanos;
        if (passed >= periodNanos) {
            boolean next = passed < 2 * periodNanos;
            sentInLastPeriod = next ? sentInPeriod : 0;
            sentInPeriod = 0;
            periodStartNanos = next ? periodStartNanos + periodNanos : now;
        }
        return now < lateUntilNanos ? sentInAll : sentInPeriod + sentInLastPeriod;
    }

    /** {@link #ended} must follow, with the same time. */
    public void sent(double units, long now) {
        inFlight(now);
        sentInPeriod += units;
        sentInAll += units;
        used = inFlight(now);
    }

    public void ended(double units, long sentNanos) {
        sentInAll -= units;
        if (sentNanos >= periodStartNanos) {
            sentInPeriod -= units;
        } else if (sentNanos >= periodStartNanos - periodNanos) {
            sentInLastPeriod = Math.max(0, sentInLastPeriod - units);
        }
    }

    /** The reply has come. Only one that has done useful work may have an ease above 0. */
    public void answered(double units, double ease, long sentNanos, long now) {
        if (ease > 0) {
            lateUntilNanos = Long.MIN_VALUE;
            timelySentNanos = Math.max(timelySentNanos, sentNanos);
            if (size < Math.max(2 * used, now < waryUntilNanos ? first : IDLE_GROWTH * first)) {
                size += FAIR_STEP * units / Math.max(units, size);
                size += Math.max(units, size < 1 ? 1 : 0)
                        * Math.min(1, size)
                        * ease
                        * (now < cautiousUntilNanos ? CAUTIOUS_GAIN : 1);
            }
        } else if (ease < 0 && sentNanos >= timelySentNanos) {
            // Had a later attempt been served in time, this one would only have waited behind a crowd in its own range.
            late(now);
            narrow(units, -ease / 2, HICCUP_NANOS, sentNanos, now);
        }
        size = Math.min(most, size);
        pause(1 - Math.max(0, ease), now - sentNanos, now);
    }

    public void refused(double units, long sentNanos, long now) {
        cautiousUntilNanos = now + CAUTION_NANOS;
        late(now);
        turnedAway(units, sentNanos, now);
    }

    /** As {@link #refused}, for a part of a request, whose refusal has cost little. */
    public void turnedAway(double units, long sentNanos, long now) {
        narrow(units, 1, 0, sentNanos, now);
        pause(1, now - sentNanos, now);
    }

    /** An attempt has had no reply. From a server that answers others, that speaks only of the attempt's range. */
    public void lost(Peer receiver, long now) {
        if (receiver.isDown(now)) {
            restart(now);
        }
    }

    /** The receiver has been away, and will have a backlog or cold code when it is back. */
    void restart(long now) {
        size = Math.min(size, 1);
        late(now);
    }

    /** The receiver says that it is not at its usual strength. */
    void beWary(long now) {
        waryUntilNanos = now + CAUTION_NANOS;
    }

    private void late(long now) {
        lateUntilNanos = now + CAUTION_NANOS;
        beWary(now);
    }

    private void narrow(double units, double share, long graceNanos, long sentNanos, long now) {
        if (size > 1) {
            size = Math.max(1, Math.min(size, used) - units * share);
            slowedNanos = now + graceNanos;
        } else if (sentNanos > slowedNanos) {
            size = Math.max(LEAST, size * (1 - share / 2));
            slowedNanos = now;
        }
    }

    private void pause(double share, long tookNanos, long now) {
        if (size < 1) {
            long round = Math.max(TARGET_NANOS, tookNanos);
            pausedUntilNanos = now + (long) (share * Math.min(MAX_PAUSE_NANOS, round * (1 / size - 1)));
        }
    }
}
