package dev.meander.server.recovery.coordinator;

import dev.meander.protocol.ItemName;
import dev.meander.wire.Change;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
     * Takes out the rows of these items, each up to the version that is given. A file with no row left goes.
     *
     * @throws RecoveryException if that cannot be saved
     */
    Removed remove(Map<ItemName, Long> versions);

    /**
     * What has been taken out.
     *
     * @param items those that had a row, and have none now
     * @param file as {@link #append} has named it, if it is gone
     */
    record Removed(Set<ItemName> items, @Nullable String file) {}
}
