package dev.meander.client.internal.read;

import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.PageQueue;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RequestLimits;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Walks some homes, a few at a time and each in key order, and reads the items that they list. A name has one home key, so the walk meets it once
 * however it moves, and unlike a search it may take any length of time. Each item costs a look-up on the ground.
 */
final class HomeWalk {
    /** Pages of homes that are being listed, or whose items are being read, at once. */
    private static final int MAX_PAGES = 8;

    private static final int MAX_GETS = 16;

    /**
     * @param after the last name listed, if a page has ended among the names of the first key
     * @param whole whether the names that have not changed since the baseline are listed too
     */
    private record Rest(Span span, ByteString after, boolean whole) {}

    private record Moved(ItemName name, LongSupplier time) {}

    private final Scope scope;
    private final Baseline baseline;
    private final @Nullable GivenNames walked;
    private final Predicate<ItemName> wanted;
    private final Runnable onEnd;
    private final Set<String> layers;
    private final PageQueue<List<Item>> pages;
    private final List<Fetch> fetches = new ArrayList<>();
    /** Items that were no longer where their home had said. */
    private final ArrayDeque<Moved> moved = new ArrayDeque<>();

    private final ArrayDeque<Rest> unlisted = new ArrayDeque<>();
    private int locates;
    private boolean ended;
    private int gets;

    /**
     * @param layers of all that is {@code wanted}, or empty
     * @param walked what a walk of the ground has given since the baseline, if any, which is left out
     */
    HomeWalk(
            Scope scope,
            Baseline baseline,
            Span homes,
            Set<String> layers,
            @Nullable GivenNames walked,
            Predicate<ItemName> wanted,
            PageQueue<List<Item>> pages,
            Runnable onEnd) {
        this.scope = scope;
        this.baseline = baseline;
        this.layers = toName(layers);
        this.walked = walked;
        this.wanted = wanted;
        baseline.wantedIn(homes).stream()
                .flatMap(span -> HomeTour.cut(span, scope.cluster.map).stream())
                .forEach(span -> unlisted.add(new Rest(span, ByteString.EMPTY, walked == null)));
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
        if (scope.hasEnded() || ended || !moved.isEmpty()) {
            return;
        }
        if (unlisted.isEmpty() && locates == 0 && fetches.isEmpty() && gets == 0) {
            ended = true;
            onEnd.run();
        }
        while (!unlisted.isEmpty() && locates + fetches.size() < MAX_PAGES && pages.room() > 0) {
            locates++;
            scope.renew();
            Rest rest = unlisted.remove();
            Key from = rest.span.start();
            LocateRequest request = LocateRequest.newBuilder()
                    .setFrom(Wire.of(from))
                    .setAfter(rest.after)
                    .setSince(rest.whole ? 0 : baseline.versionAt(from))
                    .addAllOnlyLayers(layers)
                    .build();
            new Locate(scope, from, request, reply -> located(rest, reply)).resume();
        }
    }

    private void located(Rest rest, LocateReply reply) {
        if (!Locate.leadsOn(scope, rest.span.start(), rest.after, reply)) {
            return;
        }
        Key from = rest.span.start();
        Key next = Key.min(Wire.key(reply.getNext()), rest.span.end());
        if (baseline.isOutdatedBy(from, reply)
                || (walked != null && rest.whole && walked.hasRepeatAround(new Span(from, next)))) {
            scope.fail(Errors.onLoop(
                    ErrorCode.UNAVAILABLE, "the cluster was recovered or restored during the export; start it again"));
            return;
        }
        if (walked != null && !rest.whole && baseline.mayBeOutdatedBy(from, reply)) {
            unlisted.addFirst(new Rest(rest.span, rest.after, true));
            locates--;
            advance();
            return;
        }
        Span left = new Span(next, rest.span.end());
        if (!left.isEmpty()) {
            unlisted.addFirst(new Rest(left, reply.getAfter(), rest.whole));
        }
        scope.renew();
        LongSupplier time = ExportTime.of(scope, reply);
        Set<ItemName> arriving = new HashSet<>();
        List<Supplier<Item>> items = new ArrayList<>();
        for (WireItem item : reply.getArrivingList()) {
            ItemName name = ItemName.of(item.getName());
            if (isWanted(name, rest) && arriving.add(name)) {
                items.add(undecoded(name, item, time));
            }
        }
        Fetch fetch = new PageFetch(time);
        for (Place place : reply.getPlacesList()) {
            ItemName name = ItemName.of(place.getName());
            if (isWanted(name, rest) && !arriving.contains(name)) {
                fetch.want(name, place);
            }
        }
        if (!items.isEmpty()) {
            pages.add(new ItemPage(items));
        }
        fetches.add(fetch);
        locates--;
        fetch.resume();
        advance();
    }

    private static Supplier<Item> undecoded(ItemName name, WireItem item, LongSupplier time) {
        long millis = time.getAsLong();
        return () -> Get.item(name, item, () -> millis);
    }

    private boolean isWanted(ItemName name, Rest rest) {
        return rest.span.contains(name.homeKey()) && wanted.test(name) && (walked == null || !walked.contains(name));
    }

    private final class PageFetch extends Fetch {
        private List<Supplier<Item>> items = new ArrayList<>();

        private final LongSupplier time;

        PageFetch(LongSupplier time) {
            super(HomeWalk.this.scope, new Trace());
            this.time = time;
        }

        @Override
        boolean settle(Want want, Fetched fetched) {
            WireItem item = itemOf(want, fetched, true);
            if (item != null) {
                items.add(undecoded(want.name, item, time));
            } else {
                moved.add(new Moved(want.name, time));
            }
            return true;
        }

        @Override
        void replyDone(Message reply) {
            if (!items.isEmpty()) {
                List<Item> page = new ItemPage(items);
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

    /** The layers, or none if a request to a home cannot name them. */
    static Set<String> toName(Set<String> layers) {
        return layers.size() <= RequestLimits.MAX_LAYERS ? layers : Set.of();
    }
}
