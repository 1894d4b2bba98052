package dev.meander.index;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The ground that a server may answer one query for. */
public interface Ground {
    /**
     * Keys of one range, already clipped to the spans that the query asks for. Parts never overlap.
     *
     * @param index null if the keys are <em>absent</em>: their items are on the disk alone
     * @param hiddenLayer one that a search for rows leaves out, or the empty text
     */
    record Part(Span span, @Nullable GroundIndex index, String hiddenLayer) {
        public Part(Span span, @Nullable GroundIndex index) {
            this(span, index, "");
        }

        /** Those of its index with these distinct names, or all if there are none. */
        Collection<Layer> layers(Collection<String> names) {
            GroundIndex items = requireNonNull(index);
            Layer hidden = hiddenLayer.isEmpty() ? null : items.layer(hiddenLayer);
            return hidden == null
                    ? items.layers(names)
                    : items.layers(names).stream()
                            .filter(layer -> !layer.equals(hidden))
                            .toList();
        }
    }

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
