package dev.meander.server.home.state;

import dev.meander.wire.LatestWrites;
import dev.meander.wire.LayerWrites;
import dev.meander.wire.RangeMeta;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When the latest write and the latest delete of each layer began, and whose they were. It is to a drop what {@link WriteFence} is to a
 * write. And since it never expires, it speaks for a write that is older than rows remember, as those of a long pipeline are.
 *
 * <p>A home keeps this from a gateway's first write or drop on. It may name a write that there was not, and misses none.
 */
final class LayerFences {
    private static final int MAX_LAYERS = 256;

    /** No layer has this name. Its entry stands for all that have been pushed off the list. */
    private static final String REST = "";

    /** The caller whose write began last, and when the last of any other's did. */
    private static final class Latest {
        long caller;
        long began;
        long othersBegan;

        void add(long writer, long itsBegan) {
            if (writer == caller) {
                began = Math.max(began, itsBegan);
            } else if (itsBegan > began) {
                othersBegan = began;
                caller = writer;
                began = itsBegan;
            } else {
                othersBegan = Math.max(othersBegan, itsBegan);
            }
        }

        /** Exactly, since replicas must agree. */
        void restore(LatestWrites saved) {
            caller = saved.getCaller();
            began = saved.getBegan();
            othersBegan = saved.getOthersBegan();
        }

        void addAll(Latest more) {
            add(more.caller, more.began);
            add(0, more.othersBegan);
        }

        long ofOthersThan(long asker) {
            return asker == caller ? othersBegan : began;
        }

        LatestWrites toWire() {
            return LatestWrites.newBuilder()
                    .setCaller(caller)
                    .setBegan(began)
                    .setOthersBegan(othersBegan)
                    .build();
        }
    }

    /** A delete is among the writes too, unless it is an expiry or a drop. */
    private record Layer(String name, Latest writes, Latest deletes) {
        Layer(String name) {
            this(name, new Latest(), new Latest());
        }

        long lastUsed() {
            return Math.max(writes.began, deletes.began);
        }

        LayerWrites toWire() {
            return LayerWrites.newBuilder()
                    .setLayer(name)
                    .setWrites(writes.toWire())
                    .setDeletes(deletes.toWire())
                    .build();
        }
    }

    private final Map<String, Layer> byName = new LinkedHashMap<>();
    private final Layer rest = new Layer(REST);

    /** Up to this version, anyone may have written and deleted anything. 0 while no list is kept. */
    private long unlisted;

    LayerFences(RangeMeta meta) {
        unlisted = meta.getUnlistedWrites();
        for (LayerWrites saved : meta.getLayerWritesList()) {
            Layer layer = saved.getLayer().equals(REST) ? rest : listed(saved.getLayer());
            layer.writes.restore(saved.getWrites());
            layer.deletes.restore(saved.getDeletes());
        }
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        byName.values().forEach(layer -> meta.addLayerWrites(layer.toWire()));
        if (rest.lastUsed() != 0) {
            meta.addLayerWrites(rest.toWire());
        }
        return meta.setUnlistedWrites(unlisted);
    }

    /** Before a write or a step of a drop raises the home's highest version from this. */
    void met(long caller, long earlier) {
        if (unlisted == 0 && caller != 0) {
            unlisted = earlier + 1;
        }
    }

    /** A recovery may have brought back writes up to this version, or lost them. */
    void doubt(long version) {
        unlisted = unlisted == 0 ? 0 : Math.max(unlisted, version);
    }

    /** @param caller 0 for a client that is no gateway */
    void saved(String layer, long caller, long began) {
        if (unlisted != 0) {
            listed(layer).writes.add(caller, began);
        }
    }

    /** Items are gone, and with them any trace of writes that began up to this time. */
    void deleted(String layer, long caller, long began) {
        if (unlisted != 0) {
            listed(layer).deletes.add(caller, began);
        }
    }

    /** A drop has deleted all that was written. */
    void erased(String name) {
        if (unlisted != 0) {
            Layer layer = listed(name);
            layer.deletes.addAll(layer.writes);
            layer.deletes.addAll(rest.writes);
        }
    }

    private Layer listed(String name) {
        Layer layer = byName.get(name);
        if (layer == null) {
            if (byName.size() == MAX_LAYERS) {
                Layer oldest = Collections.min(byName.values(), Comparator.comparingLong(Layer::lastUsed));
                byName.remove(oldest.name);
                rest.writes.addAll(oldest.writes);
                rest.deletes.addAll(oldest.deletes);
            }
            layer = new Layer(name);
            byName.put(name, layer);
        }
        return layer;
    }

    /** Whether another caller may have saved a write of the layer that began after the fence. */
    boolean writtenSince(String name, long caller, long fence, long highestVersion) {
        Layer layer = byName.get(name);
        return isPassed(layer == null ? null : layer.writes, rest.writes, caller, fence, highestVersion);
    }

    /** Whether such a write may have left an item of the layer deleted. */
    boolean deletedSince(String name, long caller, long fence, long highestVersion) {
        Layer layer = byName.get(name);
        return isPassed(layer == null ? null : layer.deletes, rest.deletes, caller, fence, highestVersion);
    }

    private boolean isPassed(@Nullable Latest own, Latest ofRest, long caller, long fence, long highestVersion) {
        return (unlisted == 0 ? highestVersion : unlisted) > fence
                || ofRest.ofOthersThan(caller) > fence
                || (own != null && own.ofOthersThan(caller) > fence);
    }
}
