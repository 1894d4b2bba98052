package dev.meander.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.testkit.FreshJvm;
import dev.meander.testkit.KnownIssue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a real file system of 64 MiB. Skipped where the user may not mount one. */
class FullDiskTest {
    @TempDir
    Path volume;

    private final Model model = new Model(1);
    private final AtomicInteger done = new AtomicInteger();
    private boolean mounted;

    @BeforeEach
    void mount() throws Exception {
        mounted = run("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", volume.toString());
        assumeTrue(mounted, "mounting a small tmpfs needs Linux and root");
    }

    @AfterEach
    void unmount() throws Exception {
        assertThat(!mounted || run("umount", "-l", volume.toString())).isTrue();
    }

    @Test
    void workWaitsAndResumesByItself() throws IOException {
        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            Path ballast = volume.resolve("node/ballast");
            await(driver, () -> ballast.toFile().length() >= 1 << 20);
            assertThat(driver.disk.hasRoom()).isTrue();
            fill();
            await(driver, () -> !driver.disk.hasRoom());
            driver.append(model.batch(100));
            driver.checkpoint(model.changes(10));

            // A run, the catalog and the log each meet the full disk in turn.
            fill();
            driver.disk.checkpoint(model.changes(20_000), done::incrementAndGet);
            waitsUntilThereIsRoom(driver);
            fill();
            Changes records = model.changes(0);
            for (int id = 0; id < 50_000; id++) {
                model.putRecord(records, id);
            }
            driver.disk.checkpoint(records, done::incrementAndGet);
            waitsUntilThereIsRoom(driver);
            fill();
            driver.disk.append(model.batch(9 << 20), done::incrementAndGet);
            waitsUntilThereIsRoom(driver);
        }
        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            model.checkRecovery(driver);
        }
    }

    @Test
    void aNodeClosesWhileWaitingAndStartsAgainOnItsBallast() throws IOException {
        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            driver.checkpoint(model.changes(100));
            await(driver, () -> volume.resolve("node/ballast").toFile().length() >= 1 << 20);
            fill();
            driver.disk.append(new byte[9 << 20], done::incrementAndGet);
            driver.disk.checkpoint(new Changes(), done::incrementAndGet);
            await(driver, () -> !driver.disk.hasRoom());
        }
        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            model.checkRecovery(driver);
            assertThat(driver.disk.hasRoom()).isFalse();
        }
    }

    @Test
    void aSweepThatWouldFillTheDiskIsNotBegun() throws IOException {
        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            for (int batch = 0; batch < 4; batch++) {
                Changes changes = new Changes();
                for (int row = 0; row < 1000; row++) {
                    changes.putRow(new Key(4L * row + batch % 3, 0), new byte[1], new byte[10_000]);
                }
                changes.estimateLive(3000, 29_000_000);
                driver.checkpoint(changes);
            }
            File runs = volume.resolve("node/data/runs").toFile();
            assertThat(driver.runUntil(() -> runs.list().length != 4, Duration.ofSeconds(2)))
                    .isFalse();
            assertThat(driver.disk.hasRoom()).isTrue();
        }
    }

    /** As when a burst of moves has left kept rows, which are deleted later. */
    @Test
    void aDiskThatDeadRowsHaveFilledGetsItsRoomBack() throws IOException {
        Changes rows = new Changes();
        Changes deletes = new Changes();
        for (int row = 0; row < 2000; row++) {
            rows.putRow(new Key(row, 0), new byte[1], new byte[10_000]);
            if (row >= 500) {
                deletes.deleteRow(new Key(row, 0), new byte[1]);
            }
        }
        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            driver.checkpoint(rows);
        }
        leaveFree(6 << 20);

        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            await(driver, () -> !driver.disk.hasRoom());
            deletes.estimateLive(500, 5_000_000);
            driver.checkpoint(deletes);

            boolean room = driver.runUntil(driver.disk::hasRoom, Duration.ofSeconds(5));
            assertThat(room).as("room").isTrue();
        }
    }

    /** The rows are live in all that it has saved, and the deletes wait behind work that does not fit. */
    @Test
    void aDiskWithNoSpaceAtAllGetsItsRoomBack() throws IOException {
        Changes rows = new Changes();
        Changes deletes = new Changes();
        for (int row = 0; row < 2000; row++) {
            rows.putRow(new Key(row, 0), new byte[1], new byte[10_000]);
            deletes.deleteRow(new Key(row, 0), new byte[1]);
        }
        rows.estimateLive(2000, 20_000_000);
        Changes more = new Changes();
        more.putRow(new Key(2000, 0), new byte[1], new byte[4 << 20]);
        try (Driver driver = new Driver(volume.resolve("node"), Driver.SMALL)) {
            driver.checkpoint(rows);
            await(driver, () -> volume.resolve("node/ballast").toFile().length() >= 1 << 20);
            fill();
            driver.disk.checkpoint(more, done::incrementAndGet);
            driver.disk.checkpoint(deletes, done::incrementAndGet);

            boolean room = driver.runUntil(() -> done.get() == 2, Duration.ofSeconds(3));
            KnownIssue.shows("room", () -> assertThat(room).as("room").isTrue());
        }
    }

    /** No checkpoint can delete the rows. The one that waits is held up by its run, its records or the log before it. */
    @ParameterizedTest
    @ValueSource(strings = {"run", "records", "log"})
    void rowsThatAreGivenUpMakeRoomForWorkThatWaits(String waiting) throws IOException {
        byte[] kept = {0};
        byte[] item = {1};
        Changes rows = new Changes();
        for (int row = 0; row < 2000; row++) {
            rows.putRow(new Key(row, 0), row % 100 == 0 ? item : kept, new byte[10_000]);
        }
        rows.estimateLive(2000, 20_000_000);
        Changes more = new Changes();
        more.putRow(new Key(2000, 0), kept, new byte[waiting.equals("run") ? 4 << 20 : 1]);
        more.putRecord(1, new byte[waiting.equals("records") ? 4 << 20 : 1]);
        more.estimateLive(2001, 24_000_000);
        Path node = volume.resolve("node");
        List<String> left;
        try (Driver driver = new Driver(node, Segments.Medium.STANDARD)) {
            driver.checkpoint(rows);
            await(driver, () -> node.resolve("ballast").toFile().length() >= 1 << 20);
            Disk.View view = driver.disk.view(Span.ALL);
            fill();
            if (waiting.equals("log")) {
                driver.disk.append(new byte[9 << 20], () -> {});
            }
            driver.disk.checkpoint(more, done::incrementAndGet);
            view.close();

            driver.disk.giveUp((_, name) -> name[0] == 0, TimeUnit.MINUTES.toNanos(1));
            assertThat(driver.runUntil(() -> done.get() > 0, Duration.ofSeconds(2)))
                    .as("the rows are too young")
                    .isFalse();
            driver.disk.giveUp((_, name) -> name[0] == 0, 0);
            await(driver, () -> done.get() == 1);
            left = driver.read(Span.ALL);
            assertThat(left).hasSize(20 + 1);
        }
        try (Driver driver = new Driver(node, Segments.Medium.STANDARD)) {
            assertThat(driver.read(Span.ALL)).isEqualTo(left);
        }
    }

    /** Only in a new process are the runs opened before the store's classes are loaded. */
    @Test
    void rowsThatAreGivenUpAfterARestartMakeRoom() throws Exception {
        Changes rows = new Changes();
        for (int row = 0; row < 2000; row++) {
            rows.putRow(new Key(row, 0), new byte[1], new byte[10_000]);
        }
        rows.estimateLive(2000, 20_000_000);
        Path node = volume.resolve("node");
        try (Driver driver = new Driver(node, Driver.SMALL)) {
            driver.checkpoint(rows);
        }
        leaveFree(3 << 20);

        Process restarted = FreshJvm.start(List.of("-Xmx256m"), Restarted.class, node.toString());

        assertThat(restarted.waitFor()).as("exit code").isZero();
    }

    static final class Restarted {
        private Restarted() {}

        public static void main(String[] args) throws IOException {
            try (Driver driver = new Driver(Path.of(args[0]), Driver.SMALL)) {
                await(driver, () -> !driver.disk.hasRoom());
                assertThat(driver.runUntil(driver.disk::hasRoom, Duration.ofSeconds(3)))
                        .as("the first census finds no dead row")
                        .isFalse();
                driver.disk.giveUp((_, _) -> true, 0);
                await(driver, driver.disk::hasRoom);
            }
        }
    }

    /** A server that catches up logs entries before it applies them, so the checkpoint that retires them holds them too. */
    @Test
    void theLogLeavesRoomForTheCheckpointThatRetiresIt() throws IOException {
        Changes rows = new Changes();
        for (int row = 0; row < 2000; row++) {
            rows.putRow(new Key(row, 0), new byte[1], new byte[10_000]);
        }
        rows.estimateLive(2000, 20_000_000);
        try (Driver driver = new Driver(volume.resolve("node"), Driver.SMALL)) {
            driver.checkpoint(rows);
            await(driver, () -> volume.resolve("node/ballast").toFile().length() >= 1 << 20);
            leaveFree(3 << 20);
            driver.disk.giveUp((_, _) -> true, 0);
            await(driver, () -> volume.toFile().getUsableSpace() > 20 << 20);
            Changes unapplied = new Changes();
            await(driver, () -> driver.disk.freeBytes() > 20 << 20);
            long fitting = (driver.disk.freeBytes() / Disk.WRITES_PER_ENTRY) >> 20;
            for (int entry = 1; entry <= fitting; entry++) {
                driver.append(new byte[1 << 20]);
                unapplied.putRecord(entry, new byte[1 << 20]);
            }
            driver.disk.checkpoint(unapplied, done::incrementAndGet);

            boolean room = driver.runUntil(() -> done.get() == 1, Duration.ofSeconds(3));
            assertThat(driver.failures).isEmpty();
            assertThat(room).as("room").isTrue();
        }
    }

    @Test
    void aRetiredLogGivesItsRoomBackAtOnce() throws IOException {
        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            driver.append(new byte[40 << 20]);
            leaveFree(3 << 20);
            driver.checkpoint(new Changes());

            await(driver, () -> driver.disk.freeBytes() > 30 << 20);
        }
    }

    /** There is no room for a third copy of the manifest, and either of the two may have a bad last commit. */
    @ParameterizedTest
    @ValueSource(strings = {"", "a", "b"})
    void aStartFitsInTheRoomThatItsManifestHas(String bad) throws IOException {
        Changes rows = new Changes();
        for (int row = 0; row < 2000; row++) {
            rows.putRow(new Key(row, 0), new byte[1], new byte[10_000]);
        }
        rows.putRecord(1, new byte[4 << 20]);
        rows.estimateLive(2000, 20_000_000);
        Path node = volume.resolve("node");
        try (Driver driver = new Driver(node, Segments.Medium.STANDARD)) {
            driver.checkpoint(rows);
        }
        if (!bad.isEmpty()) {
            Path copy = node.resolve("data/manifest").resolve(bad);
            byte[] bytes = Files.readAllBytes(copy);
            bytes[bytes.length / 2]++;
            Files.write(copy, bytes);
        }
        Files.deleteIfExists(node.resolve("ballast"));
        leaveFree(2 << 20);
        try (Driver driver = new Driver(node, Segments.Medium.STANDARD)) {
            assertThat(driver.disk.awaitsRoom()).isFalse();
            driver.disk.giveUp((_, _) -> true, 0);
            await(driver, driver.disk::hasRoom);
        }
        try (Driver driver = new Driver(node, Segments.Medium.STANDARD)) {
            assertThat(driver.recovered.records().get(1L)).hasSize(4 << 20);
        }
    }

    /** Overwrites, deletions, erased spans and culls all override rows here, also those of slices. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void thinningChangesNoRow(long seed) throws IOException {
        Model rows = new Model(seed);
        Path node = volume.resolve("node");
        try (Driver driver = new Driver(node, Driver.SMALL)) {
            Changes swept = rows.changes(20_000);
            swept.estimateLive(0, 0);
            driver.checkpoint(swept);
            await(driver, () -> node.resolve("data/runs").toFile().list().length > 2);
            leaveFree(3 << 20);
            await(driver, () -> !driver.disk.hasRoom());
            for (int round = 0; round < 3; round++) {
                for (int run = 0; run < 3; run++) {
                    driver.checkpoint(rows.changes(rows.random.nextInt(500, 5000)));
                }
                assertThat(driver.runUntil(() -> !driver.failures.isEmpty(), Duration.ofMillis(1500)))
                        .isFalse();
                assertThat(driver.read(Span.ALL)).isEqualTo(rows.rows(Span.ALL));
            }
        }
        try (Driver driver = new Driver(node, Driver.SMALL)) {
            rows.checkRecovery(driver);
        }
    }

    /** The live rows would not fit a second time, but those of each run do. */
    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void deadRowsGoThoughNoSweepFits(int freeMib) throws IOException {
        try (Driver driver = new Driver(volume.resolve("node"), Driver.SMALL)) {
            await(driver, () -> volume.resolve("node/ballast").toFile().length() >= 1 << 20);
            Changes deletes = new Changes();
            for (int run = 0; run < 8; run++) {
                Changes rows = new Changes();
                for (int row = 0; row < 500; row++) {
                    Key key = new Key(8L * row + run, 0);
                    rows.putRow(key, new byte[1], new byte[10_000]);
                    if (row % 4 != 0) {
                        deletes.deleteRow(key, new byte[1]);
                    }
                }
                rows.estimateLive(4000, 40_000_000);
                driver.checkpoint(rows);
            }
            List<String> before = driver.read(Span.ALL);
            leaveFree(freeMib << 20);
            deletes.estimateLive(1000, 10_000_000);
            driver.checkpoint(deletes);

            await(driver, () -> volume.toFile().getUsableSpace() > 30 << 20 && driver.disk.hasRoom());
            assertThat(driver.read(Span.ALL)).hasSize(1000).isSubsetOf(before);
        }
    }

    @Test
    void smallRunsAreMergedFarBelowTheReserve() throws IOException {
        try (Driver driver = new Driver(volume.resolve("node"), Segments.Medium.STANDARD)) {
            await(driver, () -> volume.resolve("node/ballast").toFile().length() >= 1 << 20);
            leaveFree(3 << 20);
            for (int run = 0; run < 3 * Merge.WIDTH; run++) {
                Changes changes = new Changes();
                changes.putRow(new Key(run, 0), new byte[1], new byte[10]);
                driver.checkpoint(changes);
            }
            File runs = volume.resolve("node/data/runs").toFile();
            await(driver, () -> runs.list().length < 2 * Merge.WIDTH);
        }
    }

    /** Until it is open its server does not listen, so peers that have restarted too wait for its word on their disks. */
    @Test
    void aFolderOpensOnAFullDiskThatHasTakenItsBallast() throws Exception {
        Path node = volume.resolve("node");
        // A start copies the log's last group, and a small one would fit in what its manifest gives back.
        byte[] logged = model.batch(1 << 20);
        try (Driver driver = new Driver(node, Segments.Medium.STANDARD)) {
            driver.checkpoint(model.changes(100));
            driver.append(logged);
        }
        Files.deleteIfExists(node.resolve("ballast"));
        fill();
        Driver opened;
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<Driver> opening = thread.submit(() -> {
                new Driver(node, Segments.Medium.STANDARD).close();
                return new Driver(node, Segments.Medium.STANDARD);
            });
            try {
                opened = opening.get(20, TimeUnit.SECONDS);
            } catch (TimeoutException e) {
                Files.delete(volume.resolve("filler"));
                throw e;
            }
        }
        byte[] next = model.batch(10);
        try (Driver driver = opened) {
            assertThat(driver.recovered.batches()).containsExactly(logged);
            assertThat(driver.disk.awaitsRoom()).isTrue();
            driver.disk.append(next, done::incrementAndGet);
            waitsUntilThereIsRoom(driver);
            assertThat(driver.disk.awaitsRoom()).isFalse();
        }
        try (Driver driver = new Driver(node, Segments.Medium.STANDARD)) {
            assertThat(driver.recovered.batches()).containsExactly(logged, next);
        }
    }

    private void waitsUntilThereIsRoom(Driver driver) throws IOException {
        assertThat(driver.runUntil(() -> done.get() > 0, Duration.ofSeconds(1))).isFalse();
        assertThat(driver.disk.hasRoom()).isFalse();
        Files.delete(volume.resolve("filler"));
        await(driver, () -> done.get() == 1 && driver.disk.hasRoom());
        done.set(0);
    }

    @Test
    void aFailingDeviceDoesNotPassForAFullOne() throws IOException {
        Space space = new Space(volume.resolve("ballast"), new Reporter(Runnable::run, _ -> {}));
        leaveFree(0);
        assertThatThrownBy(() -> space.unlessFull(() -> {
                    throw new IOException("Input/output error");
                }))
                .isInstanceOf(IOException.class);
    }

    /** The reserve is 8 MiB. */
    private void leaveFree(int bytes) throws IOException {
        Files.write(volume.resolve("filler"), new byte[(int) volume.toFile().getUsableSpace() - bytes]);
    }

    private void fill() {
        assertThatThrownBy(() -> Files.write(volume.resolve("filler"), new byte[64 << 20], CREATE, APPEND))
                .isInstanceOf(IOException.class);
    }

    private static void await(Driver driver, BooleanSupplier condition) {
        boolean met = driver.runUntil(condition, Duration.ofSeconds(20));
        assertThat(driver.failures).isEmpty();
        assertThat(met).isTrue();
    }

    private static boolean run(String... command) throws Exception {
        return new ProcessBuilder(command).start().waitFor() == 0;
    }
}
