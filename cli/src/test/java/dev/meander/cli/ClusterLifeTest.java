package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
        List<String> rows = importRows(5000);

        cluster.kill();
        on("get", "0", "--timeout", 0.5).exits(Exit.UNAVAILABLE, "cluster start");
        meander("cluster", "start", "--dir", dir).ok();
        assertHolds(rows);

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
        assertHolds(rows);

        meander("cluster", "stop", "--dir", dir).ok();
        assertThat(cluster.names()).allMatch(name -> cluster.process(name).isEmpty());
        assertThat(cluster.log("n3")).content().endsWith("Stopped\n");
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
        List<Object> all = new ArrayList<>(List.of(args));
        all.add("--cluster=" + dir);
        return meander(all.toArray());
    }

    private List<String> importRows(int count) throws IOException {
        Random random = new Random(1);
        List<String> rows = new ArrayList<>(List.of("layer,id,lat,lon,value"));
        for (int i = 0; i < count; i++) {
            rows.add("default," + i + "," + random.nextDouble(-90, 90) + "," + random.nextDouble(-180, 180) + ","
                    + "v".repeat(200));
        }
        on("import", Files.write(dir.resolve("rows.csv"), rows)).ok();
        return rows.stream().sorted().toList();
    }

    /** An export walks the homes, and a search the ground. */
    private void assertHolds(List<String> rows) {
        assertThat(on("export").ok().out().lines().sorted().toList()).isEqualTo(rows);
        assertThat(on("near", 0, 0, "30000km", "--count").ok().out()).isEqualTo(rows.size() - 1 + "\n");
    }
}
