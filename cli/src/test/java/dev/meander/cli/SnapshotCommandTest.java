package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Copies of real servers' folders, made one after another and put back. */
class SnapshotCommandTest {
    @TempDir
    Path dir;

    @TempDir
    Path copies;

    private LocalCluster cluster;
    private List<String> rows;

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.create(dir, 3, Map.of("range.max-items", "1000"));
        cluster.start();
        rows = Run.importRows(dir, 3000, 1);
    }

    @AfterEach
    void stop() {
        cluster.kill();
    }

    @Test
    void thoseOfOneBarrierGiveBackItsItems() throws IOException {
        on("snapshot", "begin", "--pause", 0).exits(Exit.INVALID, "--pause");
        String barrier = on("snapshot", "begin").ok().out().strip();
        on("put", "late", 1, 2).exits(Exit.UNAVAILABLE, "writes are paused");
        copyEach();
        on("snapshot", "end", barrier).ok();
        on("snapshot", "end", barrier).exits(Exit.UNAVAILABLE, "has been ended");
        on("put", "late", 1, 2).ok();
        restoreAll();

        JsonNode shown = on("recover", "--json").ok().json();
        assertThat(shown.get("barrier").asString()).isEqualTo(barrier);
        recover(shown).ok();
        Run.assertHolds(dir, rows);
        on("put", "late", 1, 2).ok();
    }

    @Test
    void othersAreOnlySalvaged() throws IOException {
        copyEach();
        restoreAll();

        JsonNode shown = on("recover", "--json").ok().json();
        assertThat(shown.get("salvage").asBoolean()).isTrue();
        recover(shown).exits(Exit.UNAVAILABLE, "without `meander snapshot begin`");
        recover(shown, "--salvage").ok();
        Run.assertHolds(dir, rows);
    }

    /** A folder is of one instant only while its server is stopped. */
    private void copyEach() throws IOException {
        for (String name : cluster.names()) {
            cluster.stopNode(name);
            PathUtils.copyDirectory(cluster.folder(name), copies.resolve(name));
            on("cluster", "start-node", name).ok();
        }
    }

    private void restoreAll() throws IOException {
        for (String name : cluster.names()) {
            cluster.killNode(name);
            PathUtils.deleteDirectory(cluster.folder(name));
            PathUtils.copyDirectory(copies.resolve(name), cluster.folder(name));
        }
        cluster.names().forEach(cluster::startNode);
    }

    private Run recover(JsonNode shown, String... options) {
        List<String> line = new ArrayList<>(
                List.of("recover", "--accept-loss", "--plan", shown.get("plan").asString()));
        line.addAll(List.of(options));
        return on(line.toArray());
    }

    private Run on(Object... args) {
        return Run.on(dir, args);
    }
}
