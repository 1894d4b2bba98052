package dev.meander.check.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one chain of cursors is of.
 *
 * @param layers none stand for all
 * @param centre with {@code radius}, its circle; null for all ground
 */
public record Subscription(
        long id, List<String> layers, @Nullable Place centre, double radius, int slice, int slices, boolean snapshot) {
    public boolean hasLayer(String layer) {
        return layers.isEmpty() || layers.contains(layer);
    }

    /** By how much the place is outside; negative for one inside. */
    public double metersOutside(Place place) {
        return centre == null ? Double.NEGATIVE_INFINITY : centre.metersTo(place) - radius;
    }
}
