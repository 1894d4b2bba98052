package dev.meander.server.gate;

import static dev.meander.server.base.Counters.Event.REQUESTS_PAST_DEADLINE;
import static dev.meander.server.base.Counters.Event.REQUESTS_QUEUED;
import static dev.meander.server.base.Counters.Event.REQUESTS_SHED;

import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Rate;
import dev.meander.wire.Failure;
import org.jspecify.annotations.Nullable;

/** Gives the clients' work on one thread its turns, or refuses it. The package's notes have the rules. */
public final class Gate {
    /** The thread looks at its sockets, and the server's loop does its other work, between slices. */
    private static final long SLICE_NANOS = 500_000;

    /** On a saturated loop, slices grow to keep clients three quarters of it. */
    private static final int SLICE_PER_WAIT = 3;

    private static final long MAX_SLICE_NANOS = 20_000_000;

    /** About what a write costs in all, over what it costs to begin. */
    private static final int WRITE_WEIGHT = 10;

    /** A pass may begin writes for so long, or for as long as makes them half of a pass that is slow for other reasons. */
    private static final long LEAST_WRITE_NANOS = MAX_SLICE_NANOS / WRITE_WEIGHT;

    private static final long MOST_WRITE_NANOS = MAX_SLICE_NANOS / 2;

    private static final int SMALL_TIME_PER_PAGE_TIME = 4;

    /** A backlog that is younger may be only the burst that follows a pause or a failure. */
    private static final long BURST_NANOS = 500_000_000;

    /** The longest wait in a backlog that is more than a burst. */
    private static final long TARGET_NANOS = 50_000_000;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    private static final long NEVER = Long.MAX_VALUE;

    private static final String BEHIND = "this request waited over " + TARGET_NANOS / 1_000_000 + " ms behind others";
    private static final Failure BUSY = busy(Wire.SERVER_BUSY, BEHIND);
    private static final Failure CROWDED = busy("range_busy", BEHIND + " for its range");
    private static final Failure FULL = busy(Wire.SERVER_BUSY, "those that wait fill its memory for them");
    private static final Failure PAST_DEADLINE = busy(Wire.PAST_DEADLINE, "this request's timeout passed as it waited");
    private static final Failure LINK_FULL = busy("", "this client has not read its earlier answers");

    private final Loop loop;
    private final Counters counters;
    private final long maxBytes;
    private final FairQueue small = new FairQueue();

    /** The later pages of large answers. They get a fifth of the time while anything else waits. */
    private final FairQueue pages = new FairQueue();

    private final FullLinks fullLinks = new FullLinks();
    private final Rate busyNanos;
    private final Runnable slice = this::runSlice;

    /** Since when slices have left jobs waiting. */
    private long backlogNanos = NEVER;

    private long sliceEndNanos = LONG_AGO;

    /** When a job was last refused for its wait. Refusals empty the queue, which must not pass for the end of an overload. */
    private long shedNanos = LONG_AGO;

    /** When the reads of full links last had no need of this thread: none was waiting, or all their links were full. */
    private long linksFullNanos;

    private boolean linksHaveRoom;
    private boolean watchingLinks;

    /** While this exceeds a slice, pages run even though small jobs keep coming. */
    private long pageCreditNanos;

    /** Of the page that ran last, or that began the present queue of them. */
    private long pageQueuedNanos;

    /** What this pass has spent on beginning writes. */
    private long writeNanos;

    private long allowedWriteNanos = LEAST_WRITE_NANOS;

    private volatile long warmUntilNanos = LONG_AGO;

    private int unparsed;
    private boolean inSlice;
    private boolean scheduled;
    private long scheduledNanos;

    /** {@code maxBytes} bounds the memory of the jobs that wait. */
    public Gate(Loop loop, Counters counters, long maxBytes) {
        this.loop = loop;
        this.counters = counters;
        this.maxBytes = maxBytes;
        this.busyNanos = new Rate(loop.nanos());
    }

    private static Failure busy(String cause, String why) {
        return Wire.failure(Failure.Code.OVERLOADED, cause, "the server has too many requests: " + why);
    }

