package dev.meander.client.internal.read;

import dev.meander.client.Item;
import dev.meander.client.ItemPage;
import dev.meander.client.MeanderException;
import dev.meander.client.ReadResult;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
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
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One page of a layer. It lists names in the order of their home keys, which no move changes, and then reads their items. */
public final class Listing {
    /** A page ends once its values take so much. */
    private static final int PAGE_BYTES = 8 << 20;

    /** Each read is of so many times more items at most than those before it, whose size is known. */
    private static final int GROWTH = 32;
    /** The most that an item takes in memory without its value, and the most that a value does. */
    private static final int MAX_BARE_BYTES = 8 << 10;

    private static final int MAX_VALUE_MEMORY = 2 * ItemName.MAX_VALUE_BYTES;
    /** The share of the timeout after which a page ends with the names that it has. */
    private static final int LISTING_DIVISOR = 4;

    private final Scope scope;
    private final String layer;
    private final int limit;
    private final boolean values;
    private final ListCursor start;
    private final Consumer<ItemPage> onPage;
    private final long enoughNanos;
    /** A page also ends once its items take so much memory, or its names do. */
    private final long maxMemory;

    private final List<LocateReply> replies = new ArrayList<>();
    private final List<ItemName> names = new ArrayList<>();
    private final List<Item> items = new ArrayList<>();

    /** No name is left before this key. */
    private Key listedUpTo;

    private int read;
    private long valueBytes;
    private long itemMemory;
    private long nameMemory;
    /** Of all that has been read, which may be more than the page has taken so far. */
    private long readMemory;

    public Listing(Scope scope, String layer, int limit, boolean values, ListCursor start, Consumer<ItemPage> onPage) {
        this.scope = scope;
        this.layer = layer;
        this.limit = limit;
        this.values = values;
        this.start = start;
        this.onPage = onPage;
        this.listedUpTo = start.from();
        this.maxMemory = scope.options.maxAnswerBytes() / 4;
        this.enoughNanos = scope.cluster.loop.nanos() + scope.options.timeout().toNanos() / LISTING_DIVISOR;
    }

    public void start() {
        list(start);
    }

    private void list(ListCursor cursor) {
        // One more shows where the next page starts.
        LocateRequest.Builder request = LocateRequest.newBuilder()
                .setFrom(Wire.of(cursor.from()))
                .setAfter(cursor.after())
                .addOnlyLayers(layer)
                .setLimit(limit + 1 - names.size());
        new Locate(scope, cursor.from(), request.build(), reply -> listed(cursor, reply)).resume();
    }

    private void listed(ListCursor cursor, LocateReply reply) {
        if (!Locate.leadsOn(scope, cursor.from(), cursor.after(), reply)) {
            return;
        }
        List<ItemName> more = namesOf(reply);
        if (names.addAll(more)) {
            replies.add(reply);
            nameMemory += more.stream().mapToLong(MultiGet::memoryOf).sum();
            scope.holdInAll(nameMemory);
        }
        listedUpTo = Wire.key(reply.getNext());
        boolean late =
                scope.cluster.loop.nanos() > enoughNanos && ListCursor.slot(listedUpTo) > ListCursor.slot(start.from());
        if (names.size() > limit || nameMemory > maxMemory || late || !Span.HOMES.contains(listedUpTo)) {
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
        scope.holdInAll(nameMemory + itemMemory);
        int end = (int) Math.min(Math.min(limit, names.size()), read + fitting());
        if (scope.hasEnded() || end <= read) {
            finish();
            return;
        }
        Scope part = scope.part(scope::fail);
        scope.onRelease(() -> part.end(() -> {}));
        UnaryOperator<Item> weigh = item -> {
            readMemory += item.memory();
            if (readMemory > 2 * maxMemory && read > 0) {
                // These are far larger than the first, and are left to the next page.
                part.end(this::finish);
            }
            return item;
        };
        new MultiGet(part, names.subList(read, end), values, weigh, results -> part.end(() -> take(results)))
                .startFrom(replies);
    }

    /** How many more items are likely to fit. The first do whatever their size. */
    private long fitting() {
        if (read > 0) {
            return Math.min((long) GROWTH * read, (long)
                    (read * (Math.min(PAGE_BYTES / (valueBytes + 1.0), maxMemory / (itemMemory + 1.0)) - 1)));
        }
        return Math.max(
                1,
                values
                        ? Math.min(PAGE_BYTES / ItemName.MAX_VALUE_BYTES, maxMemory / MAX_VALUE_MEMORY)
                        : maxMemory / MAX_BARE_BYTES);
    }

    private void take(List<ReadResult<Optional<Item>>> results) {
        for (ReadResult<Optional<Item>> result : results) {
            if (valueBytes >= PAGE_BYTES) {
                break;
            }
            MeanderException error = result.error();
            if (error != null) {
                scope.fail(error);
                return;
            }
            result.get().ifPresent(item -> {
                items.add(item);
                valueBytes += item.value().length;
                itemMemory += item.memory();
            });
            read++;
        }
        readMore();
    }

    private void finish() {
        onPage.accept(new ItemPage(items, next()));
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
