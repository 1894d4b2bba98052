package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.index.GroundIndex;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Rows;
import dev.meander.server.range.history.RangeHistory;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.shape.RangeShapes;
import dev.meander.storage.Changes;
import dev.meander.wire.DropStep;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The ground's step of a drop: removes each item of the layer that its cut covers. They leave no notes. */
final class LayerErasure {
    @SuppressWarnings("ArrayRecordComponent")
    private record Erased(Key key, ItemName name, byte[] row) {}

    private final String layer;

    /** By the first cell of each part of the homes. Only a drop of version 2 has more than one. */
    private final NavigableMap<Long, Long> cuts = new TreeMap<>();

    /** The notes up to this version may keep a row from before the cut. */
    private final long keptUpTo;

    LayerErasure(DropStep step) {
        this(step, step.getDrop().getLayer());
    }

    private LayerErasure(DropStep step, String layer) {
        this.layer = layer;
        if (step.getRun() != 0) {
            cuts.put(Key.FIRST_HOME.cell(), step.getVersion());
        }
        step.getCutsList().forEach(cut -> cuts.put(cut.getFrom(), cut.getVersion()));
        keptUpTo = step.getRun() != 0 ? step.getVersion() : Long.MAX_VALUE;
    }

    /** Those of all indexes of the step's layer, or of the one index whose own layer that is. */
    static void eraseEntries(DropStep step, Span span, GroundIndex index, RangeHistory history, Changes changes) {
        String dropped = step.getDrop().getLayer();
        for (String entries : index.entryLayers()) {
            if (entries.equals(dropped) || entries.startsWith(IndexEntries.prefixOf(dropped))) {
                new LayerErasure(step, entries).apply(span, index, history, changes);
            }
        }
    }

    /** No item that it removes is newer. */
    long highestVersion() {
        return Collections.max(cuts.values());
    }

    void deleteKeptRows(Notes notes, Changes changes) {
        byte[] bytes = layer.getBytes(StandardCharsets.UTF_8);
        notes.forEachAfter(0, NotePage.layerBit(bytes, 0, bytes.length), (page, end) -> {
            if (page.keepsRow(end)
                    && page.version(end) <= keptUpTo
                    && page.name(end).layer().equals(layer)) {
                KeptRows.delete(page, end, changes);
            }
        });
    }

    /** After {@link #apply}. */
    void deletePieces(RangeShapes shapes, GroundIndex index, Changes changes) {
        shapes.erase(layer, highestVersion(), index.count(layer) > 0, changes);
    }

    /** Throws the layer's whole tree away, and puts back any items that have been written since the cut. */
    void apply(Span span, GroundIndex index, RangeHistory history, Changes changes) {
        boolean cull = index.count(layer) > index.count() / RangeState.CULL_ONE_IN;
        if (cull) {
            changes.cullRows(span, LayerNames.prefix(layer));
        }
        byte[] layerBytes = layer.getBytes(StandardCharsets.UTF_8);
        boolean recorded = history.records(new ItemName(LayerNames.prefix(layer)));
        List<Erased> erased = new ArrayList<>();
        index.removeLayer(layer, cull && !recorded ? Collections.min(cuts.values()) : 0, (row, cell) -> {
            ItemName name = ItemName.of(
                    layerBytes, Arrays.copyOfRange(row, Rows.HEADER_BYTES, Rows.HEADER_BYTES + Rows.idBytes(row, 0)));
            boolean stays = Rows.version(row, 0)
                    > cuts.floorEntry(name.homeKey().cell()).getValue();
            if (stays) {
                index.put(cell, name, row);
            } else if (recorded) {
                if (!erased.isEmpty() && erased.getLast().key.cell() != cell) {
                    record(erased, history);
                }
                erased.add(new Erased(name.groundKey(cell), name, row));
            }
            if (stays && cull) {
                changes.putRow(name.groundKey(cell), name.bytes(), row);
            } else if (!stays && !cull) {
                changes.deleteRow(name.groundKey(cell), name.bytes());
            }
        });
        record(erased, history);
    }

    /** Empties the list, which has those of one cell. Only among those may replicas differ in their order. */
    private void record(List<Erased> erased, RangeHistory history) {
        erased.sort(Comparator.comparing(Erased::key).thenComparing(Erased::name));
        long cut = highestVersion();
        erased.forEach(item -> history.erased(item.name, cut, item.key.cell(), item.row));
        erased.clear();
    }
}
