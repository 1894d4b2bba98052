package dev.meander.client.internal.feed;

import dev.meander.geo.Area;
import dev.meander.geo.Span;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.wire.HistoryRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a feed is of.
 *
 * @param layers sorted; none means all
 * @param area null for all ground
 * @param homes the home keys of its slice
 */
public record FeedSpec(List<String> layers, @Nullable Area area, Span homes) {
    List<Span> covering() {
        return area == null ? List.of(Span.GROUND) : area.covering();
    }

    boolean contains(byte[] row) {
        return area == null || area.contains(Rows.lat(row, 0), Rows.lon(row, 0));
    }

    /** For all records after this time, with no bound yet. */
    HistoryRequest.Builder request(long after) {
        return HistoryRequest.newBuilder()
                .addAllLayers(layers)
                .setHomes(Wire.of(homes))
                .setAfter(after)
                .setUntil(Long.MAX_VALUE)
                .setLimit(Integer.MAX_VALUE);
    }
}