    /** Whether a request may be served as it is read, without a turn. If it is, {@link #served} must follow. */
    public boolean isOpen(long nowNanos) {
        return backlogNanos == NEVER
                && unparsed == 0
                && (!scheduled || nowNanos - scheduledNanos < SLICE_NANOS)
                && hasTimeForWrites();
    }

    public void served(long startNanos, long endNanos, Job.Kind kind) {
        busyNanos.add((double) (endNanos - startNanos));
        writeNanos += kind == Job.Kind.WRITE ? endNanos - startNanos : 0;
        // That ends this pass's account.
        runSoon(startNanos);
    }

    /** Jobs of one lane share their turns. It is the range of a read, and 0 for a request that is yet to be parsed. */
    public void submit(long lane, Job job) {
        // Within a slice, each job that is added takes the place of one that has run.
        while (!inSlice && small.bytes() + pages.bytes() > maxBytes) {
            for (Job evicted : (small.bytes() > pages.bytes() ? small : pages).removeFromLargest()) {
                left(evicted);
                counters.count(REQUESTS_SHED);
                evicted.refuse(FULL);
            }
        }
        if (job.kind() == Job.Kind.PAGE) {
            pageQueuedNanos = pages.isEmpty() ? job.queuedNanos() : pageQueuedNanos;
            pages.add(lane, job);
        } else {
            small.add(lane, job);
        }
        if (!job.kind().isRead()) {
            unparsed++;
            counters.count(REQUESTS_QUEUED);
        }
        if (!scheduled) {
            runSoon(loop.nanos());
        }
    }

    /** Takes the job of this call, if it waits here. */
    public @Nullable Job remove(Link link, long call) {
        Job job = small.remove(link, call);
        if (job != null) {
            left(job);
            return job;
        }
        job = pages.remove(link, call);
        return job != null ? job : fullLinks.remove(link, call);
    }

    private void left(Job job) {
        unparsed -= job.kind().isRead() ? 0 : 1;
    }

    /** Until then the server is filling its memory, so a range's backlog shows no crowd. From any thread. */
    public void warmUntil(long nanos) {
        warmUntilNanos = nanos;
    }

    public boolean isWarming(long nowNanos) {
        return nowNanos < warmUntilNanos;
    }

    /** How many reads wait for room on their links. */
    public int heldBack() {
        return fullLinks.size();
    }

    /** Whether it has lately refused jobs for their wait. */
    public boolean isShedding(long nowNanos) {
        return nowNanos - shedNanos < BURST_NANOS;
    }

    /** Like other jobs, pages are allowed a burst unless the thread is refusing. */
    public boolean arePagesBehind(long nowNanos) {
        return !pages.isEmpty() && nowNanos - pageQueuedNanos >= (isShedding(nowNanos) ? TARGET_NANOS : BURST_NANOS);
    }

    /** The share of the thread's time that clients have had, 0 to 1. */
    public double busy() {
        return busyNanos.perSecond() / 1e9;
    }

    private boolean hasTimeForWrites() {
        return writeNanos < allowedWriteNanos;
    }

    private void runSoon(long nowNanos) {
        if (!scheduled) {
            scheduled = true;
            scheduledNanos = nowNanos;
            loop.execute(slice);
        }
    }

    private void runSlice() {
        long start = loop.nanos();
        boolean hadSmall = !small.isEmpty();
        inSlice = true;
        allowedWriteNanos =
                Math.clamp((start - scheduledNanos) / (2 * WRITE_WEIGHT), LEAST_WRITE_NANOS, MOST_WRITE_NANOS);
        long now = runSmall(start, Math.clamp(SLICE_PER_WAIT * (start - scheduledNanos), SLICE_NANOS, MAX_SLICE_NANOS));
        now = runPages(now, now - start, !hadSmall);
        inSlice = false;
        busyNanos.add((double) (now - start));
        busyNanos.update(now);
        backlogNanos = small.isEmpty() ? NEVER : Math.min(backlogNanos, now);
        sliceEndNanos = now;
        writeNanos = 0;
        scheduled = false;
        if (hadSmall && small.isEmpty() && !pages.isEmpty()) {
            // A timer runs only once the replies have been written, where a task might keep them for a whole page.
            scheduled = true;
            scheduledNanos = now;
            loop.schedule(0, slice);
        } else if (!small.isEmpty() || !pages.isEmpty() || (linksHaveRoom && fullLinks.size() > 0)) {
            runSoon(now);
        }
        watchFullLinks();
    }

