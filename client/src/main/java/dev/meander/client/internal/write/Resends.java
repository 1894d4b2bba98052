package dev.meander.client.internal.write;

import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.routing.RetryBudget;
import dev.meander.protocol.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the writes that a server has turned away and that must be sent again, and lets them go as its {@link
 * RetryBudget} allows. While it saves none, they also back off.
 */
final class Resends {
    private static final long MIN_GAP_NANOS = 25_000_000;
    private static final long MAX_GAP_NANOS = 400_000_000;
    private static final long FORGET_NANOS = 1_000_000_000;

    private final class Line {
        final WriteQueue queue = new WriteQueue();
        final RetryBudget budget = new RetryBudget(loop);
        long gapNanos = MIN_GAP_NANOS;
        long dueNanos = loop.nanos();
    }

    private final Loop loop;
    private final Map<Peer, Line> lines = new LinkedHashMap<>();

    Resends(Loop loop) {
        this.loop = loop;
    }

    void add(Peer refuser, PendingWrite pending) {
        lines.computeIfAbsent(refuser, peer -> new Line()).queue.add(pending);
        pending.waitedFor = refuser;
    }

    /** Its home may have another leader by now, so the answer also counts for the server that it waited for. */
    void answered(Peer peer, PendingWrite pending) {
        if (!lines.isEmpty()) {
            credit(lines.get(peer));
            if (pending.waitedFor != null && !peer.equals(pending.waitedFor)) {
                credit(lines.get(pending.waitedFor));
            }
        }
    }

    private void credit(@Nullable Line line) {
        if (line != null) {
            line.budget.succeeded();
            line.dueNanos = Math.min(line.dueNanos, loop.nanos());
            line.gapNanos = MIN_GAP_NANOS;
        }
    }

    /** Hands over those whose turn has come, and those that have run out of time. */
    void release(long nowNanos, Consumer<PendingWrite> to) {
        lines.values().removeIf(line -> line.queue.isEmpty() && nowNanos - line.dueNanos > FORGET_NANOS);
        for (Line line : lines.values()) {
            line.queue.takeLate(nowNanos, to);
            if (nowNanos >= line.dueNanos && !line.queue.isEmpty()) {
                line.gapNanos = Math.min(MAX_GAP_NANOS, 2 * line.gapNanos);
                line.dueNanos = nowNanos + line.gapNanos - loop.random().nextLong(line.gapNanos / 4);
                while (!line.queue.isEmpty() && line.budget.spend()) {
                    to.accept(line.queue.remove());
                }
            }
        }
    }

    void releaseAll(Consumer<PendingWrite> to) {
        lines.values().forEach(line -> line.queue.takeAll(to));
    }
}
