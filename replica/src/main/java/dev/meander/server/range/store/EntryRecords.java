package dev.meander.server.range.store;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.server.base.Protos;
import dev.meander.storage.Changes;
import dev.meander.wire.LogBatch;
import dev.meander.wire.LogEntry;
import dev.meander.wire.RaftState;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a replica's unapplied entries out of its record, which every checkpoint writes whole. The first checkpoint that
 * meets a stretch of them gives it a record of its own, which stays until its last entry is applied. So a checkpoint
 * costs what was logged since the last one, however far behind the replica is.
 *
 * <p>Invariant: after each checkpoint, a replica's stretches hold its log from its base on, without a gap.
 */
final class EntryRecords {
    /** These records have ids from here down, below those of {@link PendingRecords}. */
    private static final long FIRST_ID = -(1L << 62);

    /** A stretch takes no more entries once it has this much. That bounds what it keeps of applied ones. */
    private static final int FULL_BYTES = 256 << 10;

    /** The entries after {@code base}, up to {@code last}. */
    private record Stretch(long id, long base, long last, LogEntry lastEntry) {
        /** A log that has kept an entry has kept all before it. */
        @SuppressWarnings("ReferenceEquality")
        boolean endsIn(RaftState log) {
            long at = last - log.getBaseIndex() - 1;
            return at >= 0 && at < log.getEntriesCount() && log.getEntries((int) at) == lastEntry;
        }
    }

    /** In the order of the log. */
    private final Map<Long, List<Stretch>> byRange = new HashMap<>();

    private long nextId = FIRST_ID;

    static boolean owns(long id) {
        return id <= FIRST_ID;
    }

    /** The stretches among a checkpoint's records, by range and in the order of its log. */
    static Map<Long, List<RaftState>> read(Map<Long, byte[]> records) {
        Map<Long, List<RaftState>> found = new HashMap<>();
        records.forEach((id, bytes) -> {
            if (owns(id)) {
                LogBatch.Record stretch = Protos.parse(LogBatch.Record.parser(), bytes);
                found.computeIfAbsent(stretch.getRange(), _ -> new ArrayList<>())
                        .add(stretch.getChange());
            }
        });
        found.values().forEach(stretches -> stretches.sort(Comparator.comparingLong(RaftState::getBaseIndex)));
        return found;
    }

    /** Undoes {@link #withoutEntries}. */
    static RaftState withEntries(RaftState saved, List<RaftState> stretches) {
        RaftState.Builder whole = saved.toBuilder();
        for (RaftState stretch : stretches) {
            long held = whole.getBaseIndex() + whole.getEntriesCount() - stretch.getBaseIndex();
            checkState(held >= 0, "the checkpoint lacks entry %s", stretch.getBaseIndex());
            stretch.getEntriesList().stream().skip(held).forEach(whole::addEntries);
        }
        return whole.build();
    }

    /** Stores the record's entries apart, as far as they are not yet, and returns the record without them. */
    ReplicaRecord withoutEntries(ReplicaRecord record, Changes changes) {
        long range = record.getRange().getId();
        RaftState log = record.getRaft();
        List<Stretch> kept = new ArrayList<>();
        long stored = log.getBaseIndex();
        for (Stretch stretch : byRange.getOrDefault(range, List.of())) {
            if (stretch.base <= stored && stretch.endsIn(log)) {
                kept.add(stretch);
                stored = stretch.last;
            } else {
                changes.deleteRecord(stretch.id);
            }
        }
        while (stored < log.getBaseIndex() + log.getEntriesCount()) {
            kept.add(put(range, log, stored, changes));
            stored = kept.getLast().last;
        }
        byRange.put(range, kept);
        return kept.isEmpty()
                ? record
                : record.toBuilder().setRaft(log.toBuilder().clearEntries()).build();
    }

    void removed(long range, Changes changes) {
        byRange.getOrDefault(range, List.of()).forEach(stretch -> changes.deleteRecord(stretch.id));
        byRange.remove(range);
    }

    private Stretch put(long range, RaftState log, long base, Changes changes) {
        RaftState.Builder entries = RaftState.newBuilder().setBaseIndex(base);
        int at = (int) (base - log.getBaseIndex());
        for (int bytes = 0; at < log.getEntriesCount() && bytes < FULL_BYTES; at++) {
            entries.addEntries(log.getEntries(at));
            bytes += log.getEntries(at).getSerializedSize();
        }
        changes.putRecord(
                nextId,
                LogBatch.Record.newBuilder().setRange(range).setChange(entries).build());
        return new Stretch(nextId--, base, log.getBaseIndex() + at, log.getEntries(at - 1));
    }
}
