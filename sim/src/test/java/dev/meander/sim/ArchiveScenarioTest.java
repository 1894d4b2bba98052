package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.Feed;
import dev.meander.client.Write;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.cluster.Feeds;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.Archivist;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.transfer.archive.Archiver;
import dev.meander.transfer.stream.Batch;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.transfer.stream.StreamReader;
import dev.meander.wire.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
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
            public void gap(String cause, Runnable saved) {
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
}
