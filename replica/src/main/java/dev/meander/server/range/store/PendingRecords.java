package dev.meander.server.range.store;

import dev.meander.server.base.Protos;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a home's long-pending changes out of its replica's record, which every checkpoint writes whole. Nearly all
 * changes end within milliseconds, so the first checkpoint that meets one leaves it in that record. The second gives it
 * a record of its own, which stays until the change is done. A large change gets that at once, so that its value
 * is written only once.
 *
 * <p>Invariant: after each checkpoint, every pending change of a replica is in exactly one of the two places.
 */
final class PendingRecords {
    /** These records have ids from here down, below the negated id of any range. */
    private static final long FIRST_ID = -(1L << 53);

    /** For changes of about 1 KB, the further records cost as much as the copies that they saved. */
    private static final int LARGE_BYTES = 8 << 10;

    /**
     * What the last checkpoint of one range left.
     *
     * @param newest the highest version that was pending then
     * @param ids the record of each change that has one, by its version, which is negated while it is packed
     */
    private record Saved(long newest, Map<Long, Long> ids) {}

    private static final Saved NOTHING = new Saved(0, Map.of());

    private final Map<Long, Saved> byRange = new HashMap<>();
    private long nextId = FIRST_ID;

    static boolean owns(long id) {
        return id <= FIRST_ID && !EntryRecords.owns(id);
    }

    /** The pending changes among a checkpoint's records, by range. */
    static Map<Long, List<Change>> read(Map<Long, byte[]> records) {
        Map<Long, List<Change>> found = new HashMap<>();
        records.forEach((id, bytes) -> {
            if (owns(id)) {
                ReplicaRecord part = Protos.parse(ReplicaRecord.parser(), bytes);
                found.computeIfAbsent(part.getRange().getId(), range -> new ArrayList<>())
                        .addAll(part.getMeta().getPendingList());
            }
        });
        return found;
    }

    /** Stores the older of the record's pending changes apart, and returns the record without them. */
    ReplicaRecord withoutOld(ReplicaRecord record, Changes changes) {
        long range = record.getRange().getId();
        Saved before = byRange.getOrDefault(range, NOTHING);
        Map<Long, Long> ids = new LinkedHashMap<>();
        RangeMeta.Builder meta = record.getMeta().toBuilder().clearPending();
        long newest = 0;
        for (Change change : record.getMeta().getPendingList()) {
            long version = change.getVersion();
            newest = Math.max(newest, version);
            if (version > before.newest && change.getSerializedSize() < LARGE_BYTES) {
                meta.addPending(change);
            } else {
                long key = change.getItemCount() == 0 ? version : -version;
                Long id = before.ids.get(key);
                ids.put(key, id != null ? id : put(range, change, changes));
            }
        }
        before.ids.forEach((version, id) -> {
            if (!ids.containsKey(version)) {
                changes.deleteRecord(id);
            }
        });
        byRange.put(range, new Saved(newest, ids));
        return ids.isEmpty() ? record : record.toBuilder().setMeta(meta).build();
    }

    void removed(long range, Changes changes) {
        Collection<Long> ids = byRange.getOrDefault(range, NOTHING).ids.values();
        ids.forEach(changes::deleteRecord);
        byRange.remove(range);
    }

    private long put(long range, Change change, Changes changes) {
        ReplicaRecord part = ReplicaRecord.newBuilder()
                .setRange(RangeDescriptor.newBuilder().setId(range))
                .setMeta(RangeMeta.newBuilder().addPending(change))
                .build();
        changes.putRecord(nextId, part);
        return nextId--;
    }
}
