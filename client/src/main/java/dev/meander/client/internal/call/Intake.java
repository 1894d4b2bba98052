package dev.meander.client.internal.call;

import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.protocol.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls on their way from other threads to the loop. The loop starts only a few in each pass, and reads its replies in
 * between, so what it cannot finish waits here, where it costs nothing. The excess is refused on the caller's thread.
 */
public final class Intake {
    /** A caller that has overrun the bound will not be helped by a long queue, so for a while it gets a short one. */
    private static final long SHORT_WAIT_NANOS = 20_000_000;

    private static final long SHEDDING_NANOS = 1_000_000_000;

    /**
     * Until about this many calls have run, the JVM is still compiling, and a thread does a fraction of what it will. A
     * backlog then shows no overload, and may be so many times the bound.
     */
    private static final long COLD_CALLS = 200_000;

    private static final int COLD_BOUNDS = 8;

    /**
     * @param size its share of the bound and of a pass
     * @param start takes the call's deadline
     */
    private record Call(long calledNanos, int size, long bytes, LongConsumer start, Consumer<MeanderException> fail) {}

    /** The calls of one kind that wait for any of a client's threads. */
    static final class Waiting {
        private final AtomicLong size = new AtomicLong();
        private final AtomicLong bytes = new AtomicLong();
        /** Counted only up to {@link #COLD_CALLS}. */
        private final AtomicLong started = new AtomicLong();
    }

    private final Loop loop;
    private final Waiting all;
    private final long timeoutNanos;
    private final int maxSize;
    private final int sizePerPass;
    private final String refusal;
    private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
    private final AtomicLong size = new AtomicLong();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private volatile long sheddingUntilNanos;
    private volatile boolean closed;

    public Intake(Loop loop, ClientOptions options, Waiting all, String kind, int maxSize, int sizePerPass) {
        this.loop = loop;
        this.all = all;
        this.timeoutNanos = options.timeout().toNanos();
        this.maxSize = maxSize;
        this.sizePerPass = sizePerPass;
        this.refusal = "this client is given more " + kind + " than its threads can start";
    }

    /** From any thread. One of the two is called, once. */
    public void offer(int callSize, long callBytes, LongConsumer start, Consumer<MeanderException> fail) {
        long now = loop.nanos();
        long bound = isCold() && callSize == 1
                ? Math.max(maxSize, Math.min(COLD_CALLS, (long) COLD_BOUNDS * maxSize))
                : maxSize;
        if (all.size.get() + callSize > bound
                || all.bytes.get() >= Usage.MAX_WRITE_BYTES
                || (callSize == 1 && isLate(now))) {
            refuse(fail, now);
            return;
        }
        count(callSize, callBytes);
        calls.add(new Call(now, callSize, callBytes, start, fail));
        try {
            startSoon();
        } catch (RejectedExecutionException e) {
            closed = true;
        }
        if (closed) {
            close();
        }
    }

    public long size() {
        return size.get();
    }

    public boolean isEmpty() {
        return calls.isEmpty();
    }

    /** For how long the oldest call has waited. From any thread. */
    public long waitedNanos() {
        Call oldest = calls.peek();
        return oldest == null ? 0 : loop.nanos() - oldest.calledNanos;
    }

    public void close() {
        closed = true;
        for (Call call; (call = take()) != null; ) {
            call.fail.accept(Errors.closed());
        }
    }

    private void count(int callSize, long callBytes) {
        size.addAndGet(callSize);
        all.size.addAndGet(callSize);
        if (callBytes != 0) {
            all.bytes.addAndGet(callBytes);
        }
    }

    private boolean isCold() {
        return all.started.get() < COLD_CALLS;
    }

    private boolean isLate(long now) {
        return now < sheddingUntilNanos && waitedNanos() > SHORT_WAIT_NANOS;
    }

    private void refuse(Consumer<MeanderException> fail, long now) {
        sheddingUntilNanos = now + SHEDDING_NANOS;
        fail.accept(Errors.onLoop(ErrorCode.OVERLOADED, refusal));
    }

    private void startSoon() {
        if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
            loop.execute(this::startSome);
        }
    }

    private void startSome() {
        try {
            long now = loop.nanos();
            Call call;
            for (int room = sizePerPass; room > 0 && !closed && (call = take()) != null; ) {
                // With little of its time left, a call would take the servers' work and then fail.
                if (now - call.calledNanos > timeoutNanos / 2) {
                    refuse(call.fail, now);
                } else {
                    room -= call.size;
                    if (isCold()) {
                        all.started.incrementAndGet();
                    }
                    call.start.accept(call.calledNanos + timeoutNanos);
                }
            }
        } finally {
            scheduled.set(false);
            if (!calls.isEmpty()) {
                startSoon();
            }
        }
    }

    private @Nullable Call take() {
        Call call = calls.poll();
        if (call != null) {
            count(-call.size, -call.bytes);
        }
        return call;
    }
}
