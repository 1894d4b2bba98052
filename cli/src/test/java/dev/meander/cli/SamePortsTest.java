package dev.meander.cli;

import static dev.meander.cli.Run.on;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two local clusters with one address, as the default ports give them. */
@Timeout(120)
class SamePortsTest {
    @TempDir
    Path dir;

    private List<LocalCluster> clusters = List.of();

    @AfterEach
    void stop() {
        clusters.forEach(LocalCluster::kill);
    }

    @Test
    void commandsForAStoppedClusterDoNotReachTheOther() throws IOException {
        LocalCluster stopped = LocalCluster.create(dir.resolve("stopped"), 1, Map.of());
        LocalCluster other = LocalCluster.create(dir.resolve("other"), 1, Map.of());
        clusters = List.of(stopped, other);
        stopped.start();
        stopped.stop();
        other.start();
        stopped.advertise("n1", other.listenAddress("n1"));
        on(other.dir(), "put", "b", 1, 2, "--layer=bikes").ok();

        on(stopped.dir(), "drop", "bikes", "--timeout=1").exits(Exit.UNAVAILABLE, "is not running");
        on(stopped.dir(), "status", "--timeout=1").exits(Exit.UNAVAILABLE, "is not running");
        // As 0.3.0 leaves it.
        Files.writeString(stopped.folder("n1").resolve("joined"), "This folder has been in a cluster.\n");
        on(stopped.dir(), "drop", "bikes").exits(Exit.UNAVAILABLE, "is not running");
        assertThat(on(other.dir(), "near", 1, 2, 100, "--count").ok().out()).isEqualTo("1\n");
    }
}
