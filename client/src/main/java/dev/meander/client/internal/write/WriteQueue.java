package dev.meander.client.internal.write;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Writes that wait for their turn, from which those past their deadline can be taken. */
final class WriteQueue {
    private final ArrayDeque<PendingWrite> writes = new ArrayDeque<>(4);
    /** No write's deadline is earlier. */
    private long dueNanos = Long.MAX_VALUE;

    boolean isEmpty() {
        return writes.isEmpty();
    }

    int size() {
        return writes.size();
    }

    /** A write in doubt goes first: its home may only have to look it up, and it can no longer be refused. */
    void add(PendingWrite pending) {
        if (pending.inDoubt) {
            writes.addFirst(pending);
            dueNanos = Math.min(dueNanos, pending.deadlineNanos);
        } else {
            addLast(pending);
        }
    }

    private void addLast(PendingWrite pending) {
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
        if (dueNanos <= nowNanos) {
            take(pending -> pending.deadlineNanos <= nowNanos, to);
        }
    }

    void take(Predicate<PendingWrite> which, Consumer<PendingWrite> to) {
        dueNanos = Long.MAX_VALUE;
        for (int left = writes.size(); left > 0; left--) {
            PendingWrite pending = writes.remove();
            if (which.test(pending)) {
                to.accept(pending);
            } else {
                addLast(pending);
            }
        }
    }

    void takeAll(Consumer<PendingWrite> to) {
        while (!writes.isEmpty()) {
            to.accept(writes.remove());
        }
    }
}
