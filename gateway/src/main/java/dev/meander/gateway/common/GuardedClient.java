package dev.meander.gateway.common;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.meander.client.Answer;
import dev.meander.client.AsyncClient;
import dev.meander.client.ChangePage;
import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.FieldIndex;
import dev.meander.client.GridCell;
import dev.meander.client.Item;
import dev.meander.client.ItemKey;
import dev.meander.client.ItemPage;
import dev.meander.client.Lookup;
import dev.meander.client.LookupPage;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Pages;
import dev.meander.client.ReadResult;
import dev.meander.client.RequestSource;
import dev.meander.client.Search;
import dev.meander.client.Shapes;
import dev.meander.client.Watch;
import dev.meander.client.WatchPage;
import dev.meander.client.Write;
import dev.meander.net.RemoteAddress;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Link.Access;
import dev.meander.protocol.LogText;
import dev.meander.protocol.Principal;
import dev.meander.wire.AccessGrant.Right;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.StatusRequest;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls of {@link AsyncClient}, within the rights that one caller has at the time of each. Servers see only the gateway,
 * whose requests and watches serve many callers at once, so this is where a gateway enforces grants.
 */
public final class GuardedClient {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedClient.class);

    private final AsyncClient client;
    private final AsyncClient watcher;
    private final Supplier<Principal> bearer;

    /** Counts so many writes against the caller's limit, or refuses them. */
    private final IntFunction<@Nullable MeanderException> writeLimit;

    private final Channel channel;
    private final String requestId;

    GuardedClient(
            AsyncClient client,
            AsyncClient watcher,
            Supplier<Principal> bearer,
            IntFunction<@Nullable MeanderException> writeLimit,
            Channel channel,
            String requestId) {
        this.requestId = requestId;
        this.writeLimit = writeLimit;
        this.client = client;
        this.watcher = watcher;
        this.bearer = bearer;
        this.channel = channel;
    }

    /** For every call that changes something. */
    public GuardedClient onBehalfOf(RequestSource request) {
        return new GuardedClient(client.onBehalfOf(request), watcher, bearer, writeLimit, channel, requestId);
    }

    /** For a command of so many writes. The caller's limit admits or refuses them all with the first. */
    public GuardedClient forWrites(int count) {
        Supplier<Optional<MeanderException>> refusal =
                Suppliers.memoize(() -> Optional.ofNullable(writeLimit.apply(count)));
        return new GuardedClient(client, watcher, bearer, _ -> refusal.get().orElse(null), channel, requestId);
    }

    public Principal caller() {
        return bearer.get();
    }

    /** The name under which its work takes turns with others'. */
    public String grant() {
        return caller().name();
    }

    public CompletableFuture<Outcome> write(Write write) {
        return unless(whyNot(write), () -> withinLimit(1, () -> client.write(write)));
    }

    /** A conflict has the item only for a caller that may read it. */
    public CompletableFuture<Outcome> writeOrRead(Write write) {
        return caller().may(Right.READ, write.layer())
                ? unless(whyNot(write), () -> withinLimit(1, () -> client.writeOrRead(write)))
                : write(write);
    }

    /** Refused as a whole if any write is. */
    public CompletableFuture<List<Outcome>> batch(List<Write> writes) {
        String reason = null;
        for (int i = 0; reason == null && i < writes.size(); i++) {
            reason = whyNot(writes.get(i));
        }
        return unless(reason, () -> withinLimit(writes.size(), () -> client.batch(writes)));
    }

    public CompletableFuture<String> nameDrop(String layer) {
        return unless(caller().whyNot(Right.DROP, List.of(layer)), () -> client.nameDrop(layer));
    }

    public CompletableFuture<Long> dropLayer(String layer, @Nullable String name) {
        Principal caller = caller();
        return unless(caller.whyNot(Right.DROP, List.of(layer)), () -> {
            LOG.info("Drop of the layer {} asked for by {} at {}", LogText.quote(layer), caller.name(), from());
            return name == null ? client.dropLayer(layer) : client.dropLayer(layer, name);
        });
    }

    public CompletableFuture<Boolean> isProtected(String layer) {
        return unless(caller().whyNotPolicy(layer, false), () -> client.isProtected(layer));
    }

    public CompletableFuture<Boolean> setProtected(String layer, boolean protects) {
        Principal caller = caller();
        return unless(caller.whyNotPolicy(layer, true), () -> {
            LOG.info(
                    "Protection of the layer {} {} by {} at {}",
                    LogText.quote(layer),
                    protects ? "asked for" : "lifted",
                    caller.name(),
                    from());
            return client.setProtected(layer, protects);
        });
    }

    public CompletableFuture<List<FieldIndex>> indexes(String layer) {
        return unless(caller().whyNotPolicy(layer, false), () -> client.indexes(layer));
    }

    public CompletableFuture<Void> createIndex(String layer, String field) {
        return changeIndex(layer, field, "asked for", () -> client.createIndex(layer, field));
    }

    public CompletableFuture<Boolean> dropIndex(String layer, String field) {
        return changeIndex(layer, field, "removed", () -> client.dropIndex(layer, field));
    }

    private <T> CompletableFuture<T> changeIndex(
            String layer, String field, String how, Supplier<CompletableFuture<T>> change) {
        Principal caller = caller();
        return unless(caller.whyNotPolicy(layer, true), () -> {
            LOG.info(
                    "Index of the layer {} by {} {} by {} at {}",
                    LogText.quote(layer),
                    LogText.quote(field),
                    how,
                    caller.name(),
                    from());
            return change.get();
        });
    }

    /** For a log. */
    private String from() {
        return RemoteAddress.of(channel) + LogText.ofRequest(requestId);
    }

    /** For a command of several calls, so that it is not refused halfway. */
    public void require(Right right, Collection<String> layers) {
        refuseFor(caller().whyNot(right, layers));
    }

    /** So that a batch is read no further than its first forbidden write. From any thread. */
    public void require(Write write) {
        refuseFor(whyNot(write));
    }

    private static void refuseFor(@Nullable String reason) {
        if (reason != null) {
            throw refusal(reason);
        }
    }

    public CompletableFuture<Optional<Item>> get(String layer, String id, boolean withValue) {
        return read(List.of(layer), () -> withValue ? client.get(layer, id) : client.getWithoutValue(layer, id));
    }

    /** Each key is refused by itself. */
    public CompletableFuture<List<ReadResult<Optional<Item>>>> getAll(
            List<ItemKey> keys, boolean withValues, UnaryOperator<Item> kept) {
        Principal caller = caller();
        List<ItemKey> allowed =
                keys.stream().filter(key -> caller.may(Right.READ, key.layer())).toList();
        return client.getAll(allowed, withValues, kept).thenApply(found -> {
            Iterator<ReadResult<Optional<Item>>> next = found.iterator();
            List<ReadResult<Optional<Item>>> results = new ArrayList<>(keys.size());
            for (ItemKey key : keys) {
                String reason = caller.whyNot(Right.READ, List.of(key.layer()));
                results.add(reason == null ? next.next() : new ReadResult<>(null, refusal(reason)));
            }
            return results;
        });
    }

    public CompletableFuture<Answer> search(Search search) {
        return read(search.namedLayers(), () -> client.search(search));
    }

    public CompletableFuture<Shapes> containing(Search point, boolean withGeometry) {
        return read(
                point.namedLayers(),
                () -> withGeometry ? client.containingWithGeometry(point) : client.containing(point));
    }

    public Pages<Answer> stream(Search search) {
        return pages(search.namedLayers(), () -> client.stream(search));
    }

    public CompletableFuture<Long> count(Search search) {
        return read(search.namedLayers(), () -> client.count(search));
    }

    public CompletableFuture<Long> count(String layer) {
        return read(List.of(layer), () -> client.count(layer));
    }

    public CompletableFuture<List<GridCell>> grid(Search search, int zoom) {
        return read(search.namedLayers(), () -> client.grid(search, zoom));
    }

    /** Those that the caller may read. */
    public CompletableFuture<SortedMap<String, Long>> layers() {
        Principal caller = caller();
        return unless(
                caller.rights().contains(Right.READ) ? null : caller.mayNot("read"),
                () -> client.layers().thenApply(all -> Maps.filterKeys(all, layer -> caller.may(Right.READ, layer))));
    }

    public CompletableFuture<ItemPage> list(String layer, int limit, @Nullable String after, boolean withValues) {
        return read(
                List.of(layer),
                () -> withValues ? client.list(layer, limit, after) : client.listWithoutValues(layer, limit, after));
    }

    public CompletableFuture<LookupPage> lookUp(Lookup lookup) {
        return read(List.of(lookup.layer()), () -> client.lookUp(lookup));
    }

    public CompletableFuture<ChangePage> changes(Feed feed) {
        return read(feed.namedLayers(), () -> stillReadable(feed.namedLayers(), client.changes(feed)));
    }

    /** Its pages come on another thread. */
    public Pages<WatchPage> watch(Watch watch) {
        return pages(watch.namedLayers(), () -> watcher.watch(watch));
    }

    public CompletableFuture<ClusterStatus> status(boolean withRanges) {
        StatusRequest.Builder request = StatusRequest.newBuilder().setWithoutRanges(!withRanges || !seesRanges());
        return client.control(ControlRequest.newBuilder().setStatus(request).build())
                .thenApply(reply -> {
                    ClusterStatus status = reply.getStatus();
                    if (!status.getCurrent() && caller().access() == Access.GRANT) {
                        throw new MeanderException(ErrorCode.UNAVAILABLE, AccessGrants.NO_STATUS, false);
                    }
                    return seesRanges() ? status : withoutLoads(status);
                });
    }

    /** The bounds of ranges follow all layers. A few searches find one, if their caller is told which ranges they asked. */
    public boolean seesRanges() {
        return caller().access() != Access.GRANT;
    }

    /** Which server's count rises with a write would show a bound too. */
    private static ClusterStatus withoutLoads(ClusterStatus status) {
        ClusterStatus.Builder bare = AccessGrants.hideOthers(status.toBuilder()).clearRanges();
        bare.getNodesBuilderList()
                .forEach(node ->
                        node.clearItems().clearBytes().clearWork().clearCalls().clearFootprint());
        return bare.build();
    }

    private @Nullable String whyNot(Write write) {
        String reason = caller().whyNotWrite(write.layer(), write.readsFields());
        List<String> zones = write.zoneLayers();
        return reason != null || zones.isEmpty() ? reason : caller().whyNot(Right.READ, zones);
    }

    /** Throws if it is refused from the start. */
    private <T> Pages<T> pages(Collection<String> layers, Supplier<Pages<T>> open) {
        require(Right.READ, layers);
        Pages<T> pages = open.get();
        if (caller().layers() == null) {
            return pages;
        }
        return new Pages<>() {
            @Override
            public CompletableFuture<Optional<T>> next() {
                return stillReadable(layers, pages.next()).whenComplete((_, thrown) -> {
                    if (thrown != null) {
                        pages.close();
                    }
                });
            }

            @Override
            public void close() {
                pages.close();
            }
        };
    }

    /** For what may come long after the call, when the grant has been revoked. */
    private <T> CompletableFuture<T> stillReadable(Collection<String> layers, CompletableFuture<T> result) {
        return result.thenApply(value -> {
            require(Right.READ, layers);
            return value;
        });
    }

    private <T> CompletableFuture<T> read(Collection<String> layers, Supplier<CompletableFuture<T>> call) {
        return unless(caller().whyNot(Right.READ, layers), call);
    }

    private <T> CompletableFuture<T> withinLimit(int writes, Supplier<CompletableFuture<T>> call) {
        MeanderException refusal = writeLimit.apply(writes);
        return refusal == null ? onOwnLoop(call.get()) : CompletableFuture.failedFuture(refusal);
    }

    /** A write ends on the thread that has its item. */
    private <T> CompletableFuture<T> onOwnLoop(CompletableFuture<T> write) {
        EventLoop loop = channel.eventLoop();
        return write.whenCompleteAsync((_, _) -> {}, task -> {
            if (loop.inEventLoop()) {
                task.run();
            } else {
                loop.execute(task);
            }
        });
    }

    private static <T> CompletableFuture<T> unless(@Nullable String reason, Supplier<CompletableFuture<T>> call) {
        return reason == null ? call.get() : CompletableFuture.failedFuture(refusal(reason));
    }

    /** For a reason that a {@link Principal} has given. */
    public static MeanderException refusal(String reason) {
        ErrorCode code = reason.equals(AccessGrants.NOT_LOADED) ? ErrorCode.UNAVAILABLE : ErrorCode.UNAUTHORIZED;
        return new MeanderException(code, reason, false);
    }
}
