package dev.meander.server.shape;

import dev.meander.protocol.Protocol;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ShapesMeta;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;

/**
 * The layers of which a range may hold a shape's own row. They only say where to look, so too many change no result. Every checkpoint
 * and every copy of the range has them all, so past a limit they stand for any layer.
 */
public final class ShapeLayers {
    private static final int MAX_NAMES = 256;

    private final IntSupplier clusterVersion;
    private final Set<String> names = new TreeSet<>();
    private boolean any;

    ShapeLayers(ShapesMeta meta, IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
        this.any = meta.getAnyLayer();
        meta.getLayersList().forEach(this::add);
    }

    /** Whether the range of this meta is sure to hold no shape's own row. */
    public static boolean areNoneIn(RangeMeta meta) {
        return !meta.getShapes().getAnyLayer() && meta.getShapes().getLayersCount() == 0;
    }

    public boolean isEmpty() {
        return !any && names.isEmpty();
    }

    public boolean contains(String layer) {
        return any || names.contains(layer);
    }

    void add(String layer) {
        if (!any && names.add(layer) && areTooMany()) {
            any = true;
            names.clear();
        }
    }

    /** The range has no item of it. */
    void remove(String layer) {
        names.remove(layer);
    }

    ShapesMeta.Builder describe(ShapesMeta.Builder meta) {
        return any || areTooMany() ? meta.setAnyLayer(true) : meta.addAllLayers(names);
    }

    private boolean areTooMany() {
        return names.size() > MAX_NAMES && clusterVersion.getAsInt() >= Protocol.SINCE_0_8;
    }
}
