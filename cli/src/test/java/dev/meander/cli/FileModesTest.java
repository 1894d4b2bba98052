package dev.meander.cli;

import static dev.meander.cli.Run.on;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Other users of a machine can read nothing of a cluster's. Only a umask that lets them, such as 022, tests that. */
class FileModesTest {
    @TempDir
    Path dir;

    private LocalCluster cluster;

    @BeforeEach
    void start() {
        cluster = LocalCluster.create(dir.resolve("cluster"), 1, 0, Map.of(), false);
        cluster.start();
        on(cluster.dir(), "put", "a", 1, 2).ok();
    }

    @AfterEach
    void stop() {
        cluster.kill();
    }

    @Test
    void dataBackupsAndExportsAreTheOwnersAlone() throws IOException {
        on(cluster.dir(), "export", dir.resolve("items.csv")).ok();
        on(cluster.dir(), "backup", dir.resolve("backups/new")).ok();
        on(cluster.dir(), "backup", open(Files.createDirectory(dir.resolve("made by hand"))))
                .ok();
        cluster.stop();

        for (Path path : walk(dir)) {
            assertClosed(path);
        }
    }

    @Test
    void theFoldersOfAnEarlierReleaseAreClosedAtTheNextStart() throws IOException {
        openAllAndRestart();

        for (Path path : walk(cluster.dir())) {
            assertClosed(path);
        }
    }

    @Test
    void aFolderThatHoldsOtherThingsTooKeepsItsMode() throws IOException {
        Path stranger = Files.createFile(cluster.dir().resolve("notes.txt"));
        openAllAndRestart();

        assertThat(mode(cluster.dir())).isEqualTo("rwxr-xr-x");
        assertThat(mode(stranger)).isEqualTo("rw-r--r--");
        assertClosed(cluster.dir().resolve("n1"));
        assertClosed(cluster.dir().resolve("logs"));
    }

    private void openAllAndRestart() throws IOException {
        cluster.stop();
        for (Path path : walk(cluster.dir())) {
            open(path);
        }
        cluster.start();
        on(cluster.dir(), "get", "a").ok();
        cluster.stop();
    }

    private static void assertClosed(Path path) throws IOException {
        assertThat(mode(path)).as("%s", path).isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------");
    }

    private static String mode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    private static Path open(Path path) throws IOException {
        return Files.setPosixFilePermissions(
                path, PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--"));
    }

    private static List<Path> walk(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }
}
