package dev.meander.client.internal;

import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Intake;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.write.PendingWrite;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.client.internal.write.Writer;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One thread of a client, with a map and connections of its own. A call stays on the thread that started it. */
public final class ClientLoop {
    /** Longer than it takes to wake a thread, so only a busy one lags by as much. */
    private static final double BEHIND_NANOS = 500_000;

    /** About a millisecond of work for each of three servers. */
    private static final double MANY_READS = 96;

    private static final double MANY_READS_ON_BUSY_LINK = 16;

    public final Loop loop;
    public final Cluster cluster;
    public final Usage usage;
    private final BooleanSupplier onLoop;
    private final ClientOptions options;
    private final Writer writer;
    private final Scope.Group reads;
    private final Intake readIntake;
    private final Intake writeIntake;
    private volatile boolean closed;

    /** {@code onLoop} says whether the caller is on this loop. */
    public ClientLoop(Loop loop, Network network, BooleanSupplier onLoop, ClientOptions options, Usage usage) {
        this.loop = loop;
        this.usage = usage;
        this.onLoop = onLoop;
        this.options = options;
        this.cluster = new Cluster(loop, network, options.servers());
        this.writer = new Writer(cluster, options, usage);
        this.reads = new Scope.Group(usage);
        this.readIntake = new Intake(loop, options, usage, Intake.Kind.READS, cluster.peers::hasRoomForReads);
        this.writeIntake = new Intake(loop, options, usage, Intake.Kind.WRITES, () -> true);
    }

    void start() {
        loop.execute(cluster::start);
    }

    /** Starts with the servers that another thread knows, since those that the client was given may have gone by now. */
    void startFrom(ClientLoop other) {
        loop.execute(() -> {
            cluster.feed.adopt(other.cluster.feed.contacts());
            cluster.start();
        });
    }

    /**
     * From 1 up, this thread does not keep up with its reads: they wait long to start, or pile up at the servers, where
     * each connection has one thread too. From any thread.
     */
    double strain() {
        double many = cluster.peers.hasBusyLink() ? MANY_READS_ON_BUSY_LINK : MANY_READS;
        return Math.max(readIntake.waitedNanos() / BEHIND_NANOS, (readIntake.size() + reads.running()) / many);
    }

    /** Starts a call other than a write. From any thread, like the methods that follow. */
    public void open(Consumer<MeanderException> onFailure, Consumer<Scope> start) {
        run(readIntake, 1, 0, onFailure, deadline -> {
            if (reads.admits(options.maxReads())) {
                start.accept(new Scope(cluster, options, reads, deadline, onFailure));
            } else {
                onFailure.accept(Errors.onLoop(
                        ErrorCode.OVERLOADED,
                        "this client has " + options.maxReads() + " reads in progress (maxReads)"));
            }
        });
    }

    /** Runs a short task that counts as no read. */
    public void visit(Consumer<MeanderException> onFailure, Runnable task) {
        run(readIntake, 1, 0, onFailure, deadline -> task.run());
    }

    /** Either every write gets an outcome, or none is sent and {@code onRefusal} is called. */
    public void submit(List<WriteSpec> writes, PendingWrite.Caller caller, Consumer<MeanderException> onRefusal) {
        long bytes = 0;
        for (WriteSpec write : writes) {
            bytes += write.bytes();
        }
        run(writeIntake, writes.size(), bytes, onRefusal, deadline -> {
            if (!writer.submit(writes, caller, deadline)) {
                onRefusal.accept(Errors.onLoop(
                        ErrorCode.OVERLOADED, "this client has too many writes in progress (maxWrites, or 256 MiB)"));
            }
        });
    }

    /** Runs the task on the loop, at once if the caller is there. */
    public void enter(Runnable task) {
        if (onLoop.getAsBoolean()) {
            task.run();
        } else if (closed) {
            throw new RejectedExecutionException(Errors.CLOSED);
        } else {
            loop.execute(task);
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            unlessStopped(() -> {
                readIntake.close();
                writeIntake.close();
                List.copyOf(reads.active).forEach(scope -> scope.fail(Errors.closed()));
                writer.close();
                cluster.close();
            });
        }
    }

    private void unlessStopped(Runnable task) {
        try {
            loop.execute(task);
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
            start.accept(loop.nanos() + options.timeout().toNanos());
        } else {
            intake.offer(size, bytes, start, onFailure);
        }
    }
}
