package dev.meander.cli;

import static dev.meander.cli.BackupCommandsTest.items;
import static dev.meander.cli.Run.meander;
import static dev.meander.cli.Run.on;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.Geometries;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import dev.meander.launch.LocalCluster;
import dev.meander.protocol.LayerNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An archive of one real server in two shares, which were killed, missed some changes and a drop, and were started again. */
@Timeout(300)
class ArchiveCommandsTest {
    private static final int BIKES = 3000;

    @TempDir
    static Path dir;

    private static final List<Process> ARCHIVERS = new ArrayList<>();
    private static LocalCluster source;
    private static LocalCluster target;
    private static MeanderClient from;
    private static MeanderClient to;
    private static Path archive;
    private static Instant beforeDrop;
    private static Map<String, Item> itemsBeforeDrop;

    @BeforeAll
    static void archiveADrop() throws Exception {
        archive = dir.resolve("archive");
        source = LocalCluster.create(dir.resolve("source"), 1, Map.of());
        target = LocalCluster.create(dir.resolve("target"), 1, Map.of());
        source.start();
        target.start();
        from = source.connect();
        to = target.connect();
        put("bikes", BIKES, 1);
        put("shops", 100, 1);
        from.createIndex("shops", "owner");
        from.setProtected("vault", true);
        startArchivers();
        ARCHIVERS.forEach(process -> process.destroyForcibly().onExit().join());

        put("bikes", BIKES / 2, 2);
        from.delete("bikes", "id7");
        from.write(Write.put("bikes", "brief", 1, 2, new byte[1 << 20]).ttl(Duration.ofHours(1)));
        from.write(Write.put(
                "shops",
                "mall",
                Geometries.polygon(List.of(
                        List.of(new Position(1, 2), new Position(1, 3), new Position(2, 3), new Position(1, 2)))),
                new byte[3]));
        itemsBeforeDrop = items(from);
        Thread.sleep(20);
        beforeDrop = Instant.now();
        Thread.sleep(20);
        from.dropLayer("bikes");
        put("bikes", 10, 3);
        startArchivers();
    }

    @AfterEach
    void emptyTheTarget() {
        to.dropLayer(LayerNames.RESTORE);
        to.setProtected("vault", false);
        to.indexes().forEach(index -> to.dropIndex(index.layer(), index.field()));
        to.layers().keySet().forEach(to::dropLayer);
    }

    @AfterAll
    static void stop() {
        ARCHIVERS.forEach(process -> process.destroyForcibly().onExit().join());
        source.kill();
        target.kill();
        from.close();
        to.close();
    }

    @Test
    void aRestoreToATimeHasEveryItemAsItThenWas() {
        on(target.dir(), "restore", archive, "--as-of", beforeDrop).ok();

        assertThat(items(to)).isEqualTo(itemsBeforeDrop);
        assertThat(to.indexes()).hasSize(1).isEqualTo(from.indexes());
        assertThat(to.isProtected("vault")).isTrue();
        assertThat(on(target.dir(), "containing", 1.2, 2.9).ok().out()).contains("mall");
        assertThat(to.get("bikes", "brief").orElseThrow().timeLeft())
                .isBetween(Duration.ofMinutes(55), Duration.ofMinutes(61));
    }

    @Test
    void withoutATimeItHasTheLatestStateAlsoInShares() {
        assertThat(on(target.dir(), "restore", archive, "--share=1/2", "--json")
                        .ok()
                        .json()
                        .get("complete")
                        .asBoolean())
                .isFalse();
        on(target.dir(), "restore", archive, "--as-of", beforeDrop)
                .exits(Exit.CONFLICT, "another backup, time or layer");
        on(target.dir(), "restore", archive, "--share=2/2").ok();

        assertThat(items(to)).isEqualTo(items(from));
    }