    /** Returns the time at its end. Refusals use none of the slice, or a flood could leave none for anything else. */
    private long runSmall(long startNanos, long sliceNanos) {
        long now = fullLinks.size() > 0 ? runHeldBack(startNanos, startNanos + sliceNanos / 2) : startNanos;
        if (!linksHaveRoom || fullLinks.size() == 0) {
            linksFullNanos = now;
        }
        long endNanos = startNanos + sliceNanos;
        for (boolean first = true; !small.isEmpty() && (first || (now < endNanos && hasTimeForWrites())); ) {
            Job job = small.beginTurn();
            left(job);
            boolean crowd = job.kind().isRead() && small.isLaneCrowded() && !isWarming(now);
            boolean ran = !fullLinks.holdsBack(job) && runUnlessLate(job, backlogNanos, crowd ? CROWDED : BUSY, now);
            long spent = loop.nanos() - now;
            now += spent;
            endNanos += ran ? 0 : spent;
            first &= !ran;
            boolean wrote = ran && job.kind() == Job.Kind.WRITE;
            writeNanos += wrote ? spent : 0;
            small.endTurn(wrote ? WRITE_WEIGHT * spent : spent);
        }
        return now;
    }

    /** Returns the time at its end. With no credit, it runs one page only: small jobs may have arrived meanwhile. */
    private long runPages(long startNanos, long smallNanos, boolean spare) {
        pageCreditNanos = pages.isEmpty() ? 0 : pageCreditNanos + smallNanos / SMALL_TIME_PER_PAGE_TIME;
        long now = startNanos;
        for (boolean free = spare; !pages.isEmpty() && (free || pageCreditNanos > SLICE_NANOS); free = false) {
            Job page = pages.beginTurn();
            pageQueuedNanos = page.queuedNanos();
            if (!fullLinks.holdsBack(page)) {
                runInTime(page, now);
            }
            long spent = loop.nanos() - now;
            now += spent;
            pages.endTurn(spent);
            pageCreditNanos = Math.max(free ? 0 : -MAX_SLICE_NANOS, pageCreditNanos - spent);
        }
        return now;
    }

    /** Returns the time at its end. */
    private long runHeldBack(long startNanos, long endNanos) {
        long now = startNanos;
        for (Job next; now < endNanos && (next = fullLinks.poll(now)) != null; now = loop.nanos()) {
            if (!next.link().writable()) {
                counters.count(REQUESTS_SHED);
                next.refuse(LINK_FULL);
            } else if (next.kind() == Job.Kind.PAGE) {
                runInTime(next, now);
            } else {
                runUnlessLate(next, linksFullNanos, BUSY, now);
            }
        }
        linksHaveRoom = now >= endNanos;
        return now;
    }

    /** A link has room again while it still holds half a megabyte, so looking once a slice keeps it busy. */
    private void watchFullLinks() {
        if (!watchingLinks && fullLinks.size() > 0) {
            watchingLinks = true;
            loop.schedule(SLICE_NANOS, () -> {
                watchingLinks = false;
                linksHaveRoom = true;
                runSoon(loop.nanos());
            });
        }
    }

    /**
     * False if it has refused the job. One that no slice has passed over is not refused for its wait, or a thread that gets a
     * processor only now and then would serve nothing.
     *
     * @param sinceNanos since when the job's queue has not been empty
     */
    private boolean runUnlessLate(Job job, long sinceNanos, Failure refusal, long nowNanos) {
        if (nowNanos - job.queuedNanos() > TARGET_NANOS
                && job.queuedNanos() < sliceEndNanos
                && (nowNanos - BURST_NANOS > sinceNanos || isShedding(nowNanos))) {
            shedNanos = nowNanos;
            counters.count(REQUESTS_SHED);
            job.refuse(refusal);
            return false;
        }
        return runInTime(job, nowNanos);
    }

    private boolean runInTime(Job job, long nowNanos) {
        if (nowNanos > job.ticket().deadlineNanos()) {
            counters.count(REQUESTS_PAST_DEADLINE);
            job.refuse(PAST_DEADLINE);
            return false;
        }
        job.run(nowNanos);
        return true;
    }
}
