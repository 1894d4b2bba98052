package dev.meander.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.transfer.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two shares that 0.3.0 wrote, of 40 items. Every other one expires. */
class ReleasedBackupTest {
    @Test
    void isWholeAndHasEveryItem(@TempDir Path dir) throws IOException {
        unpack(dir);

        Contents backup = Contents.check(dir, 2, true);
        List<Row> rows = new ArrayList<>();
        for (int part = 0; part < backup.parts(); part++) {
            backup.read(part, rows::add);
        }

        assertThat(backup.lasting()).isEqualTo(20);
        assertThat(rows).hasSize(40).allSatisfy(row -> {
            int number = (int) row.lon();
            assertThat(row.id()).isEqualTo("i" + number);
            assertThat(new String(row.value(), UTF_8)).isEqualTo("v" + number);
            assertThat(row.ttl() == null).isEqualTo(number % 2 == 1);
        });
    }

    /** Its second share is given the times of a later backup. They are also those of a share that was taken in turn. */
    @Test
    void aShareOfABackupThatWasTakenMinutesLaterIsRefused(@TempDir Path dir) throws IOException {
        unpack(dir);
        Manifest own = Manifest.read(dir, new Share(2, 2));
        Instant later = own.started().plus(Duration.ofMinutes(10));
        new Manifest(
                        own.format(),
                        own.id(),
                        own.share(),
                        null,
                        null,
                        own.servers(),
                        later,
                        later,
                        own.slices(),
                        own.parts(),
                        null)
                .write(dir);

        assertThatThrownBy(() -> Contents.check(dir, 2))
                .hasMessageContainingAll("different backups", "0.3.0", "--mixed-shares");
    }

    private void unpack(Path dir) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("/backup-0.3.0.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Files.copy(zip, dir.resolve(entry.getName()));
            }
        }
    }
}
