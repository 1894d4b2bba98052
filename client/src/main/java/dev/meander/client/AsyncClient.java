package dev.meander.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import dev.meander.client.internal.BulkLoad;
import dev.meander.client.internal.ClientLoop;
import dev.meander.client.internal.ClientLoops;
import dev.meander.client.internal.DropNames;
import dev.meander.client.internal.ImportEnd;
import dev.meander.client.internal.LayerDrop;
import dev.meander.client.internal.PolicyCall;
import dev.meander.client.internal.SplitBatch;
import dev.meander.client.internal.call.AwaitMap;
import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.call.ControlCall;
import dev.meander.client.internal.call.PageQueue;
import dev.meander.client.internal.call.PingAny;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.feed.GridCount;
import dev.meander.client.internal.read.Export;
import dev.meander.client.internal.read.ExportTime;
import dev.meander.client.internal.read.FieldLookup;
import dev.meander.client.internal.read.Get;
import dev.meander.client.internal.read.HomeTour;
import dev.meander.client.internal.read.IndexCall;
import dev.meander.client.internal.read.LayerCount;
import dev.meander.client.internal.read.ListCursor;
import dev.meander.client.internal.read.Listing;
import dev.meander.client.internal.read.LookupCursor;
import dev.meander.client.internal.read.MultiGet;
import dev.meander.client.internal.read.RestoreStart;
import dev.meander.client.internal.read.SearchSpec;
import dev.meander.client.internal.read.Searches;
import dev.meander.client.internal.read.ShapeSearch;
import dev.meander.client.internal.read.TotalCount;
import dev.meander.client.internal.write.Layout;
import dev.meander.client.internal.write.SingleWrite;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Tile;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Concurrently;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.Origin;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.RequestLimits;
import dev.meander.protocol.StageTimes;
import dev.meander.wire.BeginRestore;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainReply;
import dev.meander.wire.DrainRequest;
import dev.meander.wire.Drop;
import dev.meander.wire.LayoutRequest;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.NamedReader;
import dev.meander.wire.StatusRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client. No method blocks, or throws but for a null: futures fail with a {@link MeanderException}. They complete on
 * one of the client's threads, so what depends on them must not block either. Writes of one item apply in the order of the calls.
 */
public final class AsyncClient implements AutoCloseable {
    private final ClientOptions options;
    private final ClientLoops loops;
    private final @Nullable RequestSource source;
    private final Origin origin;

    AsyncClient(ClientOptions options, ClientLoops loops) {
        this(options, loops, null, Origin.NONE);
    }

    private AsyncClient(ClientOptions options, ClientLoops loops, @Nullable RequestSource source, Origin origin) {
        this.source = source;
        this.origin = origin;
        this.options = options;
        this.loops = loops;
    }

    /** A client whose methods may be called only on this loop, and run at once. */
    public static AsyncClient on(Loop loop, Network network, ClientOptions options) {
        return on(loop, network, options, () -> true);
    }

    /** A client for any thread; {@code onLoop} says whether the caller is on the loop, which saves a hop. */
    public static AsyncClient on(Loop loop, Network network, ClientOptions options, BooleanSupplier onLoop) {
        return on(loop, network, options, onLoop, new Usage());
    }

    /**
     * Another client, on a loop of its own. The limits of the options hold for the two together. The order of writes holds only within
     * each.
     */
    public AsyncClient sibling(Loop loop, Network network) {
        return on(loop, network, options, loop::inLoop, loops.first().usage);
    }

    /**
     * For a gateway: this client, with all writes of one item made by the same one of these siblings, on whose thread they end. If each
     * had its own line for an item, they would overtake each other.
     */
    public AsyncClient sharingWritesWith(List<AsyncClient> siblings) {
        List<ClientLoop> writers =
                siblings.stream().map(each -> each.loops.first()).toList();
        return new AsyncClient(options, new ClientLoops(loops.first(), writers), source, origin);
    }

    /** For a gateway: this client, with its writes and drops made for that request. One that is overtaken fails as {@code UNAVAILABLE}. */
    public AsyncClient onBehalfOf(RequestSource request) {
        return new AsyncClient(options, loops, request, origin);
    }

