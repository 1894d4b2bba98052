package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogTailTest {
    private static final int BATCH_BYTES = 2000;

    @TempDir
    Path dir;

    @Test
    void aCopyMendsTheGroupThatItWasMadeOf() throws IOException {
        Disk.Recovered recovered = openWithCopyOf(1, 1);
        assertThat(recovered.batches()).containsExactly(batch(1));
        assertThat(recovered.doubtfulTail()).isFalse();
    }

    /** Release 0.3.0 does not know the copy. It cuts a spoilt group, writes another in its place, and leaves the file. */
    @Test
    void butNotAnotherThatHasBeenWrittenInItsPlace() throws IOException {
        Disk.Recovered recovered = openWithCopyOf(1, 2);
        assertThat(recovered.batches()).isEmpty();
        assertThat(recovered.doubtfulTail()).isTrue();
    }

    /** The log's one group has a bad sector. */
    private Disk.Recovered openWithCopyOf(int copied, int logged) throws IOException {
        Path node = dir.resolve("node");
        Path segment = segmentWith(node, logged);
        Files.copy(segmentWith(dir.resolve("earlier"), copied), segment.resolveSibling("tail"));
        byte[] bytes = Files.readAllBytes(segment);
        bytes[Sector.BYTES + 100] ^= 1;
        Files.write(segment, bytes);
        try (Driver driver = new Driver(node, Driver.SMALL)) {
            return driver.recovered;
        }
    }

    private static Path segmentWith(Path node, int content) throws IOException {
        try (Driver driver = new Driver(node, Driver.SMALL)) {
            driver.append(batch(content));
        }
        try (Stream<Path> files = Files.list(node.resolve("data").resolve(DataFolder.LOG))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static byte[] batch(int content) {
        byte[] batch = new byte[BATCH_BYTES];
        Arrays.fill(batch, (byte) content);
        return batch;
    }
}
