package dev.meander.server.query;

import static dev.meander.server.base.Counters.Event.QUERIES_OVERLOADED;
import static dev.meander.server.base.Counters.Event.QUERIES_WAITED;

import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Rate;
import dev.meander.server.base.ServerStage;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives one thread's reads their turns.
 *
 * <p>Small reads wait in a <em>lane</em> for each range, and the lanes take turns, so a crowd delays only itself. The later
 * pages of large answers wait in one more, which gets a fifth of the time while small reads wait.
 *
 * <p>The rule of admission is that of CoDel for requests: a read is refused at its turn if it has waited too long,
 * and too long is less once its lane has not been empty for a while. A full network shows in no queue here, so the server
 * can also have a range's reads refused as they arrive.
 */
public final class ReadQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ReadQueue.class);

    /** The thread looks at its sockets, and the server's loop does its other work, between slices. */
    private static final long SLICE_NANOS = 500_000;

    /** Where reads share a saturated loop, slices grow to keep them three quarters of it. */
    private static final int SLICE_PER_WAIT = 3;

    private static final long MAX_SLICE_NANOS = 20_000_000;
    private static final int SMALL_TIME_PER_PAGE_TIME = 4;

    /** A lane that was empty this recently may hold only the burst that follows a pause or a failure. */
    private static final long BURST_NANOS = 500_000_000;

    /** The longest wait in a lane that holds more than a burst. */
    private static final long TARGET_NANOS = 50_000_000;

    /** Loading ranges takes the processors for a while, and the reads that waited for them then come all at once. */
    private static final long WARMING_NANOS = 3_000_000_000L;

    private static final int MAX_WAITING = 20_000;

    /** First come, first served. It exists only while reads wait in it. */
    private record Lane(long key, long beganNanos, ArrayDeque<PendingRead> reads) {}

    /** No range has this id. */
    private static final long PAGES = -1;

    private final Loop loop;
    private final Counters counters;
    private final DoubleSupplier otherWork;
    private final LongPredicate carries;
    private final Map<Long, Lane> lanes = new HashMap<>();

    /** The lanes of small reads, next first. */
    private final ArrayDeque<Lane> turns = new ArrayDeque<>();

    private final ArrayDeque<PendingRead> parked = new ArrayDeque<>();
    /** Those that wait for the disk. */
    private final Map<Read, PendingRead> reading = new LinkedHashMap<>();

    private final FullLinks fullLinks = new FullLinks();
    /** When those reads last had no need of this thread: none was waiting, or all their links were full. */
    private long linksFullNanos;

    private boolean linksHaveRoom;
    private boolean watchingLinks;

    private final Rate busyNanos;
    private int queued;

    /** While this exceeds a slice, pages run even though small reads keep coming. */
    private long pageCreditNanos;

    /** When a read was last refused for its wait. Refusals empty lanes, which must not pass for the end of an overload. */
    private long lateNanos = Long.MIN_VALUE / 2;

    private volatile long warmUntilNanos = Long.MIN_VALUE;

    /** When a read was last refused for a full network. */
    private long shedNanos = Long.MIN_VALUE / 2;

    private boolean scheduled;
    private long scheduledNanos;
    private boolean unparkScheduled;
    private boolean expiryScheduled;

    /** {@code carries} says, for a range, whether the network has room for one more read of it. */
    ReadQueue(Loop loop, Counters counters, DoubleSupplier otherWork, LongPredicate carries) {
        this.carries = carries;
        this.otherWork = otherWork;
        this.loop = loop;
        this.counters = counters;
        this.busyNanos = new Rate(loop.nanos());
    }

    /** For a small read, or the first of a large answer, that starts in this range. */
    public void submit(long range, Read read, Caller caller) {
        if (queued + parked.size() + reading.size() + fullLinks.size() >= MAX_WAITING) {
            caller.accept(refusal("more than " + MAX_WAITING + " reads are waiting"));
            return;
        }
        long now = loop.nanos();
        if (!carries.test(range)) {
            shedNanos = now;
            caller.accept(refusal("a crowd's answers are holding up its messages to other servers"));
            return;
        }
        enqueue(new PendingRead(read, caller, range, now, now));
        runSoon();
    }

    /** Whether a read may be served as it arrives, without a turn. If it is, {@link #served} must follow. */
    public boolean isOpen(long nowNanos) {
        return turns.isEmpty() && (!scheduled || nowNanos - scheduledNanos < SLICE_NANOS);
    }

    public void served(long startNanos, long endNanos) {
        busyNanos.add((double) (endNanos - startNanos));
        if (!scheduled) {
            // That ends this pass's account.
            scheduled = true;
            scheduledNanos = startNanos;
            loop.execute(this::runSlice);
        }
    }

    /** For the second and later pages of a large answer. */
    void submitPage(Read read, Caller caller) {
        submit(PAGES, read, caller);
    }

    /** Answers the read at once, with nothing, if it is still waiting. */
    void cancel(Link link, long call) {
        if (PendingRead.cancelAmong(parked, link, call)
                || PendingRead.cancelAmong(reading.values(), link, call)
                || fullLinks.cancel(link, call)) {
            return;
        }
        for (Iterator<Lane> each = lanes.values().iterator(); each.hasNext(); ) {
            Lane lane = each.next();
            if (PendingRead.cancelAmong(lane.reads, link, call)) {
                queued--;
                if (lane.reads.isEmpty()) {
                    each.remove();
                    turns.removeIf(other -> other.key == lane.key);
                }
                return;
            }
        }
    }

    /** One large answer costs as much as thousands of small ones, so none is begun while others are behind, or the network is full. A backlog while {@link #warming} does not count. */
    boolean hasRoomForLargeAnswer(long nowNanos) {
        Lane pages = lanes.get(PAGES);
        return nowNanos - shedNanos > BURST_NANOS
                && (pages == null
                        || isWarming(nowNanos)
                        || nowNanos - pages.reads.element().queuedNanos() < TARGET_NANOS);
    }

    Message.Builder refusal(String rule) {
        counters.count(QUERIES_OVERLOADED);
        return Wire.failed(Failure.Code.OVERLOADED, "the server has too many queries: " + rule);
    }

    /** How busy the thread is, 0 to 100, by which clients choose among replicas. */
    int load() {
        return (int) Math.clamp(busyNanos.perSecond() / 1e7, 100 * otherWork.getAsDouble(), 100);
    }

    /** The server is filling its memory, so a backlog is no overload. From any thread. */
    void warming(long nowNanos) {
        warmUntilNanos = nowNanos + WARMING_NANOS;
    }

    boolean isWarming(long nowNanos) {
        return nowNanos < warmUntilNanos;
    }

    /** Runs again the reads that were waiting for something. */
    void unpark() {
        long now = loop.nanos();
        while (!parked.isEmpty()) {
            enqueue(parked.remove().queuedAt(now));
        }
        runSoon();
    }

    /** Runs the read again, if it still waits for the disk. */
    void resume(Read read) {
        PendingRead waiting = reading.remove(read);
        if (waiting != null) {
            enqueue(waiting.queuedAt(loop.nanos()));
            runSoon();
        }
    }

    /** Refuses it instead. */
    void turnAway(Read read) {
        PendingRead waiting = reading.remove(read);
        if (waiting != null) {
            waiting.caller().accept(refusal("its disk is behind with those that read cold ground"));
        }
    }

    private void expireSoon() {
        if (!expiryScheduled && !reading.isEmpty()) {
            expiryScheduled = true;
            loop.schedule(TARGET_NANOS, () -> {
                expiryScheduled = false;
                long now = loop.nanos();
                reading.values().stream()
                        .filter(read -> !read.mayWait(now))
                        .map(PendingRead::read)
                        .toList()
                        .forEach(this::resume);
                expireSoon();
            });
        }
    }

    private void enqueue(PendingRead read) {
        Lane lane = lanes.get(read.laneKey());
        if (lane == null) {
            lane = new Lane(read.laneKey(), read.queuedNanos(), new ArrayDeque<>(2));
            lanes.put(lane.key, lane);
            if (lane.key != PAGES) {
                turns.add(lane);
            }
        }
        lane.reads.add(read);
        queued++;
    }

    private void park(PendingRead read, long retryNanos) {
        parked.add(read);
        if (!unparkScheduled) {
            unparkScheduled = true;
            loop.schedule(retryNanos, () -> {
                unparkScheduled = false;
                unpark();
            });
        }
    }

    private void runSoon() {
        if (!scheduled && (queued > 0 || (linksHaveRoom && fullLinks.size() > 0))) {
            scheduled = true;
            scheduledNanos = loop.nanos();
            loop.execute(this::runSlice);
        }
    }

    private void runSlice() {
        long start = loop.nanos();
        long now = start;
        long slice = Math.clamp(SLICE_PER_WAIT * (start - scheduledNanos), SLICE_NANOS, MAX_SLICE_NANOS);
        boolean hadSmallReads = !turns.isEmpty();
        if (fullLinks.size() > 0) {
            now = runHeldBack(now, start + slice / 2);
        }
        if (!linksHaveRoom || fullLinks.size() == 0) {
            linksFullNanos = now;
        }
        while (!turns.isEmpty() && now - start < slice) {
            Lane lane = turns.remove();
            if (lane.reads.size() > 1) {
                turns.add(lane);
            }
            now = runNext(lane, now);
        }
        pageCreditNanos = lanes.containsKey(PAGES) ? pageCreditNanos + (now - start) / SMALL_TIME_PER_PAGE_TIME : 0;
        // With no credit, one page only: small reads may have arrived meanwhile.
        boolean spare = !hadSmallReads;
        for (Lane pages = lanes.get(PAGES);
                pages != null && (spare || pageCreditNanos > SLICE_NANOS);
                pages = lanes.get(PAGES)) {
            long end = runNext(pages, now);
            pageCreditNanos = Math.max(spare ? 0 : -MAX_SLICE_NANOS, pageCreditNanos - (end - now));
            spare = false;
            now = end;
        }
        busyNanos.add((double) (now - start));
        busyNanos.update(now);
        scheduled = false;
        if (hadSmallReads && turns.isEmpty() && queued > 0) {
            // A timer runs only once the replies have been written, where a task might keep them for a whole page.
            scheduled = true;
            scheduledNanos = now;
            loop.schedule(0, this::runSlice);
        }
        runSoon();
        watchFullLinks();
    }

    /** Returns the time at its end. */
    private long runNext(Lane lane, long nowNanos) {
        PendingRead next = lane.reads.remove();
        queued--;
        if (lane.reads.isEmpty()) {
            lanes.remove(lane.key);
        }
        if (!fullLinks.holdsBack(next)) {
            runUnlessLate(next, nowNanos - lane.beganNanos, nowNanos);
        }
        return loop.nanos();
    }

    /** Returns the time at its end. */
    private long runHeldBack(long startNanos, long endNanos) {
        long now = startNanos;
        for (PendingRead next; now < endNanos && (next = fullLinks.poll(now)) != null; now = loop.nanos()) {
            if (next.caller().link().writable()) {
                runUnlessLate(next, now - linksFullNanos, now);
            } else {
                next.caller().accept(refusal("this client has not read its earlier answers"));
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
                runSoon();
            });
        }
    }

    /** {@code backlogNanos}: for how long the read's queue has not been empty. */
    private void runUnlessLate(PendingRead next, long backlogNanos, long nowNanos) {
        boolean overloaded = backlogNanos > BURST_NANOS || nowNanos - lateNanos < BURST_NANOS;
        boolean warming = isWarming(nowNanos);
        if (overloaded && !warming && next.laneKey() != PAGES && nowNanos - next.queuedNanos() > TARGET_NANOS) {
            lateNanos = nowNanos;
            next.caller().accept(refusal("this one waited over " + TARGET_NANOS / 1_000_000 + " ms behind others"));
        } else {
            run(next, nowNanos, nowNanos - next.arrivedNanos());
        }
    }

    private void run(PendingRead next, long nowNanos, long waitedNanos) {
        Message.Builder reply;
        try {
            reply = next.read().run(nowNanos, waitedNanos, next.mayWait(nowNanos));
        } catch (RuntimeException | StackOverflowError e) {
            reply = failure(e);
        }
        if (reply == null) {
            counters.count(QUERIES_WAITED);
            if (next.read().awaitsDisk()) {
                reading.put(next.read(), next);
                expireSoon();
            } else {
                park(next, SLICE_NANOS + waitedNanos / 4);
            }
        } else {
            long searched = loop.nanos();
            next.caller().accept(reply);
            counters.stages.record(ServerStage.READ_QUEUE, waitedNanos);
            counters.stages.record(ServerStage.READ_SEARCH, searched - nowNanos);
            counters.stages.record(ServerStage.READ_ENCODE, loop.nanos() - searched);
        }
    }

    /** A read changes nothing, so after a bug in one the server is as sound as before. */
    static Message.Builder failure(Throwable bug) {
        LOG.error("a read failed", bug);
        return Wire.failed(Failure.Code.READ_FAILED, "the server could not carry out this read: " + bug);
    }
}