    /** For a gateway: this client, with its reads counted against the share and the limits of that grant. */
    public AsyncClient forGrant(String name) {
        return new AsyncClient(options, loops, source, new Origin(name, origin.requestId()));
    }

    /**
     * This client, with an id that the servers log with its slow calls and its drops. It is cheap enough to make for each call, and
     * closing it closes this one.
     *
     * @throws IllegalArgumentException unless the id has 1 to 128 characters of ASCII, and no space or control character
     */
    public AsyncClient forRequest(String id) {
        if (!Origin.isRequestId(id)) {
            throw new IllegalArgumentException(
                    "a request id has 1 to " + Origin.MAX_ID_CHARS + " visible characters of ASCII");
        }
        return new AsyncClient(options, loops, source, new Origin(origin.grant(), id));
    }

    /** How long the stages of its calls have taken, its siblings' included. The histograms go on counting. */
    public StageTimes<ClientStage> stageTimes() {
        return loops.first().usage.stages;
    }

    private static AsyncClient on(
            Loop loop, Network network, ClientOptions options, BooleanSupplier onLoop, Usage usage) {
        ClientOptions one = options.withThreads(1);
        return new AsyncClient(one, new ClientLoops(1, number -> new ClientLoop(loop, network, onLoop, one, usage)));
    }

    /** Inserts an item, or replaces all of it. The value is copied, which a {@link #write} of {@link Write#put} spares. */
    public CompletableFuture<Outcome> put(String layer, String id, double lat, double lon, byte[] value) {
        return checked(() -> write(Write.put(layer, id, lat, lon, value.clone())));
    }

    /** The outcome says whether the item existed. */
    public CompletableFuture<Outcome> delete(String layer, String id) {
        return checked(() -> write(Write.delete(layer, id)));
    }

    /** Fails unless the write was saved. */
    public CompletableFuture<Outcome> write(Write write) {
        CompletableFuture<Outcome> future = new CompletableFuture<>();
        loops.writer(loops.writerOf(write.spec.name))
                .submit(
                        List.of(write.spec),
                        new SingleWrite(future, source, origin.requestId()),
                        future::completeExceptionally);
        return future;
    }

    /** As {@link #write}, but after a conflict it reads the item, for {@link MeanderException#item}. That may have changed meanwhile. */
    public CompletableFuture<Outcome> writeOrRead(Write write) {
        long deadline = loops.first().nanos() + options.timeout().toNanos();
        return write(write)
                .exceptionallyCompose(thrown -> thrown instanceof MeanderException error
                                && error.code() == ErrorCode.CONFLICT
                        ? this.<Optional<Item>>call(
                                        deadline, (scope, done) -> new Get(scope, write.spec.name, true, done).resume())
                                .exceptionally(unread -> Optional.empty())
                                .thenCompose(item -> CompletableFuture.failedFuture(error.copy(item)))
                        : CompletableFuture.failedFuture(thrown));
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
        return SplitBatch.submit(specs(writes), loops, source, origin.requestId());
    }

    /**
     * As {@link #batch}, and several times as fast for thousands of plain puts of new items. The writes of one item keep their
     * order within the call, but not with those of other calls in progress. If it fails as a whole with {@code OUTCOME_UNKNOWN}, any of them may happen.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is composed.
    public CompletableFuture<List<Outcome>> load(List<Write> writes) {
        if (writes.size() > options.maxWrites()) {
            return batch(writes);
        }
        BulkLoad load = new BulkLoad(specs(writes));
        return this.<BulkLoad>call((scope, done) -> load.insert(scope, () -> done.accept(load)))
                .handle((inserted, failure) -> failure == null ? load.writeRest(loops) : load.failRest(failure))
                .thenCompose(outcomes -> outcomes);
    }

    public CompletableFuture<Optional<Item>> get(String layer, String id) {
        return get(layer, id, true);
    }

    /** Its value is empty, and is not fetched. */
    public CompletableFuture<Optional<Item>> getWithoutValue(String layer, String id) {
        return get(layer, id, false);
    }

    private CompletableFuture<Optional<Item>> get(String layer, String id, boolean withValue) {
        return checked(() -> {
            ItemName name = Checks.name(layer, id);
            return call((scope, done) -> new Get(scope, name, withValue, done).resume());
        });
    }

