package dev.meander.client.internal.feed;

import com.google.common.primitives.ImmutableIntArray;
import dev.meander.client.internal.read.SearchSpec;
import dev.meander.geo.AreaIndex;
import dev.meander.geo.Circle;
import dev.meander.geo.Span;
import dev.meander.protocol.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a watch is of: some numbered <em>zones</em>, which are its fences or the one area of its search.
 *
 * @param layers sorted; none means all
 * @param covering of all zones
 * @param search null for fences
 * @param fences their ids, by number
 */
public record WatchSpec(
        List<String> layers,
        List<Span> covering,
        Zones zones,
        @Nullable SearchSpec search,
        List<String> fences,
        long fingerprint) {
    private static final ImmutableIntArray SOLE_ZONE = ImmutableIntArray.of(0);

    public interface Zones {
        /** In order. */
        ImmutableIntArray containing(double lat, double lon);
    }

    public static WatchSpec of(SearchSpec search) {
        // A radius may not reach its box or polygon at all. A cursor still needs the time of some range.
        List<Span> covering = search.area.covering();
        return new WatchSpec(
                search.criteria.layers().stream().sorted().toList(),
                covering.isEmpty() ? new Circle(search.centre.lat(), search.centre.lon(), 0).covering() : covering,
                (lat, lon) -> search.area.contains(lat, lon) ? SOLE_ZONE : ImmutableIntArray.of(),
                search,
                List.of(),
                search.fingerprint());
    }

    public static WatchSpec of(List<String> layers, AreaIndex index, List<String> ids, long fingerprint) {
        return new WatchSpec(layers, index.covering(), index::containing, null, ids, fingerprint);
    }

    /** None if the row does not meet the conditions. */
    ImmutableIntArray zonesOf(byte[] row) {
        return search == null || search.criteria.where().matches(row, Rows.attributesAt(row), row.length)
                ? zones.containing(Rows.lat(row, 0), Rows.lon(row, 0))
                : ImmutableIntArray.of();
    }

    /** Of the same layers, on all ground. */
    FeedSpec feed() {
        return new FeedSpec(layers, null, Span.HOMES);
    }
}
