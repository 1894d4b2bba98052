package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static dev.meander.cli.Run.on;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A file that cannot be looked at is not taken for absent. A link to itself is such a file, also for root. */
@Timeout(120)
class UnreadableFilesTest {
    private static final String CAUSE = "symbolic link";

    @TempDir
    static Path dir;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.create(dir.resolve("cluster"), 1, Map.of());
        cluster.start();
    }

    @AfterAll
    static void stop() {
        cluster.kill();
    }

    @Test
    void anExportDoesNotReplaceIt() throws IOException {
        Path file = loop("out.csv");

        assertFails(on(cluster.dir(), "export", file));
        assertThat(file).isSymbolicLink();
    }

    @Test
    void aPartOfABackupIsNotCalledMissing() throws IOException {
        Path backup = dir.resolve("backup");
        on(cluster.dir(), "backup", backup).ok();
        Files.delete(backup.resolve("part-00003"));
        loop("backup/part-00003");

        assertFails(meander("restore", backup, "--dry-run"));
    }

    @Test
    void noLocalClusterIsMadeOverIt() throws IOException {
        Path file = loop("other/cluster.json");

        assertThatThrownBy(() -> LocalCluster.create(dir.resolve("other"), 1, Map.of()))
                .hasMessageContaining(CAUSE);
        assertThat(file).isSymbolicLink();
    }

    private static void assertFails(Run run) {
        assertThat(run.status()).isNotZero();
        assertThat(run.err()).contains(CAUSE);
    }

    private static Path loop(String name) throws IOException {
        Path file = dir.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.createSymbolicLink(file, file);
    }
}