    /**
     * The result of a {@link #get} for each, in order, with far fewer messages. They are not read at one instant. Fails as a whole
     * with more than 10,000 keys, or more than {@code maxAnswerBytes} of items.
     */
    public CompletableFuture<List<ReadResult<Optional<Item>>>> getAll(List<ItemKey> keys) {
        return getAll(keys, true, item -> item);
    }

    public CompletableFuture<List<ReadResult<Optional<Item>>>> getAllWithoutValues(List<ItemKey> keys) {
        return getAll(keys, false, item -> item);
    }

    /** For a gateway: as each item comes, only what {@code kept} gives of it is held. That runs on the client's thread. */
    public CompletableFuture<List<ReadResult<Optional<Item>>>> getAll(
            List<ItemKey> keys, boolean withValues, UnaryOperator<Item> kept) {
        if (keys.size() > RequestLimits.MAX_READS) {
            return CompletableFuture.failedFuture(new MeanderException(
                    ErrorCode.TOO_LARGE, "a call can get at most " + RequestLimits.MAX_READS + " items"));
        }
        List<ItemName> names = keys.stream().map(key -> key.name).toList();
        return call((scope, done) -> new MultiGet(scope, names, withValues, kept, done).start());
    }

    /** The result of each search, in order. Only a few run at once, so any number may be given. */
    public CompletableFuture<List<ReadResult<Answer>>> searchAll(List<Search> searches) {
        return Concurrently.map(searches, search -> search(search).handle(ReadResult::of));
    }

    /** The whole answer. */
    public CompletableFuture<Answer> search(Search search) {
        return checked(() -> {
            SearchSpec spec = search.specWithCursor();
            return call((scope, done) -> Searches.whole(scope, spec, found -> done.accept(new Answer(found))));
        });
    }

    /** A sorted search comes as one page. The last page's {@link Answer#explain} covers the whole search. */
    public Pages<Answer> stream(Search search) {
        try {
            SearchSpec spec = search.specWithCursor();
            return pages((scope, pages) -> Searches.stream(scope, spec, pages, Answer::new));
        } catch (MeanderException e) {
            return pages((scope, pages) -> scope.fail(e));
        }
    }

    /**
     * The shapes that contain a {@link Search#point}, edges included, of its layers and meeting its conditions. It asks only the range
     * of that point. A shape that is being changed counts with its old outline or its new one.
     */
    public CompletableFuture<Shapes> containing(Search point) {
        return containing(point, false);
    }

    /** Likewise, with each one's {@link Item#geometry}. That takes a get of each. */
    public CompletableFuture<Shapes> containingWithGeometry(Search point) {
        return containing(point, true);
    }

    private CompletableFuture<Shapes> containing(Search point, boolean withGeometry) {
        return checked(() -> {
            SearchSpec spec = point.spec;
            if (!(spec.area instanceof Circle circle)
                    || circle.radiusMeters() != 0
                    || spec.limit > 0
                    || spec.isRanked()) {
                throw new MeanderException(
                        ErrorCode.INVALID, "a lookup of shapes takes a point, without a radius, a limit or an order");
            }
            return call((scope, done) -> new ShapeSearch(scope, spec, withGeometry, done).start());
        });
    }

    public CompletableFuture<Long> count(Search search) {
        return checked(() -> {
            SearchSpec spec = search.specWithCursor();
            return call((scope, done) -> Searches.count(scope, spec, done::accept));
        });
    }

    /**
     * How many items of the search are in each web-map tile of this zoom, from 0 to 30. Tiles without any are left out. An item that
     * matches throughout counts exactly once, however it moves. The search must have no limit.
     */
    public CompletableFuture<List<GridCell>> grid(Search search, int zoom) {
        return checked(() -> {
            SearchSpec spec = search.specWithCursor();
            if (spec.limit > 0 || spec.criteria.after() != null || spec.isRanked()) {
                throw new MeanderException(
                        ErrorCode.INVALID, "a grid takes no limit and no cursor, and no order or route");
            }
            int valid = Checks.valid(() -> Tile.checkZoom(zoom));
            return call((scope, done) -> new GridCount(scope, spec, valid, done).start());
        });
    }

