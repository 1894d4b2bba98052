package dev.meander.gateway.common;

import dev.meander.protocol.Loop;
import java.util.Arrays;

/**
 * Knows a time since which a loop has polled its sockets. A socket that has had nothing to read was empty then, and so one timer
 * serves all of the loop's connections. The clock alone would not do, since the loop may have stood still.
 */
public final class Polls {
    private static final long BEAT_NANOS = 10_000_000;

    private final Loop loop;

    /** The loop polls between any two beats. One poll may be cut short, by a signal or by too many sockets, so the oldest counts. */
    private final long[] beats = new long[3];

    private long latest;

    /** From the loop. */
    public Polls(Loop loop) {
        this.loop = loop;
        latest = loop.nanos();
        Arrays.fill(beats, latest);
        beat();
    }

    private void beat() {
        long now = loop.nanos();

        System.arraycopy(beats, 1, beats, 0, beats.length - 1);
        beats[beats.length - 1] = now;
        latest = now;
        // After a long turn, catch up in the next few.
        loop.schedule(now - polled() > beats.length * BEAT_NANOS ? 1 : BEAT_NANOS, this::beat);
    }

    long now() {
        return loop.nanos();
    }

    /** All sockets that are being read have been polled since. */
    public long polled() {
        return beats[0];
    }

    /** A time before the task that now runs began, however long the loop has stood still in it. */
    long latest() {
        return latest;
    }
}
