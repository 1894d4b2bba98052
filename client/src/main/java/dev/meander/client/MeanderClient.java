package dev.meander.client;

import dev.meander.client.internal.ClientLoop;
import dev.meander.client.internal.ClientLoops;
import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.warm.WarmUp;
import dev.meander.net.NettyRuntime;
import dev.meander.net.Security;
import dev.meander.protocol.ClusterMap;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The blocking client. It is safe to share, and starts threads and connections of its own as it needs them. Calls
 * throw {@link MeanderException}; {@link AsyncClient} describes them.
 */
public final class MeanderClient implements AutoCloseable {
    private static final int SLICE_WRITES = 8192;
    private static final int SLICE_BYTES = 8 << 20;
    private static final int SLICES_IN_FLIGHT = 4;

    private final List<NettyRuntime> runtimes = new CopyOnWriteArrayList<>();
    private final AsyncClient async;
    private final int sliceWrites;
    private final AtomicBoolean closed = new AtomicBoolean();

    private MeanderClient(ClientOptions options, Security security) {
        Usage usage = new Usage();
        usage.onReady = new WarmUp(usage, closed::get);
        async = new AsyncClient(options, new ClientLoops(options.threads(), number -> {
            AtomicReference<ClientLoop> own = new AtomicReference<>();
            NettyRuntime runtime =
                    NettyRuntime.start("meander-client-" + number, security, error -> uncaught(own.get(), error));
            runtimes.add(runtime);
            ClientLoop loop = new ClientLoop(runtime, runtime, runtime::inLoop, options, usage);
            own.set(loop);
            return loop;
        }));
        sliceWrites = Math.max(1, Math.min(SLICE_WRITES, options.maxWrites() / SLICES_IN_FLIGHT));
    }

    /**
     * Takes {@code host:port} addresses, separated by commas. Returns at once; a wrong address fails the first call.
     */
    public static MeanderClient connect(String servers) {
        return connect(ClientOptions.of(servers));
    }

    public static MeanderClient connect(ClientOptions options) {
        return connect(options, Security.none());
    }

    public static MeanderClient connect(ClientOptions options, Security security) {
        return new MeanderClient(options, security);
    }

    /** The same client, with futures. */
    public AsyncClient async() {
        return async;
    }

    public Outcome put(String layer, String id, double lat, double lon, byte[] value) {
        return write(Write.put(layer, id, lat, lon, value));
    }

    public Outcome delete(String layer, String id) {
        return write(Write.delete(layer, id));
    }

    public Outcome write(Write write) {
        return await(() -> async.write(write));
    }

    public Outcome writeOrRead(Write write) {
        return await(() -> async.writeOrRead(write));
    }

    /** Takes any number of writes, and feeds them in as fast as the cluster saves them. */
    public List<Outcome> batch(List<Write> writes) {
        checkThread();
        List<Outcome> outcomes = new ArrayList<>(writes.size());
        ArrayDeque<CompletableFuture<List<Outcome>>> inFlight = new ArrayDeque<>();
        List<Write> slice = new ArrayList<>();
        long bytes = 0;
        for (Write write : writes) {
            slice.add(write);
            bytes += write.spec.bytes();
            if (slice.size() == sliceWrites || bytes >= SLICE_BYTES) {
                inFlight.add(send(slice));
                slice = new ArrayList<>();
                bytes = 0;
                if (inFlight.size() == SLICES_IN_FLIGHT) {
                    outcomes.addAll(inFlight.remove().join());
                }
            }
        }
        inFlight.add(send(slice));
        inFlight.forEach(future -> outcomes.addAll(future.join()));
        return outcomes;
    }

    public Optional<Item> get(String layer, String id) {
        return await(() -> async.get(layer, id));
    }

    public Optional<Item> getWithoutValue(String layer, String id) {
        return await(() -> async.getWithoutValue(layer, id));
    }

    public List<ReadResult<Optional<Item>>> getAll(List<ItemKey> keys) {
        return await(() -> async.getAll(keys));
    }

    public List<ReadResult<Optional<Item>>> getAllWithoutValues(List<ItemKey> keys) {
        return await(() -> async.getAllWithoutValues(keys));
    }

    public List<ReadResult<Answer>> searchAll(List<Search> searches) {
        return await(() -> async.searchAll(searches));
    }

    public Answer search(Search search) {
        return await(() -> async.search(search));
    }

    /** Hands over each page on the calling thread. The answer is whole only if this returns normally. */
    public void stream(Search search, Consumer<Answer> onPage) {
        read(async.stream(search), onPage);
    }

    public long count(Search search) {
        return await(() -> async.count(search));
    }

    public List<GridCell> grid(Search search, int zoom) {
        return await(() -> async.grid(search, zoom));
    }

    public long count(String layer) {
        return await(() -> async.count(layer));
    }

    public boolean anyHasFields(Collection<String> layers) {
        return await(() -> async.anyHasFields(layers));
    }

    public boolean anyIsShape(Collection<String> layers) {
        return await(() -> async.anyIsShape(layers));
    }

    /** See {@link AsyncClient#containing}. */
    public Shapes containing(Search point) {
        return await(() -> async.containing(point));
    }

    public Shapes containingWithGeometry(Search point) {
        return await(() -> async.containingWithGeometry(point));
    }

    public SortedMap<String, Long> layers() {
        return await(async::layers);
    }

    public ItemPage list(String layer, int limit, @Nullable String after) {
        return await(() -> async.list(layer, limit, after));
    }

    public ItemPage listWithoutValues(String layer, int limit, @Nullable String after) {
        return await(() -> async.listWithoutValues(layer, limit, after));
    }

    public long countLasting() {
        return await(async::countLasting);
    }