    /** How many items a layer has. It asks each home for a number, and reads no items. */
    public CompletableFuture<Long> count(String layer) {
        return checked(() -> {
            Checks.layer(layer);
            return call((scope, done) ->
                    new LayerCount(scope, layer, counts -> done.accept(counts.getOrDefault(layer, 0L))).start());
        });
    }

    /** Whether any item of these layers (none means all) has fields or expires. If none does, the servers read all the ground. */
    public CompletableFuture<Boolean> anyHasFields(Collection<String> layers) {
        CompletableFuture<Boolean> found = new CompletableFuture<>();
        seek(export(layers, 0, 1, Export.Sieve.rare(Filter.ANY_ATTRIBUTE)), Item::hasFieldsOrExpires, found);
        return found;
    }

    /** Whether any item of these layers (none means all) has a geometry. */
    public CompletableFuture<Boolean> anyIsShape(Collection<String> layers) {
        CompletableFuture<Boolean> found = new CompletableFuture<>();
        seek(export(layers, 0, 1, Export.Sieve.rare(Filter.ANY_OUTLINE)), item -> item.geometry() != null, found);
        return found;
    }

    private static void seek(Pages<List<Item>> pages, Predicate<Item> wanted, CompletableFuture<Boolean> found) {
        CompletableFuture<?> unused = pages.next().whenComplete((page, error) -> {
            if (error != null) {
                found.completeExceptionally(error);
            } else if (page.isEmpty() || page.get().stream().anyMatch(wanted)) {
                pages.close();
                found.complete(page.isPresent());
            } else {
                seek(pages, wanted, found);
            }
        });
    }

    /** Each layer that has items, and how many, as {@link #count(String)} gives it. */
    public CompletableFuture<SortedMap<String, Long>> layers() {
        return call((scope, done) -> new LayerCount(scope, null, done).start());
    }

    /** How many items of all layers have no time to live. */
    public CompletableFuture<Long> countLasting() {
        return call((scope, done) -> new TotalCount(scope, LocateReply::getLasting, done::accept).start());
    }

    /** For {@code meander restore} only: how many items all layers have, also while it has closed the cluster. */
    public CompletableFuture<Long> countAll() {
        return call((scope, done) -> new TotalCount(scope, LocateReply::getItems, done::accept).start());
    }

    /** For {@code meander restore} only: how many items a layer has, also while its restore has closed it. */
    public CompletableFuture<Long> countRestored(String layer) {
        return checked(() -> {
            Checks.layer(layer);
            return call(
                    (scope, done) -> new TotalCount(scope, LocateReply::getCount, done::accept).start(layer, false));
        });
    }

    /** Likewise, of those that have no time to live. Before cluster version 6 it counts them all. */
    public CompletableFuture<Long> countRestoredLasting(String layer) {
        return clusterVersion()
                .thenCompose(version -> call((scope, done) -> new TotalCount(scope, LocateReply::getCount, done::accept)
                        .start(layer, version >= Protocol.SINCE_0_8)));
    }

    /**
     * Deletes every item of a layer, and gives how many there were. Writes of the layer wait meanwhile. It has no time limit while it gets on. After {@code OUTCOME_UNKNOWN} the servers may go on with it; call it until it succeeds before you fill the layer again.
     */
    public CompletableFuture<Long> dropLayer(String layer) {
        return checked(() -> {
            Checks.layer(layer);
            return call((scope, done) -> new LayerDrop(
                            scope.onBehalfOf(source), loops, Drop.newBuilder().setLayer(layer), done::accept)
                    .start());
        });
    }

    /** For a gateway: a name under which all calls of {@link #dropLayer(String, String)}, by any client, drop the layer once. */
    public CompletableFuture<String> nameDrop(String layer) {
        return checked(() -> {
            Checks.layer(layer);
            Drop.Builder drop = Drop.newBuilder().setLayer(layer);
            return call((scope, done) -> new LayerDrop(scope.onBehalfOf(source), loops, drop, count -> {}).name(done));
        });
    }

    /** For a gateway: the drop of that name. Any drop of the layer that has been named later does its work. */
    public CompletableFuture<Long> dropLayer(String layer, String name) {
        return checked(() -> {
            Checks.layer(layer);
            Drop.Builder drop = DropNames.parse(layer, name);
            return call((scope, done) -> new LayerDrop(scope.onBehalfOf(source), loops, drop, done::accept).resume());
        });
    }

