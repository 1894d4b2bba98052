package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static dev.meander.cli.Run.on;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.ClientOptions;
import dev.meander.client.Geometries;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import dev.meander.launch.LocalCluster;
import dev.meander.protocol.IndexEntries;
import dev.meander.transfer.backup.Backup;
import dev.meander.transfer.backup.Contents;
import dev.meander.transfer.backup.Restore;
import dev.meander.transfer.backup.Share;
import dev.meander.transfer.backup.Tally;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** From three real servers into one. */
@Timeout(300)
class BackupCommandsTest {
    private static final int STILL = 30_000;
    private static final int MOVERS = 2000;
    private static final int ODD = 5;
    private static final int ITEMS = STILL + MOVERS + ODD;
    private static final String LEDGER = "meander-restore";

    @TempDir
    static Path clusters;

    private static LocalCluster source;
    private static LocalCluster target;
    private static MeanderClient from;
    private static MeanderClient to;
    private static Path good;

    @TempDir
    Path dir;

    private final List<Process> started = new ArrayList<>();
    private Map<String, Item> before = Map.of();

    @BeforeAll
    static void start() {
        source = LocalCluster.create(clusters.resolve("source"), 3, Map.of("range.max-items", "5000"));
        target = LocalCluster.create(clusters.resolve("target"), 1, Map.of());
        source.start();
        target.start();
        from = source.connect();
        to = target.connect();
        Random random = new Random(1);
        byte[] large = new byte[1 << 20];
        random.nextBytes(large);
        List<Write> writes = new ArrayList<>(anywhere("still", STILL, random));
        writes.addAll(anywhere("movers", MOVERS, random));
        writes.add(Write.put("odd", "large", -90, 180, large));
        writes.add(Write.put("odd", "=\"Zürich\"\n\0😀", -0.0, Double.MIN_VALUE, new byte[0]));
        writes.add(Write.put("odd", "fields", 1, 2, new byte[0])
                .fields(Map.of("n", 0.1, "whole", 7, "owner", 9007199254740993L, "yes", true, "text", "true")));
        List<Position> ring = IntStream.range(0, 32_000)
                .mapToDouble(i -> i * Math.PI / 16_000)
                .mapToObj(angle -> new Position(45 + 9 * Math.sin(angle), 9 * Math.cos(angle)))
                .toList();
        writes.add(Write.put("odd", "shape", Geometries.polygon(List.of(ring)), large));
        writes.add(Write.put("odd", "expires", 1, 2, new byte[0]).ttl(Duration.ofHours(1)));
        assertThat(from.batch(writes)).allMatch(Outcome::saved);
        from.setProtected("vault", true);
        good = clusters.resolve("good");
        on(source.dir(), "backup", good).ok();
    }

    @AfterEach
    void emptyTheTarget() {
        started.forEach(Process::destroyForcibly);
        to.dropLayer(LEDGER);
        to.setProtected("vault", false);
        to.indexes().forEach(index -> to.dropIndex(index.layer(), index.field()));
        to.layers().keySet().forEach(to::dropLayer);
    }

    @AfterAll
    static void stop() {
        source.kill();
        target.kill();
        from.close();
        to.close();
    }

    @Test
    void sharesThatRunAtOnceKeepEveryByteFieldAndTimeLeft() {
        inShares(3, source, "backup");
        assertThat(inShares(2, target, "restore"))
                .filteredOn(result -> result.get("complete").asBoolean())
                .hasSize(1);
        assertThat(items(to)).isEqualTo(items(from));
        assertThat(to.get("odd", "expires").orElseThrow().timeLeft())
                .isBetween(Duration.ofMinutes(45), Duration.ofHours(1));
        assertThat(to.get("odd", "fields").orElseThrow().timeLeft()).isNull();
        assertThat(to.isProtected("vault")).isTrue();
        assertThat(to.containingWithGeometry(Search.point(53, 1)).items())
                .containsExactly(to.get("odd", "shape").orElseThrow());
        assertThat(on(target.dir(), "near", 0, 0, "30000km", "--count").ok().out())
                .isEqualTo(ITEMS + "\n");
    }

