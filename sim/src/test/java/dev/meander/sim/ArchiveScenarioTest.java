package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.AsyncClient;
import dev.meander.client.Feed;
import dev.meander.client.Hit;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.protocol.AccessGrants;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Feeds;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.Archivist;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.testkit.KnownIssue;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.SealedJson;
import dev.meander.transfer.archive.Archive;
import dev.meander.transfer.archive.Archiver;
import dev.meander.transfer.archive.ShareFolder;
import dev.meander.transfer.backup.Share;
import dev.meander.transfer.stream.Batch;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.transfer.stream.StreamReader;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test ends with the check of the history, which has the restores as exports of their instants. */
class ArchiveScenarioTest {
    private static final int BIKES = 30;
    private static final Archiver.Schedule DAILY = new Archiver.Schedule(Duration.ofDays(1), Duration.ofDays(7));

    private record Scene(Stage stage, Archivist archive) {
        static Scene of(long seed, Map<String, String> settings, Archiver.Schedule schedule) {
            Stage stage = new Stage(seed, 4, settings);
            stage.populate(BIKES);
            Archivist archive = Feeds.archivist(stage.cluster, List.of(stage.client), 1, schedule);
            archive.start();
            archive.catchUp();
            return new Scene(stage, archive);
        }

        void move(int times, int padding, long apartNanos) {
            for (int i = 0; i < times; i++) {
                assertThat(stage.client
                                .writeNow(new Edit(
                                        bike(i % BIKES), stage.town.place(), padding, Condition.NONE, Details.NONE))
                                .saved())
                        .isTrue();
                stage.world.runFor(apartNanos);
            }
        }

        void restartAndJudge(int periods) {
            archive.start();
            archive.catchUp();
            judge(periods);
        }

        void judge(int periods) {
            assertThat(archive.times().asRanges()).as("%s", archive.notes()).hasSize(periods);
            archive.judge(30);
            assertThat(stage.cluster.history.check()).isPositive();
        }

