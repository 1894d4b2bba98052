package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.server.range.store.SavedState;
import dev.meander.storage.StoredData;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.PairReport;
import java.io.IOException;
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
@ValueSource(strings = {"0.5.0", "0.6.0", "0.7.0"})
class ReleasedClusterTest {
    private static final int SERVERS = 6;

    private ArchivedServers servers;

    @Parameter
    String release;

    @TempDir
    Path dir;

    @BeforeEach
    void unpack() throws IOException {
        servers = new ArchivedServers("cluster-" + release + ".zip", SERVERS, dir);
    }

    @AfterEach
    void stop() {
        servers.close();
    }

    @Test
    void itsPairReportsAreRead() throws IOException {
        List<NodeRecord> disks = new ArrayList<>();
        for (int n = 1; n <= SERVERS; n++) {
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
        servers.start(256, "--credentials=" + keys("node"));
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

    private Run as(String caller, Object... arguments) {
        return meander(Stream.concat(
                        Stream.of(arguments), Stream.of(servers.join, "--timeout=60", "--credentials=" + keys(caller)))
                .toArray());
    }

    private Path keys(String name) {
        return dir.resolve("credentials").resolve(name);
    }
}
