package dev.meander.server.query;

import dev.meander.protocol.Link;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reads of each link that has had no room for an answer, in order. Answers are not made faster than their client
 * reads them, so a slow one costs only its requests.
 */
final class FullLinks {
    private final Map<Link, ArrayDeque<PendingRead>> byLink = new LinkedHashMap<>();
    private int size;

    int size() {
        return size;
    }

    /** False if the read may run now. */
    boolean holdsBack(PendingRead read) {
        Link link = read.caller().link();
        if (link.writable() && (size == 0 || !byLink.containsKey(link))) {
            return false;
        }
        byLink.computeIfAbsent(link, _ -> new ArrayDeque<>()).add(read);
        size++;
        return true;
    }

    /** A read whose link has room again, or that can wait no longer. Links take turns. */
    @Nullable
    PendingRead poll(long nowNanos) {
        for (Iterator<ArrayDeque<PendingRead>> each = byLink.values().iterator(); each.hasNext(); ) {
            ArrayDeque<PendingRead> reads = each.next();
            PendingRead first = reads.element();
            if (first.caller().link().writable() || !first.mayWait(nowNanos)) {
                reads.remove();
                size--;
                each.remove();
                if (!reads.isEmpty()) {
                    byLink.put(first.caller().link(), reads);
                }
                return first;
            }
        }
        return null;
    }

    boolean cancel(Link link, long call) {
        ArrayDeque<PendingRead> reads = byLink.get(link);
        if (reads == null || !PendingRead.cancelAmong(reads, link, call)) {
            return false;
        }
        size--;
        if (reads.isEmpty()) {
            byLink.remove(link);
        }
        return true;
    }
}
