package dev.meander.server.gate;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.Link;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Shares time equally between grants, within a grant between lanes, and within a lane between links. A link's jobs in one
 * lane keep their order.
 *
 * <p>It is start-time fair queueing at each level. The share that has used least goes next, and one that had nothing waiting
 * starts level with that. So a caller with little to ask is served next, however much the others have queued.
 */
final class FairQueue {
    /** The objects of a job that waits. */
    private static final int JOB_BYTES = 256;

    /** So that turns go round even where the clock is too coarse to time a job. */
    private static final long LEAST_CHARGE_NANOS = 1000;

    private static final Comparator<Share> LEAST_USED =
            Comparator.<Share>comparingLong(share -> share.usedNanos).thenComparingLong(share -> share.number);

    /** A grant, a lane or a link. It exists while it has a job. */
    private static final class Share {
        final @Nullable Share parent;
        final Object key;
        final long number;
        final Map<Object, Share> children = new HashMap<>(2);
        final PriorityQueue<Share> turns = new PriorityQueue<>(1, LEAST_USED);
        final ArrayDeque<Job> jobs = new ArrayDeque<>(1);
        long usedNanos;

        /** What the child whose turn came last had used by then. */
        long levelNanos;

        long bytes;

        Share(@Nullable Share parent, Object key, long number) {
            this.parent = parent;
            this.key = key;
            this.number = number;
            this.usedNanos = parent == null ? 0 : parent.levelNanos;
        }
    }

    private final Share root = new Share(null, this, 0);
    private long shares;

    /** The link whose job is having its turn. It and those above it are out of their parents' turns meanwhile. */
    private @Nullable Share running;

    boolean isEmpty() {
        return root.bytes == 0;
    }

    /** About the memory that it holds. */
    long bytes() {
        return root.bytes;
    }

    void add(long lane, Job job) {
        Share link = child(child(child(root, job.ticket().grant()), lane), job.link());
        // One that has had its turn under another form must not wait for a second.
        if (!link.jobs.isEmpty() && job.queuedNanos() < link.jobs.element().queuedNanos()) {
            link.jobs.addFirst(job);
        } else {
            link.jobs.add(job);
        }
        grow(link, JOB_BYTES + job.bytes());
    }

    /** Takes the job whose turn it is. Others may be added until {@link #endTurn}, which must follow. */
    Job beginTurn() {
        Share share = root;
        while (share.jobs.isEmpty()) {
            Share next = share.turns.remove();
            share.levelNanos = next.usedNanos;
            share = next;
        }
        running = share;
        Job job = share.jobs.remove();
        grow(share, -JOB_BYTES - job.bytes());
        return job;
    }

    /** Whether most of what waits is in the lane whose turn it is. */
    boolean isLaneCrowded() {
        return 2 * requireNonNull(requireNonNull(running).parent).bytes > root.bytes;
    }

    void endTurn(long spentNanos) {
        for (Share share = requireNonNull(running); share.parent != null; share = share.parent) {
            share.usedNanos += Math.max(LEAST_CHARGE_NANOS, spentNanos);
            if (share.bytes == 0) {
                share.parent.children.remove(share.key);
            } else {
                share.parent.turns.add(share);
            }
        }
        running = null;
    }

    /** Takes the job of this call, if it waits. Not during a turn. */
    @Nullable
    Job remove(Link link, long call) {
        for (Share grant : root.turns) {
            for (Share lane : grant.turns) {
                Share share = lane.children.get(link);
                Job job = share == null ? null : Job.remove(share.jobs, link, call);
                if (share != null && job != null) {
                    return shrink(share, job);
                }
            }
        }
        return null;
    }

    /** Takes the older half of the jobs of the link that holds most, in the grant and the lane that do. Not during a turn. */
    Iterable<Job> removeFromLargest() {
        Share share = root;
        while (share.jobs.isEmpty()) {
            share = Collections.max(share.turns, Comparator.comparingLong(child -> child.bytes));
        }
        ArrayDeque<Job> removed = new ArrayDeque<>();
        for (int left = Math.ceilDiv(share.jobs.size(), 2); left > 0; left--) {
            removed.add(shrink(share, share.jobs.remove()));
        }
        return removed;
    }

    private Share child(Share parent, Object key) {
        Share child = parent.children.get(key);
        if (child == null) {
            child = new Share(parent, key, ++shares);
            parent.children.put(key, child);
            parent.turns.add(child);
        }
        return child;
    }

    private static void grow(Share link, long bytes) {
        for (Share share = link; share != null; share = share.parent) {
            share.bytes += bytes;
        }
    }

    private static Job shrink(Share link, Job removed) {
        grow(link, -JOB_BYTES - removed.bytes());
        for (Share share = link; share.parent != null && share.bytes == 0; share = share.parent) {
            share.parent.children.remove(share.key);
            share.parent.turns.remove(share);
        }
        return removed;
    }
}
