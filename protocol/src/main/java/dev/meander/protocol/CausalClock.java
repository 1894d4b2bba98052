package dev.meander.protocol;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A Lamport clock in nanoseconds. It runs with this server's monotonic clock, and catches up with any later reading
 * that another server's message carries. So if one server waits for some time, all that follows from the end of that
 * wait, on any server, is that much later by this clock, whichever clocks have stood still. It is saved with all that a
 * server logs, and a restart resumes from there, adding the machine's uptime since, or leaps if no peer can say how far it had got.
 * It owes nothing to a wall clock or a client.
 *
 * <p>Any thread may read it, but only the loop may {@link #observe}.
 */
public final class CausalClock {
    /** {@link #leastAt} is too low by up to this much. */
    private static final long GRAIN_NANOS = 5_000_000;

    /** Minutes' worth at the greatest drift, and so more than any lease lasts. */
    private static final int MAX_STEPS = 2048;

    private final Loop loop;

    /** What the offset has been, by the monotonic time at which it rose. */
    private final ConcurrentSkipListMap<Long, Long> steps = new ConcurrentSkipListMap<>();

    private record Step(long nanos, long offset) {}

    private volatile long offset;

    /** The last of those, which is nearly always the one that is asked for. */
    private volatile Step last;

    public CausalClock(Loop loop) {
        this.loop = loop;
        long now = loop.nanos();
        offset = 1 - now;
        steps.put(now, offset);
        last = new Step(now, offset);
    }

    public long now() {
        return mostAt(loop.nanos());
    }

    /** The most that it has read at this moment of the monotonic clock. It is exact for the present one. */
    public long mostAt(long nanos) {
        return nanos + offset;
    }

    /** The least that it has read at this moment of the monotonic clock. */
    public long leastAt(long nanos) {
        Step newest = last;
        if (newest.nanos < nanos) {
            return nanos + newest.offset;
        }
        Map.Entry<Long, Long> step = steps.lowerEntry(nanos);
        return step == null ? 0 : nanos + step.getValue();
    }

    public void observe(long reading) {
        if (reading == 0) {
            return;
        }
        long now = loop.nanos();
        if (reading - now > offset) {
            offset = reading - now;
        }
        if (offset - last.offset > GRAIN_NANOS) {
            steps.put(now, offset);
            last = new Step(now, offset);
            if (steps.size() > MAX_STEPS) {
                steps.pollFirstEntry();
            }
        }
    }
}
