package dev.meander.server.home.state;

import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeState.Pending;
import dev.meander.wire.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that one home has logged, and not yet as done. They are kept in order of version, since they end in nearly
 * that order: finding each of an import's thousands by its name took five cache misses.
 *
 * <p>The changes of a bulk insert stay packed as one, until any of them is wanted by itself.
 * Both forms mean the same, so each replica unpacks them when it has to.
 */
final class PendingChanges {
    private static final int LEAST_ROOM = 16;

    /** The objects of one change. */
    private static final long OVERHEAD_BYTES = 256;

    /** One that is done leaves its version, and a null. */
    private long[] versions = new long[LEAST_ROOM];

    private @Nullable Pending[] changes = new Pending[LEAST_ROOM];
    private int first;
    private int end;
    private long bytes;
    /** The row of a deleted item may be swept away while its change is pending, so these are also kept by name. */
    private final Map<ItemName, Pending> deletes = new HashMap<>();

    /** Its version must be the highest yet. */
    void add(Pending pending) {
        if (end == changes.length) {
            compact();
        }
        versions[end] = pending.change.version();
        changes[end++] = pending;
        bytes += bytesOf(pending);
        if (pending.deletes) {
            deletes.put(pending.name, pending);
        }
    }

    @Nullable
    Pending remove(long version) {
        return removeAt(find(version));
    }

    /** Takes out all that a packed change stands for. */
    void removePacked(Change done) {
        int at = Arrays.binarySearch(versions, first, end, done.getVersion());
        if (packedAt(at) == done.getItemCount()) {
            removeAt(at);
        } else {
            LongStream.range(0, done.getItemCount()).forEach(i -> remove(done.getVersion() + i));
        }
    }

    private @Nullable Pending removeAt(int at) {
        Pending removed = at < 0 ? null : changes[at];
        if (removed == null) {
            return null;
        }
        changes[at] = null;
        bytes -= bytesOf(removed);
        while (first < end && changes[first] == null) {
            first++;
        }
        if (!deletes.isEmpty() && removed.deletes) {
            deletes.remove(removed.name);
        }
        return removed;
    }

    @Nullable
    Pending get(long version) {
        int at = find(version);
        return at < 0 ? null : changes[at];
    }

    /** The place of the single change of this version, or less than 0. */
    private int find(long version) {
        if (version < lowestVersion()) {
            return -1;
        }
        int at = version == lowestVersion() ? first : Arrays.binarySearch(versions, first, end, version);
        int below = at < 0 ? -at - 2 : at;
        if (version < versions[below] + packedAt(below)) {
            unpack();
            return find(version);
        }
        return at;
    }

    private int packedAt(int at) {
        Pending pending = at < 0 ? null : changes[at];
        return pending == null ? 0 : pending.itemCount;
    }

    private void unpack() {
        List<Pending> held = held();
        IntStream.range(first, end).forEach(this::removeAt);
        for (Pending pending : held) {
            if (pending.itemCount == 0) {
                add(pending);
            } else {
                ChangeRecords.unpack(List.of(pending.change)).forEach(change -> add(new Pending(change)));
            }
        }
    }

    /** The name's pending change. The row of an item that exists has the version of its last change. */
    @Nullable
    Pending of(ItemName name, HomeRow row) {
        if (!row.exists()) {
            return deletes.isEmpty() ? null : deletes.get(name);
        }
        Pending found = get(row.version());
        return found != null && found.name.equals(name) ? found : null;
    }

    /** {@link Long#MAX_VALUE} if there is none. */
    long lowestVersion() {
        return first == end ? Long.MAX_VALUE : versions[first];
    }

    long memoryBytes() {
        return bytes;
    }

    private static long bytesOf(Pending pending) {
        return OVERHEAD_BYTES + pending.bytes;
    }

    /** A copy, unpacked and in order of version. */
    List<Pending> all() {
        unpack();
        return held();
    }

    List<Change> toWire() {
        return held().stream().map(each -> each.change.toWire()).toList();
    }

    private List<Pending> held() {
        List<Pending> all = new ArrayList<>(end - first);
        Arrays.stream(changes, first, end).filter(Objects::nonNull).forEach(all::add);
        return all;
    }

    private void compact() {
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
