package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What an operator does to a cluster of real processes, and that no item minds. */
class ClusterLifeTest {
    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        LocalCluster.open(dir).kill();
    }

    @Test
    void itemsOutliveKillsAWipedFounderAndADrain() throws IOException {
        meander("cluster", "start", "--dir", dir, "--port", 0, "--set", "range.max-items=2000")
                .ok();
        LocalCluster cluster = LocalCluster.open(dir);
        List<String> rows = Run.importRows(dir, 5000, 1);

        cluster.kill();
        on("get", "0", "--timeout", 0.5).exits(Exit.UNAVAILABLE, "cluster start");
        meander("cluster", "start", "--dir", dir).ok();
        Run.assertHolds(dir, rows);

        cluster.killNode("n1");
        assertThat(on("status").out()).contains("cluster start-node n1");
        MoreFiles.deleteRecursively(cluster.folder("n1"), RecursiveDeleteOption.ALLOW_INSECURE);
        meander("cluster", "start-node", "n1", "--dir", dir).ok();

        JsonNode file = meander("cluster", "add", "--dir", dir, "--json").ok().json();
        assertThat(file.at("/nodes/3/pid").asLong()).isEqualTo(cluster.pid("n4"));
        assertThat(file.at("/nodes/3/dir").asString())
                .isEqualTo(dir.resolve("n4").toString());
        on("drain", "n2").ok();
        meander("cluster", "stop-node", "n2", "--dir", dir).ok();
        JsonNode status = on("status", "--json").ok().json();
        for (JsonNode range : status.get("ranges")) {
            assertThat(range.get("replicas").valueStream().map(JsonNode::asString))
                    .doesNotContain("n2");
        }
        Run.assertHolds(dir, rows);

        meander("cluster", "stop", "--dir", dir).ok();
        assertThat(cluster.names()).allMatch(name -> cluster.process(name).isEmpty());
        assertThat(cluster.log("n3")).content().endsWith("Stopped\n");
    }

    @Test
    void aClusterStartsWithoutTheServerThatHasLeftByADrain() {
        LocalCluster cluster = LocalCluster.create(dir, 4, Map.of("repair.after-ms", "5000"));
        cluster.start();
        on("drain", "n4").ok();
        cluster.stopNode("n4");
        on("status", "--wait", 120).ok();

        cluster.start();
        assertThat(cluster.process("n4")).isEmpty();
        assertThat(cluster.log("n4")).content().contains("was drained");
    }

    @Test
    void aRollingRestartWaitsForTheServerThatHasJustStopped() {
        LocalCluster cluster = LocalCluster.create(dir, 3, Map.of());
        cluster.start();
        on("status", "--wait", 120).ok();

        cluster.stopNode("n2");
        on("status", "--wait", 5).exits(Exit.UNAVAILABLE, "");
        cluster.startNode("n2");
        on("status", "--wait", 120).ok();
    }

    @Test
    void aStrangerWithAServersOldPidIsLeftAlone() throws IOException {
        LocalCluster cluster = LocalCluster.create(dir, 1, Map.of());
        Process stranger = new ProcessBuilder("sleep", "60").start();
        try {
            JsonMapper json = new JsonMapper();
            JsonNode file = json.readTree(dir.resolve("cluster.json"));
            ((ObjectNode) file.at("/nodes/0")).put("pid", stranger.pid());
            json.writeValue(dir.resolve("cluster.json"), file);
            assertThat(cluster.process("n1")).isEmpty();
            cluster.stop();
            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroy();
        }
    }

    private Run on(Object... args) {
        return Run.on(dir, args);
    }
}
