package dev.meander.client.internal.routing;

import dev.meander.protocol.Attention;

/**
 * Judges one link to a server by its <em>silence</em>: the time for which it has owed a reply to a read or a ping, and sent not a
 * byte. The size of an answer plays no part in that, and nor does time in which the thread paid no {@link Attention}.
 * Every choice of a server, hedge and recall of a write goes by this
 * verdict. Times are the loop's nanoseconds.
 */
final class FailureDetector {
    static final long NEVER = Long.MIN_VALUE / 2;
    /** From this silence on, a server's reads go to another replica whatever that costs. */
    static final long STALLED_NANOS = 200_000_000;

    /** From this silence on, it is taken to be dead or frozen, and is sent only pings. */
    private static final long DOWN_NANOS = 500_000_000;
    /** Well under the 5 s from which writes to a lost range must be refused rather than left in doubt. */
    private static final long FRESH_NANOS = 1_500_000_000;

    private static final long MIN_PING_GAP_NANOS = 5_000_000;
    private static final int READS_PER_PING = 4;
    /** A read looks at a server once for each of its ranges, all within this time. */
    private static final long ONE_READ_NANOS = 100_000;

    private final Attention attention;
    private long heardNanos = NEVER;
    /** The same by {@link #attention}. */
    private long heardAttendedNanos = NEVER;
    /** Its last call failed in transit, and nothing has been heard since. */
    private boolean failed;

    private int owed;
    /** By {@link #attention}. */
    private long silentSinceNanos = NEVER;
    /** When the latest of the reads that it has answered was sent. */
    private long answeredSentNanos = NEVER;

    private long pingedNanos = NEVER;
    private boolean pinging;
    /** How often a ping has been wanted since it was last heard, and when that last counted. */
    private int wanted;

    private long wantedNanos = NEVER;

    FailureDetector(Attention attention, boolean down) {
        this.attention = attention;
        failed = down;
    }

    void owe(long now) {
        attention.await(now);
        if (owed++ == 0) {
            silentSinceNanos = attention.at(now);
        }
    }

    void settle() {
        attention.settle();
        owed--;
    }

    /** The reads and pings in flight. */
    int owed() {
        return owed;
    }

    /** A reply has come, or some bytes of one. */
    void heard(long atNanos) {
        failed = false;
        wanted = 0;
        heardNanos = Math.max(heardNanos, atNanos);
        heardAttendedNanos = Math.max(heardAttendedNanos, attention.at(atNanos));
        silentSinceNanos = Math.max(silentSinceNanos, heardAttendedNanos);
    }

    void answeredRead(long sentNanos) {
        answeredSentNanos = Math.max(answeredSentNanos, sentNanos);
    }

    /** A call has failed in transit. One that only ran out of time says little against a server that is answering. */
    void lost(boolean unsent, long now) {
        failed |= unsent || attention.at(now) - heardAttendedNanos > DOWN_NANOS;
    }

    long heardNanos() {
        return heardNanos;
    }

    long silenceNanos(long now) {
        return owed == 0 ? 0 : attention.at(now) - silentSinceNanos;
    }

    /** Whether it has answered a read that was sent after this time. */
    boolean hasOvertaken(long sentNanos) {
        return answeredSentNanos > sentNanos;
    }

    boolean isDown(long now) {
        return failed || silenceNanos(now) > DOWN_NANOS;
    }

    boolean isFresh(long now) {
        return now - heardNanos < FRESH_NANOS;
    }

    /**
     * If true, a ping must follow, and then {@link #pingEnded}. The slower the server, the rarer they are. One that is only
     * slow is pinged once several reads in a row have passed it over, so that it has less to do than if it were in use.
     *
     * <p>Pings that a verdict needs are free: to a stalled server, which would otherwise be taken for dead, and one whenever
     * nothing fresh is known. All others come out of the budget.
     */
    boolean startsPing(long expectedNanos, long now, ExtraRequests budget) {
        if (now - wantedNanos > ONE_READ_NANOS) {
            wantedNanos = now;
            wanted++;
        }
        boolean onlySlow = expectedNanos > 0 && !failed && isFresh(now) && silenceNanos(now) <= STALLED_NANOS;
        long gap =
                failed ? STALLED_NANOS / 2 : Math.min(STALLED_NANOS, Math.max(MIN_PING_GAP_NANOS, 2 * expectedNanos));
        if (pinging || now - pingedNanos < gap || (onlySlow && (owed > 0 || wanted < READS_PER_PING))) {
            return false;
        }
        boolean needed = failed ? now - pingedNanos >= FRESH_NANOS : !isFresh(now) || silenceNanos(now) > STALLED_NANOS;
        if (!needed && !budget.spendSpare()) {
            return false;
        }
        pinging = true;
        pingedNanos = now;
        return true;
    }

    void pingEnded() {
        pinging = false;
    }
}
