package dev.meander.client;

import dev.meander.client.routing.Peer;
import dev.meander.protocol.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the writes that a server has turned away and that must be sent again. Each write that the server saves lets two
 * go, so resends never cost it much more than its useful work. While it saves none, a few go ever more rarely.
 */
final class Resends {
    private static final int PER_SAVED = 2;
    private static final int SCOUTS = 8;
    private static final long MIN_GAP_NANOS = 25_000_000;
    private static final long MAX_GAP_NANOS = 400_000_000;
    private static final long FORGET_NANOS = 1_000_000_000;

    private static final class Line {
        final WriteQueue queue = new WriteQueue();
        int earned;
        long gapNanos = MIN_GAP_NANOS;
        long scoutNanos;
    }

    private final Loop loop;
    private final Map<Peer, Line> lines = new LinkedHashMap<>();

    Resends(Loop loop) {
        this.loop = loop;
    }

    void add(Peer refuser, PendingWrite pending) {
        Line line = lines.get(refuser);
        if (line == null) {
            line = new Line();
            line.scoutNanos = loop.nanos();
            lines.put(refuser, line);
        }
        line.queue.add(pending);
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

    private static void credit(@Nullable Line line) {
        if (line != null) {
            line.earned += PER_SAVED;
            line.gapNanos = MIN_GAP_NANOS;
        }
    }

    /** Hands over those whose turn has come, and those that have run out of time. */
    void release(long nowNanos, Consumer<PendingWrite> to) {
        lines.values().removeIf(line -> line.queue.isEmpty() && nowNanos - line.scoutNanos > FORGET_NANOS);
        for (Line line : lines.values()) {
            line.queue.takeLate(nowNanos, to);
            int allowed = line.earned;
            line.earned = 0;
            if (nowNanos >= line.scoutNanos && !line.queue.isEmpty()) {
                allowed += SCOUTS;
                line.gapNanos = Math.min(MAX_GAP_NANOS, 2 * line.gapNanos);
                line.scoutNanos = nowNanos + line.gapNanos - loop.random().nextLong(line.gapNanos / 4);
            }
            for (; allowed > 0 && !line.queue.isEmpty(); allowed--) {
                to.accept(line.queue.remove());
            }
        }
    }

    void releaseAll(Consumer<PendingWrite> to) {
        lines.values().forEach(line -> line.queue.takeAll(to));
    }
}
