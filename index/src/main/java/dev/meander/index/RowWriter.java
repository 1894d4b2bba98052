package dev.meander.index;

import static dev.meander.index.RowSets.laterRuns;
import static dev.meander.index.RowSets.runEnd;
import static dev.meander.index.RowSets.runStart;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.protocol.Packs;
import dev.meander.wire.LayerRows;
import dev.meander.wire.QueryReply;
import java.util.HashMap;
import java.util.Map;

/** Copies chosen rows into a reply, a pack for each block, through one buffer that the next reply overwrites. */
final class RowWriter {
    private static final int KEPT_BYTES = 2 << 20;
    private static final int PREFETCHED_BYTES = 256;
    /** Blocks fetched at once, ahead of their copy. They fit the first cache. */
    private static final int WINDOW = 16;

    private byte[] buffer = new byte[64 << 10];
    // The hits that were fetched last.
    private int fetchedFrom;
    private int fetchedTo;

    void write(Hits hits, QueryReply.Builder reply) {
        int most = Math.toIntExact(hits.bytes() + Packs.SPILL_BYTES);
        if (most > buffer.length || (buffer.length > KEPT_BYTES && most <= KEPT_BYTES / 2)) {
            buffer = new byte[most + most / 4];
        }
        // Hits come in stretches of one layer of one range. Each leads to the next with the same name, or to the end.
        Map<String, Integer> firsts = new HashMap<>(4);
        int[] nexts = new int[hits.size];
        for (int i = hits.size - 1; i >= 0; i--) {
            if (i == 0 || hits.layers[i] != hits.layers[i - 1]) {
                nexts[i] = requireNonNullElse(firsts.put(hits.layers[i].name, i), hits.size);
            }
        }
        int at = 0;
        fetchedTo = 0;
        for (Map.Entry<String, Integer> layer : firsts.entrySet()) {
            int start = at;
            for (int first = layer.getValue(); first < hits.size; first = nexts[first]) {
                at = writeStretch(hits, first, at);
            }
            if (at > start) {
                reply.addLayers(LayerRows.newBuilder()
                        .setLayer(layer.getKey())
                        .setPacks(UnsafeByteOperations.unsafeWrap(buffer, start, at - start)));
            }
        }
    }

    /** Returns where its packs end. */
    private int writeStretch(Hits hits, int first, int start) {
        int at = start;
        for (int i = first; i < hits.size && hits.layers[i] == hits.layers[first]; i++) {
            if (i < fetchedFrom || i >= fetchedTo) {
                fetchedFrom = i;
                fetchedTo = Math.min(hits.size, i + WINDOW);
                prefetch(hits, fetchedFrom, fetchedTo);
            }
            if (hits.rows[i] != 0) {
                int pack = at;
                at = hits.withValues()
                        ? writeWithValues(hits.blocks[i], hits.rows[i], at)
                        : writeBare(hits.blocks[i], hits.rows[i], at);
                at = hits.withAttributes() ? writeAttributes(hits.blocks[i], hits.rows[i], pack, at) : at;
            }
        }
        return at;
    }

    /** Returns where the pack ends. */
    private int writeBare(Block block, long rows, int pack) {
        int count = Long.bitCount(rows);
        int packing = pack + Packs.SIZES_BYTES;
        int headersTo = packing + block.headerAt(0) - block.packingAt();
        int tailsStart = headersTo + block.headerBytes() * count;
        int tailsTo = tailsStart;
        copy(block, block.packingAt(), block.headerAt(0), packing);
        for (long rest = rows; rest != 0; rest = laterRuns(rest)) {
            headersTo = copy(block, block.headerAt(runStart(rest)), block.headerAt(runEnd(rest)), headersTo);
            tailsTo = block.copyTails(runStart(rest), runEnd(rest), buffer, tailsTo);
        }
        Packs.putSizes(buffer, pack, count, tailsTo - tailsStart, 0);
        return tailsTo;
    }

    /** Ids go whole. A client shows an id and its value in one array, and would have to copy the values for that. */
    private int writeWithValues(Block block, long rows, int pack) {
        int count = Long.bitCount(rows);
        int valueBytes = Columns.valueBytes(block.lengths(rows));
        int headersTo = pack + Packs.SIZES_BYTES + Packs.PACKING_BYTES;
        int idsStart = headersTo + block.headerBytes() * count;
        int idsTo = idsStart;
        Packs.copyWithoutPrefix(block.data, block.packingAt(), buffer, pack + Packs.SIZES_BYTES);
        for (long rest = rows; rest != 0; rest = laterRuns(rest)) {
            int from = runStart(rest);
            int to = runEnd(rest);
            headersTo = copy(block, block.headerAt(from), block.headerAt(to), headersTo);
            idsTo = block.copyIds(from, to, buffer, idsTo);
        }
        Packs.putSizes(buffer, pack, count, idsTo - idsStart, valueBytes);
        return valueBytes == 0 ? idsTo : writeValues(block, rows, idsTo);
    }

    private int writeAttributes(Block block, long rows, int pack, int start) {
        if (block.attributes == null || block.attributePackBytes(rows) == 0) {
            return start;
        }
        Packs.markAttributes(buffer, pack);
        return AttributeColumn.copy(block.attributes, block.size, rows, buffer, start);
    }

    /** Their lengths first. */
    private int writeValues(Block block, long rows, int start) {
        int lengthTo = start;
        int valuesTo = start + Packs.LENGTH_BYTES * Long.bitCount(rows);
        for (long rest = rows; rest != 0; rest = laterRuns(rest)) {
            int from = Columns.valueBytes(block.offset(runStart(rest)));
            int to = Columns.valueBytes(block.offset(runEnd(rest)));
            lengthTo = block.copyValueLengths(runStart(rest), runEnd(rest), buffer, lengthTo);
            valuesTo = copy(block, from, to, valuesTo);
        }
        return valuesTo;
    }

    private int copy(Block block, int from, int to, int at) {
        System.arraycopy(block.data, from, buffer, at, to - from);
        return at + to - from;
    }

    /** What the search has not read: whole blocks, and the start of each run of values. */
    private static void prefetch(Hits hits, int first, int end) {
        int sum = 0;
        for (int i = first; i < end; i++) {
            Block block = hits.blocks[i];
            sum += hits.rows[i] == 0 ? 0 : block.data[block.packingAt()];
        }
        for (int i = first; i < end; i++) {
            Block block = hits.blocks[i];
            if (Long.bitCount(hits.rows[i]) == block.size) {
                int from = hits.withValues() ? block.offsetAt(0) : block.packingAt();
                sum += Prefetch.lines(block.data, from, block.tailAt(block.size));
            }
        }
        for (int i = first; i < end && hits.withValues(); i++) {
            Block block = hits.blocks[i];
            for (long rest = hits.rows[i]; rest != 0; rest = laterRuns(rest)) {
                int from = Columns.valueBytes(block.offset(runStart(rest)));
                int to = Columns.valueBytes(block.offset(runEnd(rest)));
                sum += Prefetch.lines(block.data, from, Math.min(to, from + PREFETCHED_BYTES));
            }
        }
        Prefetch.keep(sum);
    }
}
