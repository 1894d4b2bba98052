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

    private static final class Section {
        int count;
        int bytes;
        int end;
    }

    private byte[] buffer = new byte[64 << 10];

    void write(Hits hits, QueryReply.Builder reply) {
        int total = Math.toIntExact(hits.bytes());
        if (total > buffer.length || (buffer.length > KEPT_BYTES && total <= KEPT_BYTES / 2)) {
            buffer = new byte[total + total / 4];
        }
        prefetch(hits);
        Section[] sectionOfHit = new Section[hits.size];
        Map<String, Section> sections = measure(hits, sectionOfHit);
        int offset = 0;
        for (Section section : sections.values()) {
            section.end = offset;
            offset += section.bytes;
        }
        for (int i = 0; i < hits.size; i++) {
            Section section = sectionOfHit[i];
            section.end = hits.withValues()
                    ? copyRuns(hits.blocks[i], hits.rows[i], section.end)
                    : copyWithoutValues(hits.blocks[i], hits.rows[i], section.end);
        }
        for (Map.Entry<String, Section> entry : sections.entrySet()) {
            Section section = entry.getValue();
            if (section.count > 0) {
                reply.addLayers(LayerRows.newBuilder()
                        .setLayer(entry.getKey())
                        .setCount(section.count)
                        .setRows(UnsafeByteOperations.unsafeWrap(buffer, section.end - section.bytes, section.bytes)));
            }
        }
    }

    /** The start of each run. Once a copy is under way the processor fetches ahead by itself. */
    private static void prefetch(Hits hits) {
        int sum = 0;
        for (int i = 0; i < hits.size; i++) {
            Block block = hits.blocks[i];
            for (long starts = hits.rows[i] & ~(hits.rows[i] << 1); starts != 0; starts &= starts - 1) {
                sum += block.prefetch(Long.numberOfTrailingZeros(starts));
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
            section.count += Long.bitCount(hits.rows[i]);
            section.bytes += hits.bytes(hits.blocks[i], hits.rows[i]);
            sectionOfHit[i] = section;
        }
        return sections;
    }

    private int copyRuns(Block block, long chosen, int to) {
        int end = to;
        for (long edges = chosen ^ chosen << 1; edges != 0; edges &= edges - 1) {
            int from = block.start(Long.numberOfTrailingZeros(edges));
            edges &= edges - 1;
            int length = block.start(Long.numberOfTrailingZeros(edges)) - from;
            System.arraycopy(block.rows, from, buffer, end, length);
            end += length;
        }
        return end;
    }

    private int copyWithoutValues(Block block, long chosen, int to) {
        int end = to;
        for (long rest = chosen; rest != 0; rest &= rest - 1) {
            end += Rows.copyWithoutValue(block.rows, block.start(Long.numberOfTrailingZeros(rest)), buffer, end);
        }
        return end;
    }
}