    /** While a layer is protected, each drop of it fails with {@code CONFLICT}. One that has already begun goes on. */
    public CompletableFuture<Boolean> setProtected(String layer, boolean protects) {
        return setProtectedAs(0, layer, protects);
    }

    /** For Meander's own modules: likewise, but it fails with {@code CONFLICT} unless the restore or mirror of this number is open. */
    public CompletableFuture<Boolean> setProtectedAs(long restore, String layer, boolean protects) {
        return checked(() -> {
            Checks.layer(layer);
            return call((scope, done) -> sinceVersion6(
                    scope,
                    restore,
                    number -> new PolicyCall(scope.onBehalfOf(source), layer, done).set(protects, number)));
        });
    }

    public CompletableFuture<Boolean> isProtected(String layer) {
        return checked(() -> {
            Checks.layer(layer);
            return call((scope, done) -> new PolicyCall(scope, layer, done).read());
        });
    }

    /** For {@code meander restore} only: has the cluster refuse all other reads and writes until {@link #endRestore}. */
    public CompletableFuture<Long> beginRestore(long number) {
        return beginRestore(number, "");
    }

    /** Likewise, but only those of this layer, unless that is empty. */
    public CompletableFuture<Long> beginRestore(long number, String layer) {
        BeginRestore.Builder step = BeginRestore.newBuilder().setNumber(number).setLayer(layer);
        return clusterVersion()
                .thenCompose(version -> fence(step.setLoads(version >= Protocol.SINCE_0_8), Span.HOMES))
                .thenCompose(homes -> fence(step, Span.GROUND));
    }

    /** For Meander's own modules: the first half of that, for a restore that may yet give way. It waits for the drops that have begun. */
    public CompletableFuture<Long> closeHomes(long number, String layer) {
        return fence(BeginRestore.newBuilder().setNumber(number).setLayer(layer), Span.HOMES);
    }

    /** For {@code meander promote} only: from now on every range refuses the mirror of this number, and takes everybody else's writes. */
    public CompletableFuture<Long> endMirror(long number) {
        BeginRestore.Builder step = BeginRestore.newBuilder().setNumber(number).setEnds(true);
        return fence(step, new Span(Span.GROUND.start(), Span.HOMES.end()));
    }

    /** For {@code meander mirror} only: a drop by the mirror of this number, which had this cut in its source. It deletes nothing once another has taken over. */
    public CompletableFuture<Long> dropAsMirror(String layer, long number, long cut) {
        Drop.Builder drop = Drop.newBuilder().setLayer(layer).setRestore(number);
        return call((scope, done) -> sinceVersion6(
                scope, cut, kept -> new LayerDrop(scope, loops, drop.setKeptVersion(kept), done::accept).start()));
    }

    /** For Meander's own modules. */
    public CompletableFuture<HomeSurvey> survey() {
        return call((scope, done) -> {
            LocateRequest question = LocateRequest.newBuilder()
                    .setCountItems(true)
                    .setSurvey(true)
                    .build();
            List<LocateReply> homes = new ArrayList<>();
            LongSupplier now = () -> scope.cluster.loop.nanos() / 1_000_000;
            LongSummaryStatistics leads = new LongSummaryStatistics();
            BiConsumer<Key, LocateReply> onReply = (start, reply) -> {
                homes.add(reply);
                leads.accept(ExportTime.of(scope, reply).getAsLong() - now.getAsLong());
            };
            new HomeTour(
                            scope,
                            question,
                            onReply,
                            () -> done.accept(HomeSurvey.of(homes, now.getAsLong() + leads.getMin())))
                    .start();
        });
    }

    /** For Meander's own modules: as this client has last heard it. */
    public CompletableFuture<Integer> clusterVersion() {
        return call(
                (scope, done) -> AwaitMap.forVersion(scope, () -> done.accept(scope.cluster.feed.clusterVersion())));
    }

    /** For Meander's own modules: the highest epoch in this client's map, once that is whole. */
    public CompletableFuture<Long> lastRecovery() {
        return call((scope, done) -> new AwaitMap(scope, () -> done.accept(scope.cluster.map.lastRecovery())).resume());
    }

