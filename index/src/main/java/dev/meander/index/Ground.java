package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import org.jspecify.annotations.Nullable;

/** The ground that a server may answer one query for. */
public interface Ground {
    /**
     * Keys of one range, already clipped to the spans that the query asks for. Parts never overlap.
     *
     * @param index null if the keys are <em>absent</em>: their items are on the disk alone
     */
    record Part(Span span, @Nullable GroundIndex index) {}

    /**
     * The first part that ends after {@code key} and starts before {@code limit}.
     */
    @Nullable
    Part ceiling(Key key, Key limit);

    /** False only if these absent keys have no item that the search wants in this part of its area. */
    default boolean mayHold(Span absent, Area wanted) {
        return wanted.meets(absent);
    }

    /** Hears that the search has not got past these absent keys, though the area may have items there that it wants. */
    default void stoppedAt(Span absent, Area wanted) {}
}
