package dev.meander.server.recovery.coordinator;

import dev.meander.protocol.ItemName;
import dev.meander.wire.Change;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Where a run puts the rows that it is unsure of. Each is a kept row, a change that is called off, or on a copy that is not the best. The new ranges will
 * not have it, and nothing proves that its item was deleted or has a later row.
 */
public interface UnsureFile {
    /**
     * Returns once the rows are safe from a loss of power, and says where they are, for a person.
     *
     * @param clusterMillis the time from which their deadlines count
     * @throws RecoveryException if they cannot be saved
     */
    String append(List<Change> rows, long clusterMillis);

    /**
     * Takes out each item's rows up to the version that is given for it, which is 0 for none. A file with no row left goes.
     *
     * @param files as {@link #append} has named them, in this run or an interrupted one. Those of other machines are passed over.
     * @throws RecoveryException if that cannot be saved
     */
    Removed remove(List<String> files, ToLongFunction<ItemName> upTo);

    /**
     * What has been taken out.
     *
     * @param items those that had a row, and have none now
     * @param files those that are gone
     */
    record Removed(Set<ItemName> items, Set<String> files) {}
}