    /** The other share begins just as this one has chosen its time. */
    @Test
    void ofSharesThatStartTogetherTheFirstToBeginChoosesTheTime() {
        AtomicBoolean overtaken = new AtomicBoolean();
        ByteArrayOutputStream err = new ByteArrayOutputStream() {
            @Override
            public void flush() {
                if (toString(UTF_8).contains("Reading the archive") && !overtaken.getAndSet(true)) {
                    on(target.dir(), "restore", archive, "--share=1/2", "--as-of", beforeDrop)
                            .ok();
                }
            }
        };
        Terminal terminal = new Terminal(
                InputStream.nullInputStream(), new ByteArrayOutputStream(), new PrintStream(err, true, UTF_8), false);
        int status = Main.run(
                terminal, new String[] {"restore", archive.toString(), "--share=2/2", "--cluster=" + target.dir()});

        assertThat(status).as("%s", err).isEqualTo(Exit.OK);
        assertThat(items(to)).isEqualTo(itemsBeforeDrop);
    }

    @Test
    void aLayerIsUnavailableUntilItsRestoreIsWholeWhileOthersServe() {
        to.put("lockers", "a", 1, 2, new byte[0]);
        restoreBikesInto("lockers").exits(Exit.CONFLICT, "the layer lockers has 1 item");

        restoreBikesInto("bikes-old", "--share=1/2").ok();
        on(target.dir(), "near", 0, 0, "30000km", "--layer=bikes-old")
                .exits(Exit.UNAVAILABLE, "the layer bikes-old answers no reads");
        to.put("lockers", "b", 1, 2, new byte[0]);
        assertThat(on(target.dir(), "near", 0, 0, "1000km", "--count").ok().out())
                .isEqualTo("2\n");

        restoreBikesInto("bikes-old").exits(Exit.OK, "Resuming");
        assertThat(to.layers()).isEqualTo(Map.of("lockers", 2L, "bikes-old", (long) BIKES));
        assertThat(to.get("bikes-old", "id8").orElseThrow().fields())
                .isEqualTo(itemsBeforeDrop.get("bikes/id8").fields());
    }

    @Test
    void aLayerThatWasHalfRestoredAtTheTimeNeverPassesForWhole() {
        on(source.dir(), "restore", archive, "--as-of", beforeDrop, "--layer=bikes", "--into=half", "--share=1/2")
                .ok();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        Instant amid = Instant.now();
        try {
            awaitTime(amid);
            on(target.dir(), "restore", archive, "--as-of", amid, "--layer=half")
                    .exits(Exit.INVALID, "was being restored");
            on(target.dir(), "restore", archive, "--as-of", amid).exits(Exit.OK, "The layer half is left out");
            assertThat(to.layers()).containsOnlyKeys("bikes", "shops");
        } finally {
            from.dropLayer(LayerNames.RESTORE);
            from.dropLayer("half");
            awaitTime(Instant.now());
        }
    }

    @Test
    void intoALayerThatIsInUseOnlyTheMissingItemsGo() {
        to.put("bikes", "id8", 1, 2, "later".getBytes(UTF_8));

        assertThat(restoreBikesInto("bikes", "--only-missing", "--json")
                        .ok()
                        .json()
                        .get("present")
                        .asInt())
                .isOne();
        assertThat(to.count("bikes")).isEqualTo(BIKES);
        assertThat(to.get("bikes", "id8").orElseThrow().text()).isEqualTo("later");
    }

    @Test
    void underAnotherNameTheyGetTheirIndexesToo() {
        Path backup = dir.resolve("indexed");
        to.put("lockers", "a", 1, 2, new byte[0]);
        to.createIndex("lockers", "user");
        try {
            on(target.dir(), "backup", backup).ok();
            on(target.dir(), "restore", backup, "--layer=lockers", "--into=lockers-old", "--only-missing")
                    .ok();

            assertThat(to.indexes("lockers-old")).hasSize(1);
        } finally {
            List.of("lockers", "lockers-old").forEach(layer -> to.dropIndex(layer, "user"));
        }
    }