    private CompletableFuture<Long> fence(BeginRestore.Builder step, Span keys) {
        return call((scope, done) ->
                new RestoreStart(scope, step.build(), keys, () -> done.accept(step.getNumber())).start());
    }

    /** Gives the value of a field that only cluster version {@link Protocol#SINCE_0_8} knows, or else 0. */
    private static void sinceVersion6(Scope scope, long value, LongConsumer then) {
        AwaitMap.forVersion(
                scope, () -> then.accept(scope.cluster.feed.clusterVersion() >= Protocol.SINCE_0_8 ? value : 0));
    }

    /** For {@code meander restore} only: drops its layer, unless the {@linkplain Write#restoring restore of this number} has ended and the layer may be a later one's. */
    public CompletableFuture<Long> endRestore(long number) {
        Drop.Builder drop = Drop.newBuilder().setLayer(LayerNames.RESTORE).setRestore(number);
        return call((scope, done) -> new LayerDrop(scope, loops, drop, done::accept).start());
    }

    /**
     * A page of a layer, of up to {@code limit} items, which is at most 10,000. An item that exists throughout comes exactly once over all
     * pages, however it moves. Any page may be short or empty; only the last has no {@code next}.
     *
     * @param after the {@code next} of the page before, or null for the first
     */
    public CompletableFuture<ItemPage> list(String layer, int limit, @Nullable String after) {
        return list(layer, limit, after, true);
    }

    public CompletableFuture<ItemPage> listWithoutValues(String layer, int limit, @Nullable String after) {
        return list(layer, limit, after, false);
    }

    private CompletableFuture<ItemPage> list(String layer, int limit, @Nullable String after, boolean withValues) {
        return checked(() -> {
            Checks.layer(layer);
            Checks.pageLimit(limit);
            ListCursor start = ListCursor.parse(layer, after);
            return call((scope, done) -> new Listing(scope, layer, limit, withValues, start, done).start());
        });
    }

    /**
     * A page of the items that have a value in an indexed field. One that matches throughout comes exactly once over all pages. Any page
     * may be short or empty; only the last has no {@code next}. Fails with {@code INVALID} if no index serves it.
     */
    public CompletableFuture<LookupPage> lookUp(Lookup lookup) {
        return checked(() -> {
            LookupCursor cursor = LookupCursor.parse(lookup.spec.after());
            return call((scope, done) -> new FieldLookup(scope, lookup.spec, cursor, done).start());
        });
    }

    /**
     * Builds an index of a layer by a field, unless there is one, and completes when it is ready. Writes go on meanwhile. It has no time
     * limit while the build gets on, and the servers finish that whatever becomes of this call.
     */
    public CompletableFuture<Void> createIndex(String layer, String field) {
        return changeIndexAs(0, layer, field, false).thenAccept(existed -> {});
    }

    /** Removes the index with its entries, and gives whether there was one. */
    public CompletableFuture<Boolean> dropIndex(String layer, String field) {
        return changeIndexAs(0, layer, field, true);
    }

    /** For Meander's own modules: either of those, as {@link #setProtectedAs}. */
    public CompletableFuture<Boolean> changeIndexAs(long restore, String layer, String field, boolean removes) {
        return checked(() -> {
            Checks.layer(layer);
            Checks.field(field);
            return call((scope, done) -> sinceVersion6(
                    scope,
                    restore,
                    number -> new IndexCall(scope.onBehalfOf(source), layer, field, removes, number, done).start()));
        });
    }

    /** By field. */
    public CompletableFuture<List<FieldIndex>> indexes(String layer) {
        return checked(() -> {
            Checks.layer(layer);
            return call((scope, done) -> IndexCall.list(scope, layer, done));
        });
    }

    /** Those of all layers, by layer and field. */
    public CompletableFuture<List<FieldIndex>> indexes() {
        return call((scope, done) -> IndexCall.list(scope, "", done));
    }

    /** Every item of these layers (none means all). An item that exists throughout comes exactly once. */
    public Pages<List<Item>> export(Collection<String> layers) {
        return export(layers, 0, 1);
    }

