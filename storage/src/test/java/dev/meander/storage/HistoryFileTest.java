package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    private static final int MIB = 1 << 20;

    @TempDir
    Path dir;

    @Test
    void bytesAreReadBackAcrossSegmentsAndARestartUntilTheyAreTrimmed() throws IOException {
        byte[] bytes = new byte[10 * MIB];
        new Random(1).nextBytes(bytes);
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            edit(driver, new HistoryEdit.Append(0, ByteBuffer.wrap(bytes, 0, 1000)));
            edit(driver, new HistoryEdit.Append(1000, ByteBuffer.wrap(bytes, 1000, bytes.length - 1000)));
        }
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            assertThat(Arrays.mismatch(read(driver, 0, bytes.length), bytes)).isEqualTo(-1);

            edit(driver, new HistoryEdit.Delete(MIB, 9 * MIB));
            assertThat(dir.resolve("data/history").toFile().list()).containsOnly("0", "2");
            edit(driver, new HistoryEdit.Delete(0, 9 * MIB));
            assertThat(dir.resolve("data/history").toFile().list()).hasSize(1);
            assertThat(read(driver, 0, 100)).containsOnly(0);
            assertThat(read(driver, 9 * MIB, 100)).isEqualTo(Arrays.copyOfRange(bytes, 9 * MIB, 9 * MIB + 100));
        }
    }

    @Test
    void aCheckpointThatNeverCommitsDeletesNothing() throws IOException {
        Path manifest = dir.resolve("data").resolve(Manifest.FOLDER);
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            edit(driver, new HistoryEdit.Append(0, ByteBuffer.wrap(new byte[] {1, 2, 3})));
            Files.move(manifest, dir.resolve("away"));
            assertThatThrownBy(() -> edit(driver, new HistoryEdit.Delete(0, HistoryEdit.SEGMENT_BYTES)))
                    .hasRootCauseInstanceOf(NoSuchFileException.class);
        }
        Files.move(dir.resolve("away"), manifest);

        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            assertThat(read(driver, 0, 3)).containsExactly(1, 2, 3);
        }
    }

    static void edit(Driver driver, HistoryEdit edit) {
        Changes changes = new Changes();
        changes.editHistory(edit);
        driver.checkpoint(changes);
    }

    static byte[] read(Driver driver, int offset, int length) {
        List<byte[]> read = new ArrayList<>();
        driver.await(done -> driver.disk.readHistory(offset, length, bytes -> {
            read.add(bytes);
            done.run();
        }));
        return read.getFirst();
    }
}
