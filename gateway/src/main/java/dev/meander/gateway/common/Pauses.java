package dev.meander.gateway.common;

import java.time.Duration;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the times that the whole process has stood still for a second or more, as under SIGSTOP or a long collection of
 * garbage. A caller may give a request up meanwhile, and go on through another gateway. So nothing that was asked before a
 * pause ended may change an item after it.
 *
 * <p>A thread that has little else to do must ask every {@link #BEAT}. A busy thread therefore sees no pause, and any thread
 * that asks after one sees it at once.
 */
public final class Pauses implements IntSupplier {
    public static final Duration BEAT = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(Pauses.class);
    private static final long PAUSE_NANOS = 1_000_000_000;
    private static final long FRESH_NANOS = BEAT.toNanos() / 2;

    /** Written after the count, so that a recent time vouches for it. */
    private volatile long ranNanos = System.nanoTime();

    private volatile int count;

    /** How many there have been. From any thread. */
    @Override
    public int getAsInt() {
        if (System.nanoTime() - ranNanos > FRESH_NANOS) {
            beat();
        }
        return count;
    }

    private synchronized void beat() {
        long now = System.nanoTime();
        long still = now - ranNanos;
        count += still >= PAUSE_NANOS ? 1 : 0;
        ranNanos = now;
        if (still >= PAUSE_NANOS) {
            LOG.warn("The gateway stood still for {} ms, and refuses the writes that have waited", still / 1_000_000);
        }
    }
}
