package dev.meander.index;

import static java.util.Objects.requireNonNullElse;

import dev.meander.protocol.RowGroup;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;

/** Copies chosen rows into a reply, as a {@link RowGroup} for each layer. */
final class RowWriter {

    /** Blocks fetched at once, ahead of their copy. */
    private static final int WINDOW = 16;

    private final Hits hits;
    private final ByteBuffer out;

    /** For each hit, the next one of its layer, or the number of hits. */
    private final int[] nexts;

    // The hits that were fetched last.
    private int fetchedFrom;
    private int fetchedTo;

    // Where the next row's parts go.
    private int headTo;
    private int valueTo;
    private int lengthTo;
    private int attributesTo;

    private RowWriter(Hits hits, ByteBuffer out) {
        this.hits = hits;
        this.out = out;
        this.nexts = new int[hits.size];
    }

    static void write(Hits hits, ByteBuffer out) {
        if (hits.size > 0) {
            new RowWriter(hits, out.order(ByteOrder.LITTLE_ENDIAN)).writeGroups();
        }
    }

    /** A layer's hits come in a stretch for each range. */
    private void writeGroups() {
        Map<String, Integer> firsts = null;
        int next = hits.size;
        for (int i = hits.size - 1; i >= 0; i--) {
            if (i + 1 < hits.size && !hits.layers[i].name.equals(hits.layers[i + 1].name)) {
                firsts = firsts == null ? new HashMap<>() : firsts;
                firsts.put(hits.layers[i + 1].name, i + 1);
                next = requireNonNullElse(firsts.remove(hits.layers[i].name), hits.size);
            }
            nexts[i] = next;
            next = i;
        }
        writeGroup(0);
        if (firsts != null) {
            firsts.values().forEach(this::writeGroup);
        }
    }

    private void writeGroup(int first) {
        int rows = 0;
        long lengths = 0;
        int attributes = 0;
        for (int i = first; i < hits.size; i = nexts[i]) {
            rows += Long.bitCount(hits.rows[i]);
            lengths += hits.lengths[i];
            attributes += hits.withAttributes() ? hits.blocks[i].attributeBytes(hits.rows[i]) : 0;
        }
        if (rows == 0) {
            return;
        }
        int heads = Columns.headBytes(lengths);
        int values = hits.withValues() ? Columns.valueBytes(lengths) : 0;
        RowGroup.putStart(out, hits.layers[first].utf8(), rows, heads, values, attributes);
        headTo = out.position();
        valueTo = headTo + heads;
        lengthTo = valueTo + values;
        attributesTo = lengthTo + (attributes == 0 ? 0 : RowGroup.LENGTH_BYTES * rows);
        for (int i = first; i < hits.size; i = nexts[i]) {
            if (i < fetchedFrom || i >= fetchedTo) {
                fetchedFrom = i;
                fetchedTo = Math.min(hits.size, i + WINDOW);
                prefetch(values > 0);
            }
            copyRuns(hits.blocks[i], hits.rows[i], values > 0);
            if (attributes > 0) {
                copyAttributes(hits.blocks[i], hits.rows[i]);
            }
        }
        out.position(attributesTo);
    }

    private void copyRuns(Block block, long rows, boolean withValues) {
        if (rows == RowSets.first(block.size)) {
            headTo = copy(block.data, block.headsAt(), block.headsEnd(), headTo);
            valueTo = withValues ? copy(block.data, block.valuesAt(), block.valuesEnd(), valueTo) : valueTo;
            return;
        }
        for (long rest = rows; rest != 0; rest = RowSets.laterRuns(rest)) {
            int from = RowSets.runStart(rest);
            int to = RowSets.runEnd(rest);
            headTo = copy(block.data, block.headAt(from), block.headAt(to), headTo);
            if (withValues) {
                valueTo = copy(block.data, block.valueAt(from), block.valueAt(to), valueTo);
            }
        }
    }

    private void copyAttributes(Block block, long rows) {
        byte[] column = block.attributes;
        for (long rest = rows; rest != 0; rest &= rest - 1, lengthTo += RowGroup.LENGTH_BYTES) {
            out.putChar(lengthTo, (char) block.attributeBytesOf(Long.numberOfTrailingZeros(rest)));
        }
        for (long rest = rows; column != null && rest != 0; rest = RowSets.laterRuns(rest)) {
            int from = AttributeColumn.start(column, block.size, RowSets.runStart(rest));
            attributesTo =
                    copy(column, from, AttributeColumn.start(column, block.size, RowSets.runEnd(rest)), attributesTo);
        }
    }

    private int copy(byte[] bytes, int from, int to, int at) {
        out.put(at, bytes, from, to - from);
        return at + to - from;
    }

    /** The first line of each run. Fetching more gains nothing, since the processor reads ahead in a copy. */
    private void prefetch(boolean withValues) {
        int sum = 0;
        for (int i = fetchedFrom; i < fetchedTo; i++) {
            Block block = hits.blocks[i];
            byte[] data = block.data;
            if (hits.rows[i] == RowSets.first(block.size)) {
                sum += data[0] + data[block.headsAt()] + (withValues ? data[block.valuesAt() - 1] : 0);
                continue;
            }
            for (long firsts = hits.rows[i] & ~(hits.rows[i] << 1); firsts != 0; firsts &= firsts - 1) {
                int row = Long.numberOfTrailingZeros(firsts);
                sum += data[block.headAt(row)] + (withValues ? data[Math.min(block.valueAt(row), data.length - 1)] : 0);
            }
        }
        Prefetch.keep(sum);
    }
}
