package dev.meander.server.query;

import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Tile;
import dev.meander.geo.Vicinity;
import dev.meander.index.Searcher;
import dev.meander.protocol.Areas;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.Filter;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Order;
import dev.meander.protocol.RequestLimits;
import dev.meander.wire.Place;
import dev.meander.wire.QueryRequest;

/** What a query must look like. */
final class QueryRules {
    private QueryRules() {}

    /** As {@link #checkedArea}, and ready to be searched under the locks. */
    static Area preparedArea(QueryRequest request) {
        Area area = checkedArea(request);
        if ((request.hasPolygon() || request.hasCorridor()) && !Order.isNearest(request)) {
            // The area remembers it. Made under the locks, it could keep the loop waiting.
            var _ = area.covering();
        }
        return area;
    }

    /** The caller has had the right to the layer that it names. */
    static QueryRequest forEntries(QueryRequest request) {
        if (request.getLayersCount() != 1 || request.getSpansCount() != 1) {
            throw new IllegalArgumentException("a read of an index names one layer and one span");
        }
        return request.toBuilder()
                .setLayers(0, IndexEntries.layerOf(request.getLayers(0), request.getIndex()))
                .build();
    }

    /** A server that is behind refuses what outgrows a page, and should find that out cheaply. */
    static QueryRequest affordable(QueryRequest request, ReadQueue queue, long nowNanos) {
        // Rows without values are cheap to find, so they may fill two.
        int most = (request.getWithoutValues() ? 2 : 1) * Searcher.DEFAULT_PAGE_BYTES;
        return request.getLimit() > 0 || request.getPageBytes() <= most || queue.hasRoomForLargeAnswer(nowNanos)
                ? request
                : request.toBuilder().setPageBytes(most).build();
    }

    /** @throws IllegalArgumentException naming the rule that it breaks */
    static Area checkedArea(QueryRequest request) {
        Area area = Areas.read(request);
        Filter.of(request.getWhere());
        if (!request.getAfter().isEmpty()) {
            Bookmark.of(request.getAfter());
        }
        if (!(area instanceof Vicinity)
                && (request.getLimit() != 0 || !request.getAfter().isEmpty())) {
            throw new IllegalArgumentException("a limit or a cursor needs a circle");
        }
        if (!request.getOrder().isEmpty()) {
            var _ = new Order(request.getOrder());
            if (request.getLimit() == 0) {
                throw new IllegalArgumentException("an order needs a limit");
            }
        }
        if ((request.hasCorridor() || !request.getOrder().isEmpty())
                && !request.getAfter().isEmpty()) {
            throw new IllegalArgumentException("a search with an order or a route takes no cursor");
        }
        if (request.getContaining()
                && (!(area instanceof Circle) || request.getLimit() != 0 || request.hasGridZoom())) {
            throw new IllegalArgumentException("a lookup of shapes takes only a point");
        }
        Tile.checkZoom(request.getGridZoom());
        if (request.hasGridZoom()
                && (request.getLimit() != 0 || !request.getAfter().isEmpty())) {
            throw new IllegalArgumentException("a grid takes no limit and no cursor");
        }
        if (request.getLimit() < 0 || request.getLimit() > Searcher.MAX_LIMIT) {
            throw new IllegalArgumentException("a limit may be at most " + Searcher.MAX_LIMIT);
        }
        if (request.getWindowMicros() < 0 || request.getWindowMicros() > Long.MAX_VALUE / 2000) {
            throw new IllegalArgumentException("the window is out of range");
        }
        for (int i = 0; i < request.getReadUpToCount(); i++) {
            Place place = request.getReadUpTo(i);
            if (i == RequestLimits.MAX_PLACES
                    || !ItemName.isWellFormed(place.getName())
                    || !Span.GROUND.contains(new Key(place.getCell(), 0))) {
                throw new IllegalArgumentException("malformed or too many places to read on from");
            }
        }

        return area;
    }
}
