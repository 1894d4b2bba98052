package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.meander.wire.LogEntry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The records may be a good part of the heap, so they must be in memory only once. */
class ManifestMemoryTest {
    private static final int RECORDS = 8;
    private static final int RECORD_BYTES = 2 << 20;
    private static final LogEntry LARGE = LogEntry.newBuilder()
            .setCommand(ByteString.copyFrom(new byte[RECORD_BYTES]))
            .build();

    @TempDir
    Path data;

    private Manifest manifest;

    @BeforeEach
    void create() throws IOException {
        Manifest.create(data, new Manifest.Contents(Commit.FIRST, new TreeMap<>(), false));
        manifest = new Manifest(data, Manifest.read(data));
    }

    @Test
    void aStartTakesTheMemoryOfTheRecordsAndNotThatOfTheFiles() throws IOException {
        for (int i = 0; i < 4; i++) {
            writeAll();
        }
        assertThat(Files.size(data.resolve("manifest/a"))).isGreaterThan(4L * RECORDS * RECORD_BYTES);

        long before = allocated();
        Manifest.Contents contents = Manifest.read(data);
        new Manifest(data, contents).write(contents.commit().withRuns(List.of()), Map.of());

        assertThat(allocated() - before).isLessThan(3L * RECORDS * RECORD_BYTES / 2);
        assertThat(Manifest.read(data).records().values()).hasSize(RECORDS).containsOnly(LARGE.toByteArray());
    }

    @Test
    void aCheckpointMakesNoCopyOfAMessage() throws IOException {
        writeAll();
        long before = allocated();
        writeAll();
        assertThat(allocated() - before).isLessThan((long) RECORDS * RECORD_BYTES / 2);
    }

    private void writeAll() throws IOException {
        Changes changes = new Changes();
        for (long id = 0; id < RECORDS; id++) {
            changes.putRecord(id, LARGE);
        }
        Map<Long, Optional<RecordValue>> records = NetChanges.of(changes).records;
        manifest.write(manifest.latest().withRuns(List.of()), records);
    }

    private static long allocated() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }
}