        long wallMillis() {
            return stage.client.computer.wallMicros() / 1000;
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void serversKeepChangesPastTheirRetentionAndSizeForAnArchiveThatIsAway(long seed) {
        Scene scene = Scene.of(seed, Map.of("history.retention-ms", "2000", "history.mb", "1"), DAILY);
        scene.archive.kill();
        scene.move(80, 50_000, 100 * MILLIS);
        for (Machine machine : scene.stage.cluster.machines) {
            machine.stop(true);
            machine.start();
            scene.stage.world.runFor(5 * SECONDS);
        }
        scene.move(BIKES, 10, 100 * MILLIS);

        scene.restartAndJudge(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anArchiveThatIsAwayPastTheServersShareStopsNoWriteAndPaysWithANewBase(long seed) {
        Scene scene = Scene.of(seed, Map.of("history.mb", "1", "history.held-mb", "2"), DAILY);
        scene.archive.kill();
        scene.move(120, 50_000, 50 * MILLIS);
        long away = scene.wallMillis();

        scene.restartAndJudge(2);
        assertThat(scene.archive.times().contains(away)).isFalse();
        assertThat(scene.archive.notes()).anyMatch(note -> note.startsWith("The changes have a gap"));
    }

    @Test
    void aReaderThatIsRemovedHoldsNothing() {
        Scene scene = Scene.of(1, Map.of("history.retention-ms", "2000"), DAILY);
        scene.archive.kill();
        ClusterStatus.Reader reader =
                call(scene.stage, AsyncClient::status).join().getReaders(0);
        assertThat(reader.getLagMs()).isBetween(1L, 3000L);
        call(scene.stage, client -> client.removeReader(reader.getName())).join();
        scene.move(100, 10, 100 * MILLIS);

        assertThat(call(scene.stage, AsyncClient::status).join().getReadersList())
                .isEmpty();
        scene.restartAndJudge(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void timesAreRightThoughCausalTimeLeapsWhileTheArchiveIsAway(long seed) {
        Scene scene = Scene.of(seed, Map.of(), DAILY);
        Stage stage = scene.stage;
        long before =
                call(stage, client -> client.records(Feed.ofAllLayers())).join().time();
        scene.archive.kill();
        scene.move(BIKES, 10, 100 * MILLIS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.world.runFor(3 * SECONDS);
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        scene.move(BIKES, 10, 100 * MILLIS);

        assertThat(call(stage, client -> client.records(Feed.ofAllLayers()))
                                .join()
                                .time()
                        - before)
                .isGreaterThan(Duration.ofHours(12).toNanos());
        scene.restartAndJudge(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDropDeletesWhatWasBeforeItFromItsTimeOnThoughTheArchiveWasAway(long seed) {
        Scene scene = Scene.of(seed, Map.of(), DAILY);
        Stage stage = scene.stage;
        stage.split(Stage.key(bike(1), stage.town.place()));
        scene.archive.kill();
        // From now on versions are an hour ahead of the wall clocks.
        Machine wrong = stage.cluster.machines.getFirst();
        wrong.stop(true);
        wrong.computer.jumpWallClock(3600 * SECONDS);
        wrong.start();
        stage.world.runFor(SECONDS);
        wrong.computer.jumpWallClock(-3600 * SECONDS);
        stage.world.runFor(5 * SECONDS);
        long before = scene.wallMillis();
        stage.world.runFor(SECONDS);
        assertThat(call(stage, client -> client.dropLayer("bikes")).join()).isEqualTo(BIKES);
        stage.put(bike(3), stage.town.place());
        stage.world.runFor(SECONDS);
        long after = scene.wallMillis();
        stage.world.runFor(SECONDS);
        scene.archive.start();
        scene.archive.catchUp();

        assertThat(scene.archive.restore(before)).hasSize(BIKES);
        assertThat(scene.archive.restore(after)).singleElement().satisfies(item -> {
            assertThat(item.id()).isEqualTo(bike(3).id());
            assertThat(item.version() / 1000 - after).isGreaterThan(3_000_000);
        });
    }

    @Test
    void anItemHasTheTimeLeftThatItHadAtTheTime() {
        Scene scene = Scene.of(1, Map.of(), DAILY);
        Stage stage = scene.stage;
        call(
                        stage,
                        client -> client.write(
                                Write.put("brief", "a", 1, 2, new byte[0]).ttl(Duration.ofSeconds(20))))
                .join();
        long put = scene.wallMillis();
        scene.archive.kill();
        stage.world.runFor(30 * SECONDS);
        scene.archive.start();
        scene.archive.catchUp();

        assertThat(scene.archive.restore(put + 12_000))
                .filteredOn(item -> item.layer().equals("brief"))
                .singleElement()
                .satisfies(
                        item -> assertThat(item.timeLeft()).isBetween(Duration.ofSeconds(7), Duration.ofSeconds(10)));
        assertThat(scene.archive.restore(put + 27_000))
                .noneMatch(item -> item.layer().equals("brief"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oldBasesArePrunedAndEveryTimeWithinTheRetentionStays(long seed) {
        Scene scene = Scene.of(seed, Map.of(), new Archiver.Schedule(Duration.ofSeconds(2), Duration.ofSeconds(6)));
        scene.move(200, 10, 100 * MILLIS);

        assertThat(scene.wallMillis() - scene.archive.times().span().lowerEndpoint())
                .isBetween(5500L, 10_000L);
        scene.judge(1);
    }

    @Test
    void aClockThatWasAheadForAMomentDoesNotMakeOldChangesPassForLaterOnes() {
        Scene scene = Scene.of(1, Map.of(), DAILY);
        Stage stage = scene.stage;
        long first = scene.archive.times().span().lowerEndpoint();
        stage.client.computer.jumpWallClock(Duration.ofDays(365).toNanos());
        stage.world.runFor(SECONDS);
        stage.client.computer.jumpWallClock(-Duration.ofDays(365).toNanos());
        stage.world.runFor(3 * SECONDS);
        stage.put(bike(BIKES), stage.town.place());
        scene.archive.catchUp();

        long until = scene.archive.times().span().upperEndpoint();
        assertThat(until).isLessThanOrEqualTo(scene.wallMillis());
        assertThat(scene.archive.restore(until)).hasSize(BIKES + 1);
        assertThat(scene.archive.restore(first)).hasSize(BIKES);
    }

    @Test
    void noNewChainBeginsUntilTheSinkHasSavedTheGap() {
        Stage stage = new Stage(1, 3, Map.of("history.retention-ms", "2000"));
        String cursor =
                call(stage, client -> client.records(Feed.ofAllLayers())).join().cursor();
        for (int i = 0; i < 100; i++) {
            stage.put(bike(0), stage.town.place());
            stage.world.runFor(100 * MILLIS);
        }
        List<Runnable> gaps = new ArrayList<>();
        List<Batch> batches = new ArrayList<>();
        StreamReader.Sink sink = new StreamReader.Sink() {
            @Override
            public void take(Batch batch, Runnable saved) {
                batches.add(batch);
            }

            @Override
            public void gap(MeanderException expired, Runnable saved) {
                gaps.add(saved);
            }

            @Override
            public long needsAfter() {
                return 0;
            }

            @Override
            public long completeUntilMillis() {
                return 0;
            }
        };
        PatientCalls calls = new PatientCalls(stage.client.loop, _ -> {});
        calls.begin(() -> new StreamReader(calls, stage.client.client, "slow", Feed.ofAllLayers(), Duration.ZERO, sink)
                .read(cursor));
        stage.world.runFor(5 * SECONDS);
        assertThat(gaps).hasSize(1);
        assertThat(batches).isEmpty();

        gaps.getFirst().run();
        stage.world.runFor(5 * SECONDS);
        assertThat(batches).hasSize(1);
    }

    @Test
    void aBaseThatIsReadAmidADropGivesAllOfIt() {
        Scene scene = Scene.of(1, Map.of(), new Archiver.Schedule(Duration.ofSeconds(1), Duration.ofDays(1)));
        Stage stage = scene.stage;
        DropScenarios.withoutPlanner(stage);
        List<Key> keys = stage.client.readNow(Question.export(List.of())).hits().stream()
                .map(Hit::item)
                .map(item -> Stage.key(new Name(item.layer(), item.id()), new Point(item.lat(), item.lon())))
                .sorted()
                .toList();
        Key middle = keys.get(BIKES / 2);
        stage.split(middle);
        DropScenarios.loseErasures(stage, key -> !key.isBefore(middle));
        CompletableFuture<Long> drop = DropScenarios.begin(stage.client, client -> client.dropLayer("bikes"));
        stage.world.runFor(3 * SECONDS);
        long amid = scene.wallMillis();
        stage.world.runFor(SECONDS);
        assertThat(drop).isNotDone();
        stage.cluster.network.setCensor(message -> message);
        scene.archive.catchUp();

        assertThat(scene.archive.restore(amid)).isEmpty();
    }

    @Test
    void deadlinesCountFromTheHomesTimeThoughTheGroundTellsALaterOne() {
        Scene scene = Scene.of(1, Map.of(), DAILY);
        Stage stage = scene.stage;
        stage.cluster.network.setCensor(message -> message.hasHistoryReply()
                ? message.toBuilder().setTimeMs(message.getTimeMs() + 30_000).build()
                : message);
        call(
                        stage,
                        client -> client.write(
                                Write.put("brief", "a", 1, 2, new byte[0]).ttl(Duration.ofSeconds(60))))
                .join();
        long put = scene.wallMillis();
        scene.archive.catchUp();

        assertThat(scene.archive.restore(put + 2000))
                .filteredOn(item -> item.layer().equals("brief"))
                .singleElement()
                .satisfies(
                        item -> assertThat(item.timeLeft()).isBetween(Duration.ofSeconds(57), Duration.ofSeconds(60)));
    }

    @Test
    void anOutageWhileTheArchiveIsAwayLengthensNoEarlierTimeToLive() {
        Scene scene = Scene.of(1, Map.of(), DAILY);
        Stage stage = scene.stage;
        scene.archive.kill();
        call(
                        stage,
                        client -> client.write(
                                Write.put("brief", "a", 1, 2, new byte[0]).ttl(Duration.ofSeconds(100))))
                .join();
        stage.world.runFor(40 * SECONDS);
        long time = scene.wallMillis();
        stage.world.runFor(2 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.world.runFor(60 * SECONDS);
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        scene.archive.start();
        scene.archive.catchUp();

        Duration left = scene.archive.restore(time).stream()
                .filter(item -> item.layer().equals("brief"))
                .findAny()
                .orElseThrow()
                .timeLeft();
        assertThat(left).isGreaterThan(Duration.ofSeconds(59));
        KnownIssue.shows("to be less than", () -> assertThat(left).isLessThan(Duration.ofSeconds(65)));
    }

    @Test
    void aClockThatWasBehindForAWhileServesNoTimeThatItHasLeaptOver() {
        Scene scene = Scene.of(1, Map.of(), DAILY);
        Stage stage = scene.stage;
        long before = scene.wallMillis();
        stage.world.runFor(SECONDS);
        stage.put(bike(BIKES), stage.town.place());
        for (int days : List.of(-365, 365)) {
            stage.client.computer.jumpWallClock(Duration.ofDays(days).toNanos());
            scene.archive.catchUp();
        }

        assertThat(scene.archive.times().contains(before)).isFalse();
        assertThat(scene.archive.restore(scene.archive.times().span().upperEndpoint()))
                .hasSize(BIKES + 1);
    }

    @Test
    void aClockThatGoesBackDeletesNoBase(@TempDir Path dir) throws IOException {
        Stage stage = new Stage(1, 3, Map.of());
        try (ShareFolder folder = Archive.write(dir, Share.WHOLE)) {
            new Archiver(new PatientCalls(stage.client.loop, _ -> {}), stage.client.client, folder, DAILY).start(false);
            stage.world.runFor(2 * SECONDS);
            stage.client.computer.jumpWallClock(-Duration.ofDays(365).toNanos());
            stage.world.runFor(2 * SECONDS);

            assertThat(folder.catalog().bases()).hasSize(2);
            assertThat(dir.resolve("base-1")).isNotEmptyDirectory();
            assertThat(dir.resolve("archive.set-aside-1.json")).exists();
        }
    }

    @Test
    void anArchiveWhoseDiskTakesNoChangesStillPrunes(@TempDir Path dir) throws IOException {
        Stage stage = new Stage(1, 3, Map.of());
        Duration second = Duration.ofSeconds(1);
        try (ShareFolder folder = Archive.write(dir, Share.WHOLE)) {
            PatientCalls first = new PatientCalls(stage.client.loop, _ -> {});
            new Archiver(first, stage.client.client, folder, new Archiver.Schedule(second, DAILY.keep())).start(false);
            stage.world.runFor(4 * SECONDS);
            first.ended().complete(null);
            stage.world.runFor(2 * SECONDS);
            assertThat(dir.resolve("base-1")).exists();
        }
        try (ShareFolder folder = Archive.write(dir, Share.WHOLE)) {
            // The next file of changes cannot be made.
            Files.createDirectory(dir.resolve(
                    "changes/%018d".formatted(folder.catalog().head().bytes())));
            PatientCalls calls = new PatientCalls(stage.client.loop, _ -> {});
            new Archiver(calls, stage.client.client, folder, new Archiver.Schedule(second, second)).start(false);
            stage.world.runFor(SECONDS);

            assertThat(calls.ended()).isCompletedExceptionally();
            assertThat(dir.resolve("base-1")).doesNotExist();
        }
    }

    @Test
    void whatARecoveryLosesStaysInTheDefinitionsUntilTheClusterHasHadItAgain(@TempDir Path dir) throws IOException {
        Stage stage = new Stage(1, 3, Map.of());
        try (ShareFolder folder = Archive.write(dir, Share.WHOLE)) {
            folder.definitions().keep(new PatientCalls(stage.client.loop, _ -> {}), stage.client.client, () -> {});
            grant(stage, "fleet", "gone", "shop");
            grant(stage, "fleet", "shop");
            for (Machine lost : stage.cluster.machines.subList(1, 3)) {
                lost.stop(true);
                lost.wipe();
                lost.start();
            }
            stage.world.runFor(10 * SECONDS);
            var _ = new Operator(stage.cluster).recover();
            stage.world.runFor(10 * SECONDS);
            assertThat(folder.definitions().read().grantTable().getGrantsList())
                    .extracting(AccessGrant::getName)
                    .containsExactly("fleet", "shop");

            grant(stage, "fleet");
            // A revocation needs no home.
            stage.cluster.network.setCensor(
                    message -> message.hasLocateReply() ? Message.getDefaultInstance() : message);
            grant(stage);
            assertThat(folder.definitions().read().grantTable().getGrantsList())
                    .extracting(AccessGrant::getName)
                    .containsExactly("shop");
        }
    }

    /** The file as 0.7.0 wrote it. */
    public record Released(int format, Definitions definitions) {}

    @Test
    void soDoesAPolicyInAFileThatNamesNoEpoch(@TempDir Path dir) throws IOException {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(BIKES);
        for (Machine lost : stage.cluster.machines.subList(1, 3)) {
            lost.stop(true);
            lost.wipe();
            lost.start();
        }
        stage.world.runFor(10 * SECONDS);
        var _ = new Operator(stage.cluster).recover();
        try (ShareFolder folder = Archive.write(dir, Share.WHOLE)) {
            Released saved = new Released(1, new Definitions(List.of(), List.of("vault"), null));
            Files.write(dir.resolve("archive.definitions.json"), new SealedJson("archive", "", 1).encode(saved));
            folder.definitions().keep(new PatientCalls(stage.client.loop, _ -> {}), stage.client.client, () -> {});
            stage.world.runFor(20 * SECONDS);

            assertThat(dir.resolve("archive.definitions.json")).content().doesNotContain("\"epoch\" : null");
            assertThat(folder.definitions().read().protectedLayers()).containsExactly("vault");
        }
    }

    /** Makes these the cluster's grants, and gives an archive time to look. */
    private static void grant(Stage stage, String... names) {
        AccessTable old = call(stage, Definitions::readGrants).join();
        AccessTable.Builder next = AccessTable.newBuilder();
        for (String name : names) {
            next.addGrantsBuilder()
                    .setName(name)
                    .setDigest(ByteString.copyFrom(AccessGrants.digest(name)))
                    .addLayers("bikes")
                    .addRights(AccessGrant.Right.READ);
        }
        call(
                        stage,
                        client -> Definitions.replaceGrants(
                                client, old, next.build(), stage.world.random().nextLong()))
                .join();
        stage.world.runFor(6 * SECONDS);
    }
}
