package dev.meander.index;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import org.jspecify.annotations.Nullable;

/** The ground that a server may answer one query for. */
public interface Ground {
    /** Keys of one range, already clipped to the spans that the query asks for. Parts never overlap. */
    record Part(Span span, GroundIndex index) {}

    /**
     * The first part that ends after {@code key} and starts before {@code limit}. Asking can make the server load a
     * cold range.
     */
    @Nullable
    Part ceiling(Key key, Key limit);
}
