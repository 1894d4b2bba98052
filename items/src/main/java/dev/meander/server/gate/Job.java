package dev.meander.server.gate;

import dev.meander.protocol.Link;
import dev.meander.server.base.Ticket;
import dev.meander.wire.Failure;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** What waits at a {@link Gate}. It is either run or refused, once. */
public interface Job {
    /** The longest wait for rows, a lease, or room on a link. */
    long PATIENCE_NANOS = 1_000_000_000;

    /** What running a job does. */
    enum Kind {
        /** Parses a request, and hands it to its service. */
        REQUEST,
        /** The same for writes, most of whose work comes later and from peers. */
        WRITE,
        /** Makes a small answer, or the first page of a large one. */
        READ,
        /** Makes a later page. */
        PAGE;

        /** Whether it needs room on its link. */
        boolean isRead() {
            return this == READ || this == PAGE;
        }
    }

    Kind kind();

    Link link();

    long call();

    Ticket ticket();

    /** Its wait counts from here. That is later than its arrival if it has had to wait for something other than its turn. */
    default long queuedNanos() {
        return ticket().arrivedNanos();
    }

    /** The memory that it holds. */
    int bytes();

    /** Whether it may still wait for anything but its turn. */
    default boolean mayWait(long nowNanos) {
        return nowNanos - ticket().arrivedNanos() < PATIENCE_NANOS;
    }

    void run(long nowNanos);

    void refuse(Failure why);

    /** Takes the job of this call out of these, if it is there. */
    @SuppressWarnings("ReferenceEquality") // the very same connection
    static @Nullable Job remove(Iterable<? extends Job> jobs, Link link, long call) {
        for (Iterator<? extends Job> each = jobs.iterator(); each.hasNext(); ) {
            Job job = each.next();
            if (job.call() == call && job.link() == link) {
                each.remove();
                return job;
            }
        }
        return null;
    }
}
