package dev.meander.index;

import dev.meander.geo.Span;

/** One layer of one part: a tree, and the keys of it that a search may use. */
record Source(GroundIndex index, Layer layer, Span span) {
    /** The set of the node's entries that may hold keys of the span. */
    long entries(Node node) {
        return RowSets.range(node.firstFrom(span.start()), node.rank(span.end()));
    }
}
