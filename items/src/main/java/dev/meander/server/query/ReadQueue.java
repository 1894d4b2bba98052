package dev.meander.server.query;

import static dev.meander.server.base.Counters.Event.QUERIES_OVERLOADED;
import static dev.meander.server.base.Counters.Event.QUERIES_WAITED;

import dev.meander.protocol.GrantMeter;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Counters;
import dev.meander.server.base.ServerStage;
import dev.meander.server.base.Ticket;
import dev.meander.server.gate.Gate;
import dev.meander.server.gate.Job;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one thread's reads to their turns at its {@link Gate}, and keeps those that must first wait for a lease or the disk.
 * A full network shows in no queue, so the server can also have a range's reads refused as they arrive.
 */
public final class ReadQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ReadQueue.class);

    private static final long LEAST_RETRY_NANOS = 500_000;
    private static final long EXPIRY_PERIOD_NANOS = 50_000_000;

    /** For how long a network that was full is taken to be so. */
    private static final long FULL_NETWORK_NANOS = 500_000_000;

    /** For how long after it has last waited for a range to load, a server says that it is loading. */
    private static final long WARMING_NANOS = 3_000_000_000L;

    /** What reading a request and sending its reply take. */
    private static final long REQUEST_NANOS = 15_000;

    private static final int MAX_WAITING = 20_000;

    /** A usual request once it is parsed. Larger ones are counted by the server as a whole. */
    private static final int READ_BYTES = 768;

    private final Loop loop;
    private final Gate gate;
    private final Counters counters;
    private final DoubleSupplier otherWork;
    private final LongPredicate carries;

    private final ArrayDeque<PendingRead> parked = new ArrayDeque<>();
    /** Those that wait for the disk. */
    private final Map<Read, PendingRead> reading = new LinkedHashMap<>();

    /** When a read was last refused for a full network. */
    private long shedNanos = Long.MIN_VALUE / 2;

    private boolean unparkScheduled;
    private boolean expiryScheduled;

    /** {@code carries} says, for a range, whether the network has room for one more read of it. */
    ReadQueue(Loop loop, Gate gate, Counters counters, DoubleSupplier otherWork, LongPredicate carries) {
        this.carries = carries;
        this.otherWork = otherWork;
        this.loop = loop;
        this.gate = gate;
        this.counters = counters;
    }

    /** For a small read, or the first of a large answer, that starts in this range. */
    public void submit(long range, Read read, Caller caller) {
        if (carries.test(range)) {
            submit(new PendingRead(Job.Kind.READ, range, read, caller));
        } else {
            shedNanos = loop.nanos();
            caller.accept(refusal("a crowd's answers are holding up its messages to other servers"));
        }
    }

    /** For the second and later pages of a large answer. */
    void submitPage(Read read, Caller caller) {
        submit(new PendingRead(Job.Kind.PAGE, 0, read, caller));
    }

    private void submit(PendingRead read) {
        if (parked.size() + reading.size() + gate.heldBack() >= MAX_WAITING) {
            read.caller.accept(refusal("more than " + MAX_WAITING + " reads are waiting"));
        } else {
            gate.submit(read.range, read);
        }
    }

    /** Answers the read at once, with nothing, if it is still waiting. */
    void cancel(Link link, long call) {
        Job read = Job.remove(parked, link, call);
        read = read != null ? read : Job.remove(reading.values(), link, call);
        read = read != null ? read : gate.remove(link, call);
        if (read != null) {
            read.refuse(Wire.failure(Failure.Code.CANCELLED, ""));
        }
    }

    /** One large answer costs as much as thousands of small ones, so none is begun while others are behind, or the network is full. */
    boolean hasRoomForLargeAnswer(long nowNanos) {
        return nowNanos - shedNanos > FULL_NETWORK_NANOS && !gate.arePagesBehind(nowNanos);
    }

    Message.Builder refusal(String rule) {
        counters.count(QUERIES_OVERLOADED);
        // Clients send again what a busy server has refused, but soon give up on a range.
        String cause = isWarming(loop.nanos()) ? Wire.SERVER_BUSY : "";
        return Message.newBuilder()
                .setFailure(Wire.failure(Failure.Code.OVERLOADED, cause, "the server has too many queries: " + rule));
    }

    /** How busy the thread is, 0 to 100, by which clients choose among replicas. */
    int load() {
        return (int) Math.clamp(100 * gate.busy(), 100 * otherWork.getAsDouble(), 100);
    }

    /** The server is filling its memory. From any thread. */
    void warming(long nowNanos) {
        gate.warmUntil(nowNanos + WARMING_NANOS);
    }

    boolean isWarming(long nowNanos) {
        return gate.isWarming(nowNanos);
    }

    /** Runs again the reads that were waiting for something. */
    void unpark() {
        while (!parked.isEmpty()) {
            parked.remove().queueAgain();
        }
    }

    /** Runs the read again, if it still waits for the disk. */
    void resume(Read read) {
        PendingRead waiting = reading.remove(read);
        if (waiting != null) {
            waiting.queueAgain();
        }
    }

    /** Refuses it instead. */
    void turnAway(Read read) {
        PendingRead waiting = reading.remove(read);
        if (waiting != null) {
            waiting.caller.accept(refusal("its disk is behind with those that read cold ground"));
        }
    }

    private void expireSoon() {
        if (!expiryScheduled && !reading.isEmpty()) {
            expiryScheduled = true;
            loop.schedule(EXPIRY_PERIOD_NANOS, () -> {
                expiryScheduled = false;
                long now = loop.nanos();
                reading.values().stream()
                        .filter(waiting -> !waiting.mayWait(now))
                        .map(waiting -> waiting.read)
                        .toList()
                        .forEach(this::resume);
                expireSoon();
            });
        }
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

    /** A read changes nothing, so after a bug in one the server is as sound as before. */
    static Message.Builder failure(Throwable bug) {
        LOG.error("a read failed", bug);
        return Wire.failed(Failure.Code.READ_FAILED, "the server could not carry out this read: " + bug);
    }

    /** A read that has yet to be answered. */
    private final class PendingRead implements Job {
        final Kind kind;
        final long range;
        final Read read;
        final Caller caller;

        /** Its wait counts from here, which leaves out the time that a large polygon took to prepare. */
        final long beganNanos;

        long queuedNanos;

        PendingRead(Kind kind, long range, Read read, Caller caller) {
            this.kind = kind;
            this.range = range;
            this.read = read;
            this.caller = caller;
            this.beganNanos = loop.nanos() - caller.ticket().queuedNanos();
            this.queuedNanos = beganNanos;
        }

        void queueAgain() {
            queuedNanos = loop.nanos();
            gate.submit(range, this);
        }

        @Override
        public Kind kind() {
            return kind;
        }

        @Override
        public Link link() {
            return caller.link();
        }

        @Override
        public long call() {
            return caller.call();
        }

        @Override
        public Ticket ticket() {
            return caller.ticket();
        }

        @Override
        public long queuedNanos() {
            return queuedNanos;
        }

        @Override
        public int bytes() {
            return READ_BYTES;
        }

        @Override
        public boolean mayWait(long nowNanos) {
            return nowNanos - beganNanos < PATIENCE_NANOS;
        }

        @Override
        public void run(long nowNanos) {
            long waitedNanos = nowNanos - beganNanos;
            Message.Builder reply;
            try {
                reply = read.run(nowNanos, waitedNanos, mayWait(nowNanos));
            } catch (RuntimeException | StackOverflowError e) {
                reply = failure(e);
            }
            GrantMeter meter = ticket().meter();
            if (meter != null) {
                meter.read(REQUEST_NANOS + loop.nanos() - nowNanos, nowNanos);
            }
            if (reply == null) {
                counters.count(QUERIES_WAITED);
                if (read.awaitsDisk()) {
                    reading.put(read, this);
                    expireSoon();
                } else {
                    park(this, LEAST_RETRY_NANOS + waitedNanos / 4);
                }
            } else {
                long searched = loop.nanos();
                reply.setWaitedMicros((int) (waitedNanos / 1000)).setSearchMicros((int) ((searched - nowNanos) / 1000));
                // Pages give way to small reads by design, so their wait says nothing of the server.
                caller.accept(reply.setQueuedMs(kind == Kind.PAGE ? 0 : (int) ((nowNanos - queuedNanos) / 1_000_000)));
                counters.stages.record(ServerStage.READ_QUEUE, waitedNanos);
                counters.stages.record(ServerStage.READ_SEARCH, searched - nowNanos);
                counters.stages.record(ServerStage.READ_ENCODE, loop.nanos() - searched);
            }
        }

        @Override
        public void refuse(Failure why) {
            caller.accept(Message.newBuilder().setFailure(why));
        }
    }
}
