package dev.meander.client.internal;

import com.google.common.base.Throwables;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Intake;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.feed.Watches;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.ReadsInFlight;
import dev.meander.client.internal.routing.Stamps;
import dev.meander.client.internal.write.PendingWrite;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One thread of a client, with connections of its own. A call stays on the thread that started it. */
public final class ClientLoop {
    /** Longer than it takes to wake a thread, so only a busy one lags by as much. */
    private static final double BEHIND_NANOS = 150_000;

    /** At most so many calls that are made together may share one wake-up of the thread, and its system calls. */
    private static final int MAX_BATCH = 16;

    /** About a millisecond of work for each of three servers. */
    private static final int BACKLOG_READS = 96;

    private static final long BACKLOG_NANOS = 500_000;

    /** So that a throw which comes again with each new session does not flood the servers with connections. */
    private static final long RESTART_NANOS = 100_000_000;

    public final Usage usage;

    private final Loop loop;
    private final Network network;
    private final BooleanSupplier onLoop;
    private final ClientOptions options;

    /** Never cut: it is for what outlives a session. */
    private final Fuse lasting;

    /** They order this thread's writes, those of abandoned sessions too. */
    private final Stamps stamps;

    private final Intake readIntake;
    private final Intake writeIntake;

    /** Made beforehand, since there may be no memory when it is needed. */
    private final Runnable abandon = this::abandon;

    private volatile Session session;
    private volatile boolean closed;

    /** What has broken the session, if anything has. */
    private @Nullable Throwable thrown;

    /** One throw may be reported twice. With a restart for each, one that comes with every session would double them without end. */
    private boolean restarting;

    /** {@code onLoop} says whether the caller is on this loop. */
    public ClientLoop(Loop loop, Network network, BooleanSupplier onLoop, ClientOptions options, Usage usage) {
        this.loop = loop;
        this.network = network;
        this.usage = usage;
        this.onLoop = onLoop;
        this.options = options;
        this.lasting = new Fuse(loop, this::broke);
        this.stamps = new Stamps(loop, usage.doubts);
        this.session = new Session(new Fuse(loop, this::broke), network, options, usage, stamps);
        this.readIntake = new Intake(lasting, options, usage, Intake.Kind.READS, () -> thrown == null);
        this.writeIntake = new Intake(lasting, options, usage, Intake.Kind.WRITES, () -> thrown == null);
        HeapReserve.fill();
    }

    public long nanos() {
        return loop.nanos();
    }

    public Cluster cluster() {
        return session.cluster;
    }

    public Watches watches() {
        return session.watches;
    }

    void start() {
        session.fuse.execute(cluster()::start);
    }

    /**
     * Something was thrown on the loop. Every call that has started here fails, and later ones get a new session. It takes
     * no memory, and leaves that work to a task of its own, since the thrower's callers may still be running.
     */
    public void broke(Throwable failure) {
        session.fuse.cut();
        thrown = thrown == null ? failure : thrown;
        HeapReserve.spend();
        loop.execute(abandon);
    }

    private void abandon() {
        try {
            if (thrown != null) {
                failStartedCalls();
                if (!restarting) {
                    lasting.schedule(RESTART_NANOS, this::restart);
                    restarting = true;
                }
            }
        } catch (OutOfMemoryError stillFull) {
            broke(stillFull);
        }
    }

    private void failStartedCalls() {
        String reason = "the client's thread met " + thrown + causeOf(thrown);
        session.abandon(reason);
        MeanderException error = Errors.onLoop(ErrorCode.UNAVAILABLE, reason);
        readIntake.recover(error);
        writeIntake.recover(error);
    }

    /** An {@code ExceptionInInitializerError} says nothing by itself. */
    private static String causeOf(@Nullable Throwable failure) {
        return failure == null || failure.getCause() == null ? "" : ", caused by " + Throwables.getRootCause(failure);
    }

