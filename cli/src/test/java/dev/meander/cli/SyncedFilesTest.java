package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static dev.meander.cli.Run.on;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a command has made when it ends is synced, with the folders that lead to it. */
@Timeout(120)
class SyncedFilesTest {
    @TempDir
    Path dir;

    @BeforeEach
    void followLinks() throws IOException {
        dir = dir.toRealPath();
    }

    @Test
    void credentials() throws IOException {
        meander("credentials", dir.resolve("old")).ok();
        Path keys = dir.resolve("a/keys");
        List<Path> synced = syncedBy(() -> meander("credentials", keys, "--replace", dir.resolve("old/node"))
                .ok());
        try (Stream<Path> made = Files.walk(dir.resolve("a"))) {
            assertThat(synced).contains(dir).containsAll(made.toList());
        }
    }

    @Test
    void aLocalClusterAndItsBackup() throws IOException {
        Path home = dir.resolve("a/cluster");
        assertThat(syncedBy(() -> LocalCluster.create(home, 1, Map.of()))).contains(dir, dir.resolve("a"), home);
        LocalCluster cluster = LocalCluster.open(home);
        try {
            cluster.start();
            Path backup = dir.resolve("b/backup");
            assertThat(syncedBy(() -> on(home, "backup", backup).ok())).contains(dir, dir.resolve("b"), backup);
        } finally {
            cluster.kill();
        }
    }

    private List<Path> syncedBy(Runnable work) throws IOException {
        Path events = dir.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            work.run();
            recording.stop();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .map(event -> Path.of(event.getString("path")))
                .toList();
    }
}
