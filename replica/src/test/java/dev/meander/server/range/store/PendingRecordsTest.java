package dev.meander.server.range.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PendingRecordsTest implements Changes.Target {
    private static final long RANGE = 1 << 20;

    private final PendingRecords pending = new PendingRecords();
    private final Map<Long, byte[]> disk = new TreeMap<>();
    private int written;

    @Test
    void aChangeThatStaysPendingIsWrittenApartOnceAndGoesWhenItIsDone() {
        Change change = Change.newBuilder().setVersion(7).build();
        assertThat(checkpoint(change)).containsExactly(change);

        for (int i = 0; i < 3; i++) {
            assertThat(checkpoint(change)).isEmpty();
            assertThat(PendingRecords.read(disk)).isEqualTo(Map.of(RANGE, List.of(change)));
        }
        assertThat(written).isOne();

        assertThat(checkpoint()).isEmpty();
        assertThat(disk).isEmpty();
    }

    @Test
    void aPackedChangeGoesOnceItHasBeenUnpacked() {
        Change first = Change.newBuilder().setVersion(5).build();
        Change packed = first.toBuilder().setItemCount(2).build();
        checkpoint(packed);
        checkpoint(packed);

        checkpoint(first);
        assertThat(PendingRecords.read(disk)).isEqualTo(Map.of(RANGE, List.of(first)));
    }

    /** Gives the changes that stay in the replica's own record. */
    private List<Change> checkpoint(Change... all) {
        Changes changes = new Changes();
        ReplicaRecord record = ReplicaRecord.newBuilder()
                .setRange(RangeDescriptor.newBuilder().setId(RANGE))
                .setMeta(RangeMeta.newBuilder().addAllPending(List.of(all)))
                .build();
        ReplicaRecord saved = pending.withoutOld(record, changes);
        changes.replay(this);
        return saved.getMeta().getPendingList();
    }

    @Override
    public void putRecord(long id, byte[] value) {
        disk.put(id, value);
        written++;
    }

    @Override
    public void deleteRecord(long id) {
        disk.remove(id);
    }

    @Override
    public void putRow(Key key, byte[] name, byte[] value) {}

    @Override
    public void deleteRow(Key key, byte[] name) {}

    @Override
    public void deleteRows(Span span) {}

    @Override
    public void cullRows(Span span, byte[] prefix) {}
}