    @Test
    void aKilledBackupResumesAndMissesNoMover() throws Exception {
        AtomicBoolean moving = new AtomicBoolean(true);
        AtomicInteger rounds = new AtomicInteger();
        CompletableFuture<Void> mover = CompletableFuture.runAsync(() -> {
            while (moving.get()) {
                assertThat(from.batch(anywhere("movers", MOVERS, new Random(rounds.get()))))
                        .allMatch(Outcome::saved);
                rounds.incrementAndGet();
            }
        });
        try {
            Process backup = spawn(source, "backup", dir);
            await(backup, () -> parts().size() >= 3);
            backup.destroyForcibly().waitFor();
            on(target.dir(), "restore", dir).exits(Exit.INVALID, "not finished");
            on(target.dir(), "backup", dir).exits(Exit.INVALID, "another cluster");
            flipBit(parts().getFirst(), 20);
            for (int round = rounds.get(); rounds.get() < round + 2 && !mover.isDone(); ) {
                Thread.sleep(10);
            }
            JsonNode resumed = on(source.dir(), "backup", dir, "--json")
                    .exits(Exit.OK, "Resuming")
                    .json();
            assertThat(resumed.get("items").asInt()).isEqualTo(ITEMS);
            assertThat(resumed.get("copied").asInt()).isBetween(1, ITEMS - 1);
        } finally {
            moving.set(false);
            mover.join();
        }
        assertThat(files(dir)).hasSize(parts().size() + 1);
        on(target.dir(), "restore", dir).ok();
        assertThat(to.layers()).isEqualTo(from.layers());
        to.export(
                List.of("movers"),
                page -> assertThat(page).allMatch(item -> item.text().equals(item.lat() + "," + item.lon())));
    }

    @Test
    void aKilledRestoreResumesButNoOtherBackupMayJoinIt() throws Exception {
        Process restore = spawn(target, "restore", good);
        await(
                restore,
                () -> to.get(LEDGER, "progress")
                        .filter(ledger -> ledger.value().length > 0)
                        .isPresent());
        restore.destroyForcibly().waitFor();
        on(target.dir(), "backup", dir).exits(Exit.CONFLICT, "partly restored");
        on(target.dir(), "near", "0", "0", "21000000", "--count").exits(Exit.UNAVAILABLE, "restore` is complete");
        on(target.dir(), "delete", "progress", "--layer", LEDGER).exits(Exit.UNAVAILABLE, "restore` is complete");
        on(source.dir(), "backup", dir).ok();
        on(target.dir(), "restore", dir).exits(Exit.CONFLICT, "another backup");

        JsonNode resumed = on(target.dir(), "restore", good, "--json")
                .exits(Exit.OK, "Resuming")
                .json();
        assertThat(resumed.get("copied").asInt()).isBetween(1, ITEMS - 1);
        assertThat(to.layers()).isEqualTo(from.layers());
        on(target.dir(), "restore", good).exits(Exit.CONFLICT, "needs an empty one");
    }

    @Test
    void aRestoreWhoseItemsWereDeletedDoesNotPassForComplete() {
        assertThat(on(target.dir(), "restore", good, "--share=1/2").ok().out()).contains("left to other shares: 8");
        loseDuringTheRestore("still");
        on(target.dir(), "restore", good, "--share=2/2").exits(Exit.CONFLICT, "deleted meanwhile");
    }

    @Test
    void norDoesOneWhoseLedgerIsLost() {
        long number = to.write(anywhere("still", 1, new Random(1)).getFirst()).version();
        to.beginRestore(number);

        on(target.dir(), "restore", good).exits(Exit.CONFLICT, "only a part of the backup");

        to.dropLayer(LEDGER);
        to.dropLayer("still");
        on(target.dir(), "restore", good).ok();
        assertThat(to.layers()).isEqualTo(from.layers());
    }

