package dev.meander.index;

import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The layers of a {@link GroundIndex} by name, in the order in which they came. Most ranges have few, and those are in an array:
 * a map would cost each search and each write three more cache misses. The index extends this to save a fourth.
 */
abstract sealed class LayerTable permits GroundIndex {
    private static final int FEW = 8;
    private static final Layer[] NONE = {};

    private Layer[] few = NONE;

    /** In place of the array, once that has been too small. */
    private @Nullable Map<String, Layer> many;

    @Nullable
    final Layer layer(String name) {
        if (many != null) {
            return many.get(name);
        }
        for (Layer layer : few) {
            if (layer.name.equals(name)) {
                return layer;
            }
        }
        return null;
    }

    /** Valid until the next change. */
    final Collection<Layer> allLayers() {
        return many == null ? Arrays.asList(few) : many.values();
    }

    /** One of a new name. */
    final void addLayer(Layer layer) {
        if (many == null && few.length < FEW) {
            few = Arrays.copyOf(few, few.length + 1);
            few[few.length - 1] = layer;
            return;
        }
        if (many == null) {
            many = new LinkedHashMap<>();
            for (Layer each : few) {
                many.put(each.name, each);
            }
            few = NONE;
        }
        many.put(layer.name, layer);
    }

    final void dropLayer(Layer layer) {
        if (many == null) {
            few = Arrays.stream(few).filter(each -> !each.equals(layer)).toArray(Layer[]::new);
        } else {
            many.remove(layer.name);
        }
    }
}
