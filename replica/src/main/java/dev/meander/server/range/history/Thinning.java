package dev.meander.server.range.history;

import dev.meander.protocol.HistoryRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One step of making room in a full history, at the cost of the <em>large</em> layers alone: those that have over half of an equal
 * share. It reads some old blocks, and holds their other records until the log appends those again.
 */
final class Thinning {
    private static final int MAX_READ_BYTES = 16 << 20;

    /** A layer with less than one part in so many does not lessen the others' shares. */
    private static final int NEGLIGIBLE = 1024;

    final long large;

    /** The blocks that are to go, and what is to stay of each. */
    final Map<Block, List<HistoryRecord>> spared = new LinkedHashMap<>();

    private final HistoryLog log;
    private long unfreedBytes;
    private long readBytes;
    private int reading;

    Thinning(HistoryLog log, Collection<Block> all, long maxBytes, long bytesToFree) {
        this.log = log;
        this.unfreedBytes = bytesToFree;
        long[] sizes = new long[Long.SIZE];
        all.forEach(block -> Arrays.setAll(sizes, bit -> sizes[bit] + block.layerBytes[bit]));
        long share = maxBytes
                / (2
                        * Arrays.stream(sizes)
                                .filter(size -> size > maxBytes / NEGLIGIBLE)
                                .count());
        this.large = Block.bitsOf(HistoryRecord.ALL_LAYERS)
                .filter(bit -> sizes[bit] > share)
                .mapToLong(bit -> 1L << bit)
                .sum();
    }

    boolean wantsMore() {
        return unfreedBytes > 0 && readBytes < MAX_READ_BYTES;
    }

    boolean isDone() {
        return reading == 0;
    }

    void add(Block block) {
        List<HistoryRecord> records = new ArrayList<>();
        spared.put(block, records);
        unfreedBytes -= Math.min(
                block.length(),
                Block.bitsOf(large).mapToLong(bit -> block.layerBytes[bit]).sum());
        if ((block.layers() & ~large) == 0) {
            return;
        }
        readBytes += block.length();
        reading++;
        byte[] cached = block.bytes();
        if (cached == null) {
            log.read(block, bytes -> sift(block, bytes, records), () -> reading--);
        } else {
            sift(block, cached, records);
        }
    }

    private void sift(Block block, byte[] bytes, List<HistoryRecord> records) {
        reading--;
        for (int at = 0; at < block.length(); ) {
            HistoryRecord record = new HistoryRecord(bytes, at);
            long small = record.layerBits() & ~large;
            if (small != 0) {
                records.add(
                        small == record.layerBits()
                                ? record
                                : HistoryRecord.breakOf(record.time(), record.span(), small));
            }
            at += record.length();
        }
    }
}
