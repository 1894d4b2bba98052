package dev.meander.server.home;

import dev.meander.protocol.ItemName;
import dev.meander.server.home.HomeState.Pending;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The changes that one home has logged, and not yet as done. They are kept in order of version, since they end in nearly
 * that order: finding each of an import's thousands by its name took five cache misses.
 */
final class PendingChanges {
    private static final int LEAST_ROOM = 16;

    /** One that is done leaves its version, and a null. */
    private long[] versions = new long[LEAST_ROOM];

    private @Nullable Pending[] changes = new Pending[LEAST_ROOM];
    private int first;
    private int end;
    /** Made when a name is first looked up, which writes of new items never do. */
    private @Nullable Map<ItemName, Pending> byName;

    /** Its version must be the highest yet. */
    void add(Pending pending) {
        if (end == changes.length) {
            pack();
        }
        versions[end] = pending.change.getVersion();
        changes[end++] = pending;
        if (byName != null) {
            byName.put(pending.name, pending);
        }
    }

    @Nullable
    Pending remove(long version) {
        int at = Arrays.binarySearch(versions, first, end, version);
        Pending removed = at < 0 ? null : changes[at];
        if (removed == null) {
            return null;
        }
        changes[at] = null;
        while (first < end && changes[first] == null) {
            first++;
        }
        if (first == end) {
            byName = null;
        } else if (byName != null) {
            byName.remove(removed.name);
        }
        return removed;
    }

    @Nullable
    Pending of(ItemName name) {
        if (first == end) {
            return null;
        }
        if (byName == null) {
            byName = new HashMap<>();
            for (Pending each : all()) {
                byName.put(each.name, each);
            }
        }
        return byName.get(name);
    }

    /** {@link Long#MAX_VALUE} if there is none. */
    long lowestVersion() {
        return first == end ? Long.MAX_VALUE : versions[first];
    }

    /** A copy, in order of version. */
    List<Pending> all() {
        List<Pending> all = new ArrayList<>(end - first);
        Arrays.stream(changes, first, end).filter(Objects::nonNull).forEach(all::add);
        return all;
    }

    private void pack() {
        int count = 0;
        for (int at = first; at < end; at++) {
            Pending kept = changes[at];
            if (kept != null) {
                changes[at] = null;
                versions[count] = versions[at];
                changes[count++] = kept;
            }
        }
        first = 0;
        end = count;
        versions = Arrays.copyOf(versions, LEAST_ROOM + 2 * count);
        changes = Arrays.copyOf(changes, versions.length);
    }
}
