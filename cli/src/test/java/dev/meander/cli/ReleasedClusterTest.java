package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.launch.Ports;
import dev.meander.server.range.store.SavedState;
import dev.meander.storage.StoredData;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.PairReport;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Six killed servers of a release, from {@code make-cluster-archive}. If they stop opening, change the code and never the archive. */
@Timeout(180)
@ParameterizedClass
@ValueSource(strings = {"0.5.0", "0.6.0"})
class ReleasedClusterTest {
    private final List<String> addresses =
            Stream.generate(Ports::anyFree).limit(6).toList();
    private final String join = "--join=" + String.join(",", addresses);
    private final List<Process> started = new ArrayList<>();

    @Parameter
    String release;

    @TempDir
    Path dir;

    @BeforeEach
    void unpack() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/cluster-" + release + ".zip"));
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = Path.of(dir.toString(), file.toString());
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
    }

    @AfterEach
    void stop() {
        started.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void itsPairReportsAreRead() throws IOException {
        List<NodeRecord> disks = new ArrayList<>();
        for (int n = 1; n <= addresses.size(); n++) {
            try (StoredData data = StoredData.open(dir.resolve("n" + n + "/data"))) {
                disks.add(SavedState.read(data.recovered(), new Random(1)).node());
            }
        }
        List<Long> survivors = disks.stream().limit(5).map(NodeRecord::getNode).toList();
        long killedFirst = disks.getLast().getNode();

        assertThat(disks)
                .anySatisfy(disk -> assertThat(disk.getPairReportsList()).anySatisfy(report -> {
                    assertThat(report.getNode()).isIn(survivors);
                    assertThat(report.getSyncs()).isPositive();
                    assertThat(report.getPeersList())
                            .anyMatch(peer -> peer.getNode() == killedFirst && peer.getSyncs() > 0)
                            .filteredOn(PairReport.Peer::getPartner)
                            .map(PairReport.Peer::getNode)
                            .isNotEmpty()
                            .isSubsetOf(survivors);
                }));
    }

    @Test
    void itServesItsItemsGrantsAndHistory() throws IOException {
        meander("credentials", keys("")).ok();
        for (String grant : List.of("fleet", "former")) {
            Files.move(dir.resolve("keys/" + grant), keys(grant));
            Files.copy(keys("read/ca.pem"), keys(grant + "/ca.pem"));
        }
        for (int n = 1; n <= addresses.size(); n++) {
            start(n);
        }
        as("read", "status", "--wait=120").ok();

        assertThat(as("fleet", "export", "--json", "--layer=vans").ok().out().lines())
                .hasSize(120)
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(dir.resolve("items.jsonl")));
        assertThat(as("fleet", "changes", "--layer=vans", "--cursor-file", dir.resolve("cursor"))
                        .ok()
                        .out()
                        .lines())
                .hasSize(120)
                .doesNotHaveDuplicates();
        as("fleet", "put", "v0", 1, 2, "--layer=vans").exits(Exit.UNAUTHORIZED, "write");
        as("fleet", "export", "--layer=other").exits(Exit.UNAUTHORIZED, "other");
        as("former", "export", "--layer=vans").exits(Exit.UNAUTHORIZED, "token");
        as("write", "put", "v0", 1, 2, "--layer=vans").ok();
    }

    private void start(int n) throws IOException {
        started.add(new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "server",
                        "--dir=" + dir.resolve("n" + n),
                        "--zone=z" + n % 3,
                        "--listen=" + addresses.get(n - 1),
                        join,
                        "--credentials=" + keys("node"))
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("n" + n + ".log").toFile())
                .start());
    }

    private Run as(String caller, Object... arguments) {
        return meander(
                Stream.concat(Stream.of(arguments), Stream.of(join, "--timeout=60", "--credentials=" + keys(caller)))
                        .toArray());
    }

    private Path keys(String name) {
        return dir.resolve("credentials").resolve(name);
    }
}
