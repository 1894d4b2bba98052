package dev.meander.server.recovery;

import com.google.common.collect.Maps;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.lifecycle.ReplicaAdmin;
import dev.meander.server.range.store.SavedState;
import dev.meander.storage.Disk;
import dev.meander.wire.ReplicaRecord;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The copies in one place: a server's replicas, or one of its set-aside folders. */
interface CopySource {
    /** Null if it has no copy of that range. */
    @Nullable
    ReplicaRecord record(long range);

    /** Reads the rows as of the record's last applied entry. The reader must salvage. */
    void read(ReplicaRecord record, Disk.RowReader reader, Runnable done, Consumer<String> failed);

    /** Reads some of those rows once more. */
    void readAgain(ReplicaRecord record, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed);

    /** Only a sealed replica stands still, so the rows of any other may be newer than its record. */
    static CopySource of(ReplicaAdmin replicas) {
        return new CopySource() {
            @Override
            public @Nullable ReplicaRecord record(long range) {
                Replica replica = replicas.get(range);
                return replica == null ? null : replicas.record(replica);
            }

            @Override
            public void read(ReplicaRecord record, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
                withReplica(record, failed, replica -> replicas.read(replica, reader, done, done));
            }

            @Override
            public void readAgain(
                    ReplicaRecord record, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
                withReplica(record, failed, _ -> replicas.readAgain(span, reader, done));
            }

            private void withReplica(ReplicaRecord record, Consumer<String> failed, Consumer<Replica> then) {
                Replica replica = replicas.get(record.getRange().getId());
                if (replica != null) {
                    then.accept(replica);
                } else {
                    failed.accept("range " + record.getRange().getId() + " is no longer here");
                }
            }
        };
    }

    static CopySource of(SetAside setAside, String folder, SavedState saved) {
        Map<Long, ReplicaRecord> records =
                Maps.uniqueIndex(saved.replicas(), record -> record.getRange().getId());
        return new CopySource() {
            @Override
            public @Nullable ReplicaRecord record(long range) {
                return records.get(range);
            }

            @Override
            public void read(ReplicaRecord record, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
                readAgain(record, Wire.span(record.getRange()), reader, done, failed);
            }

            @Override
            public void readAgain(
                    ReplicaRecord record, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
                setAside.read(folder, span, reader, done, failed);
            }
        };
    }
}
