package dev.meander.client.internal.routing;

import dev.meander.protocol.Loop;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Timers that are nearly always cancelled, as a hedge's is. They share one of the loop's, and so rarely wake it. */
public final class Alarms {
    /** Moving the loop's timer by less would cost a busy loop more than the early ring does. */
    private static final long WORTH_MOVING_NANOS = 1_000_000;

    private static final long BEHIND_NANOS = 2_000_000;

    private final Loop loop;
    private final PriorityQueue<Alarm> queue = new PriorityQueue<>();
    private long armedNanos = Long.MAX_VALUE;

    private Runnable disarm = () -> {};
    private boolean ringing;

    public final class Alarm implements Comparable<Alarm> {
        private final long atNanos;
        private @Nullable Runnable task;

        private Alarm(long atNanos, Runnable task) {
            this.atNanos = atNanos;
            this.task = task;
        }

        public void cancel() {
            task = null;
            if (!ringing) {
                dropCancelled();
            }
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
            disarm.run();
            disarm = loop.scheduleCancellable(Math.max(1, atNanos - loop.nanos()), () -> due(atNanos));
        }
    }

    /** A thread that is behind first reads its sockets once more. Most of these alarms wait for replies that lie there. */
    private void due(long armedFor) {
        long now = loop.nanos();
        if (armedFor != armedNanos) {
            return;
        }
        if (now - armedFor > BEHIND_NANOS) {
            disarm = loop.scheduleCancellable(1, () -> ring(armedFor, now));
        } else {
            ring(armedFor, now);
        }
    }

    private void ring(long armedFor, long now) {
        if (armedFor != armedNanos) {
            return;
        }
        ringing = true;
        disarm = () -> {};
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
            ringing = false;
            rearm();
        }
    }

    private void dropCancelled() {
        while (!queue.isEmpty() && queue.element().task == null) {
            queue.remove();
        }
        if (queue.isEmpty() || queue.element().atNanos - armedNanos > WORTH_MOVING_NANOS) {
            rearm();
        }
    }

    private void rearm() {
        disarm.run();
        armedNanos = Long.MAX_VALUE;
        if (!queue.isEmpty()) {
            arm(queue.element().atNanos);
        }
    }
}
