package dev.meander.server.recovery;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Disk;
import dev.meander.wire.ReplicaRecord;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rises while this server reads rows for a recovery, so that the coordinator can tell a slow disk from one that hangs. */
final class ReadCount {
    private final AtomicLong count = new AtomicLong();

    long get() {
        return count.get();
    }

    /** For a wait on another server's disk, which has a patience of its own. */
    void waited() {
        count.incrementAndGet();
    }

    Disk.RowReader counting(Disk.RowReader reader) {
        return new Disk.RowReader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                count.incrementAndGet();
                reader.row(key, name, value);
            }

            @Override
            public void end() {
                count.incrementAndGet();
                reader.end();
            }

            @Override
            public boolean isFull() {
                return reader.isFull();
            }

            @Override
            public boolean salvages() {
                return reader.salvages();
            }

            @Override
            public void skipped(Span keys) {
                reader.skipped(keys);
            }
        };
    }

    CopySource counting(CopySource copySource) {
        return new CopySource() {
            @Override
            public @Nullable ReplicaRecord record(long range) {
                return copySource.record(range);
            }

            @Override
            public void read(ReplicaRecord record, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
                copySource.read(record, counting(reader), done, failed);
            }

            @Override
            public void readAgain(
                    ReplicaRecord record, Span span, Disk.RowReader reader, Runnable done, Consumer<String> failed) {
                copySource.readAgain(record, span, counting(reader), done, failed);
            }
        };
    }
}