    /** See {@link AsyncClient#countAll}. */
    public long countAll() {
        return await(async::countAll);
    }

    public long dropLayer(String layer) {
        return await(() -> async.dropLayer(layer));
    }

    /** See {@link AsyncClient#setProtected}. */
    public void setProtected(String layer, boolean protects) {
        await(() -> async.setProtected(layer, protects));
    }

    public boolean isProtected(String layer) {
        return await(() -> async.isProtected(layer));
    }

    /** See {@link AsyncClient#lookUp}. */
    public LookupPage lookUp(Lookup lookup) {
        return await(() -> async.lookUp(lookup));
    }

    /** See {@link AsyncClient#createIndex}. */
    public void createIndex(String layer, String field) {
        await(() -> async.createIndex(layer, field));
    }

    /** See {@link AsyncClient#dropIndex}. */
    public boolean dropIndex(String layer, String field) {
        return await(() -> async.dropIndex(layer, field));
    }

    public List<FieldIndex> indexes(String layer) {
        return await(() -> async.indexes(layer));
    }

    /** Those of all layers. */
    public List<FieldIndex> indexes() {
        return await(() -> async.indexes());
    }

    /** See {@link AsyncClient#beginRestore}. */
    public void beginRestore(long number) {
        await(() -> async.beginRestore(number));
    }

    /** See {@link AsyncClient#beginRestore(long, String)}. */
    public void beginRestore(long number, String layer) {
        await(() -> async.beginRestore(number, layer));
    }

    /** See {@link AsyncClient#closeHomes}. */
    public void closeHomes(long number, String layer) {
        await(() -> async.closeHomes(number, layer));
    }

    /** See {@link AsyncClient#countRestored}. */
    public long countRestored(String layer) {
        return await(() -> async.countRestored(layer));
    }

    /** See {@link AsyncClient#endRestore}. */
    public void endRestore(long number) {
        await(() -> async.endRestore(number));
    }

    /** Hands over each page on the calling thread. The export is whole only if this returns normally. */
    public void export(Collection<String> layers, Consumer<List<Item>> onPage) {
        read(async.export(layers), onPage);
    }

    /**
     * Exports the items of a search's layers and area that meet its conditions, and reads only the ground of that area. Unlike a search it
     * gives shapes whole, and may take any time. An item that the search would find throughout comes exactly once.
     */
    public void export(Search search, Consumer<List<Item>> onPage) {
        if (search.spec.sorted || search.spec.limit > 0) {
            throw new MeanderException(ErrorCode.INVALID, "an export has no order and no limit");
        }
        read(
                async.exportAround(search),
                page -> onPage.accept(page.stream().filter(search::finds).toList()));
    }

    public void export(Collection<String> layers, int slice, int slices, Consumer<List<Item>> onPage) {
        read(async.export(layers, slice, slices), onPage);
    }

    public ChangePage changes(Feed feed) {
        return await(() -> async.changes(feed));
    }

    /** Hands over each page on the calling thread, until {@code onPage} returns false. A quiet watch has a page every few seconds. */
    public void watch(Watch watch, Predicate<WatchPage> onPage) {
        try (Pages<WatchPage> pages = async.watch(watch)) {
            for (boolean more = true; more; ) {
                more = onPage.test(await(pages::next).orElseThrow());
            }
        }
    }

    public <T> T readMap(Function<ClusterMap, T> reader) {
        await(async::ready);
        return await(() -> async.readMap(reader));
    }

    public ClusterStatus status() {
        return await(async::status);
    }

    public DrainReply drain(String server) {
        return await(() -> async.drain(server));
    }

    /** Follows the drain that gave {@code last}. Fails with {@code CONFLICT} once that has been cancelled. */
    public DrainReply drain(String server, DrainReply last) {
        return await(() -> async.drain(server, last));
    }

    public DrainReply cancelDrain(String server) {
        return await(() -> async.cancelDrain(server));
    }

    public boolean layOut(List<Write> sample, long items, long bytes) {
        return await(() -> async.layOut(sample, items, bytes));
    }

    public boolean isLaidOut() {
        return await(async::isLaidOut);
    }

    public ControlReply control(ControlRequest request) {
        return await(() -> async.control(request));
    }

    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        async.close();
        runtimes.forEach(runtime -> runtime.execute(runtime::close));
        if (!isOwnThread()) {
            runtimes.forEach(NettyRuntime::close);
        }
    }

    /**
     * A slice that is refused whole still gives an outcome for each write, since earlier slices may have been saved.
     */
    private CompletableFuture<List<Outcome>> send(List<Write> slice) {
        return async.batch(slice)
                .exceptionally(
                        error -> Collections.nCopies(slice.size(), new Outcome(0, false, (MeanderException) error)));
    }

    private <T> void read(Pages<T> pages, Consumer<T> onPage) {
        try (pages) {
            for (Optional<T> page = await(pages::next); page.isPresent(); page = await(pages::next)) {
                onPage.accept(page.get());
            }
        }
    }

    /** Not interruptible: every call ends by its timeout, and a write's outcome should not be lost. */
    private <T> T await(Supplier<CompletableFuture<T>> call) {
        checkThread();
        try {
            return call.get().join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof MeanderException error) {
                throw error.copy(error.item());
            }
            throw e;
        }
    }

    private boolean isOwnThread() {
        return runtimes.stream().anyMatch(NettyRuntime::inLoop);
    }

    private void checkThread() {
        if (isOwnThread()) {
            throw new IllegalStateException(
                    "a blocking call on the client's own thread would never return; use async()");
        }
    }

    /** Also what is thrown below the client's own code, as while a frame is read. */
    private static void uncaught(@Nullable ClientLoop loop, Throwable error) {
        if (loop != null) {
            loop.broke(error);
        }
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    }
}