    @Test
    void aLayerOfAPlainBackupGoesIntoALiveCluster() {
        Path backup = dir.resolve("backup");
        on(source.dir(), "backup", backup).ok();
        to.put("lockers", "a", 1, 2, new byte[0]);

        on(target.dir(), "restore", backup, "--as-of", beforeDrop).exits(Exit.INVALID, "holds no archive");
        on(target.dir(), "restore", backup, "--layer=shop").exits(Exit.INVALID, "the layer shop has no item");
        on(target.dir(), "restore", backup, "--layer=shops").ok();
        assertThat(to.layers()).isEqualTo(Map.of("lockers", 1L, "shops", 101L));
    }

    @Test
    void theOperatorIsShownTheTimesTheDropAndTheLag() {
        JsonNode shown = meander("archive", archive, "--check", "--json").ok().json();
        assertThat(beforeDrop)
                .isBetween(
                        Instant.parse(shown.get("from").asString()),
                        Instant.parse(shown.at("/drops/0/time").asString()));
        assertThat(on(source.dir(), "status", "--json").json().get("readers")).hasSize(2);
        on(target.dir(), "restore", archive, "--as-of", "2020-01-01 00:00:00+02:00")
                .exits(Exit.INVALID, "It has the times from");
        on(target.dir(), "restore", archive, "--as-of", "2020-01-01 00:00").exits(Exit.INVALID, "no RFC 3339 time");
    }

    @Test
    void aShareTakesNoSecondWriterAndNoOtherCluster() throws IOException {
        on(source.dir(), "archive", archive, "--share=1/2").exits(Exit.INVALID, "another process");
        on(source.dir(), "archive", archive).exits(Exit.INVALID, "shares are of 2");
        on(source.dir(), "archive", source.dir()).exits(Exit.INVALID, "new or empty folder");
        Path copy = Files.createDirectories(dir.resolve("copy/1-of-2"));
        Files.copy(archive.resolve("1-of-2/archive.json"), copy.resolve("archive.json"));
        on(target.dir(), "archive", dir.resolve("copy"), "--share=1/2").exits(Exit.INVALID, "another cluster");
        assertThat(copy.resolve("archive.definitions.json")).doesNotExist();
    }

    private static Run restoreBikesInto(String layer, String... more) {
        return on(
                target.dir(),
                Stream.concat(
                                Stream.of("restore", archive, "--as-of", beforeDrop, "--layer=bikes", "--into", layer),
                                Stream.of(more))
                        .toArray());
    }

    /** Returns once they have all changes so far. */
    private static void startArchivers() throws Exception {
        ARCHIVERS.clear();
        Instant now = Instant.now();
        for (String share : List.of("1/2", "2/2")) {
            ARCHIVERS.add(new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx256m",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "archive",
                            archive.toString(),
                            "--share=" + share,
                            "--cluster=" + source.dir())
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start());
        }
        awaitTime(now);
    }

    private static void awaitTime(Instant time) {
        while (!reaches(time) || from.status().getReadersCount() < 2) {
            assertThat(ARCHIVERS).allMatch(Process::isAlive);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
    }

    private static boolean reaches(Instant time) {
        Run show = meander("archive", archive, "--show", "--json");
        return show.status() == Exit.OK
                && !show.json().get("until").isNull()
                && Instant.parse(show.json().get("until").asString()).isAfter(time);
    }

    private static void put(String layer, int count, int round) {
        Random random = new Random(round);
        List<Write> writes = IntStream.range(0, count)
                .mapToObj(id -> Write.put(
                                layer,
                                "id" + id,
                                random.nextDouble(-80, 80),
                                random.nextDouble(-180, 180),
                                ("round " + round).getBytes(UTF_8))
                        .fields(Map.of("round", round)))
                .toList();
        assertThat(from.batch(writes)).allMatch(Outcome::saved);
    }
}
