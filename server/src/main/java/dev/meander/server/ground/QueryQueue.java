package dev.meander.server.ground;

import static dev.meander.server.base.Counters.Event.QUERIES_OVERLOADED;
import static dev.meander.server.base.Counters.Event.QUERIES_WAITED;

import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Rate;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives reads their turns on the loop: in slices, so that neither they nor the log can starve the other; refusing at
 * once what would wait too long; and holding a read while a cold range that it needs is loaded or its link is full. The
 * pages of large answers give way to small reads, and a crowd's reads queue apart from their neighbours'.
 */
public final class QueryQueue {
    private static final Logger LOG = LoggerFactory.getLogger(QueryQueue.class);
    private static final long SLICE_NANOS = 500_000;
    private static final long MAX_SLICE_NANOS = 20_000_000;
    /** Reads that get this share of the loop, in percent, have only each other to blame for their backlog. */
    private static final int AMPLE_LOAD = 75;

    private static final int SLICE_PER_WAIT = AMPLE_LOAD / (100 - AMPLE_LOAD);

    /** While both wait, pages get a fifth of the time for reads. */
    private static final int SMALL_TIME_PER_PAGE_TIME = 4;

    private static final long MAX_BACKLOG_NANOS = 100_000_000;
    /** A queue this young may be only a pause's, or a failure's, and is allowed to be several times as long. */
    private static final long BURST_NANOS = 500_000_000;

    private static final int BURST_BACKLOGS = 4;
    private static final long MAX_WAIT_NANOS = 1_000_000_000;
    private static final int SHORT_QUEUE = 32;
    private static final int MAX_WAITING = 20_000;

    /** One read. */
    public interface Read {
        /** Returns null, but only if {@code mayWait}, to be run again once a range has been loaded. */
        Message.@Nullable Builder run(long nowNanos, long waitedNanos, boolean mayWait);
    }

    private record Waiting(Read read, Caller caller, long arrivedNanos, Lane lane) {}

    /** Reads of one sort, first come first served. */
    private static final class Lane {
        final ArrayDeque<Waiting> ready = new ArrayDeque<>();
        double meanNanos = 20_000;
        long emptyNanos;

        void add(Waiting read) {
            if (ready.isEmpty()) {
                emptyNanos = read.arrivedNanos;
            }
            ready.add(read);
        }

        boolean isBehind(long nowNanos, long backlogNanos) {
            long allowed = nowNanos - emptyNanos < BURST_NANOS ? BURST_BACKLOGS * backlogNanos : backlogNanos;
            // The estimate alone would refuse a burst just because the first reads after a start are slow.
            return ready.size() * meanNanos > allowed
                    && nowNanos - ready.element().arrivedNanos > MAX_BACKLOG_NANOS / 4;
        }
    }

    private final Services services;
    private final Loop loop;
    private final Lane small = new Lane();
    private final Lane crowd = new Lane();
    private final Lane pages = new Lane();
    private final DoubleSupplier crowdShare;
    private final DoubleSupplier busy;
    private final ArrayDeque<Waiting> parked = new ArrayDeque<>();
    private final Rate busyNanos;
    /** While this exceeds a slice, pages run even though small reads keep coming. */
    private long pageCreditNanos;

    private boolean scheduled;
    private long scheduledNanos;
    private boolean unparkScheduled;

    public QueryQueue(Services services, Replicas replicas) {
        this(services, replicas.strain::crowdShare, replicas.strain::busy);
        replicas.onLoaded(this::unpark);
    }

    QueryQueue(Services services, DoubleSupplier crowdShare, DoubleSupplier busy) {
        this.services = services;
        this.loop = services.loop();
        this.crowdShare = crowdShare;
        this.busy = busy;
        this.busyNanos = new Rate(loop.nanos());
    }

    public void submit(Read read, Caller caller) {
        submit(read, caller, small);
    }

    /** Whether it is worth finding out which reads are a crowd's. */
    boolean isPressed() {
        return crowdShare.getAsDouble() < 1 || small.ready.size() + crowd.ready.size() > SHORT_QUEUE;
    }

    void submitForCrowd(Read read, Caller caller) {
        if (crowdShare.getAsDouble() < 1 && loop.random().nextDouble() > crowdShare.getAsDouble()) {
            refuse(caller);
        } else {
            submit(read, caller, crowd);
        }
    }

    /** For the second and later pages of a large answer. */
    void submitPage(Read read, Caller caller) {
        submit(read, caller, pages);
    }

    private void submit(Read read, Caller caller, Lane lane) {
        long now = loop.nanos();
        if (lane.isBehind(now, MAX_BACKLOG_NANOS)
                || small.ready.size() + crowd.ready.size() + pages.ready.size() + parked.size() >= MAX_WAITING) {
            refuse(caller);
            return;
        }
        lane.add(new Waiting(read, caller, now, lane));
        runSoon();
    }

    private void refuse(Caller caller) {
        services.counters().count(QUERIES_OVERLOADED);
        caller.accept(Wire.failed(Failure.Code.OVERLOADED, "the server has too many queries waiting"));
    }

