package dev.meander.gateway.common;

import java.time.Duration;

/**
 * How well a caller keeps up. Time is counted in ticks of the connection's own loop, so that a pause of the gateway is
 * not blamed on its callers.
 */
public final class Pace {
    private static final int TICKS_A_SECOND = 4;
    public static final Duration TICK = Duration.ofSeconds(1).dividedBy(TICKS_A_SECOND);

    /** A caller that is a second behind this rate, while the gateway waits for it, is stalled. */
    private static final int MIN_BYTES_A_SECOND = 256 << 10;

    private long bytesBehind;
    private long silentTicks;

    /** The caller has sent or read this much. */
    void moved(int bytes) {
        bytesBehind = Math.max(0, bytesBehind - bytes);
        silentTicks = 0;
    }

    void caughtUp() {
        bytesBehind = 0;
    }

    /** @param awaited whether the gateway holds memory until the caller sends or reads */
    void tick(boolean awaited) {
        silentTicks++;
        // Capped, so that a caller that has paused is soon forgiven once it goes on.
        bytesBehind =
                awaited ? Math.min(2L * MIN_BYTES_A_SECOND, bytesBehind + MIN_BYTES_A_SECOND / TICKS_A_SECOND) : 0;
    }

    boolean isStalled() {
        return bytesBehind > MIN_BYTES_A_SECOND;
    }

    boolean isSilentFor(int seconds) {
        return silentTicks > (long) seconds * TICKS_A_SECOND;
    }
}
