package dev.meander.client.internal.read;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.client.Item;
import dev.meander.client.ReadResult;
import dev.meander.client.internal.call.Operation;
import dev.meander.client.internal.call.Scope;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.RequestLimits;
import dev.meander.wire.Fetched;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets many items, with one question to each home and then one to each server of the ground. Whatever that leaves open is got
 * by a {@link Get} of its own: an item that has moved on, or all that remain once a range fails or is slow. So a range that is
 * out fails only its own items.
 */
public final class MultiGet extends Operation {
    /** The share of the timeout for which the batches may make no progress. */
    private static final int STALL_DIVISOR = 8;

    private static final ReadResult<Optional<Item>> OPEN = new ReadResult<>(null, null);

    private final List<ItemName> names;
    private final boolean values;
    private final Consumer<List<ReadResult<Optional<Item>>>> onResults;
    private final Map<ItemName, ReadResult<Optional<Item>>> results = new LinkedHashMap<>();
    private final List<Scope> parts = new ArrayList<>();
    private final Scope batches;
    private final Fetch fetch;
    private long stallNanos;

    /** Those that are awaited, and one more until all have been sent. */
    private int locates = 1;

    private int open;

    public MultiGet(
            Scope scope, List<ItemName> names, boolean values, Consumer<List<ReadResult<Optional<Item>>>> onResults) {
        super(scope);
        this.names = names;
        this.values = values;
        this.onResults = onResults;
        this.batches = scope.part(error -> getRestSingly());
        this.fetch = new BatchFetch();
        names.forEach(name -> results.put(name, OPEN));
        open = results.size();
        parts.add(batches);
        scope.onRelease(() -> parts.forEach(part -> part.end(() -> {})));
    }

    public void start() {
        Map<Long, List<ItemName>> byHome = new LinkedHashMap<>();
        for (ItemName name : results.keySet()) {
            Route home = cluster.map.route(name.homeKey());
            if (home != null && cluster.feed.clusterVersion() >= Protocol.SINCE_0_5) {
                byHome.computeIfAbsent(home.position(), position -> new ArrayList<>())
                        .add(name);
            }
        }
        byHome.values()
                .forEach(all -> Lists.partition(all, RequestLimits.MAX_PLACES).forEach(this::locate));
        countLocated();
        resume();
    }

    /** For names that these replies of their homes have placed since the call began. */
    void startFrom(List<LocateReply> replies) {
        replies.forEach(this::take);
        countLocated();
        resume();
    }

    @Override
    protected void advance() {
        if (cluster.loop.nanos() >= stallNanos) {
            batches.end(this::getRestSingly);
        } else {
            wakeBy(stallNanos);
        }
    }

    private void locate(List<ItemName> some) {
        List<ByteString> asked = some.stream().map(ItemName::toWire).toList();
        LocateRequest request = LocateRequest.newBuilder()
                .setName(asked.get(0))
                .addAllMoreNames(asked.subList(1, asked.size()))
                .build();
        locates++;
        new Locate(batches, some.get(0).homeKey(), request, reply -> {
                    Set<ItemName> mentioned = take(reply);
                    some.stream().filter(name -> !mentioned.contains(name)).forEach(name -> found(name, null));
                    countLocated();
                })
                .resume();
    }

    /** Gives the names that the reply mentions. */
    private Set<ItemName> take(LocateReply reply) {
        Set<ItemName> mentioned = new HashSet<>();
        reply.getUnansweredList().forEach(name -> mentioned.add(ItemName.of(name)));
        for (WireItem item : reply.getArrivingList()) {
            ItemName name = ItemName.of(item.getName());
            if (results.containsKey(name) && mentioned.add(name)) {
                found(name, values ? item : item.toBuilder().clearValue().build());
            }
        }
        for (Place place : reply.getPlacesList()) {
            ItemName name = ItemName.of(place.getName());
            if (results.containsKey(name) && mentioned.add(name)) {
                fetch.want(name, place);
            }
        }
        return mentioned;
    }

    private void countLocated() {
        putOffStall();
        if (--locates == 0) {
            fetch.resume();
        }
    }

    private void putOffStall() {
        stallNanos = cluster.loop.nanos() + options.timeout().toNanos() / STALL_DIVISOR;
    }

    private void found(ItemName name, @Nullable WireItem item) {
        settle(
                name,
                new ReadResult<>(
                        item == null ? Optional.empty() : Optional.of(Get.item(name, item, cluster.peers::timeMillis)),
                        null));
    }

    private void settle(ItemName name, ReadResult<Optional<Item>> result) {
        results.put(name, result);
        open--;
        if (result.error() == null && result.get().isPresent()) {
            scope.hold(result.get().get().value().length);
        }
    }

    private void getRestSingly() {
        end();
        List<ItemName> rest = open == 0 || scope.hasEnded()
                ? List.of()
                : List.copyOf(Maps.filterValues(results, OPEN::equals).keySet());
        for (ItemName name : rest) {
            Consumer<ReadResult<Optional<Item>>> onResult = result -> {
                settle(name, result);
                finishIfDone();
            };
            Scope own = scope.part(error -> onResult.accept(new ReadResult<>(null, error)));
            parts.add(own);
            new Get(own, name, values, item -> own.end(() -> onResult.accept(new ReadResult<>(item, null)))).resume();
        }
        finishIfDone();
    }

    private void finishIfDone() {
        if (open == 0 && !scope.hasEnded()) {
            onResults.accept(
                    names.stream().map(name -> results.getOrDefault(name, OPEN)).toList());
        }
    }

    private final class BatchFetch extends Fetch {
        BatchFetch() {
            super(batches, new Trace());
        }

        @Override
        boolean settle(Want want, Fetched fetched) {
            WireItem item = itemOf(want, fetched, true);
            if (item != null) {
                found(want.name, item);
            }
            return true;
        }

        @Override
        void settledOne() {
            // The whole call has one timeout.
            putOffStall();
        }

        @Override
        boolean wantsValues() {
            return values;
        }

        @Override
        void finished() {
            batches.end(MultiGet.this::getRestSingly);
        }
    }
}
