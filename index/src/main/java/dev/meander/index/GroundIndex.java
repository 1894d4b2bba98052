package dev.meander.index;

import com.google.common.collect.Collections2;
import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The items of one range, as searches read them: a tree of blocks for each layer. Rows come and go in the layout of
 * {@link Rows}, and an item's cell must be that of its row's position. For one thread at a time.
 */
public final class GroundIndex extends LayerTable {
    private static final int SAMPLES_PER_PART = 64;

    private long count;
    private long entries;
    private long bytes;
    private long memoryBytes;
    private boolean mayRepeat;

    // No item is outside these. A removal leaves them as they are.
    private long firstCell = Long.MAX_VALUE;
    private long lastCell = -1;

    /** A copy of the row. */
    public byte @Nullable [] get(long cell, ItemName name) {
        Probe probe = Probe.of(cell, name);
        Block block = blockOf(name, probe);
        int at = block == null ? -1 : block.find(probe);
        return block == null || at < 0 ? null : block.copy(at);
    }

    /** 0 if the item is not in that cell. */
    public long version(long cell, ItemName name) {
        Probe probe = Probe.of(cell, name);
        Block block = blockOf(name, probe);
        int at = block == null ? -1 : block.find(probe);
        return block == null || at < 0 ? 0 : block.version(at);
    }

    /** Copies the row in, over any that the item has in that cell. Puts in key order leave the blocks full. */
    public void put(long cell, ItemName name, byte[] row) {
        put(cell, name, row, 0, row.length);
    }

    /** For a row that is part of an array. */
    public void put(long cell, ItemName name, byte[] bytes, int from, int to) {
        Layer layer = layer(name.layer());
        if (layer == null) {
            layer = new Layer(name.layer(), NameHash.forLayerOf(name));
            addLayer(layer);
        }
        tally(layer, -1);
        layer.put(Probe.of(cell, name), new NewRow(bytes, from, to));
        tally(layer, 1);
        include(cell, cell);
    }

    /** Takes a layer that it does not have yet. */
    void add(Layer layer, long itsLastCell) {
        addLayer(layer);
        tally(layer, 1);
        include(layer.root.cell(0), itsLastCell);
    }

    /** Returns the row. */
    public byte @Nullable [] remove(long cell, ItemName name) {
        Layer layer = layer(name.layer());
        if (layer == null) {
            return null;
        }
        tally(layer, -1);
        byte[] row = layer.remove(Probe.of(cell, name));
        tally(layer, 1);
        if (layer.isEmpty()) {
            dropLayer(layer);
        }
        return row;
    }

    /** Removes all items of the layer, and then gives the row and cell of each that was newer than that version, in key order. */
    public void removeLayer(String name, long version, ObjLongConsumer<byte[]> newer) {
        Layer layer = layer(name);
        if (layer != null) {
            dropLayer(layer);
            tally(layer, -1);
            forEachNewer(layer.root, version, newer);
        }
    }

    private static void forEachNewer(Node node, long version, ObjLongConsumer<byte[]> action) {
        for (int i = 0; i < node.size; i++) {
            if (node instanceof Branch branch) {
                forEachNewer(branch.children[i], version, action);
            } else if (node instanceof Block block && block.version(i) > version) {
                action.accept(block.copy(i), block.cell(i));
            }
        }
    }

    /** Moves the items at or after the key to a new index. Cuts one path of each tree that spans the key. */
    public GroundIndex splitOff(Key from) {
        GroundIndex rest = new GroundIndex();
        rest.mayRepeat = mayRepeat;
        rest.include(Math.max(firstCell, from.cell()), lastCell);
        lastCell = Math.min(lastCell, from.hash() == 0 ? from.cell() - 1 : from.cell());
        for (Layer layer : List.copyOf(allLayers())) {
            if (layer.root.endsBefore(from)) {
                continue;
            }
            tally(layer, -1);
            Layer moved = layer;
            if (layer.root.rank(from) == 0) {
                dropLayer(layer);
            } else {
                moved = layer.splitOff(from);
                tally(layer, 1);
            }
            rest.addLayer(moved);
            rest.tally(moved, 1);
        }
        return rest;
    }

