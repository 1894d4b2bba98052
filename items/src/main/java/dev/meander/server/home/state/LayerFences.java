package dev.meander.server.home.state;

import dev.meander.protocol.ItemName;
import dev.meander.wire.Drop;
import dev.meander.wire.LayerWrites;
import dev.meander.wire.RangeMeta;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What {@link WriteFence} is to a write, for a drop: when the latest write of each layer began, and whose it was. A home keeps this from
 * a gateway's first write or drop on. Any write that is not listed counts as another caller's, of every layer.
 */
final class LayerFences {
    private static final int MAX_LAYERS = 256;

    private static final class Latest {
        long caller;
        long began;
        long othersBegan;

        long anyBegan() {
            return Math.max(began, othersBegan);
        }
    }

    private final Map<String, Latest> byLayer = new LinkedHashMap<>();

    /** No write that is not listed began later. 0 while none is listed yet. */
    private long unlisted;

    LayerFences(RangeMeta meta) {
        unlisted = meta.getUnlistedWrites();
        for (LayerWrites saved : meta.getLayerWritesList()) {
            Latest latest = new Latest();
            latest.caller = saved.getCaller();
            latest.began = saved.getBegan();
            latest.othersBegan = saved.getOthersBegan();
            byLayer.put(saved.getLayer(), latest);
        }
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        byLayer.forEach((layer, latest) -> meta.addLayerWritesBuilder()
                .setLayer(layer)
                .setCaller(latest.caller)
                .setBegan(latest.began)
                .setOthersBegan(latest.othersBegan));
        return meta.setUnlistedWrites(unlisted);
    }

    /** Before a write or a step of a drop raises the home's highest version from this. */
    void met(long caller, long earlier) {
        if (unlisted == 0 && caller != 0) {
            unlisted = earlier + 1;
        }
    }

    /**
     * @param caller 0 for a client that is no gateway
     * @param earlier the home's highest version before this write
     */
    void saved(ItemName name, long caller, long began, long earlier) {
        met(caller, earlier);
        if (unlisted == 0) {
            return;
        }
        Latest latest = byLayer.get(name.layer());
        if (latest == null) {
            if (byLayer.size() == MAX_LAYERS) {
                forget(Collections.min(byLayer.values(), Comparator.comparingLong(Latest::anyBegan))
                        .anyBegan());
            }
            latest = new Latest();
            byLayer.put(name.layer(), latest);
        }
        if (latest.caller != caller) {
            latest.othersBegan = latest.anyBegan();
            latest.caller = caller;
            latest.began = 0;
        }
        latest.began = Math.max(latest.began, began);
    }

    /** Takes the layers off the list that have had no later write. */
    void forget(long version) {
        if (byLayer.values().removeIf(latest -> latest.anyBegan() <= version)) {
            unlisted = Math.max(unlisted, version);
        }
    }

    boolean stops(Drop drop, long highestVersion) {
        long fence = drop.getFence();
        Latest latest = byLayer.get(drop.getLayer());
        return (unlisted == 0 ? highestVersion : unlisted) > fence
                || (latest != null
                        && (latest.caller == drop.getCaller() ? latest.othersBegan : latest.anyBegan()) > fence);
    }
}
