package dev.meander.client;

import dev.meander.client.routing.Cluster;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainReply;
import dev.meander.wire.DrainRequest;
import dev.meander.wire.LayoutRequest;
import dev.meander.wire.StatusRequest;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The asynchronous client. No method throws or blocks: futures fail with a {@link MeanderException}. They complete on
 * the client's loop, so what depends on them must not block either. Writes of one item apply in the order of the calls.
 */
public final class AsyncClient implements AutoCloseable {
    static final String CLOSED = "the client is closed";

    /** Each is some hundreds of microseconds of work, over which a pass's system calls are spread thin. */
    private static final int READS_PER_PASS = 128;

    private static final int WRITES_PER_PASS = 1024;

    private final Loop loop;
    private final BooleanSupplier onLoop;
    private final ClientOptions options;
    private final Cluster cluster;
    private final Writer writer;
    private final Scope.Group reads = new Scope.Group();
    private final Intake readIntake;
    private final Intake writeIntake;
    private volatile boolean closed;

    private AsyncClient(Loop loop, Network network, ClientOptions options, BooleanSupplier onLoop) {
        this.loop = loop;
        this.onLoop = onLoop;
        this.options = options;
        this.cluster = new Cluster(loop, network, options.servers());
        this.writer = new Writer(cluster, options);
        this.readIntake = new Intake(loop, options, "reads", options.maxReads(), READS_PER_PASS);
        this.writeIntake = new Intake(loop, options, "writes", options.maxWrites(), WRITES_PER_PASS);
    }

    /** A client whose methods may be called only on this loop, and run at once. */
    public static AsyncClient on(Loop loop, Network network, ClientOptions options) {
        return on(loop, network, options, () -> true);
    }

    /** A client for any thread; {@code onLoop} says whether the caller is on the loop, which saves a hop. */
    public static AsyncClient on(Loop loop, Network network, ClientOptions options, BooleanSupplier onLoop) {
        AsyncClient client = new AsyncClient(loop, network, options, onLoop);
        loop.execute(client.cluster::start);
        return client;
    }

    /** Inserts or moves an item. */
    public CompletableFuture<Outcome> put(String layer, String id, double lat, double lon, byte[] value) {
        return checked(() -> write(Write.put(layer, id, lat, lon, value)));
    }

    /** The outcome says whether the item existed. */
    public CompletableFuture<Outcome> delete(String layer, String id) {
        return checked(() -> write(Write.delete(layer, id)));
    }

    /** Fails unless the write was saved. */
    public CompletableFuture<Outcome> write(Write write) {
        CompletableFuture<Outcome> future = new CompletableFuture<>();
        submit(List.of(write), new WriteCalls.Single(future), future);
        return future;
    }

