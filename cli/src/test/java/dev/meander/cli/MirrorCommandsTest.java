package dev.meander.cli;

import static dev.meander.cli.Run.on;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class MirrorCommandsTest {
    private static final Geometry SQUARE = Geometry.polygon(List.of(List.of(
            new Position(0, 0), new Position(0, 1), new Position(1, 1), new Position(1, 0), new Position(0, 0))));

    @TempDir
    Path dir;

    private LocalCluster source;
    private LocalCluster standby;

    @BeforeEach
    void start() {
        source = LocalCluster.create(dir.resolve("source"), 1, Map.of());
        standby = LocalCluster.create(dir.resolve("standby"), 1, Map.of());
        source.start();
        standby.start();
    }

    @AfterEach
    void stop() {
        source.kill();
        standby.kill();
    }

    @Test
    void aStandbyFollowsItsLatestMirrorAloneUntilItIsPromoted() throws InterruptedException {
        try (MeanderClient from = source.connect();
                MeanderClient to = standby.connect()) {
            to.put("own", "a", 1, 2, new byte[0]);
            mirror().join().exits(Exit.CONFLICT, "must be empty");
            to.delete("own", "a");
            put(from, "bikes", 9000, 1);
            put(from, "fair", 10, 1);
            long zone = from.write(Write.put("zones", "z", SQUARE, new byte[1])).version();
            from.setProtected("bikes", true);
            CompletableFuture<Run> first = mirror();
            awaitWhole(to, first);
            assertThat(items(to)).isEqualTo(items(from));
            assertThat(to.containing(Search.circle(0.5, 0.5, 0)).items())
                    .extracting(Item::version)
                    .containsExactly(zone);
            assertThat(to.isProtected("bikes")).isTrue();
            on(standby.dir(), "put", "a", 1, 2).exits(Exit.UNAVAILABLE, "standby");
            on(standby.dir(), "drop", "fair").exits(Exit.UNAVAILABLE, "standby");

            CompletableFuture<Run> second = mirror();
            put(from, "bikes", 5000, 2);
            from.dropLayer("fair");
            put(from, "fair", 3, 3);
            from.delete("bikes", "id7");
            first.join().exits(Exit.CONFLICT, "");
            Instant whole = awaitWhole(to, second);
            Map<String, Item> expected = items(from);

            on(standby.dir(), "promote").exits(Exit.CONFLICT, "--accept-loss");
            assertThat(Instant.parse(on(standby.dir(), "promote", "--accept-loss", "--json")
                            .ok()
                            .json()
                            .get("complete_until")
                            .asString()))
                    .isAfter(whole);
            second.join().exits(Exit.CONFLICT, "promoted");
            mirror().join().exits(Exit.CONFLICT, "promoted");
            assertThat(items(to)).isEqualTo(expected);
            assertThat(to.write(Write.patch("zones", "z").value(new byte[2]).ifVersion(zone))
                            .version())
                    .isGreaterThan(from.put("zones", "later", 1, 2, new byte[0]).version());
        }
    }

    @Test
    void anImportOrARestoreAtAStandbyIsRefusedBeforeItLoads() throws InterruptedException, IOException {
        Path file = Files.writeString(dir.resolve("one.csv"), "id,lat,lon\na,1,2\n");
        Path backup = dir.resolve("backup");
        on(source.dir(), "import", file).ok();
        on(source.dir(), "backup", backup).ok();
        CompletableFuture<Run> mirror = mirror();
        try (MeanderClient to = standby.connect()) {
            awaitWhole(to, mirror);
        }

        on(standby.dir(), "import", file).exits(Exit.UNAVAILABLE, "a standby, so nothing was loaded");
        on(standby.dir(), "restore", backup, "--layer", "default", "--into", "old")
                .exits(Exit.UNAVAILABLE, "a standby, so nothing was loaded");

        on(standby.dir(), "promote", "--accept-loss").ok();
        mirror.join().exits(Exit.CONFLICT, "promoted");
        on(standby.dir(), "import", file).ok();
    }

    private CompletableFuture<Run> mirror() {
        return CompletableFuture.supplyAsync(
                () -> on(standby.dir(), "mirror", "--from-cluster", source.dir()),
                Thread.ofPlatform().daemon()::start);
    }

    private static Instant awaitWhole(MeanderClient to, CompletableFuture<Run> mirror) throws InterruptedException {
        Instant now = Instant.now();
        while (to.status().getMirror().getCompleteUntilMs() <= now.toEpochMilli()) {
            assertThat(mirror).isNotDone();
            Thread.sleep(20);
        }
        return now;
    }

    private static void put(MeanderClient client, String layer, int count, int round) {
        List<Write> writes = IntStream.range(0, count)
                .mapToObj(id -> Write.put(layer, "id" + id, id % 80, round, new byte[round])
                        .fields(Map.of("round", round)))
                .toList();
        assertThat(client.batch(writes)).allMatch(Outcome::saved);
    }

    private static Map<String, Item> items(MeanderClient client) {
        Map<String, Item> items = new HashMap<>();
        client.export(List.of(), page -> page.forEach(item -> items.put(item.layer() + "/" + item.id(), item)));
        return items;
    }
}
