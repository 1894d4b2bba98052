package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import dev.meander.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Lost majorities among real processes, brought back through the command line. */
class RecoverCommandTest {
    private static final int ROWS = 3000;

    @TempDir
    Path dir;

    private LocalCluster cluster;

    @BeforeEach
    void start() {
        cluster = LocalCluster.create(dir, 3, Map.of("range.max-items", "1000"));
        cluster.start();
    }

    @AfterEach
    void stop() {
        cluster.kill();
    }

    @Test
    void oneSurvivorBringsEverythingBack() throws IOException {
        List<String> rows = importRows(1);
        assertThat(on("recover").ok().out()).contains("nothing to recover");
        replaceDisk("n1");
        replaceDisk("n2");
        assertThat(on("recover").ok().out())
                .contains("lost their majority", "n1,n2", "What may be lost", "switched off", "--accept-loss --plan");
        on("recover", "--accept-loss").exits(Exit.INVALID, "needs --plan");
        acceptLoss().exits(Exit.UNAVAILABLE, "only one server answers");

        cluster.startNode("n1");
        cluster.startNode("n2");
        String plan = on("recover", "--json").ok().json().get("plan").asString();
        on("recover", "--accept-loss", "--plan", "0" + plan).exits(Exit.UNAVAILABLE, "no longer what plan");
        JsonNode done =
                on("recover", "--accept-loss", "--plan", plan, "--json").ok().json();
        assertThat(done.get("recovered").asBoolean()).isTrue();
        assertThat(done.get("ranges")
                        .valueStream()
                        .map(range -> range.get("kind").asString()))
                .contains("ground", "home", "control");
        assertThat(done.at("/items_lost/count").asLong()).isZero();
        assertHolds(rows);
        assertHolds(importRows(2));
        on("status", "--wait", 120).ok();
    }

    @Test
    void oneVouchBringsBackTwoThatWaitForADeadThird() throws IOException {
        List<String> rows = importRows(1);
        assertThat(on("vouch", "--all").ok().out()).contains("No server waits");
        on("vouch").exits(Exit.INVALID, "--all");
        cluster.kill();
        cluster.startNode("n1");
        cluster.startNode("n2");

        Set<String> confirmed = new TreeSet<>();
        for (int tries = 0; tries < 200 && confirmed.size() < 2; tries++) {
            // It fails while a server has only just started.
            String out = on("vouch", "--all").out();
            Stream.of("n1", "n2")
                    .filter(name -> out.matches("(?s).*" + name + ".* confirmed.*"))
                    .forEach(confirmed::add);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        }

        assertThat(confirmed).containsExactly("n1", "n2");
        assertHolds(rows);
    }

    @Test
    void aRangeThatFillsHalfOfTheHeapIsRebuilt() throws IOException {
        try (MeanderClient client = cluster.connect()) {
            for (int i = 0; i < 300; i++) {
                client.put("crates", "c" + i, i / 10.0, 0, new byte[200_000]);
            }
        }
        cluster.stop();
        replaceDisk("n1");
        replaceDisk("n2");
        cluster.jvmFlags(List.of("-Xmx128m"));
        cluster.names().forEach(cluster::startNode);

        JsonNode done = acceptLoss("--json").ok().json();

        assertThat(done.at("/items_lost/count").asLong()).isZero();
        assertThat(on("near", 0, 0, "30000km", "--count").ok().out()).isEqualTo("300\n");
    }

    @Test
    void theNewestCopyIsTakenFromASetAsideFolder() throws IOException {
        importRows(1);
        cluster.killNode("n3");
        List<String> rows = importRows(2);
        cluster.killNode("n1");
        FileDisk.setAside(cluster.folder("n1"));
        replaceDisk("n2");
        Files.createDirectories(cluster.folder("n2").resolve("set-aside-1"));
        cluster.names().forEach(cluster::startNode);

        assertThat(acceptLoss().ok().out())
                .contains("n1/set-aside-1", "cannot be read, and is not used: n2: set-aside-1", "Recovered");
        assertHolds(rows);
    }

    @Test
    void aDiskWithAHoleInItsLogTestifiesForItsPeersAndIsSetAsideOnceTheyServe() throws IOException {
        List<String> rows = importRows(1);
        cluster.kill();
        cutLog("n1");
        cluster.names().forEach(cluster::startNode);

        on("status", "--wait", 120).ok();
        assertThat(cluster.folder("n1").resolve("set-aside-1")).isDirectory();
        assertHolds(rows);
    }

    @Test
    void disksThatAllHaveHolesInTheirLogsStayUntilARecoveryServesTheirCheckpoints()
            throws IOException, InterruptedException {
        List<String> rows = importRows(1);
        // Time for checkpoints to take the rows from the log.
        Thread.sleep(3000);
        cluster.kill();
        for (String name : cluster.names()) {
            cutLog(name);
            cluster.startNode(name);
        }
        assertThat(on("recover").ok().out()).contains("lost their majority");
        cluster.names()
                .forEach(name ->
                        assertThat(cluster.folder(name).resolve("set-aside-1")).doesNotExist());

        acceptLoss().ok();
        assertHolds(rows);
    }

    @Test
    void aFounderThatIsGivenUpJoinsAgainThoughItWasToldOfNoOtherServer() throws IOException, InterruptedException {
        List<String> rows = importRows(1);
        signal("-STOP", "n1");
        replaceDisk("n2");
        cluster.startNode("n2");
        acceptLoss().ok();

        signal("-CONT", "n1");
        on("status", "--wait", 60).ok();
        assertThat(cluster.folder("n1").resolve("set-aside-1")).isDirectory();
        assertHolds(rows);
    }

    private Run acceptLoss(Object... options) {
        String plan = on("recover", "--json").ok().json().get("plan").asString();
        Object[] consent = {"recover", "--accept-loss", "--plan", plan, "--unsure-dir", dir};
        return on(ObjectArrays.concat(consent, options, Object.class));
    }

    private void signal(String signal, String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + cluster.pid(name))
                        .start()
                        .waitFor())
                .isZero();
    }

    private void cutLog(String name) throws IOException {
        for (Path segment : MoreFiles.listFiles(cluster.folder(name).resolve("data/log"))) {
            Files.write(segment, new byte[100]);
        }
    }

    private void replaceDisk(String name) throws IOException {
        cluster.killNode(name);
        MoreFiles.deleteRecursively(cluster.folder(name), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private Run on(Object... args) {
        return Run.on(dir, args);
    }

    private List<String> importRows(long seed) throws IOException {
        return Run.importRows(dir, ROWS, seed);
    }

    private void assertHolds(List<String> rows) {
        Run.assertHolds(dir, rows);
    }
}