    /** Undoes a split: takes over the trees of an index whose keys are all higher, and which must not be used again. */
    public void absorb(GroundIndex higher) {
        mayRepeat |= higher.mayRepeat;
        include(higher.firstCell, higher.lastCell);
        for (Layer next : higher.allLayers()) {
            Layer layer = layer(next.name);
            if (layer == null) {
                addLayer(next);
            } else {
                mayRepeat = mayRepeat || Overlap.between(layer.root, next.root);
                tally(layer, -1);
                layer.absorb(next);
            }
            tally(layer == null ? next : layer, 1);
        }
    }

    public long count() {
        return count;
    }

    /** Those that hold the entries of an index. */
    public List<String> entryLayers() {
        return allLayers().stream()
                .filter(layer -> layer.hasEntries)
                .map(layer -> layer.name)
                .toList();
    }

    public int layerCount() {
        return allLayers().size();
    }

    public long count(String layer) {
        Layer found = layer(layer);
        return found == null ? 0 : found.root.count();
    }

    /** Of ids, values and attributes. */
    public long bytes() {
        return bytes;
    }

    /** Heap in use, spare room included. */
    public long memoryBytes() {
        return memoryBytes;
    }

    /** Gives each layer's name and its part of {@link #memoryBytes}. */
    public void forEachLayerMemory(ObjLongConsumer<String> action) {
        allLayers().forEach(layer -> action.accept(layer.name, layer.memoryBytes()));
    }

    /** Says that one name may be here in two cells, so that replies ask the client to look for repeats. */
    public void setMayRepeat(boolean mayRepeat) {
        this.mayRepeat = mayRepeat;
    }

    public boolean mayRepeat() {
        return mayRepeat;
    }

    /**
     * The {@code parts - 1} rising keys that cut the items into about equal parts, none empty; fewer if there are too
     * few items. Each is the roundest key between two items.
     */
    public List<Key> quantiles(int parts) {
        long step = Math.max(1, count / ((long) Math.max(parts, 8) * SAMPLES_PER_PART));
        List<Key> sample = new ArrayList<>();
        long rank = step / 2;
        for (Layer layer : allLayers()) {
            for (; rank < layer.root.count(); rank += step) {
                sample.add(layer.root.keyOfRow(rank));
            }
            rank -= layer.root.count();
        }
        sample.sort(Comparator.naturalOrder());
        NavigableSet<Key> distinct = new TreeSet<>(sample);
        Set<Key> cuts = new LinkedHashSet<>();
        for (int part = 1; part < parts && !sample.isEmpty(); part++) {
            Key key = sample.get((int) ((long) sample.size() * part / parts));
            Key before = distinct.lower(key);
            if (before != null) {
                cuts.add(Cells.coarseBetween(before, key));
            }
        }
        return List.copyOf(cuts);
    }

    /** The least span with all rows that these layers have within the given one. */
    public Optional<Span> extent(Collection<String> names, Span within) {
        Key start = Key.END;
        Key end = Key.FIRST;
        for (Layer layer : layers(names)) {
            long first = layer.root.rowsBefore(within.start());
            long past = layer.root.rowsBefore(within.end());
            if (first < past) {
                start = Key.min(start, layer.root.keyOfRow(first));
                end = Key.max(end, layer.root.keyOfRow(past - 1).next());
            }
        }
        return start.isBefore(end) ? Optional.of(new Span(start, end)) : Optional.empty();
    }

    /** The layers with these distinct names, or all that hold items if there are none. */
    Collection<Layer> layers(Collection<String> names) {
        if (names.isEmpty()) {
            return entries == 0 ? allLayers() : Collections2.filter(allLayers(), layer -> !layer.hasEntries);
        }
        List<Layer> found = new ArrayList<>(names.size());
        for (String name : names) {
            Layer layer = layer(name);
            if (layer != null) {
                found.add(layer);
            }
        }
        return found;
    }

    /** False only if every item is in the span, as is usual. A search then reads no key. */
    boolean straddles(Span span) {
        return new Key(firstCell, 0).isBefore(span.start())
                || lastCell >= span.end().cell();
    }

    private void include(long first, long last) {
        firstCell = Math.min(firstCell, first);
        lastCell = Math.max(lastCell, last);
    }

    private @Nullable Block blockOf(ItemName name, Probe probe) {
        Layer layer = layer(name.layer());
        return layer == null ? null : layer.root.blockOf(probe);
    }

    private void tally(Layer layer, int sign) {
        if (!layer.isEmpty()) {
            count += sign * layer.root.count();
            entries += layer.hasEntries ? sign * layer.root.count() : 0;
            bytes += sign * layer.root.bytes();
            memoryBytes += sign * layer.memoryBytes();
        }
    }
}