    /**
     * One of so many slices of an export, from 0. An item's slice follows from its layer and id alone, so slices may be
     * read at different times and by different clients.
     */
    public Pages<List<Item>> export(Collection<String> layers, int slice, int slices) {
        return export(layers, slice, slices, Export.Sieve.NONE);
    }

    /** The items that the search finds, and some others. */
    Pages<List<Item>> exportAround(Search search) {
        SearchSpec spec = search.spec;
        return export(spec.criteria.layers(), 0, 1, new Export.Sieve(spec.area::meets, spec.criteria.where(), false));
    }

    /**
     * Lets exports keep the names that do not fit in {@code maxAnswerBytes} in temporary files, which spares the servers
     * further passes. The files take up to half of the folder's free space, and the client's thread waits for them, so
     * this is for clients that only export. See journal/export.md.
     */
    public void setScratchFolder(Path folder) {
        loops.first().usage.scratchFolder = folder;
    }

    private Pages<List<Item>> export(Collection<String> layers, int slice, int slices, Export.Sieve sieve) {
        Set<String> wanted = ImmutableSet.copyOf(layers);
        return pages((scope, pages) -> {
            Span homes;
            try {
                homes = Export.slice(slice, slices);
                wanted.forEach(Checks::layer);
            } catch (MeanderException e) {
                scope.fail(e);
                return;
            }
            new Export(scope, wanted, homes, sieve, pages).start();
        });
    }

    /** The feed's next page. If it fails with anything but {@code CURSOR_EXPIRED} or {@code INVALID}, the same call can be made again. */
    public CompletableFuture<ChangePage> changes(Feed feed) {
        return checked(() -> call(feed.poll()));
    }

    /** For {@code meander archive}: as {@link #changes}, with the changes as they are stored. */
    public CompletableFuture<RecordPage> records(Feed feed) {
        return checked(() -> call(feed.pollRecords(false)));
    }

    /** For {@code meander mirror} only, from cluster version 6: likewise, of a standby whose first copy may not be whole. */
    public CompletableFuture<RecordPage> recordsAsMirror(Feed feed) {
        return checked(() -> call(feed.pollRecords(true)));
    }

    /**
     * For {@code meander archive}: has the servers keep all records after this {@linkplain RecordPage#time time}, for the reader of
     * this name, within {@code history.held-mb}. They forget a reader that has not called for a week.
     *
     * @param completeUntilMillis for the status: the wall time up to which it has a whole copy, or 0
     */
    public CompletableFuture<Void> holdRecords(String reader, long after, long completeUntilMillis) {
        NamedReader.Builder hold =
                NamedReader.newBuilder().setName(reader).setTime(after).setCompleteUntilMs(completeUntilMillis);
        return this.<NamedReader.Builder>call((scope, done) -> done.accept(
                        scope.cluster.feed.clusterVersion() < Protocol.SINCE_0_8
                                ? hold
                                : hold.setLagMs(scope.cluster.loop.wallMicros() / 1000 - completeUntilMillis)))
                .thenCompose(this::tell);
    }

    /** Ends {@link #holdRecords}. */
    public CompletableFuture<Void> removeReader(String reader) {
        return tell(NamedReader.newBuilder().setName(reader).setRemove(true));
    }

    private CompletableFuture<Void> tell(NamedReader.Builder reader) {
        return control(ControlRequest.newBuilder().setReader(reader).build()).thenAccept(reply -> {});
    }

    /**
     * Goes on until it is closed or fails. After anything but {@code CURSOR_EXPIRED}, {@code TOO_LARGE} or {@code INVALID}, it can be
     * resumed from its last cursor. The watches of a client share its first thread, and their reading of the ground.
     */
    public Pages<WatchPage> watch(Watch watch) {
        requireNonNull(watch);
        ClientLoop first = loops.first();
        return pages(first, (scope, pages) -> first.watches().start(scope, watch.spec, watch.cursor, pages));
    }