    @Test
    void itemsThatExpireDoNotCoverForDeletedOnesThatNeverDo() {
        assertThat(to.batch(anywhere("lockers", 200, new Random(1)))).allMatch(Outcome::saved);
        assertThat(to.batch(anywhere("checkins", 400, new Random(2)).stream()
                        .map(put -> put.ttl(Duration.ofHours(1)))
                        .toList()))
                .allMatch(Outcome::saved);
        on(target.dir(), "backup", dir).ok();
        emptyTheTarget();

        on(target.dir(), "restore", dir, "--share=1/2").ok();
        loseDuringTheRestore("lockers");
        on(target.dir(), "restore", dir).exits(Exit.CONFLICT, "deleted meanwhile");
    }

    @Test
    void norDoTheyInTheRestoreOfOneLayer() {
        List<Write> puts = anywhere("lockers", 600, new Random(1));
        assertThat(to.batch(puts)).allMatch(Outcome::saved);
        assertThat(to.batch(puts.stream()
                        .skip(200)
                        .map(put -> put.ttl(Duration.ofHours(1)))
                        .toList()))
                .allMatch(Outcome::saved);
        on(target.dir(), "backup", dir).ok();
        on(target.dir(), "restore", dir, "--layer=lockers", "--into=whole").ok();
        emptyTheTarget();

        on(target.dir(), "restore", dir, "--layer=lockers", "--share=1/4").ok();
        Item ledger = to.get(LEDGER, "progress").orElseThrow();
        emptyTheTarget();
        long number = putLedger(Map.of("claim", true));
        to.beginRestore(number, "lockers");
        Map<String, Object> fields = new HashMap<>(ledger.fields());
        fields.put("restore", "" + number);
        to.write(Write.put(LEDGER, "progress", -90, 0, ledger.value()).fields(fields));

        on(target.dir(), "restore", dir, "--layer=lockers").exits(Exit.CONFLICT, "deleted meanwhile");
    }

    /** The ledger is marked as by a run that has begun after a recovery. */
    @Test
    void aRecoveryWhileTheIndexesAreBuiltLeavesTheRestoreUnfinished() throws IOException {
        backUpIndexedLockers();
        Restore restore = new Restore(Contents.check(dir, 1), Share.WHOLE, target::connect, new Tally(), _ -> {
            Map<String, Object> fields =
                    new HashMap<>(to.get(LEDGER, "progress").orElseThrow().fields());
            fields.put("epoch", 1);
            putLedger(fields);
        });

        assertThatThrownBy(() -> restore.run(1)).hasMessageContaining("has been recovered");

        assertThatThrownBy(() -> to.count("lockers")).hasMessageContaining("restore` is complete");
    }

    /** Its third client is the one by which it looks for a recovery, just before its last step. */
    @Test
    void aRestoreThatIsGivenUpJustBeforeItsEndDoesNotPassForComplete() throws IOException {
        backUpIndexedLockers();
        AtomicInteger connections = new AtomicInteger();
        Supplier<MeanderClient> stalling = () -> {
            if (connections.incrementAndGet() == 3) {
                to.dropLayer(LEDGER);
                assertThat(to.dropLayer("lockers")).isEqualTo(200);
            }
            return target.connect();
        };
        Restore restore = new Restore(Contents.check(dir, 1), Share.WHOLE, stalling, new Tally(), _ -> {});

        assertThatThrownBy(() -> restore.run(1)).hasMessageContaining("has gone");
    }

    @Test
    void aRestoreWhoseIndexesDoNotFitClosesNothing() {
        backUpIndexedLockers();
        IntStream.range(1, IndexEntries.MAX_INDEXES).forEach(i -> to.createIndex("tenant" + i, "user"));

        on(target.dir(), "restore", dir, "--layer=lockers", "--into=old").exits(Exit.CONFLICT, "would have 257");

        assertThat(to.layers()).isEmpty();
        on(target.dir(), "restore", dir, "--layer=lockers").ok();
        on(target.dir(), "restore", dir, "--layer=lockers", "--into=old", "--only-missing")
                .exits(Exit.OK, "left out");
        assertThat(to.layers()).isEqualTo(Map.of("lockers", 200L, "old", 200L));
    }

