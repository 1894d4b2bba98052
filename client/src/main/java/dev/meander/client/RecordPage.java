package dev.meander.client;

import dev.meander.client.internal.feed.Poll;
import dev.meander.protocol.HistoryRecord;
import java.util.List;

/**
 * The next changes of a {@link Feed} as the servers store them, for an archive. Every range that a drop has found items in gives a record of it.
 *
 * @param records those of a snapshot have the time 0
 * @param cluster the cluster's id
 * @param epoch the cursor expires at any recovery of ground that is later than this one
 * @param time the cursor stands for all records up to this causal time
 * @param newest no change that was acknowledged before the call has a later causal time; 0 while a snapshot goes on
 * @param clusterMillis the present in the cluster time, in which rows have their deadlines
 */
public record RecordPage(
        List<HistoryRecord> records,
        String cursor,
        long cluster,
        long epoch,
        long time,
        long newest,
        long clusterMillis) {
    /** The {@link #epoch} of the page that gave this cursor. */
    public static long epochOf(String cursor) {
        return Poll.epochOf(cursor);
    }

    /** The item of a put, with the time that it had left at this cluster time. */
    public static Item item(HistoryRecord put, long clusterMillis) {
        return Item.ofStored(put.name(), put.row(), clusterMillis);
    }
}