    /**
     * One large answer costs as much as thousands of small ones, so they are refused first, and before they are begun.
     */
    boolean admitLargeAnswer() {
        if (!hasRoomForLargeAnswer(loop.nanos())) {
            services.counters().count(QUERIES_OVERLOADED);
            return false;
        }
        return true;
    }

    boolean hasRoomForLargeAnswer(long nowNanos) {
        return crowdShare.getAsDouble() >= 1
                && !small.isBehind(nowNanos, MAX_BACKLOG_NANOS / 2)
                && !crowd.isBehind(nowNanos, MAX_BACKLOG_NANOS / 2)
                && !pages.isBehind(nowNanos, MAX_BACKLOG_NANOS / 4);
    }

    /** Whether reads are being refused while other work takes much of the loop. Writes must then be refused too. */
    public boolean isCrowdedOut() {
        return small.isBehind(loop.nanos(), MAX_BACKLOG_NANOS) && readLoad() < AMPLE_LOAD;
    }

    /** How busy the server is, 0 to 100, by which clients choose among replicas. */
    int load() {
        return Math.max(readLoad(), (int) (100 * busy.getAsDouble()));
    }

    /** The share of its time that the loop spends on reads, 0 to 100. */
    private int readLoad() {
        return (int) Math.min(100, busyNanos.perSecond() / 1e7);
    }

    public void tick(long nowNanos) {
        busyNanos.update(nowNanos);
        unpark();
    }

    /** Answers are not made faster than their client reads them, so a slow one costs only its requests. */
    private void holdBack(Waiting read, long waitedNanos) {
        if (waitedNanos >= MAX_WAIT_NANOS) {
            read.caller.accept(Wire.failed(Failure.Code.OVERLOADED, "earlier answers have not been read"));
            return;
        }
        parked.add(read);
        if (!unparkScheduled) {
            unparkScheduled = true;
            loop.schedule(SLICE_NANOS + waitedNanos / 8, () -> {
                unparkScheduled = false;
                unpark();
            });
        }
    }

    /** Runs the reads that wait for rows or for a lease again. */
    void unpark() {
        while (!parked.isEmpty()) {
            Waiting read = parked.removeLast();
            read.lane.ready.addFirst(read);
        }
        runSoon();
    }

    private boolean hasSmallReads() {
        return !small.ready.isEmpty() || !crowd.ready.isEmpty();
    }

    private void runSoon() {
        if (!scheduled && (hasSmallReads() || !pages.ready.isEmpty())) {
            scheduled = true;
            scheduledNanos = loop.nanos();
            loop.execute(this::runSlice);
        }
    }

    private void runSlice() {
        long start = loop.nanos();
        long now = start;
        // In proportion to the other work that it waited for: under overload that grows, and would starve a fixed
        // slice.
        long slice = Math.clamp(SLICE_PER_WAIT * (start - scheduledNanos), SLICE_NANOS, MAX_SLICE_NANOS);
        boolean hadSmallReads = hasSmallReads();
        while (hasSmallReads() && now - start < slice) {
            now = small.ready.isEmpty() ? now : run(small.ready.remove(), now);
            now = crowd.ready.isEmpty() ? now : run(crowd.ready.remove(), now);
        }
        pageCreditNanos = pages.ready.isEmpty() ? 0 : pageCreditNanos + (now - start) / SMALL_TIME_PER_PAGE_TIME;
        // With no credit, one page only: small reads may have arrived meanwhile.
        boolean spare = !hadSmallReads;
        while (!pages.ready.isEmpty() && (spare || pageCreditNanos > SLICE_NANOS)) {
            long end = run(pages.ready.remove(), now);
            pageCreditNanos = Math.max(spare ? 0 : -MAX_SLICE_NANOS, pageCreditNanos - (end - now));
            spare = false;
            now = end;
        }
        busyNanos.add((double) (now - start));
        scheduled = false;
        if (hadSmallReads && !hasSmallReads() && !pages.ready.isEmpty()) {
            // A timer runs only once the replies have been written, where a task might keep them for a whole page.
            scheduled = true;
            scheduledNanos = now;
            loop.schedule(0, this::runSlice);
        }
        runSoon();
    }

    /** Returns the time at its end. */
    private long run(Waiting next, long nowNanos) {
        long waited = nowNanos - next.arrivedNanos;
        if (!next.caller.link().writable()) {
            holdBack(next, waited);
            return nowNanos;
        }
        Message.Builder reply;
        try {
            reply = next.read.run(nowNanos, waited, waited < MAX_WAIT_NANOS);
        } catch (RuntimeException | StackOverflowError e) {
            // A read changes nothing, so the server is as sound as before.
            LOG.error("a read failed", e);
            reply = Wire.failed(Failure.Code.READ_FAILED, "the server could not carry out this read: " + e);
        }
        if (reply == null) {
            services.counters().count(QUERIES_WAITED);
            parked.add(next);
        } else {
            next.caller.accept(reply);
        }
        long end = loop.nanos();
        next.lane.meanNanos += (Math.min(end - nowNanos, 4 * SLICE_NANOS) - next.lane.meanNanos) / 256;
        return end;
    }
}
