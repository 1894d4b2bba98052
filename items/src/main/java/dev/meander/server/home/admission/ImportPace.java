package dev.meander.server.home.admission;

import java.util.ArrayDeque;

/**
 * Lets imports have what a server can spare. Bulk inserts queue here, and begin at a rate that rises while the loop is
 * punctual and falls when it is late. Lateness shows all that other callers would suffer from: a busy loop, a want of
 * processors, and the collector's pauses. A server without other callers may be far later, but not enough to cost it a lease.
 *
 * <p>Importers wait for their slowest server, so one server's rate is the whole cluster's. A server that is far more starved than
 * its peers halves what it has been taking, and no more. If that is no cure then the import is not the cause, and it will
 * step aside as a straggler.
 */
public final class ImportPace {
    /** How often {@link #tick} is to be called while there are inserts. */
    public static final long TICK_NANOS = 20_000_000;

    private static final long LATE_FOR_CALLERS_NANOS = 3_000_000;
    private static final long LATE_FOR_PEERS_NANOS = 50_000_000;

    /** For a loop that has not been working meanwhile, as when its machine's host has taken the core. */
    private static final long ABSENT_FOR_PEERS_NANOS = 150_000_000;

    /** Bytes a second. An import goes on at this rate however busy the server is. */
    private static final double LEAST_RATE = 1 << 20;

    private static final double FIRST_RATE = 16 << 20;
    private static final double FALL = 0.7;

    /** With these the rate is steady when one tick in 20, or one in 5, is late. */
    private static final double RISE_BESIDE_CALLERS = 1.02;

    private static final double RISE_ALONE = 1.1;

    /** The weight of a tick in {@link #taken}, which thus looks back about two seconds. */
    private static final double TICK_WEIGHT = 0.01;

    /** Well within a caller's timeout. */
    private static final long MAX_WAIT_NANOS = 2_000_000_000L;

    private record Waiting(int bytes, long sinceNanos, Runnable begin, Runnable refuse) {}

    private final ArrayDeque<Waiting> queue = new ArrayDeque<>();
    private long queuedBytes;
    private double rate = FIRST_RATE;

    /** Bytes a second that have begun lately, while the server was not starved. */
    private double taken;

    private long begunSinceTick;

    /** In bytes. An insert may overdraw it. */
    private double credit;

    public void add(int bytes, long nowNanos, Runnable begin, Runnable refuse) {
        queue.add(new Waiting(bytes, nowNanos, begin, refuse));
        queuedBytes += bytes;
    }

    public boolean isEmpty() {
        return queue.isEmpty();
    }

    /** {@code lateNanos} is how long after its time this call comes, and {@code workedNanos} what the loop has computed since the last. */
    public void tick(long lateNanos, long workedNanos, boolean hasCallers, boolean starved) {
        double seconds = (double) (TICK_NANOS + Math.min(lateNanos, TICK_NANOS)) / 1e9;
        credit = Math.min(credit + rate * seconds, (double) queuedBytes);
        if (!starved) {
            taken += TICK_WEIGHT * ((double) begunSinceTick / seconds - taken);
        }
        begunSinceTick = 0;
        boolean late = hasCallers
                ? lateNanos > LATE_FOR_CALLERS_NANOS
                : Math.min(lateNanos, workedNanos) > LATE_FOR_PEERS_NANOS || lateNanos > ABSENT_FOR_PEERS_NANOS;
        if (hasCallers ? starved || late : !starved && late) {
            rate = Math.max(LEAST_RATE, rate * FALL);
        } else if (starved) {
            rate = Math.max(LEAST_RATE, taken / 2);
        } else if (credit < (double) queuedBytes && lateNanos <= LATE_FOR_PEERS_NANOS) {
            rate *= hasCallers ? RISE_BESIDE_CALLERS : RISE_ALONE;
        }
    }

    /** Begins the inserts that the ticks so far have paid for, and refuses those that have waited too long. */
    public void release(long nowNanos) {
        while (!queue.isEmpty() && (credit > 0 || nowNanos - queue.element().sinceNanos > MAX_WAIT_NANOS)) {
            Waiting next = queue.remove();
            queuedBytes -= next.bytes;
            if (credit > 0) {
                credit -= next.bytes;
                begunSinceTick += next.bytes;
                next.begin.run();
            } else {
                next.refuse.run();
            }
        }
    }
}
