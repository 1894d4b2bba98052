package dev.meander.client.internal.read;

import com.google.protobuf.ByteString;
import dev.meander.client.Item;
import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.call.PageQueue;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Fetched;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Walks the homes in key order, and reads each item that they list. A name has one home key, so the walk meets it once
 * however it moves, and unlike a search it may take any length of time.
 */
public final class Export {
    /** Pages of homes whose items are being read at once. */
    private static final int MAX_FETCHES = 4;

    private static final int MAX_GETS = 16;

    private final Scope scope;
    private final Set<String> layers;
    private final Span homes;
    private final PageQueue<List<Item>> pages;
    private final List<Fetch> fetches = new ArrayList<>();
    /** Items that were no longer where their home had said. */
    private final ArrayDeque<ItemName> moved = new ArrayDeque<>();

    private Key from;
    /** The last name listed, if a page has ended among the names of the key {@link #from}. */
    private ByteString after = ByteString.EMPTY;

    private boolean locating;
    private int gets;

    public Export(Scope scope, Set<String> layers, Span homes, PageQueue<List<Item>> pages) {
        this.scope = scope;
        this.layers = layers;
        this.homes = homes;
        this.from = homes.start();
        this.pages = pages;
    }

    /** One of so many equal runs of home keys, from 0. Equal fractions give equal borders. */
    public static Span slice(int slice, int slices) {
        if (slice < 0 || slice >= slices) {
            throw Checks.invalid("there is no slice " + slice + " of " + slices + "; they count from 0");
        }
        return new Span(border(slice, slices), border(slice + 1, slices));
    }

    private static Key border(int slice, int slices) {
        BigInteger offset = BigInteger.valueOf(slice).shiftLeft(Key.FACE_SHIFT).divide(BigInteger.valueOf(slices));
        return new Key(Key.FIRST_HOME.cell() + offset.longValueExact(), 0);
    }

    public void start() {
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
            new Get(scope, moved.remove(), true, item -> {
                        gets--;
                        item.ifPresent(found -> pages.add(List.of(found)));
                        advance();
                    })
                    .resume();
        }
        if (scope.hasEnded() || locating || !moved.isEmpty()) {
            return;
        }
        if (!from.isBefore(homes.end())) {
            if (fetches.isEmpty() && gets == 0) {
                pages.finish(List.of());
            }
        } else if (fetches.size() < MAX_FETCHES && pages.room() > 0) {
            locating = true;
            scope.renew();
            LocateRequest request = LocateRequest.newBuilder()
                    .setFrom(Wire.of(from))
                    .setAfter(after)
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
        Set<ItemName> arriving = new HashSet<>();
        List<Item> items = new ArrayList<>();
        for (WireItem item : reply.getArrivingList()) {
            ItemName name = ItemName.of(item.getName());
            if (isWanted(name) && arriving.add(name)) {
                items.add(Get.item(scope, name, item));
            }
        }
        Fetch fetch = new PageFetch();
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
        return homes.contains(name.homeKey()) && (layers.isEmpty() || layers.contains(name.layer()));
    }

    private final class PageFetch extends Fetch {
        private List<Item> items = new ArrayList<>();

        PageFetch() {
            super(Export.this.scope, new Trace());
        }

        @Override
        boolean settle(Want want, Fetched fetched) {
            if (Get.isThere(want, fetched)) {
                items.add(Get.item(scope, want.name, fetched.getItem()));
            } else {
                moved.add(want.name);
            }
            return true;
        }

        @Override
        void replyDone() {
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
            Export.this.advance();
        }
    }
}