    private void backUpIndexedLockers() {
        assertThat(to.batch(anywhere("lockers", 200, new Random(1)))).allMatch(Outcome::saved);
        to.createIndex("lockers", "size");
        on(target.dir(), "backup", dir).ok();
        to.dropLayer("lockers");
    }

    @Test
    void anUnfinishedRestoreKeepsOtherWritesOutUntilItIsGivenUp() {
        on(target.dir(), "restore", good, "--share=1/16").ok();
        List<Write> puts = anywhere("still", 50, new Random(2));

        assertThat(to.batch(puts))
                .allSatisfy(outcome ->
                        assertThat(outcome.error()).hasMessageContaining("until `meander restore` is complete"));
        to.dropLayer(LEDGER);
        assertThat(to.batch(puts)).allMatch(Outcome::saved);
    }

    /** The restore's thread for loading asks for its client only once the restore has begun, and stalls there. */
    @Test
    void aRestoreThatStallsUntilAnotherHasCompletedWritesNothingMore() throws IOException {
        AtomicInteger connections = new AtomicInteger();
        Supplier<MeanderClient> stalling = () -> {
            if (connections.incrementAndGet() == 2) {
                on(target.dir(), "restore", good).ok();
                to.dropLayer("movers");
                assertThat(to.batch(anywhere("still", 500, new Random(2)))).allMatch(Outcome::saved);
                before = items(to);
            }
            return target.connect();
        };
        Restore stalled = new Restore(Contents.check(good, 1), Share.WHOLE, stalling, new Tally(), _ -> {});

        assertThatThrownBy(() -> stalled.run(1)).isInstanceOf(MeanderException.class);

        assertThat(items(to).equals(before))
                .as("the items are as clients left them")
                .isTrue();
    }

    @Test
    void aRestoreThatClaimsTheClusterTooLateTakesItsClaimBack() {
        on(target.dir(), "restore", good, "--share=1/16").ok();
        Object backup = to.get(LEDGER, "progress").orElseThrow().fields().get("backup");
        to.dropLayer(LEDGER);
        to.write(Write.put(LEDGER, "progress", -90, 0, new byte[0]).fields(Map.of("backup", backup, "claim", true)));

        on(target.dir(), "restore", good).exits(Exit.CONFLICT, "needs an empty one");

        assertThat(to.layers()).doesNotContainKey(LEDGER);
    }

    /** The last is what 0.5.0 left. */
    @ParameterizedTest
    @ValueSource(strings = {"claimed", "closed", "withdrawn", "numbered"})
    void aRestoreThatStoppedBeforeItBeganGivesTheNextNoRightToAClusterInUse(String step) {
        on(target.dir(), "restore", good, "--share=1/16").ok();
        Object backup = to.get(LEDGER, "progress").orElseThrow().fields().get("backup");
        emptyTheTarget();
        long claim = putLedger(Map.of("backup", backup, "claim", true));
        to.put("mine", "one", 1, 2, new byte[0]);
        if (step.equals("numbered")) {
            putLedger(Map.of("backup", backup, "restore", "" + claim));
        } else if (step.equals("withdrawn")) {
            putLedger(Map.of("backup", backup, "claim", false));
        }
        if (step.equals("closed") || step.equals("withdrawn")) {
            to.closeHomes(claim, "");
        } else {
            assertThat(on(target.dir(), "backup", dir).ok().out()).contains("whole: 1 item in");
        }

        on(target.dir(), "restore", good).exits(Exit.CONFLICT, "has 1 item,");

        assertThat(to.layers()).isEqualTo(Map.of("mine", 1L));
        assertThat(on(target.dir(), "near", 1, 2, "1km", "--count").ok().out()).isEqualTo("1\n");
    }

    @Test
    void aClaimThatAKilledRestoreLeftKeepsNoOtherBackupOut() {
        to.closeHomes(putLedger(Map.of("backup", "another", "claim", true)), "");
        on(target.dir(), "restore", good).ok();
        assertThat(to.layers()).isEqualTo(from.layers());
    }

