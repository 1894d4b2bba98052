package dev.meander.geo;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A piece of the globe to search. Its edge is inside. */
public sealed interface Area permits Vicinity, Box, Polygon, Corridor {
    boolean contains(double lat, double lon);

    /**
     * Sorted spans, no two touching, that hold the key of every position in the area. They are part of the protocol: a
     * client asks until its covering is answered, and a server answers only the ranges that its own meets.
     */
    List<Span> covering();

    /**
     * Spans that hold all of the area and meet no range that the {@link #covering} does not, though they may hold more ground.
     *
     * @param rangeOf the span of the range that owns a key, or null if that is not known
     */
    default List<Span> quickCovering(Function<Key, @Nullable Span> rangeOf) {
        return covering();
    }

    /** True if the span can hold a position in the area; false if it clearly cannot. Tighter than the covering. */
    boolean meets(Span span);
}
