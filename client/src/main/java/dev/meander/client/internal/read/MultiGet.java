package dev.meander.client.internal.read;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.ReadResult;
import dev.meander.client.internal.call.Operation;
import dev.meander.client.internal.call.Scope;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RequestLimits;
import dev.meander.wire.Fetched;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gets many items, with one question to each home and then one to each server of the ground. Whatever that leaves open is got
 * by a {@link Get} of its own: an item that has moved on, or the rest of a batch that has failed. So a range that is out fails
 * only its own items. A batch that is slow goes on, since single gets would be slower still.
 */
public final class MultiGet extends Operation {
    /** The share of the timeout for which items that have been placed wait for the replies of other homes. */
    private static final int STALL_DIVISOR = 8;

    /** Single gets take none of the client's places for reads. */
    private static final int MAX_SINGLE_GETS = 256;

    /** What a name takes in the tables of a call, with its place and its result, but without its own bytes. */
    private static final int NAME_BYTES = 400;

    private static final ReadResult<Optional<Item>> OPEN = new ReadResult<>(null, null);

    private final Trace trace;
    private final List<ItemName> names;
    private final boolean values;
    private final UnaryOperator<Item> kept;
    private final Consumer<List<ReadResult<Optional<Item>>>> onResults;
    private final Map<ItemName, ReadResult<Optional<Item>>> results = new LinkedHashMap<>();
    private final List<Scope> parts = new ArrayList<>();
    /** Yet to be fetched. */
    private final Map<ItemName, Place> placed = new LinkedHashMap<>();

    /** Yet to be got singly. */
    private final ArrayDeque<ItemName> leftOver = new ArrayDeque<>();

    private long stallNanos;
    private int locates;
    private int singleGets;
    private boolean advancing;
    private int open;

    /** @param kept gives what is to be kept of an item, as soon as that has come */
    public MultiGet(
            Scope scope,
            List<ItemName> names,
            boolean values,
            UnaryOperator<Item> kept,
            Consumer<List<ReadResult<Optional<Item>>>> onResults) {
        this(scope, new Trace(), names, values, kept, onResults);
    }

    MultiGet(
            Scope scope,
            Trace trace,
            List<ItemName> names,
            boolean values,
            UnaryOperator<Item> kept,
            Consumer<List<ReadResult<Optional<Item>>>> onResults) {
        super(scope);
        this.trace = trace;
        this.names = names;
        this.values = values;
        this.kept = kept;
        this.onResults = onResults;
        names.forEach(name -> results.put(name, OPEN));
        open = results.size();
        scope.onRelease(() -> {
            parts.forEach(part -> part.end(() -> {}));
            // Requests that are still on their way keep this object, which is no longer counted.
            results.clear();
        });
    }

    static long memoryOf(ItemName name) {
        return NAME_BYTES + 2L * name.toWire().size();
    }

    public void start() {
        scope.hold(names.stream().mapToLong(MultiGet::memoryOf).sum());
        locateAll(results.keySet());
    }

    /**
     * Looks first at a cell for each name, and asks the homes only for those that are not there. An item that is found at a hint is one
     * that a search would find there.
     *
     * @param missed is told the share of the others
     */
    void startAt(List<Long> hints, DoubleConsumer missed) {
        scope.hold(names.stream().mapToLong(MultiGet::memoryOf).sum());
        if (hasEnded()) {
            return;
        }
        Set<ItemName> rest = new LinkedHashSet<>(names);
        Runnable locateRest = () -> {
            missed.accept(rest.size() / (double) names.size());
            locateAll(rest);
        };
        Fetch fetch = new BatchFetch(part(error -> locateRest.run()), rest) {
            @Override
            boolean settle(Want want, Fetched fetched) {
                if (fetched.hasItem() && rest.remove(want.name)) {
                    found(want.name, fetched.getItem());
                }
                return true;
            }

            @Override
            void finished() {
                scope.end(locateRest);
            }
        };
        for (int i = 0; i < names.size(); i++) {
            // No note has a higher version, so the servers search none.
            fetch.want(
                    names.get(i),
                    Place.newBuilder()
                            .setName(names.get(i).toWire())
                            .setCell(hints.get(i))
                            .setVersion(Long.MAX_VALUE)
                            .build());
        }
        fetch.resume();
    }

    private void locateAll(Set<ItemName> some) {
        if (hasEnded()) {
            return;
        }
        Map<Long, List<ItemName>> byHome = new LinkedHashMap<>();
        for (ItemName name : some) {
            Route home = cluster.map.route(name.homeKey());
            if (home != null) {
                byHome.computeIfAbsent(home.position(), position -> new ArrayList<>())
                        .add(name);
            } else {
                leftOver.add(name);
            }
        }
        byHome.values()
                .forEach(all -> Lists.partition(all, RequestLimits.MAX_PLACES).forEach(this::locate));
        resume();
    }

    /** For names that these replies of their homes have placed since the call began. The caller counts their memory. */
    void startFrom(List<LocateReply> replies) {
        replies.forEach(this::take);
        resume();
    }

