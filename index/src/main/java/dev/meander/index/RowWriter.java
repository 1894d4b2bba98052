package dev.meander.index;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.protocol.Rows;
import dev.meander.wire.LayerRows;
import dev.meander.wire.QueryReply;
import java.util.LinkedHashMap;
import java.util.Map;

/** Copies chosen rows into a reply, layer by layer, through one buffer that the next reply overwrites. */
final class RowWriter {
    private static final int KEPT_BYTES = 2 << 20;
    private static final int PREFETCHED_BYTES = 256;

    private static final class Section {
        int count;
        int idBytes;
        int valueBytes;
        // Where the next row goes.
        int headersTo;
        int idsTo;
        int valuesTo;
    }

    private byte[] buffer = new byte[64 << 10];

    void write(Hits hits, QueryReply.Builder reply) {
        int total = Math.toIntExact(hits.bytes());
        if (total > buffer.length || (buffer.length > KEPT_BYTES && total <= KEPT_BYTES / 2)) {
            buffer = new byte[total + total / 4];
        }
        if (hits.withValues()) {
            prefetchValues(hits);
        }
        Section[] sectionOfHit = new Section[hits.size];
        Map<String, Section> sections = measure(hits, sectionOfHit);
        int offset = 0;
        for (Map.Entry<String, Section> entry : sections.entrySet()) {
            Section section = entry.getValue();
            section.headersTo = offset;
            section.idsTo = offset + Rows.HEADER_BYTES * section.count;
            section.valuesTo = hits.withValues() ? section.idsTo + section.idBytes : -1;
            int bytes = Rows.HEADER_BYTES * section.count + section.idBytes + section.valueBytes;
            if (section.count > 0) {
                reply.addLayers(LayerRows.newBuilder()
                        .setLayer(entry.getKey())
                        .setCount(section.count)
                        .setValueBytes(section.valueBytes)
                        .setRows(UnsafeByteOperations.unsafeWrap(buffer, offset, bytes)));
            }
            offset += bytes;
        }
        for (int i = 0; i < hits.size; i++) {
            copyRuns(hits.blocks[i], hits.rows[i], sectionOfHit[i]);
        }
    }

    /** The start of each run of values. Once a copy is under way the processor fetches ahead by itself. */
    private static void prefetchValues(Hits hits) {
        int sum = 0;
        for (int i = 0; i < hits.size; i++) {
            Block block = hits.blocks[i];
            for (long edges = hits.rows[i] ^ hits.rows[i] << 1; edges != 0; edges &= edges - 1) {
                int from = Block.valueBytes(block.offset(Long.numberOfTrailingZeros(edges)));
                edges &= edges - 1;
                int to = Block.valueBytes(block.offset(Long.numberOfTrailingZeros(edges)));
                sum += Prefetch.lines(block.data, from, Math.min(to, from + PREFETCHED_BYTES));
            }
        }
        Prefetch.keep(sum);
    }

    private static Map<String, Section> measure(Hits hits, Section[] sectionOfHit) {
        Map<String, Section> sections = new LinkedHashMap<>(4);
        for (int i = 0; i < hits.size; i++) {
            Section section = i > 0 && hits.layers[i] == hits.layers[i - 1]
                    ? sectionOfHit[i - 1]
                    : sections.computeIfAbsent(hits.layers[i].name, _ -> new Section());
            int lengths = hits.blocks[i].lengths(hits.rows[i]);
            section.count += Long.bitCount(hits.rows[i]);
            section.idBytes += Block.idBytes(lengths);
            section.valueBytes += hits.withValues() ? Block.valueBytes(lengths) : 0;
            sectionOfHit[i] = section;
        }
        return sections;
    }

    private void copyRuns(Block block, long chosen, Section section) {
        for (long edges = chosen ^ chosen << 1; edges != 0; edges &= edges - 1) {
            int from = Long.numberOfTrailingZeros(edges);
            edges &= edges - 1;
            int to = Long.numberOfTrailingZeros(edges);
            int lengths = block.copyTo(from, to, buffer, section.headersTo, section.idsTo, section.valuesTo);
            section.headersTo += Rows.HEADER_BYTES * (to - from);
            section.idsTo += Block.idBytes(lengths);
            section.valuesTo += Block.valueBytes(lengths);
        }
    }
}