    /** The put is sent as soon as the claim shows. One share leaves the cluster closed, so the put cannot come after it. */
    @Test
    void ofARestoreAndAPutThatRaceOnlyOneSucceeds() throws IOException {
        on(target.dir(), "backup", dir).ok();
        Restore restore = new Restore(Contents.check(dir, 1), new Share(1, 16), target::connect, new Tally(), _ -> {});
        for (int round = 0; round < 20; round++) {
            FutureTask<Integer> run = new FutureTask<>(() -> restore.run(1));
            Thread thread = Thread.ofPlatform().start(run);
            while (!run.isDone() && to.get(LEDGER, "progress").isEmpty()) {
                Thread.onSpinWait();
            }
            LockSupport.parkNanos(round * 100_000L);
            Outcome put = to.batch(anywhere("mine", 1, new Random(round))).getFirst();
            Uninterruptibles.joinUninterruptibly(thread);

            assertThat(run.state()).isEqualTo(put.saved() ? Future.State.FAILED : Future.State.SUCCESS);
            if (put.saved()) {
                assertThat(to.layers()).isEqualTo(Map.of("mine", 1L));
            }
            emptyTheTarget();
        }
    }

    @Test
    void aRestoreThatTheLastReleaseBeganIsResumedAndSparesWhatWasPutMeanwhile() {
        on(target.dir(), "restore", good, "--share=1/2").ok();
        Item ledger = to.get(LEDGER, "progress").orElseThrow();
        to.dropLayer(LEDGER);
        to.write(Write.put(LEDGER, "progress", -90, 0, ledger.value())
                .fields(Map.of("backup", ledger.fields().get("backup"))));
        IntStream.range(0, 20).forEach(id -> to.put("still", "id" + id, 1, 2, "new".getBytes(UTF_8)));

        on(target.dir(), "restore", good).exits(Exit.OK, "Resuming");

        assertThat(to.layers()).isEqualTo(from.layers());
        assertThat(IntStream.range(0, 20))
                .allMatch(id -> to.get("still", "id" + id).orElseThrow().text().equals("new"));
    }

    @Test
    void withMoreSharesThanPartsTheLastCompletesTheRestore() {
        on(target.dir(), "backup", dir).ok();
        for (int share = 1; share <= 17; share++) {
            JsonNode result = on(target.dir(), "restore", dir, "--json", "--share=" + share + "/17")
                    .ok()
                    .json();
            assertThat(result.get("complete").asBoolean()).isEqualTo(share == 17);
        }
        assertThat(to.layers()).isEmpty();
    }

    /** The ledger is made older than the cluster's ranges, as a recovery leaves it. */
    @Test
    void partsThatWereDoneBeforeARecoveryAreLoadedAgain() {
        on(target.dir(), "restore", good, "--share=1/2").ok();
        loseDuringTheRestore("movers");
        Item ledger = to.get(LEDGER, "progress").orElseThrow();
        Map<String, Object> fields = new HashMap<>(ledger.fields());
        fields.put("epoch", -1);
        to.write(Write.put(LEDGER, "progress", -90, 0, ledger.value()).fields(fields));

        on(target.dir(), "restore", good).ok();

        assertThat(to.layers()).isEqualTo(from.layers());
    }

