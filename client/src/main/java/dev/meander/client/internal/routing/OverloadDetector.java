package dev.meander.client.internal.routing;

/**
 * Tells an overload from a burst or a failure, by the calls that wait for room in a {@link Window}. Only in an overload does
 * their number not fall for seconds on end, though servers are answering, and reach half a second's answers. A few calls
 * that wait for one slowed server are no overload. It is over once only a small share has had to be shed for a while. If any
 * one that is shed made it last, the hiccups of a busy cluster would keep it going for good.
 */
public final class OverloadDetector {
    private static final long PERIOD_NANOS = 1_000_000_000;

    /** One more than a failure may last. */
    private static final int PERIODS = 3;

    /** The backlog of a failure of 2 s takes this long to clear at two thirds of capacity, and not evenly for all clients. */
    private static final long CATCH_UP_NANOS = 4_000_000_000L;

    private static final long CALM_NANOS = 2_500_000_000L;

    private static final int ANSWERED_PER_SHED = 10;

    private long periodEndNanos = Long.MIN_VALUE / 2;
    private int reads;
    private int writes;
    private int waitingBefore;
    private int waitingEarlier;
    private long answered;
    private long shed;
    private long excusedUntilNanos = Long.MIN_VALUE;

    /** For how long calls have waited while servers answered, and for how long of that without an excuse. */
    private int standingPeriods;

    private int backedUpPeriods;
    private long overloadedUntilNanos = Long.MIN_VALUE;

    /** A server has answered so many calls, if only to say that it is busy. */
    public void answered(int calls) {
        answered += calls;
    }

    /**
     * A server has just come back, so the backlog may be that of its absence. Not so one that has long stood while others
     * answered: among hundreds of overloaded servers, one is silent for a moment all the time.
     */
    void cameBack(long now) {
        if (standingPeriods < PERIODS + CATCH_UP_NANOS / PERIOD_NANOS) {
            neededCold(now);
        }
    }

    /** A server is needed though it is still cold, or is loading the range. */
    public void neededCold(long now) {
        excusedUntilNanos = now + CATCH_UP_NANOS;
    }

    public boolean isCatchingUp(long now) {
        return now < excusedUntilNanos;
    }

    public boolean isShedding(long now) {
        return now < overloadedUntilNanos;
    }

    /** Takes how many reads wait. To be called often while any does. */
    boolean shedsReads(int count, long now) {
        reads = count;
        return isOverloaded(now);
    }

    /** Likewise. */
    public boolean shedsWrites(int count, long now) {
        writes = count;
        return isOverloaded(now);
    }

    private boolean isOverloaded(long now) {
        int waiting = reads + writes;
        if (now >= periodEndNanos) {
            boolean watched = now < periodEndNanos + PERIOD_NANOS / 2;
            standingPeriods = watched && answered > 0 && waiting > 0 ? standingPeriods + 1 : 0;
            backedUpPeriods = standingPeriods > 0 && !isCatchingUp(now) ? backedUpPeriods + 1 : 0;
            boolean begins = backedUpPeriods >= PERIODS && waiting >= waitingEarlier && 2L * waiting >= answered;
            if (begins || (isShedding(now) && ANSWERED_PER_SHED * shed > answered)) {
                overloadedUntilNanos = now + CALM_NANOS;
            }
            waitingEarlier = waitingBefore;
            periodEndNanos = now + PERIOD_NANOS;
            waitingBefore = waiting;
            answered = 0;
            shed = 0;
        }
        return isShedding(now);
    }

    /** So many calls have been refused for the overload. */
    public void shed(int calls) {
        shed += calls;
    }
}
