package dev.meander.client.internal.read;

import dev.meander.client.Item;
import dev.meander.client.ItemPage;
import dev.meander.client.MeanderException;
import dev.meander.client.ReadResult;
import dev.meander.client.internal.call.AwaitMap;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Wire;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One page of a layer. It lists names in the order of their home keys, which no move changes, and then reads their items. */
public final class Listing {
    /** A page ends once its values take so much. */
    private static final int PAGE_BYTES = 8 << 20;

    /** So many items are read first, to learn their size, and then each time so many times more at most. */
    private static final int GROWTH = 32;

    /** The share of the timeout after which a page ends with the names that it has. */
    private static final int LISTING_DIVISOR = 4;

    private final Scope scope;
    private final String layer;
    private final int limit;
    private final boolean values;
    private final ListCursor start;
    private final Consumer<ItemPage> onPage;
    private final long enoughNanos;
    private final List<LocateReply> replies = new ArrayList<>();
    private final List<ItemName> names = new ArrayList<>();
    private final List<Item> items = new ArrayList<>();

    /** No name is left before this key. */
    private Key listedUpTo;

    private int read;
    private long bytes;

    public Listing(Scope scope, String layer, int limit, boolean values, ListCursor start, Consumer<ItemPage> onPage) {
        this.scope = scope;
        this.layer = layer;
        this.limit = limit;
        this.values = values;
        this.start = start;
        this.onPage = onPage;
        this.listedUpTo = start.from();
        this.enoughNanos = scope.cluster.loop.nanos() + scope.options.timeout().toNanos() / LISTING_DIVISOR;
    }

    public void start() {
        AwaitMap.forVersion(scope, () -> list(start));
    }

    private void list(ListCursor cursor) {
        LocateRequest.Builder request =
                LocateRequest.newBuilder().setFrom(Wire.of(cursor.from())).setAfter(cursor.after());
        if (scope.cluster.feed.clusterVersion() >= Protocol.SINCE_0_5) {
            // One more shows where the next page starts.
            request.addOnlyLayers(layer).setLimit(limit + 1 - names.size());
        }
        new Locate(scope, cursor.from(), request.build(), reply -> listed(cursor, reply)).resume();
    }

    private void listed(ListCursor cursor, LocateReply reply) {
        if (!Locate.leadsOn(scope, cursor.from(), cursor.after(), reply)) {
            return;
        }
        if (names.addAll(namesOf(reply))) {
            replies.add(reply);
        }
        listedUpTo = Wire.key(reply.getNext());
        boolean late =
                scope.cluster.loop.nanos() > enoughNanos && ListCursor.slot(listedUpTo) > ListCursor.slot(start.from());
        if (names.size() > limit || late || !Span.HOMES.contains(listedUpTo)) {
            readMore();
        } else {
            list(new ListCursor(listedUpTo, reply.getAfter()));
        }
    }

    private List<ItemName> namesOf(LocateReply reply) {
        return Stream.concat(
                        reply.getPlacesList().stream().map(Place::getName),
                        reply.getArrivingList().stream().map(WireItem::getName))
                .map(ItemName::of)
                .filter(name -> name.layer().equals(layer))
                .sorted(Comparator.comparing(ItemName::homeKey).thenComparing(Comparator.naturalOrder()))
                .toList();
    }

    private void readMore() {
        long fitting = !values
                ? limit
                : read == 0 ? GROWTH : Math.min((long) GROWTH * read, (PAGE_BYTES - bytes) * read / (bytes + 1));
        int end = (int) Math.min(Math.min(limit, names.size()), read + fitting);
        if (end <= read) {
            onPage.accept(new ItemPage(items, next()));
        } else {
            new MultiGet(scope, names.subList(read, end), values, this::take).startFrom(replies);
        }
    }

    private void take(List<ReadResult<Optional<Item>>> results) {
        for (ReadResult<Optional<Item>> result : results) {
            MeanderException error = result.error();
            if (error != null) {
                scope.fail(error);
                return;
            }
            result.get().ifPresent(item -> {
                items.add(item);
                bytes += item.value().length;
            });
        }
        read += results.size();
        readMore();
    }

    private Optional<String> next() {
        Key following = read < names.size() ? names.get(read).homeKey() : listedUpTo;
        if (!Span.HOMES.contains(following)) {
            return Optional.empty();
        }
        long slot = ListCursor.slot(following);
        boolean shared = read > 0 && ListCursor.slot(names.get(read - 1).homeKey()) == slot;
        return Optional.of(shared ? ListCursor.textAfter(names.get(read - 1).id()) : Long.toString(slot));
    }
}
