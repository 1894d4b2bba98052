package dev.meander.server.range.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PendingRecordsTest {
    private static final long RANGE = 1 << 20;

    private final PendingRecords pending = new PendingRecords();
    private final StoredRecords disk = new StoredRecords();

    @Test
    void aChangeThatStaysPendingIsWrittenApartOnceAndGoesWhenItIsDone() {
        Change change = Change.newBuilder().setVersion(7).build();
        assertThat(checkpoint(change)).containsExactly(change);

        for (int i = 0; i < 3; i++) {
            assertThat(checkpoint(change)).isEmpty();
            assertThat(PendingRecords.read(disk.records)).isEqualTo(Map.of(RANGE, List.of(change)));
        }
        assertThat(disk.written).isOne();

        assertThat(checkpoint()).isEmpty();
        assertThat(disk.records).isEmpty();
    }

    @Test
    void aLargeChangeIsWrittenOnlyOnce() {
        Change change = Change.newBuilder()
                .setVersion(7)
                .setValue(ByteString.copyFrom(new byte[10_000]))
                .build();

        assertThat(checkpoint(change)).isEmpty();
        assertThat(PendingRecords.read(disk.records)).isEqualTo(Map.of(RANGE, List.of(change)));
        assertThat(checkpoint(change)).isEmpty();
        assertThat(disk.written).isOne();
    }

    @Test
    void aPackedChangeGoesOnceItHasBeenUnpacked() {
        Change first = Change.newBuilder().setVersion(5).build();
        Change packed = first.toBuilder().setItemCount(2).build();
        checkpoint(packed);
        checkpoint(packed);

        checkpoint(first);
        assertThat(PendingRecords.read(disk.records)).isEqualTo(Map.of(RANGE, List.of(first)));
    }

    /** Gives the changes that stay in the replica's own record. */
    private List<Change> checkpoint(Change... all) {
        Changes changes = new Changes();
        ReplicaRecord record = ReplicaRecord.newBuilder()
                .setRange(RangeDescriptor.newBuilder().setId(RANGE))
                .setMeta(RangeMeta.newBuilder().addAllPending(List.of(all)))
                .build();
        ReplicaRecord saved = pending.withoutOld(record, changes);
        changes.replay(disk);
        return saved.getMeta().getPendingList();
    }
}
