package dev.meander.client.internal.write;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Writes in the order of their coming, from which those past their deadline can be taken. */
final class WriteQueue {
    private final ArrayDeque<PendingWrite> writes = new ArrayDeque<>(4);
    /** No write's deadline is earlier. */
    private long dueNanos = Long.MAX_VALUE;

    boolean isEmpty() {
        return writes.isEmpty();
    }

    void add(PendingWrite pending) {
        writes.add(pending);
        dueNanos = Math.min(dueNanos, pending.deadlineNanos);
    }

    PendingWrite first() {
        return writes.element();
    }

    PendingWrite remove() {
        return writes.remove();
    }

    /** A write that is tried again queues behind newer ones, so the late ones can be anywhere. */
    void takeLate(long nowNanos, Consumer<PendingWrite> to) {
        if (dueNanos > nowNanos) {
            return;
        }
        dueNanos = Long.MAX_VALUE;
        for (int left = writes.size(); left > 0; left--) {
            PendingWrite pending = writes.remove();
            if (pending.deadlineNanos <= nowNanos) {
                to.accept(pending);
            } else {
                add(pending);
            }
        }
    }

    void takeAll(Consumer<PendingWrite> to) {
        while (!writes.isEmpty()) {
            to.accept(writes.remove());
        }
    }
}
