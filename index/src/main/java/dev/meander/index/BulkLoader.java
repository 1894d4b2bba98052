package dev.meander.index;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes an index of rows that come in key order. It gives the blocks that puts would, but packs each only once. */
public final class BulkLoader {
    /** A tree of one row takes at least this. */
    private static final int LEAST_TREE_BYTES = 900;

    private final Map<String, Tail> tails = new LinkedHashMap<>();

    /** By a few bytes of the layer's name, so that most rows need no string. */
    private final Tail[] recent = new Tail[32];

    private long memoryBytes;

    /** Copies a stored row, which is of the {@link ItemName} whose bytes start at {@code nameAt}. */
    public void add(long cell, byte[] name, int nameAt, byte[] row, int rowAt, int end) {
        int idAt = nameAt + 1 + (name[nameAt] & 0xFF);
        int slot = (name[nameAt] + 3 * name[nameAt + 1] + name[idAt - 1]) & (recent.length - 1);
        Tail tail = recent[slot];
        if (tail == null || !Arrays.equals(tail.prefix, 0, tail.prefix.length, name, nameAt, idAt)) {
            ItemName prefix = new ItemName(Arrays.copyOfRange(name, nameAt, idAt));
            tail = tails.computeIfAbsent(prefix.layer(), _ -> new Tail(prefix));
            recent[slot] = tail;
        }
        tail.add(cell, row, rowAt, end);
    }

    /** About what the index takes so far. */
    public long memoryBytes() {
        return memoryBytes;
    }

    /** No row may be added after this. */
    public GroundIndex build() {
        GroundIndex index = new GroundIndex();
        for (Tail tail : tails.values()) {
            long lastCell = tail.rows.cells[tail.rows.size - 1];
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
        final byte[] prefix;
        final Unpacked rows = new Unpacked(0, 0);
        byte[] values = {};
        int valueBytes;
        byte @Nullable [] attributes;

        /** Of ids, values and attributes. */
        long bytes;

        Tail(ItemName prefix) {
            this.prefix = prefix.bytes();
            layer = new Layer(prefix.layer(), NameHash.forLayerOf(prefix));
            memoryBytes += LEAST_TREE_BYTES;
        }

        void add(long cell, byte[] row, int at, int end) {
            int idBytes = Rows.idBytes(row, at);
            int added = end - at - Rows.HEADER_BYTES;
            if (rows.size > 0 && !Block.canHold(rows.size + 1, bytes + added, rows.idBytes() + idBytes)) {
                pack();
            }
            int valueAt = at + Rows.HEADER_BYTES + idBytes;
            int length = Rows.valueBytes(row, at);
            if (valueBytes + length > values.length) {
                values = Arrays.copyOf(values, 2 * valueBytes + length);
            }
            System.arraycopy(row, valueAt, values, valueBytes, length);
            valueBytes += length;
            attributes = AttributeColumn.insert(attributes, rows.size, rows.size, row, valueAt + length, end);
            rows.add(cell, row, at);
            bytes += added;
            memoryBytes += added;
        }

        void pack() {
            Block block = new Block(layer.hasher);
            block.setRows(rows, values, valueBytes, attributes);
            layer.append(block);
            memoryBytes += block.memoryBytes() - bytes;
            rows.clear();
            valueBytes = 0;
            attributes = null;
            bytes = 0;
        }
    }
}
