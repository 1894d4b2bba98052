package dev.meander.bench.peers;

import dev.meander.bench.traffic.Operation.Query;
import dev.meander.client.Item;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A running system that holds three synced copies of a world, for the peak mix. No call blocks. */
interface MixStore {
    /**
     * A put, or a delete.
     *
     * @param number the item's, in the workload
     * @param item null for a delete
     */
    record Put(
            long number, String layer, String id, @Nullable Item item) {
        static Put of(long number, Item item) {
            return new Put(number, item.layer(), item.id(), item);
        }
    }

    CompletableFuture<List<Item>> ask(Query query);

    /** Writes of one item apply in the order of the calls. It completes once any copy would show the write. */
    CompletableFuture<?> write(Put put);

    /** Untimed, after a trial's writes have been undone. */
    default void settle() throws SQLException, InterruptedException {}

    /** How long it must be under load to reach its usual speed. */
    default double warmUpSeconds() {
        return 0;
    }

    /** How far its idea of a distance may be from the truth. */
    double toleranceMeters();

    /** Those whose CPU time counts as the servers'. */
    List<ProcessHandle> processes();
}
