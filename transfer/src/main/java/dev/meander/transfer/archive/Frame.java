package dev.meander.transfer.archive;

import dev.meander.protocol.HistoryRecord;
import java.util.List;

/**
 * What one page of the feed has brought.
 *
 * @param receivedMillis as in {@link dev.meander.transfer.stream.Batch}, as is the next
 * @param clusterMillis the cluster time from which deadlines counted when it was received
 */
public record Frame(long receivedMillis, long completeUntilMillis, long clusterMillis, List<HistoryRecord> records) {
    /** A length and a checksum, and the three times. */
    static final int HEADER_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

    /** What it takes in its series. */
    public int bytes() {
        return HEADER_BYTES + records.stream().mapToInt(HistoryRecord::length).sum();
    }
}
