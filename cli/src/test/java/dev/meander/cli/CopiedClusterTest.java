package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static dev.meander.cli.Run.on;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.launch.ClusterOptions;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A copy of a local cluster's folder has its ids, addresses and pids. */
class CopiedClusterTest {
    private static final String CLASH = "another copy of this cluster runs in ";

    @TempDir
    Path dir;

    private final List<Path> folders = new ArrayList<>();
    private LocalCluster city;

    @BeforeEach
    void start() {
        city = LocalCluster.create(folder("the city"), 1, Map.of());
        city.start();
        on(city.dir(), "put", "b", 1, 2, "--layer=bikes").ok();
    }

    @AfterEach
    void stop() {
        folders.stream()
                .filter(LocalCluster::exists)
                .forEach(folder -> LocalCluster.open(folder).kill());
    }

    @Test
    void commandsReachOnlyTheCopyThatTheyName() throws Exception {
        city.stop();
        Path copy = folder("copy");
        assertThat(new ProcessBuilder("cp", "-R", city.dir().toString(), copy.toString())
                        .start()
                        .waitFor())
                .isZero();
        city.start();

        on(copy, "drop", "bikes").exits(Exit.UNAVAILABLE, CLASH + city.dir());
        meander("cluster", "add", "--dir", copy).exits(Exit.FAILED, CLASH + city.dir());
        assertThat(LocalCluster.open(copy).names()).containsExactly("n1");
        assertHasTheBike(city.dir());

        city.stop();
        meander("cluster", "start", "--dir", copy).ok();
        on(city.dir(), "drop", "bikes").exits(Exit.UNAVAILABLE, CLASH + copy);
        assertHasTheBike(copy);
    }

    @Test
    void aCommandThatIsRunningWhenACopyStartsDoesNotReachThat() throws Exception {
        ClusterOptions options =
                CommandLine.populateCommand(new ClusterOptions(), "--cluster=" + city.dir(), "--timeout=3");
        try (MeanderClient running = options.connect()) {
            city.stop();
            Path copy = folder("copy");
            PathUtils.copyDirectory(city.dir(), copy);
            LocalCluster.open(copy).start();

            assertThatThrownBy(() -> running.dropLayer("bikes")).isInstanceOf(MeanderException.class);
            assertHasTheBike(copy);
        }
    }

    @Test
    void aCopyOfARunningClusterDoesNotOwnItsProcesses() throws IOException {
        Path copy = Files.createDirectory(folder("copy"));
        Files.copy(city.dir().resolve("cluster.json"), copy.resolve("cluster.json"));

        meander("cluster", "start", "--dir", copy).exits(Exit.FAILED, CLASH + city.dir());
        meander("cluster", "stop", "--dir", copy).ok();

        assertThat(city.process(LocalCluster.GATEWAY)).isPresent();
        assertHasTheBike(city.dir());
    }

    @Test
    void aRunningClusterKeepsItsProcessesWhenAnEarlierCopyTakesItsPlace() throws IOException {
        city.stop();
        Path saved = Files.createDirectory(folder("saved"));
        Files.copy(city.dir().resolve("cluster.json"), saved.resolve("cluster.json"));
        city.start();
        ProcessHandle gateway = city.process(LocalCluster.GATEWAY).orElseThrow();
        Path old = Files.move(city.dir(), folder("old"));
        Files.move(saved, city.dir());

        assertThat(LocalCluster.open(old).process(LocalCluster.GATEWAY)).contains(gateway);
    }

    @Test
    void anotherPathToTheFolderIsNoCopy() throws IOException {
        Path link = Files.createSymbolicLink(dir.resolve("link"), city.dir());
        assertHasTheBike(link);
        assertHasTheBike(Path.of("").toAbsolutePath().relativize(city.dir()));
        meander("cluster", "stop", "--dir", link).ok();
        assertThat(city.process("n1")).isEmpty();

        Path moved = Files.move(city.dir(), folder("moved"));
        meander("cluster", "start", "--dir", moved).ok();
        assertHasTheBike(moved);

        ProcessHandle gateway =
                LocalCluster.open(moved).process(LocalCluster.GATEWAY).orElseThrow();
        Path movedWhileRunning = Files.move(moved, folder("moved again"));
        assertThat(LocalCluster.open(movedWhileRunning).process(LocalCluster.GATEWAY))
                .contains(gateway);
    }

    private Path folder(String name) {
        folders.add(dir.resolve(name));
        return folders.getLast();
    }

    private static void assertHasTheBike(Path cluster) {
        on(cluster, "get", "b", "--layer=bikes", "--timeout=60").ok();
    }
}