    private void restart() {
        restarting = false;
        if (thrown != null && !closed) {
            failStartedCalls();
            HeapReserve.fill();
            Session fresh = new Session(new Fuse(loop, this::broke), network, options, usage, stamps);
            session = fresh;
            thrown = null;
            fresh.cluster.start();
        }
    }

    /**
     * From 1 up, a read would wait for others here or at the servers, where each connection has one thread too. From any
     * thread.
     */
    double strain() {
        double paging = cluster().peers.isPaging(loop.nanos()) ? 1 : 0;
        return paging
                + Math.max(
                        readIntake.waitedNanos() / BEHIND_NANOS,
                        (readIntake.size() + session.reads.running())
                                / cluster().peers.harmlessReads());
    }

    boolean hasBacklog() {
        return readIntake.waitedNanos() >= BACKLOG_NANOS
                || readIntake.size() + session.reads.running() >= BACKLOG_READS;
    }

    /** Whether the thread is about to start a few reads, which one more can join. The more it has in flight, the larger its batches. */
    boolean isGathering() {
        long waiting = readIntake.size();
        return waiting > 0
                && waiting < Math.min(MAX_BATCH, ReadsInFlight.MIN_READS + session.reads.running())
                && readIntake.waitedNanos() < BEHIND_NANOS;
    }

    /** Starts a call other than a write. From any thread, like the methods that follow. */
    public void open(Consumer<MeanderException> onFailure, Consumer<Scope> start) {
        open(Long.MAX_VALUE, onFailure, start);
    }

    /** It ends by {@code latestNanos}, if that is before its timeout. */
    public void open(long latestNanos, Consumer<MeanderException> onFailure, Consumer<Scope> start) {
        run(readIntake, 1, 0, onFailure, deadline -> session.open(Math.min(deadline, latestNanos), onFailure, start));
    }

    /** Runs a short task that counts as no read. */
    public void visit(Consumer<MeanderException> onFailure, Runnable task) {
        run(readIntake, 1, 0, onFailure, deadline -> task.run());
    }

    /**
     * Either every write gets an outcome, or {@code onFailure} is called, perhaps again later. Then none was sent, unless
     * the code is {@code OUTCOME_UNKNOWN}, which is the outcome of those that have none.
     */
    public void submit(List<WriteSpec> writes, PendingWrite.Caller caller, Consumer<MeanderException> onFailure) {
        submit(writes, caller, Long.MAX_VALUE, onFailure);
    }

    void submit(
            List<WriteSpec> writes,
            PendingWrite.Caller caller,
            long latestNanos,
            Consumer<MeanderException> onFailure) {
        long bytes = 0;
        for (WriteSpec write : writes) {
            bytes += write.bytes();
        }
        run(
                writeIntake,
                writes.size(),
                bytes,
                onFailure,
                deadline -> session.submit(Math.min(deadline, latestNanos), writes, caller, onFailure));
    }

    /** Runs the task on the loop, at once if the caller is there. */
    public void enter(Runnable task) {
        if (onLoop.getAsBoolean()) {
            lasting.run(task);
        } else if (closed) {
            throw new RejectedExecutionException(Errors.CLOSED);
        } else {
            lasting.execute(task);
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            unlessStopped(() -> {
                readIntake.close();
                writeIntake.close();
                session.fuse.run(session::close);
            });
        }
    }

    private void unlessStopped(Runnable task) {
        try {
            lasting.execute(task);
        } catch (RejectedExecutionException e) {
            // The loop has stopped, and its links with it.
        }
    }

    /**
     * {@code start} runs on the loop, and takes the call's deadline. Where there are other threads, even a call made on
     * the loop waits its turn, because that wait is what shows that the thread needs help.
     */
    private void run(Intake intake, int size, long bytes, Consumer<MeanderException> onFailure, LongConsumer start) {
        if (closed) {
            onFailure.accept(Errors.closed());
        } else if (options.threads() == 1 && onLoop.getAsBoolean() && intake.isClear()) {
            lasting.run(() -> start.accept(loop.nanos() + options.timeout().toNanos()));
        } else {
            intake.offer(size, bytes, start, onFailure);
        }
    }
}
