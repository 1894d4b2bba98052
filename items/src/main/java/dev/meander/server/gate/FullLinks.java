package dev.meander.server.gate;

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
    private final Map<Link, ArrayDeque<Job>> byLink = new LinkedHashMap<>();
    private int size;

    int size() {
        return size;
    }

    /** False if the job may run now. */
    boolean holdsBack(Job job) {
        Link link = job.link();
        if (!job.kind().isRead() || (link.writable() && (size == 0 || !byLink.containsKey(link)))) {
            return false;
        }
        byLink.computeIfAbsent(link, _ -> new ArrayDeque<>()).add(job);
        size++;
        return true;
    }

    /** A read whose link has room again, or that can wait no longer. Links take turns. */
    @Nullable
    Job poll(long nowNanos) {
        for (Iterator<ArrayDeque<Job>> each = byLink.values().iterator(); each.hasNext(); ) {
            ArrayDeque<Job> reads = each.next();
            Job first = reads.element();
            if (first.link().writable() || !first.mayWait(nowNanos)) {
                reads.remove();
                size--;
                each.remove();
                if (!reads.isEmpty()) {
                    byLink.put(first.link(), reads);
                }
                return first;
            }
        }
        return null;
    }

    /** Takes the read of this call, if it is here. */
    @Nullable
    Job remove(Link link, long call) {
        ArrayDeque<Job> reads = byLink.get(link);
        Job read = reads == null ? null : Job.remove(reads, link, call);
        if (reads != null && read != null) {
            size--;
            if (reads.isEmpty()) {
                byLink.remove(link);
            }
        }
        return read;
    }
}
