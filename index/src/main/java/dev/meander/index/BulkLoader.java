package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes an index of rows that come in key order. It gives the blocks that puts would, but packs each only once. */
public final class BulkLoader {
    /** A tree of one row takes at least this. */
    private static final int LEAST_TREE_BYTES = 900;

    private final Map<String, Tail> tails = new LinkedHashMap<>();
    private long memoryBytes;

    /** Takes the bytes of an {@link ItemName}. The row must not be changed afterwards. */
    public void add(long cell, byte[] name, byte[] row) {
        String layer = new String(name, 1, name[0] & 0xFF, UTF_8);
        Tail tail = tails.get(layer);
        if (tail == null) {
            tail = new Tail(new Layer(layer, NameHash.forLayerOf(new ItemName(name))));
            tails.put(layer, tail);
            memoryBytes += LEAST_TREE_BYTES;
        }
        tail.add(cell, row);
    }

    /** About what the index takes so far. */
    public long memoryBytes() {
        return memoryBytes;
    }

    /** No row may be added after this. */
    public GroundIndex build() {
        GroundIndex index = new GroundIndex();
        for (Tail tail : tails.values()) {
            long lastCell = tail.cells[tail.rows.size() - 1];
            tail.pack();
            index.add(tail.layer, lastCell);
        }
        tails.clear();
        memoryBytes = index.memoryBytes();
        return index;
    }

    /** The rows of a layer's next block. */
    private final class Tail {
        final Layer layer;
        final List<byte[]> rows = new ArrayList<>();
        long[] cells = new long[1];
        int bytes;
        int idBytes;

        Tail(Layer layer) {
            this.layer = layer;
        }

        void add(long cell, byte[] row) {
            if (!rows.isEmpty() && !Block.hasRoom(rows.size(), bytes, idBytes, row)) {
                pack();
            }
            if (rows.size() == cells.length) {
                cells = Arrays.copyOf(cells, 2 * cells.length);
            }
            cells[rows.size()] = cell;
            rows.add(row);
            bytes += row.length - Rows.HEADER_BYTES;
            idBytes += Rows.idBytes(row, 0);
            memoryBytes += row.length - Rows.HEADER_BYTES;
        }

        void pack() {
            memoryBytes -= layer.memoryBytes() + bytes;
            layer.append(cells, rows, idBytes);
            memoryBytes += layer.memoryBytes();
            rows.clear();
            bytes = 0;
            idBytes = 0;
        }
    }
}
