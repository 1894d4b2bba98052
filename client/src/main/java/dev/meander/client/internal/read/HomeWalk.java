package dev.meander.client.internal.read;

import com.google.protobuf.ByteString;
import dev.meander.client.Item;
import dev.meander.client.internal.call.PageQueue;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Fetched;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Walks the homes in key order, and reads the items that they list. A name has one home key, so the walk meets it once
 * however it moves, and unlike a search it may take any length of time. Each item costs a look-up on the ground.
 */
final class HomeWalk {
    /** Pages of homes whose items are being read at once. */
    private static final int MAX_FETCHES = 4;

    private static final int MAX_GETS = 16;

    private record Moved(ItemName name, LongSupplier time) {}

    private final Scope scope;
    private final ToLongFunction<Key> since;
    private final Predicate<ItemName> wanted;
    private final Runnable onEnd;
    private final Span homes;
    private final PageQueue<List<Item>> pages;
    private final List<Fetch> fetches = new ArrayList<>();
    /** Items that were no longer where their home had said. */
    private final ArrayDeque<Moved> moved = new ArrayDeque<>();

    private Key from;
    /** The last name listed, if a page has ended among the names of the key {@link #from}. */
    private ByteString after = ByteString.EMPTY;

    private boolean locating;
    private boolean ended;
    private int gets;

    /** @param since for a home key, the version up to which items are left out */
    HomeWalk(
            Scope scope,
            Span homes,
            ToLongFunction<Key> since,
            Predicate<ItemName> wanted,
            PageQueue<List<Item>> pages,
            Runnable onEnd) {
        this.scope = scope;
        this.homes = homes;
        this.since = since;
        this.wanted = wanted;
        this.from = homes.start();
        this.pages = pages;
        this.onEnd = onEnd;
    }

    void start() {
        pages.onRoom(() -> {
            scope.renew();
            List.copyOf(fetches).forEach(Fetch::resume);
            advance();
        });
        advance();
    }

    private void advance() {
        while (!scope.hasEnded() && !moved.isEmpty() && gets < MAX_GETS && pages.room() > 0) {
            gets++;
            scope.renew();
            Moved next = moved.remove();
            new Get(scope, next.name, true, item -> {
                        gets--;
                        item.ifPresent(found -> pages.add(List.of(found)));
                        advance();
                    })
                    .countingFrom(next.time)
                    .resume();
        }
        if (scope.hasEnded() || ended || locating || !moved.isEmpty()) {
            return;
        }
        if (!from.isBefore(homes.end())) {
            if (fetches.isEmpty() && gets == 0) {
                ended = true;
                onEnd.run();
            }
        } else if (fetches.size() < MAX_FETCHES && pages.room() > 0) {
            locating = true;
            scope.renew();
            LocateRequest request = LocateRequest.newBuilder()
                    .setFrom(Wire.of(from))
                    .setAfter(after)
                    .setSince(since.applyAsLong(from))
                    .build();
            new Locate(scope, from, request, this::located).resume();
        }
    }

    private void located(LocateReply reply) {
        if (!Locate.leadsOn(scope, from, after, reply)) {
            return;
        }
        Key next = Wire.key(reply.getNext());
        from = next;
        after = reply.getAfter();
        scope.renew();
        LongSupplier time = ExportTime.of(scope, reply);
        Set<ItemName> arriving = new HashSet<>();
        List<Item> items = new ArrayList<>();
        for (WireItem item : reply.getArrivingList()) {
            ItemName name = ItemName.of(item.getName());
            if (isWanted(name) && arriving.add(name)) {
                items.add(Get.item(name, item, time));
            }
        }
        Fetch fetch = new PageFetch(time);
        for (Place place : reply.getPlacesList()) {
            ItemName name = ItemName.of(place.getName());
            if (isWanted(name) && !arriving.contains(name)) {
                fetch.want(name, place);
            }
        }
        if (!items.isEmpty()) {
            pages.add(items);
        }
        fetches.add(fetch);
        locating = false;
        fetch.resume();
        advance();
    }

    private boolean isWanted(ItemName name) {
        return homes.contains(name.homeKey()) && wanted.test(name);
    }

    private final class PageFetch extends Fetch {
        private List<Item> items = new ArrayList<>();

        private final LongSupplier time;

        PageFetch(LongSupplier time) {
            super(HomeWalk.this.scope, new Trace());
            this.time = time;
        }

        @Override
        boolean settle(Want want, Fetched fetched) {
            WireItem item = itemOf(want, fetched, true);
            if (item != null) {
                items.add(Get.item(want.name, item, time));
            } else {
                moved.add(new Moved(want.name, time));
            }
            return true;
        }

        @Override
        void replyDone(Message reply) {
            if (!items.isEmpty()) {
                List<Item> page = items;
                items = new ArrayList<>();
                pages.add(page);
            }
        }

        @Override
        boolean isPaused() {
            return pages.room() <= 0;
        }

        @Override
        void finished() {
            fetches.remove(this);
            HomeWalk.this.advance();
        }
    }
}
