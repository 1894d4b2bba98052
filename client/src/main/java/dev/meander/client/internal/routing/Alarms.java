package dev.meander.client.internal.routing;

import dev.meander.protocol.Loop;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Timers that are nearly always cancelled, as a hedge's is. They share one of the loop's, and so rarely wake it. */
public final class Alarms {
    private final Loop loop;
    private final PriorityQueue<Alarm> queue = new PriorityQueue<>();
    private long armedNanos = Long.MAX_VALUE;

    public static final class Alarm implements Comparable<Alarm> {
        private final long atNanos;
        private @Nullable Runnable task;

        private Alarm(long atNanos, Runnable task) {
            this.atNanos = atNanos;
            this.task = task;
        }

        public void cancel() {
            task = null;
        }

        /** Whether it has yet to ring, and will by this time. */
        public boolean ringsBy(long nanos) {
            return task != null && atNanos <= nanos;
        }

        @Override
        public int compareTo(Alarm other) {
            return Long.compare(atNanos, other.atNanos);
        }
    }

    Alarms(Loop loop) {
        this.loop = loop;
    }

    public Alarm set(long atNanos, Runnable task) {
        Alarm alarm = new Alarm(atNanos, task);
        queue.add(alarm);
        arm(atNanos);
        return alarm;
    }

    private void arm(long atNanos) {
        if (atNanos < armedNanos) {
            armedNanos = atNanos;
            loop.schedule(Math.max(1, atNanos - loop.nanos()), () -> ring(atNanos));
        }
    }

    private void ring(long armedFor) {
        if (armedFor != armedNanos) {
            return;
        }
        long now = loop.nanos();
        try {
            for (Alarm first; (first = queue.peek()) != null && (first.task == null || first.atNanos <= now); ) {
                queue.remove();
                Runnable task = first.task;
                first.cancel();
                if (task != null) {
                    task.run();
                }
            }
        } finally {
            armedNanos = Long.MAX_VALUE;
            if (!queue.isEmpty()) {
                arm(queue.element().atNanos);
            }
        }
    }
}
