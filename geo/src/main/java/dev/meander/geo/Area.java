package dev.meander.geo;

import java.util.List;

/** A piece of the globe to search. Its edge is inside. */
public sealed interface Area permits Vicinity, Box, Polygon {
    boolean contains(double lat, double lon);

    /**
     * Sorted spans, no two touching, that hold the key of every position in the area. They are part of the protocol: a
     * client asks until its covering is answered, and a server answers only the ranges that its own meets.
     */
    List<Span> covering();

    /** Such spans that may hold more ground, and take less time to find. Both ends need not agree on these. */
    default List<Span> roughCovering() {
        return covering();
    }

    /** True if the span can hold a position in the area; false if it clearly cannot. Tighter than the covering. */
    boolean meets(Span span);
}
