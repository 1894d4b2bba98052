package dev.meander.transfer.stream;

import dev.meander.client.AsyncClient;
import dev.meander.client.Feed;
import dev.meander.client.MeanderException;
import dev.meander.client.RecordPage;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Follows one chain of cursors, hands each page to a sink, and tells the cluster what the sink no longer needs.
 *
 * <p>It also finds up to which wall time the stream is complete. Causal time cannot say that, since it may leap or stand still. But each
 * call learns the causal time of the newest change that was acknowledged before it began. Once the cursor has passed that, the stream is
 * complete until the call's start.
 */
public final class StreamReader {
    /** Each is an entry in the control range's log. */
    private static final long HOLD_NANOS = 1_000_000_000L;

    private static final int MAX_MARKS = 64;

    /** Where a stream goes. Called on the loop. */
    public interface Sink {
        /** Says when the batch and its cursor would outlast a crash. It is told nothing else until then. */
        void take(Batch batch, Runnable saved);

        /** The chain has ended. Only once the sink has saved that does another begin, from the present. */
        void gap(MeanderException expired, Runnable saved);

        /** The causal time after which it needs the servers' records, or 0 if it has had no batch. */
        long needsAfter();

        /** For the status. */
        long completeUntilMillis();
    }

    private record Mark(long newest, long wallMillis) {}

    private final PatientCalls calls;
    private final AsyncClient client;
    private final String name;
    private final Feed feed;
    private final long periodNanos;
    private final Sink sink;
    private final DeadlineClock deadlines;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private long completeUntilMillis;
    private long lastMillis;
    private boolean holding;
    private boolean sinkIsBusy;

    /** What the last call has brought, while it waits for the sink. */
    private @Nullable Runnable waiting;

    /**
     * @param feed says where a chain starts
     * @param period from one call to the next, unless there is a backlog
     */
    public StreamReader(PatientCalls calls, AsyncClient client, String name, Feed feed, Duration period, Sink sink) {
        this.calls = calls;
        this.client = client;
        this.name = name;
        this.feed = feed.limit(Feed.MAX_LIMIT);
        this.periodNanos = period.toNanos();
        this.sink = sink;
        this.deadlines = new DeadlineClock(calls, client);
    }

    /** On the loop. Without a cursor, it starts a chain. */
    public void read(@Nullable String cursor) {
        long beganNanos = calls.loop.nanos();
        long[] beganMillis = new long[1];
        calls.call(
                () -> {
                    beganMillis[0] = wallMillis();
                    return client.records(cursor == null ? feed : feed.after(cursor));
                },
                page -> {
                    long readNanos = calls.loop.nanos();
                    deadlines.await(() -> whenSinkIsFree(() -> received(page, beganMillis[0], beganNanos, readNanos)));
                },
                expired -> whenSinkIsFree(() -> {
                    marks.clear();
                    completeUntilMillis = 0;
                    sink.gap(expired, () -> calls.begin(() -> read(null)));
                }));
    }

    /** Without the advice, which is for programs. */
    public static String causeOf(MeanderException expired) {
        return String.valueOf(expired.getMessage()).replace("; start again from a snapshot", "");
    }

    private void received(RecordPage page, long beganMillis, long beganNanos, long readNanos) {
        long now = wallMillis();
        if (now < lastMillis) {
            // The clock has gone back, and its earlier readings would pass for later times.
            marks.clear();
            completeUntilMillis = 0;
        }
        lastMillis = now;
        boolean dated = page.newest() != 0 && beganMillis <= now;
        if (dated && marks.size() < MAX_MARKS) {
            marks.add(new Mark(page.newest(), beganMillis));
        }
        while (!marks.isEmpty() && marks.element().newest <= page.time()) {
            completeUntilMillis = marks.remove().wallMillis;
        }
        boolean caughtUp = dated && page.newest() <= page.time();
        if (caughtUp) {
            marks.clear();
            completeUntilMillis = beganMillis;
        }
        Batch batch = new Batch(page, now, completeUntilMillis, deadlines.millisOf(page, readNanos), readNanos);
        long pause = caughtUp ? beganNanos + periodNanos - calls.loop.nanos() : 0;
        // The servers gather the next page while the sink saves this one.
        if (pause > 0) {
            calls.after(pause, () -> read(page.cursor()));
        } else {
            read(page.cursor());
        }
        sinkIsBusy = true;
        sink.take(batch, this::saved);
    }

    private void whenSinkIsFree(Runnable task) {
        if (sinkIsBusy) {
            waiting = task;
        } else {
            task.run();
        }
    }

    private void saved() {
        sinkIsBusy = false;
        if (!holding) {
            holding = true;
            hold();
        }
        Runnable next = waiting;
        waiting = null;
        if (next != null) {
            next.run();
        }
    }

    private void hold() {
        calls.call(
                () -> client.holdRecords(name, sink.needsAfter(), sink.completeUntilMillis()),
                _ -> calls.after(HOLD_NANOS, this::hold));
    }

    private long wallMillis() {
        return calls.loop.wallMicros() / 1000;
    }
}
