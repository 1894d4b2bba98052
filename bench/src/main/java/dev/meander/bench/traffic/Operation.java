package dev.meander.bench.traffic;

import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import org.jspecify.annotations.Nullable;

/** One call, and when it is due. */
public sealed interface Operation {
    /** From the start of measuring; negative during the warm-up. */
    long atNanos();

    /**
     * A search of a circle.
     *
     * @param layer null for all
     * @param limit 0 for everything in the circle
     */
    record Query(
            long atNanos,
            Position centre,
            double radiusMeters,
            @Nullable String layer,
            int limit,
            boolean atStadium) implements Operation {
        public Search search() {
            Search search = Search.circle(centre.lat(), centre.lon(), radiusMeters);
            search = layer == null ? search : search.layers(layer);
            return limit == 0 ? search : search.nearest(limit);
        }

        public boolean covers(String itemLayer) {
            return layer == null || layer.equals(itemLayer);
        }
    }

    /**
     * A put or a delete.
     *
     * @param item its number in the {@link Workload}
     * @param result null for a delete
     */
    record Change(
            long atNanos, long item, Write write, @Nullable State result) implements Operation {
        static Change put(long atNanos, long item, String layer, String id, Position position, byte[] value) {
            Write write = Write.put(layer, id, position.lat(), position.lon(), value);
            return new Change(atNanos, item, write, State.of(position, value));
        }
    }
}
