package dev.meander.server.range.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.storage.Changes;
import dev.meander.wire.LogEntry;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryRecordsTest {
    private static final long RANGE = 1 << 20;
    private static final ByteString COMMAND = ByteString.copyFrom(new byte[60_000]);

    private final EntryRecords entries = new EntryRecords();
    private final StoredRecords disk = new StoredRecords();
    private final List<LogEntry> log = new ArrayList<>();

    @Test
    void aBacklogIsWrittenOnceAndGoesWhenItIsApplied() {
        for (int i = 0; i < 20; i++) {
            append(3, 1);
            checkpoint(0);
        }
        assertThat(disk.writtenBytes).isLessThan(61L * COMMAND.size());

        checkpoint(log.size());
        assertThat(disk.records).isEmpty();
    }

    @Test
    void theLogComesBackWhateverWasAppliedOrOverwritten() {
        SplittableRandom random = new SplittableRandom(1);
        int applied = 0;
        for (int term = 1; term < 300; term++) {
            log.subList(Math.max(applied, log.size() - random.nextInt(4)), log.size())
                    .clear();
            append(random.nextInt(9), term);
            applied = Math.clamp(applied + random.nextLong(-2, 9), 0, log.size());
            checkpoint(applied);
        }
    }

    @Test
    void aRemovedReplicaLeavesNothing() {
        append(9, 1);
        checkpoint(0);
        Changes changes = new Changes();

        entries.removed(RANGE, changes);

        changes.replay(disk);
        assertThat(disk.records).isEmpty();
    }

    private void append(int count, long term) {
        for (int i = 0; i < count; i++) {
            log.add(LogEntry.newBuilder()
                    .setTerm(term)
                    .setCommand(COMMAND.substring(i))
                    .build());
        }
    }

    /** Also checks that a start would find the whole log. */
    private void checkpoint(int applied) {
        RaftState raft = RaftState.newBuilder()
                .setBaseIndex(applied)
                .addAllEntries(log.subList(applied, log.size()))
                .build();
        Changes changes = new Changes();
        ReplicaRecord saved = entries.withoutEntries(
                ReplicaRecord.newBuilder()
                        .setRange(RangeDescriptor.newBuilder().setId(RANGE))
                        .setRaft(raft)
                        .build(),
                changes);
        changes.replay(disk);
        assertThat(saved.getRaft().getEntriesCount()).isZero();
        List<RaftState> stretches = EntryRecords.read(disk.records).getOrDefault(RANGE, List.of());
        assertThat(EntryRecords.withEntries(saved.getRaft(), stretches)).isEqualTo(raft);
    }
}