    /**
     * Completes once the client has a map of the whole cluster. Calls need not wait for it. Among more than 12 servers, a {@link
     * MeanderClient} then opens its links and has its code compiled, in the background and until its load comes.
     */
    public CompletableFuture<Void> ready() {
        CompletableFuture<Void> future = new CompletableFuture<>();
        ClientLoop first = loops.first();
        first.open(
                future::completeExceptionally,
                scope -> new AwaitMap(scope, () -> {
                            scope.end(() -> future.complete(null));
                            first.usage.onReady.accept(scope.cluster);
                        })
                        .resume());
        return future;
    }

    /** Completes once any server has answered. Unlike {@link #status}, it never waits for the control range. */
    public CompletableFuture<Void> ping() {
        return this.<Boolean>call((scope, done) -> new PingAny(scope, () -> done.accept(true)).resume())
                .thenAccept(answered -> {});
    }

    /** Runs the reader on the loop, with the client's cached map, which it must not change or keep. */
    public <T> CompletableFuture<T> readMap(Function<ClusterMap, T> reader) {
        CompletableFuture<T> future = new CompletableFuture<>();
        ClientLoop first = loops.first();
        first.visit(future::completeExceptionally, () -> {
            try {
                future.complete(reader.apply(first.cluster().map));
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

    /** Follows the drain that gave {@code last}. Fails with {@code CONFLICT} once that has been cancelled. */
    public CompletableFuture<DrainReply> drain(String server, DrainReply last) {
        return drain(DrainRequest.newBuilder().setName(server).setRevision(last.getRevision()));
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
        return checked(() -> layOut(Layout.request(specs(sample), items, bytes)));
    }

    public CompletableFuture<Boolean> isLaidOut() {
        return layOut(LayoutRequest.getDefaultInstance());
    }

    /** After a bulk import: has the servers load it into memory, and gives how many replicas they have left to do. Repeat it until none. */
    public CompletableFuture<Integer> endImport() {
        return call((scope, done) -> new ImportEnd(done::accept).start(scope));
    }

    /** For a gateway: brings its copy of the grants up to date. */
    public CompletableFuture<AccessGrants> renew(AccessGrants grants) {
        return call((scope, done) -> {
            ControlRequest renewal = grants.renewal();
            new ControlCall(scope, renewal, reply -> {
                        grants.learn(renewal, reply.getAccess());
                        done.accept(grants);
                    })
                    .resume();
        });
    }

    /** For a gateway that the control range does not answer: asks all servers for a newer copy, and waits for none. */
    public CompletableFuture<AccessGrants> compare(AccessGrants grants) {
        return call((scope, done) -> AwaitMap.forVersion(scope, () -> {
            var cluster = scope.cluster;
            grants.compareWith(
                    cluster.map.servers(), cluster.calls, cluster.map.failover().callNanos());
            done.accept(grants);
        }));
    }

    /** Sends any control request, through any server. */
    public CompletableFuture<ControlReply> control(ControlRequest request) {
        return control(requireNonNull(request), reply -> reply);
    }

    /** Fails every call in progress; a write that has been sent gets {@code OUTCOME_UNKNOWN}. */
    @Override
    public void close() {
        loops.close();
    }

    private static List<WriteSpec> specs(List<Write> writes) {
        return Lists.transform(writes, write -> write.spec);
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

    private <T> CompletableFuture<T> call(BiConsumer<Scope, Consumer<T>> start) {
        return call(Long.MAX_VALUE, start);
    }

    private <T> CompletableFuture<T> call(long latestNanos, BiConsumer<Scope, Consumer<T>> start) {
        CompletableFuture<T> future = new CompletableFuture<>();
        loops.forRead()
                .open(
                        latestNanos,
                        future::completeExceptionally,
                        scope -> start.accept(scope.from(origin), result -> scope.end(() -> future.complete(result))));
        return future;
    }

    private <T> Pages<T> pages(BiConsumer<Scope, PageQueue<T>> start) {
        return pages(loops.forRead(), start);
    }

    private <T> Pages<T> pages(ClientLoop own, BiConsumer<Scope, PageQueue<T>> start) {
        PageQueue<T> pages = new PageQueue<>(own::enter);
        own.open(pages::fail, scope -> {
            pages.fillFrom(scope.from(origin));
            start.accept(scope, pages);
        });
        return pages;
    }

    private static <T> CompletableFuture<T> checked(Supplier<CompletableFuture<T>> call) {
        try {
            return call.get();
        } catch (MeanderException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