    @Test
    void sharesOfTwoBackupsAreRefusedUnlessTheyAreWanted(@TempDir Path monday, @TempDir Path tuesday)
            throws IOException {
        for (Path day : List.of(monday, tuesday)) {
            on(target.dir(), "backup", day, "--share=1/2").ok();
            on(target.dir(), "backup", day, "--share=2/2").ok();
        }
        PathUtils.copyDirectory(tuesday, dir);
        meander("restore", dir, "--dry-run").ok();
        for (Path file : files(monday)) {
            if (file.getFileName().toString().startsWith("1-of-2.")) {
                Files.copy(file, dir.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }

        assertRefused("different backups");
        meander("restore", dir, "--dry-run", "--mixed-shares").ok();
    }

    @Test
    void sharesFromSeparateFoldersNeedAName(@TempDir Path other) throws IOException {
        on(target.dir(), "backup", dir, "--share=1/2").ok();
        String said = on(target.dir(), "backup", other, "--share=2/2").ok().err();
        PathUtils.copyDirectory(other, dir);

        assertRefused("separate folders");
        meander("restore", dir, "--dry-run", "--mixed-shares").ok();
        assertThat(said).contains("--name");
    }

    @Test
    void aBackupWaitsOutAnOutageThatIsUnderWayWhenItStarts() throws IOException {
        AtomicInteger connections = new AtomicInteger();
        List<CompletableFuture<Void>> restart = new ArrayList<>();
        Supplier<MeanderClient> inOutage = () -> {
            if (connections.incrementAndGet() > 1) {
                return target.connect();
            }
            MeanderClient client =
                    MeanderClient.connect(ClientOptions.of(target.addresses()).withTimeout(Duration.ofSeconds(1)));
            client.async().ready().join();
            target.killNode("n1");
            restart.add(CompletableFuture.runAsync(target::start, CompletableFuture.delayedExecutor(2, SECONDS)));
            return client;
        };
        try {
            assertThat(new Backup(dir, Share.WHOLE, null, inOutage, new Tally(), _ -> {})
                            .run(1)
                            .parts())
                    .isEqualTo(16);
        } finally {
            restart.forEach(CompletableFuture::join);
        }
    }

    @Test
    void aShareJoinsOnlyThoseOfItsOwnName() {
        on(target.dir(), "backup", dir, "--share=1/2", "--name=monday").ok();
        on(target.dir(), "backup", dir, "--share=2/2", "--name=tuesday").exits(Exit.INVALID, "named monday");
        on(target.dir(), "backup", dir, "--share=2/2", "--name=monday").ok();
        meander("restore", dir, "--dry-run").ok();
    }

    @Test
    void aDamagedBackupIsRefusedBeforeAnythingIsWritten() throws IOException {
        PathUtils.copyDirectory(good, dir);
        meander("restore", dir, "--dry-run").ok();
        for (Path file : List.of(dir.resolve("part-00015"), dir.resolve("manifest.json"))) {
            String name = file.getFileName().toString();
            byte[] whole = Files.readAllBytes(file);
            for (int at : new int[] {0, whole.length / 2, whole.length - 41, whole.length - 1}) {
                flipBit(file, at);
                assertRefused(name + " is damaged");
                Files.write(file, Arrays.copyOf(whole, at));
                assertRefused(name + " is damaged");
                Files.write(file, whole);
            }
            Files.write(file, Arrays.copyOf(whole, whole.length + 1));
            assertRefused(name + " is damaged");
            Files.write(file, Files.readAllBytes(dir.resolve("part-00003")));
            assertRefused(name + " is damaged");
            Files.delete(file);
            assertRefused(name);
            Files.write(file, whole);
        }
    }

    @Test
    void aShareThatIsMissingOrOfAnotherClusterIsRefused(@TempDir Path other) throws IOException {
        on(source.dir(), "backup", dir, "--share=1/2").ok();
        assertRefused("lacks share 2/2");
        on(source.dir(), "backup", dir, "--share=2/3").exits(Exit.INVALID, "shares are of 2");
        on(target.dir(), "backup", other, "--share=2/2").ok();
        PathUtils.copyDirectory(other, dir);
        assertRefused("different backups");
    }

    @Test
    void aClusterWithOneItemIsRefused() {
        to.put("mine", "one", 1, 2, new byte[0]);
        on(target.dir(), "restore", good).exits(Exit.CONFLICT, "has 1 item,");
        assertThat(to.layers()).isEqualTo(Map.of("mine", 1L));
    }

    @Test
    void anEmptyClusterHasABackupToo() {
        on(target.dir(), "backup", dir.resolve("new/folder")).ok();
        assertThat(on(target.dir(), "restore", dir.resolve("new/folder")).ok().out())
                .contains("Restored 0 items", "complete");
        assertThat(to.layers()).isEmpty();
    }

    @Test
    void aFolderThatHoldsSomethingElseIsLeftAlone() throws IOException {
        Path notes = Files.writeString(dir.resolve("notes.txt"), "mine");
        on(source.dir(), "backup", dir).exits(Exit.INVALID, "notes.txt");
        on(source.dir(), "backup", notes).exits(Exit.INVALID, "not a folder");
        assertRefused("holds no backup");
        Path manifest = Files.move(notes, dir.resolve("manifest.json"));
        on(source.dir(), "backup", dir).exits(Exit.INVALID, "not the manifest of a backup");
        Path part = Files.move(manifest, dir.resolve("part-00000"));
        on(source.dir(), "backup", dir).exits(Exit.INVALID, "without their manifest.json");
        assertThat(files(dir)).containsExactly(part);
        assertThat(part).hasContent("mine");
        on(source.dir(), "backup", good).exits(Exit.INVALID, "already holds a backup");
        on(source.dir(), "backup", dir, "--share=3/2").exits(Exit.INVALID, "K/N");
        on(source.dir(), "backup", dir, "--threads=0").exits(Exit.INVALID, "--threads");
    }

    /** As a recovery may. No drop is taken during a restore, so the restore is ended, and begun again with its progress. */
    private static void loseDuringTheRestore(String layer) {
        Item ledger = to.get(LEDGER, "progress").orElseThrow();
        to.dropLayer(LEDGER);
        to.dropLayer(layer);
        long number = putLedger(Map.of("claim", true));
        to.beginRestore(number);
        to.write(Write.put(LEDGER, "progress", -90, 0, ledger.value())
                .fields(Map.of("backup", ledger.fields().get("backup"), "restore", "" + number)));
    }

    @CanIgnoreReturnValue
    private static long putLedger(Map<String, Object> fields) {
        return to.write(Write.put(LEDGER, "progress", -90, 0, new byte[0]).fields(fields))
                .version();
    }

    private void assertRefused(String saying) {
        on(target.dir(), "restore", dir).exits(Exit.INVALID, saying);
        assertThat(to.layers()).isEmpty();
    }

    private List<JsonNode> inShares(int shares, LocalCluster cluster, String command) {
        List<CompletableFuture<Run>> runs = IntStream.rangeClosed(1, shares)
                .mapToObj(share -> CompletableFuture.supplyAsync(
                        () -> on(
                                cluster.dir(),
                                command,
                                dir,
                                "--json",
                                "--threads=2",
                                "--share=" + share + "/" + shares),
                        Thread.ofPlatform()::start))
                .toList();
        return runs.stream().map(run -> run.join().ok().json()).toList();
    }

    /** Interpreted, so that it is far from its end when it is killed. */
    private Process spawn(LocalCluster cluster, String command, Path folder) throws IOException {
        started.add(new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-Xint",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        command,
                        folder.toString(),
                        "--threads=1",
                        "--cluster=" + cluster.dir())
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start());
        return started.getLast();
    }

    private static void await(Process process, Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            assertThat(process.isAlive()).isTrue();
            Thread.sleep(5);
        }
    }

    private List<Path> parts() throws IOException {
        return files(dir).stream()
                .filter(file -> file.getFileName().toString().matches("part-[0-9]+"))
                .toList();
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    private static void flipBit(Path file, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] = (byte) (bytes[at] ^ 1);
        Files.write(file, bytes);
    }

    /** Each value names its item's position. */
    private static List<Write> anywhere(String layer, int count, Random random) {
        return IntStream.range(0, count)
                .mapToObj(id -> {
                    double lat = random.nextDouble(-90, 90);
                    double lon = random.nextDouble(-180, 180);
                    return Write.put(layer, "id" + id, lat, lon, (lat + "," + lon).getBytes(UTF_8));
                })
                .toList();
    }

    /** By name, without their versions. */
    static Map<String, Item> items(MeanderClient client) {
        Map<String, Item> items = new HashMap<>();
        client.export(
                List.of(),
                page -> page.forEach(item -> items.put(
                        item.layer() + "/" + item.id(),
                        new Item(
                                item.layer(),
                                item.id(),
                                item.lat(),
                                item.lon(),
                                item.value(),
                                0,
                                item.fields(),
                                null,
                                item.geometry()))));
        return items;
    }
}