    /**
     * One outcome for each write, in order. Not atomic. Fails as a whole only if nothing was sent. A busy cluster slows
     * a batch down, within the timeout; for a steady flow keep a few batches of some thousands in flight.
     */
    public CompletableFuture<List<Outcome>> batch(List<Write> writes) {
        if (writes.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        if (writes.size() > options.maxWrites()) {
            return CompletableFuture.failedFuture(new MeanderException(
                    ErrorCode.TOO_LARGE, "a batch can hold at most " + options.maxWrites() + " writes"));
        }
        CompletableFuture<List<Outcome>> future = new CompletableFuture<>();
        List<Write> copy = List.copyOf(writes);
        submit(copy, new WriteCalls.Batch(future, copy.size()), future);
        return future;
    }

    public CompletableFuture<Optional<Item>> get(String layer, String id) {
        return checked(() -> {
            ItemName name = Checks.name(layer, id);
            return call((scope, done) -> new Get(scope, name, done).resume());
        });
    }

    /** The whole answer. */
    public CompletableFuture<Answer> search(Search search) {
        return call((scope, done) -> Searches.whole(scope, search, done));
    }

    /** A sorted search comes as one page. The last page's {@link Answer#explain} covers the whole search. */
    public Pages<Answer> stream(Search search) {
        return pages((scope, pages) -> Searches.stream(scope, search, pages));
    }

    public CompletableFuture<Long> count(Search search) {
        return call((scope, done) -> Searches.count(scope, search, done::accept));
    }

    /** How many items a layer has. It asks each home for a number, and reads no items. */
    public CompletableFuture<Long> count(String layer) {
        return checked(() -> {
            Checks.layer(layer);
            return call((scope, done) -> new LayerCount(scope, layer, done::accept).start());
        });
    }

    /** Every item of these layers (none means all). An item that exists throughout comes exactly once. */
    public Pages<List<Item>> export(Collection<String> layers) {
        Set<String> wanted = Set.copyOf(layers);
        return pages((scope, pages) -> {
            try {
                wanted.forEach(Checks::layer);
            } catch (MeanderException e) {
                scope.fail(e);
                return;
            }
            new Export(scope, wanted, pages).start();
        });
    }

    /** Completes once the client has a map of the whole cluster. Calls need not wait for it. */
    public CompletableFuture<Void> ready() {
        CompletableFuture<Void> future = new CompletableFuture<>();
        open(future::completeExceptionally, scope -> new AwaitMap(scope, future).resume());
        return future;
    }

    /** Runs the reader on the loop, with the client's cached map, which it must not change or keep. */
    public <T> CompletableFuture<T> readMap(Function<ClusterMap, T> reader) {
        CompletableFuture<T> future = new CompletableFuture<>();
        run(readIntake, 1, 0, future::completeExceptionally, deadline -> {
            try {
                future.complete(reader.apply(cluster.map));
            } catch (RuntimeException e) {
                future.completeExceptionally(e);
            }
        });
        return future;
    }

    /** Servers, ranges and problems. */
    public CompletableFuture<ClusterStatus> status() {
        return control(
                ControlRequest.newBuilder()
                        .setStatus(StatusRequest.getDefaultInstance())
                        .build(),
                ControlReply::getStatus);
    }

    /** Starts moving every replica off a server, and says how far that has come. Repeat it to watch. */
    public CompletableFuture<DrainReply> drain(String server) {
        return drain(DrainRequest.newBuilder().setName(server));
    }

    /** Takes a drained server back into service. */
    public CompletableFuture<DrainReply> cancelDrain(String server) {
        return drain(DrainRequest.newBuilder().setName(server).setCancel(true));
    }

    /**
     * Before a bulk import, splits and places ranges for it. Gives true if they are ready; if not, poll {@link
     * #isLaidOut}. Importing sooner is safe, only slower.
     *
     * @param sample a uniform sample of the puts, of about 30 for each range that they will fill
     * @param items how many items will come
     * @param bytes the size of all their names and values, or 0 if not known
     */
    public CompletableFuture<Boolean> layOut(List<Write> sample, long items, long bytes) {
        return checked(() -> layOut(Layout.request(sample, items, bytes)));
    }

    public CompletableFuture<Boolean> isLaidOut() {
        return layOut(LayoutRequest.getDefaultInstance());
    }

    /** Sends any control request, through any server. */
    public CompletableFuture<ControlReply> control(ControlRequest request) {
        return control(request, reply -> reply);
    }

    /** Fails every call in progress; a write that has been sent gets {@code OUTCOME_UNKNOWN}. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            try {
                loop.execute(this::stop);
            } catch (RejectedExecutionException e) {
                // The loop has stopped, and its links with it.
            }
        }
    }

    static MeanderException closedError() {
        return new MeanderException(ErrorCode.UNAVAILABLE, CLOSED);
    }

    private void stop() {
        readIntake.close();
        writeIntake.close();
        List.copyOf(reads.active).forEach(scope -> scope.fail(closedError()));
        writer.close();
        cluster.close();
    }

    private CompletableFuture<DrainReply> drain(DrainRequest.Builder request) {
        return control(ControlRequest.newBuilder().setDrain(request).build(), ControlReply::getDrain);
    }

    private CompletableFuture<Boolean> layOut(LayoutRequest request) {
        return control(
                ControlRequest.newBuilder().setLayout(request).build(),
                reply -> reply.getLayout().getDone());
    }

    private <T> CompletableFuture<T> control(ControlRequest request, Function<ControlReply, T> part) {
        return call((scope, done) -> new ControlCall(scope, request, reply -> done.accept(part.apply(reply))).resume());
    }

    private void submit(List<Write> writes, PendingWrite.Caller caller, CompletableFuture<?> future) {
        long bytes = 0;
        for (Write write : writes) {
            bytes += write.value.length;
        }
        run(writeIntake, writes.size(), bytes, future::completeExceptionally, deadline -> {
            if (!writer.submit(writes, caller, deadline)) {
                future.completeExceptionally(MeanderException.onLoop(
                        ErrorCode.OVERLOADED, "this client has too many writes in progress (maxWrites, or 256 MiB)"));
            }
        });
    }

    private <T> CompletableFuture<T> call(BiConsumer<Scope, Consumer<T>> start) {
        CompletableFuture<T> future = new CompletableFuture<>();
        open(
                future::completeExceptionally,
                scope -> start.accept(scope, result -> {
                    scope.end();
                    future.complete(result);
                }));
        return future;
    }

    private <T> Pages<T> pages(BiConsumer<Scope, PageQueue<T>> start) {
        PageQueue<T> pages = new PageQueue<>(loop, this::enter);
        open(pages::fail, scope -> {
            pages.fillFrom(scope);
            start.accept(scope, pages);
        });
        return pages;
    }

    private void open(Consumer<MeanderException> onFailure, Consumer<Scope> start) {
        run(readIntake, 1, 0, onFailure, deadline -> {
            if (reads.active.size() < options.maxReads()) {
                start.accept(new Scope(cluster, options, reads, deadline, onFailure));
            } else {
                onFailure.accept(MeanderException.onLoop(
                        ErrorCode.OVERLOADED,
                        "this client has " + reads.active.size() + " reads in progress (maxReads)"));
            }
        });
    }

    /** {@code start} runs on the loop, and takes the call's deadline. */
    private void run(Intake intake, int size, long bytes, Consumer<MeanderException> onFailure, LongConsumer start) {
        if (closed) {
            onFailure.accept(closedError());
        } else if (onLoop.getAsBoolean()) {
            start.accept(loop.nanos() + options.timeout().toNanos());
        } else {
            intake.offer(size, bytes, start, onFailure);
        }
    }

    private void enter(Runnable task) {
        if (onLoop.getAsBoolean()) {
            task.run();
        } else if (closed) {
            throw new RejectedExecutionException(CLOSED);
        } else {
            loop.execute(task);
        }
    }

    private static <T> CompletableFuture<T> checked(Supplier<CompletableFuture<T>> call) {
        try {
            return call.get();
        } catch (MeanderException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