    @Override
    protected void advance() {
        // A part may end as it starts, and thousands of them must not recurse.
        if (advancing) {
            return;
        }
        advancing = true;
        if (!placed.isEmpty() && locates > 0 && cluster.loop.nanos() < stallNanos) {
            wakeBy(stallNanos);
        } else if (!placed.isEmpty()) {
            fetchPlaced();
        }
        while (singleGets < MAX_SINGLE_GETS && !leftOver.isEmpty() && !hasEnded()) {
            getSingly(leftOver.remove());
        }
        advancing = false;
        if (open == 0 && !hasEnded()) {
            end();
            onResults.accept(
                    names.stream().map(name -> results.getOrDefault(name, OPEN)).toList());
        }
    }

    private Scope part(Consumer<MeanderException> onFailure) {
        Scope part = scope.part(onFailure.andThen(error -> resume()));
        parts.add(part);
        return part;
    }

    private void locate(List<ItemName> some) {
        List<ByteString> asked = some.stream().map(ItemName::toWire).toList();
        LocateRequest request = LocateRequest.newBuilder()
                .setName(asked.get(0))
                .addAllMoreNames(asked.subList(1, asked.size()))
                .build();
        locates++;
        Scope own = part(error -> {
            locates--;
            failed(some, error);
        });
        new Locate(own, some.get(0).homeKey(), request, reply -> {
                    locates--;
                    Set<ItemName> mentioned = take(reply);
                    some.stream().filter(name -> !mentioned.contains(name)).forEach(name -> found(name, null));
                    own.end(this::resume);
                })
                .tracedBy(trace)
                .resume();
    }

    /** Gives the names that the reply mentions. */
    private Set<ItemName> take(LocateReply reply) {
        Set<ItemName> mentioned = new HashSet<>();
        stallNanos = cluster.loop.nanos() + options.timeout().toNanos() / STALL_DIVISOR;
        for (ByteString unanswered : reply.getUnansweredList()) {
            ItemName name = ItemName.of(unanswered);
            if (results.containsKey(name) && mentioned.add(name)) {
                leftOver.add(name);
            }
        }
        for (WireItem item : reply.getArrivingList()) {
            ItemName name = ItemName.of(item.getName());
            if (results.containsKey(name) && mentioned.add(name)) {
                found(name, values ? item : item.toBuilder().clearValue().build());
            }
        }
        for (Place place : reply.getPlacesList()) {
            ItemName name = ItemName.of(place.getName());
            if (results.containsKey(name) && mentioned.add(name)) {
                placed.put(name, place);
            }
        }
        return mentioned;
    }

    private void fetchPlaced() {
        Set<ItemName> rest = new LinkedHashSet<>(placed.keySet());
        Fetch fetch = new BatchFetch(part(error -> failed(rest, error)), rest);
        placed.forEach(fetch::want);
        placed.clear();
        fetch.resume();
    }

    private void failed(Collection<ItemName> rest, MeanderException error) {
        if (nanosLeft() > 0) {
            leftOver.addAll(rest);
        } else {
            rest.forEach(name -> settle(name, new ReadResult<>(null, error)));
        }
    }

    private void found(ItemName name, @Nullable WireItem item) {
        settle(
                name,
                new ReadResult<>(
                        item == null ? Optional.empty() : Optional.of(Get.item(name, item, cluster.peers::timeMillis)),
                        null));
    }

    private void settle(ItemName name, ReadResult<Optional<Item>> result) {
        open--;
        if (result.error() == null && result.get().isPresent()) {
            Item item = kept.apply(result.get().get());
            results.put(name, new ReadResult<>(Optional.of(item), null));
            scope.hold(item.memory());
        } else {
            results.put(name, result);
        }
    }

    private void getSingly(ItemName name) {
        singleGets++;
        Consumer<ReadResult<Optional<Item>>> onResult = result -> {
            singleGets--;
            settle(name, result);
        };
        Scope own = part(error -> onResult.accept(new ReadResult<>(null, error)));
        new Get(
                        own,
                        name,
                        values,
                        item -> own.end(() -> {
                            onResult.accept(new ReadResult<>(item, null));
                            resume();
                        }))
                .tracedBy(trace)
                .resume();
    }

    private class BatchFetch extends Fetch {
        private final Set<ItemName> rest;

        BatchFetch(Scope own, Set<ItemName> rest) {
            super(own, MultiGet.this.trace);
            this.rest = rest;
        }

        @Override
        boolean settle(Want want, Fetched fetched) {
            rest.remove(want.name);
            WireItem item = itemOf(want, fetched, true);
            if (item != null) {
                found(want.name, item);
            } else {
                leftOver.add(want.name);
            }
            return true;
        }

        @Override
        void replyDone(Message reply) {
            // Items that have moved on need not wait for the rest, whose range may be out.
            if (!rest.isEmpty()) {
                MultiGet.this.resume();
            }
        }

        @Override
        void settledOne() {
            // The whole call has one timeout.
        }

        @Override
        boolean wantsValues() {
            return values;
        }

        @Override
        void finished() {
            scope.end(MultiGet.this::resume);
        }
    }
}
