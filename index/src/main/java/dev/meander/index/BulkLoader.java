package dev.meander.index;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes an index of rows that come in key order. It lays out each block only once. */
public final class BulkLoader {
    /** A tree of one row takes at least this. */
    private static final int LEAST_TREE_BYTES = 900;

    /** A move arrives before it departs, and would cut a full block in two. */
    private static final int BLOCK_ROWS = Block.MAX_ROWS - 4;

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
            long lastCell = tail.cells[tail.size - 1];
            tail.endBlock();
            index.add(tail.layer, lastCell);
        }
        tails.clear();
        memoryBytes = index.memoryBytes();
        return index;
    }

    /** The rows of a layer's next block. Its arrays grow, since a range may have thousands of layers of one row. */
    private final class Tail {
        final Layer layer;
        final byte[] prefix;
        int size;
        long[] cells = new long[1];
        byte[] heads = {};
        int headBytes;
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
            int added = end - at - Rows.HEADER_BYTES;
            if (size == BLOCK_ROWS || (size > 0 && !Block.canHold(size + 1, bytes + added))) {
                endBlock();
            }
            int head = Rows.headBytes(row, at);
            int value = Rows.valueBytes(row, at);
            if (size == cells.length) {
                cells = Arrays.copyOf(cells, 2 * size);
            }
            if (headBytes + head > heads.length) {
                heads = Arrays.copyOf(heads, 2 * headBytes + head);
            }
            if (valueBytes + value > values.length) {
                values = Arrays.copyOf(values, 2 * valueBytes + value);
            }
            headBytes = Rows.packHead(row, at, heads, headBytes);
            System.arraycopy(row, at + head, values, valueBytes, value);
            valueBytes += value;
            attributes = AttributeColumn.insert(attributes, size, size, row, at + head + value, end);
            cells[size++] = cell;
            bytes += added;
            memoryBytes += added;
        }

        void endBlock() {
            Block block = new Block(layer.hasher);
            block.setRows(size, cells, heads, headBytes, values, valueBytes);
            block.finishLoading(attributes);
            layer.append(block);
            memoryBytes += block.memoryBytes() - bytes;
            size = 0;
            headBytes = 0;
            valueBytes = 0;
            attributes = null;
            bytes = 0;
        }
    }
}
