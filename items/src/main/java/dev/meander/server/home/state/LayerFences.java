package dev.meander.server.home.state;

import java.util.HashMap;
import java.util.Map;

/**
 * What {@link WriteFence} is to a write, for a drop: when the latest write of each layer began, and whose it was. It is neither saved
 * nor replicated, so any write that this replica has not applied itself counts as another caller's, of every layer.
 */
final class LayerFences {
    private static final int MAX_LAYERS = 256;

    private static final class Latest {
        long caller;
        long began;
        long othersBegan;
    }

    private final Map<String, Latest> byLayer = new HashMap<>();

    /** No write that is not listed began later. */
    private long unlisted;

    LayerFences(long highestVersion) {
        unlisted = highestVersion;
    }

    /** @param caller 0 for a client that is no gateway */
    void saved(String layer, long caller, long began) {
        Latest latest = byLayer.get(layer);
        if (latest == null) {
            if (byLayer.size() == MAX_LAYERS) {
                byLayer.values().forEach(each -> unlisted = Math.max(unlisted, Math.max(each.began, each.othersBegan)));
                byLayer.clear();
            }
            latest = new Latest();
            byLayer.put(layer, latest);
        }
        if (latest.caller != caller) {
            latest.othersBegan = Math.max(latest.othersBegan, latest.began);
            latest.caller = caller;
            latest.began = 0;
        }
        latest.began = Math.max(latest.began, began);
    }

    boolean stops(String layer, long caller, long fence) {
        Latest latest = byLayer.get(layer);
        return unlisted > fence
                || (latest != null
                        && (latest.othersBegan > fence || (latest.caller != caller && latest.began > fence)));
    }

    /** For a part of a split. */
    void copyFrom(LayerFences whole) {
        unlisted = whole.unlisted;
        whole.byLayer.forEach((layer, latest) -> {
            saved(layer, 0, latest.othersBegan);
            saved(layer, latest.caller, latest.began);
        });
    }
}
