package dev.meander.storage;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the real storage code on a {@link VolatileVolume}, and stops it at any step by a kill, a failed sync or a loss
 * of power. Recovery itself is stopped too. {@code storage/mutate-syncs} shows that each sync is needed to pass.
 */
class PowerLossTest {
    private static final int FOLDERS = Integer.getInteger("power.folders", 40);
    private static final int LIVES = 25;
    private static final int KEYS = 40;
    private static final byte[] NAME = {};
    private static final Segments.Medium SHORT = new Segments.Medium(1024, 1 << 20, Sync.DATA);

    @TempDir
    Path temp;

    private final Random random = new Random(1);

    /** Batch n changes the row at key n modulo {@link #KEYS} to n, once a checkpoint has retired it. */
    private long acknowledged;

    private long checkpointed;
    private int doubtfulTails;

    @Test
    void nothingThatWasReportedAsSafeIsLost() throws IOException {
        for (int folder = 0; folder < FOLDERS; folder++) {
            Path root = Files.createDirectory(temp.toRealPath().resolve("volume-" + folder));
            VolatileVolume volume = new VolatileVolume(root, random);
            Path dir = new WatchedFileSystem(volume).watch(root.resolve("server"));
            acknowledged = 0;
            checkpointed = 0;
            for (int life = 0; life < LIVES; life++) {
                // Most lives end early, in or soon after recovery.
                int steps = random.nextInt(random.nextInt(4) == 0 ? 1000 : life == 0 ? 80 : 40);
                if (random.nextInt(4) == 0) {
                    volume.failSyncAfter(steps / 2);
                } else {
                    volume.stopAfter(steps);
                }
                live(dir, volume, 0.25);
                if (random.nextBoolean()) {
                    volume.losePower();
                }
            }
        }
        assertThat(doubtfulTails).isPositive();
    }

    /** A killed process leaves changes in the page cache, which the next one sees and must not take for safe. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void whatRecoveryFindsInThePageCacheIsMadeDurable(int appendsAfterRecovery) throws IOException {
        for (int steps = 0; steps < 60; steps++) {
            Path root = Files.createDirectory(temp.toRealPath().resolve("volume-" + steps));
            VolatileVolume volume = new VolatileVolume(root, random);
            Path dir = new WatchedFileSystem(volume).watch(root.resolve("server"));
            acknowledged = 0;
            checkpointed = 0;
            volume.stopAfter(steps);
            live(dir, volume, 0);
            volume.stopAfter(Long.MAX_VALUE);
            try (Driver driver = new Driver(dir, Driver.SMALL)) {
                check(driver);
                for (int i = 0; i < appendsAfterRecovery; i++) {
                    driver.append(value(++acknowledged));
                }
            }
            volume.losePower(0, 0);
            try (Driver driver = new Driver(dir, Driver.SMALL)) {
                check(driver);
            }
        }
    }

    /** The first loss of power tears a group, and the second spoils every page that the next start is writing. */
    @Test
    void aStartPutsNoSyncedGroupAtRisk() throws IOException {
        boolean finished = false;
        for (int steps = 0; !finished; steps++) {
            Path root = Files.createDirectory(temp.toRealPath().resolve("volume-" + steps));
            VolatileVolume volume = new VolatileVolume(root, random);
            Path dir = new WatchedFileSystem(volume).watch(root.resolve("server"));
            try (Driver driver = new Driver(dir, SHORT)) {
                driver.append(value(1));
                acknowledged = 1;
                volume.stopAfter(1);
                assertThatThrownBy(() -> driver.append(value(2))).isInstanceOf(IllegalStateException.class);
            }
            volume.losePower(0.5, 0);
            volume.stopAfter(steps);
            finished = open(dir, volume);
            volume.losePower(0.5, 1);
            volume.stopAfter(Long.MAX_VALUE);
            try (Driver driver = new Driver(dir, SHORT)) {
                check(driver);
            }
        }
    }

    @Test
    void aTornAppendSpoilsNoEarlierHistory() throws IOException {
        for (int attempt = 0; attempt < 100; attempt++) {
            Path root = Files.createDirectory(temp.toRealPath().resolve("volume-" + attempt));
            VolatileVolume volume = new VolatileVolume(root, random);
            Path dir = new WatchedFileSystem(volume).watch(root.resolve("server"));
            try (Driver driver = new Driver(dir, SHORT)) {
                HistoryFileTest.edit(driver, new HistoryEdit.Append(0, ByteBuffer.wrap(history(1))));
                volume.stopAfter(attempt % 10);
                HistoryFileTest.edit(driver, new HistoryEdit.Append(history(1).length, ByteBuffer.wrap(history(1))));
            } catch (IOException | IllegalStateException e) {
                assertThat(volume.hasStopped()).isTrue();
            }
            volume.losePower(0.5, 1);
            volume.stopAfter(Long.MAX_VALUE);
            try (Driver driver = new Driver(dir, SHORT)) {
                assertThat(HistoryFileTest.read(driver, 0, history(1).length)).isEqualTo(history(1));
            }
        }
    }

    /** Format 1 ends its groups anywhere in a page. */
    @Test
    void neitherAMigrationNorTheFirstNewGroupPutsAnOldOneAtRisk() throws IOException {
        List<String> before = describe(unpackFormatOne(temp.resolve("reference")));
        boolean finished = false;
        for (int steps = 0; !finished; steps++) {
            Path root = temp.toRealPath().resolve("volume");
            Path server = unpackFormatOne(root);
            VolatileVolume volume = new VolatileVolume(root, random);
            volume.stopAfter(steps);
            try (Driver driver = new Driver(new WatchedFileSystem(volume).watch(server), SHORT)) {
                driver.append(value(1));
                finished = true;
            } catch (IOException | IllegalStateException e) {
                assertThat(volume.hasStopped()).isTrue();
            }
            volume.losePower(1, 1);
            new Driver(server, SHORT).close();
            assertThat(describe(server)).as("stopped after %d steps", steps).startsWith(before.toArray(String[]::new));
            Folders.delete(root);
        }
    }

    @Test
    void foldersThatWereMadeAboveTheDataAreDurable() throws IOException {
        for (int steps = 0; steps < 8; steps++) {
            Path root = Files.createDirectory(temp.toRealPath().resolve("volume-" + steps));
            VolatileVolume volume = new VolatileVolume(root, random);
            Path dir = new WatchedFileSystem(volume).watch(root.resolve("a/b/server"));
            volume.stopAfter(steps);
            open(dir, volume);
            volume.stopAfter(Long.MAX_VALUE);
            try (Driver driver = new Driver(dir, SHORT)) {
                driver.append(value(1));
                acknowledged = 1;
            }
            volume.losePower(0, 0);
            try (Driver driver = new Driver(dir, SHORT)) {
                check(driver);
            }
        }
    }

    @Test
    void aFolderThatHasBeenSetAsideStaysSo() throws IOException {
        new Driver(temp, Driver.SMALL).close();
        for (int i = 1; i <= 10; i++) {
            VolatileVolume volume = new VolatileVolume(temp.toRealPath(), random);
            FileDisk.setAside(new WatchedFileSystem(volume).watch(temp));
            volume.losePower();
            assertThat(StoredData.setAsideIn(temp)).hasSize(i);
            new Driver(temp, Driver.SMALL).close();
        }
    }

    @Test
    void aFolderOfFormatOneMigratesWhereverItIsStopped() throws IOException {
        List<String> before = describe(unpackFormatOne(temp.resolve("reference")));
        assertThat(before).hasSizeGreaterThan(400);
        boolean finished = false;
        for (int steps = 0; !finished; steps++) {
            for (int attempt = 0; attempt < 4; attempt++) {
                Path root = temp.toRealPath().resolve("volume");
                Path server = unpackFormatOne(root);
                VolatileVolume volume = new VolatileVolume(root, random);
                Path dir = new WatchedFileSystem(volume).watch(server);
                volume.stopAfter(steps);
                finished = open(dir, volume);
                if (attempt % 2 == 1) {
                    volume.stopAfter(random.nextInt(20));
                    open(dir, volume);
                }
                volume.losePower();
                assertThat(describe(server)).as("stopped after %d steps", steps).isEqualTo(before);
                volume.stopAfter(Long.MAX_VALUE);
                open(dir, volume);
                assertThat(server.resolve("data/format")).hasContent(DataFolder.formatLine(2));
                assertThat(server.resolve("data/catalog")).doesNotExist();
                assertThat(describe(server)).isEqualTo(before);
                Folders.delete(root);
            }
        }
    }

    private void live(Path dir, VolatileVolume volume, double checkpointChance) throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            long retired = check(driver);
            for (long number = acknowledged + 1; ; number++) {
                driver.append(value(number));
                acknowledged = number;
                if (random.nextDouble() < checkpointChance) {
                    checkpoint(driver, retired, number);
                    retired = number;
                }
            }
        } catch (IOException | IllegalStateException e) {
            if (!volume.hasStopped()) {
                throw e;
            }
        }
    }

    private void checkpoint(Driver driver, long retired, long last) {
        Changes changes = new Changes();
        for (long number = retired + 1; number <= last; number++) {
            changes.putRow(new Key(number % KEYS, 0), NAME, value(number));
        }
        changes.putRecord(0, value(last));
        int saved = history(retired).length;
        changes.editHistory(
                new HistoryEdit.Append(saved, ByteBuffer.wrap(history(last)).position(saved)));
        driver.disk.checkpoint(changes, () -> checkpointed = last);
        if (random.nextBoolean()) {
            driver.await(done -> driver.disk.read(Span.CONTROL, (_, _, _) -> {}, _ -> done.run(), done));
        }
    }

    /** Returns the last batch that the checkpoint holds. What a recovery has shown counts as reported safe. */
    private long check(Driver driver) {
        long retired = number(driver.recovered.records().getOrDefault(0L, new byte[8]));
        long last = driver.disk.syncedBatches();
        assertThat(retired).isGreaterThanOrEqualTo(checkpointed);
        assertThat(last).isGreaterThanOrEqualTo(acknowledged);
        assertThat(driver.recovered.batches())
                .containsExactlyElementsOf(LongStream.rangeClosed(retired + 1, last)
                        .mapToObj(PowerLossTest::value)
                        .toList());
        checkpointed = retired;
        acknowledged = last;
        doubtfulTails += driver.recovered.doubtfulTail() ? 1 : 0;
        SortedMap<Key, String> rows = new TreeMap<>();
        for (long number = Math.max(1, retired - KEYS); number <= retired; number++) {
            Key key = new Key(number % KEYS, 0);
            rows.put(key, Model.describe(key, NAME, value(number)));
        }
        assertThat(driver.read(Span.ALL)).containsExactlyElementsOf(rows.values());
        byte[] history = history(retired);
        assertThat(Arrays.mismatch(HistoryFileTest.read(driver, 0, history.length), history))
                .isEqualTo(-1);
        return retired;
    }

    /** Whether it opened before the volume stopped. */
    private static boolean open(Path dir, VolatileVolume volume) throws IOException {
        try {
            new Driver(dir, SHORT).close();
            return true;
        } catch (IOException e) {
            if (!volume.hasStopped()) {
                throw e;
            }
            return false;
        }
    }

    private static Path unpackFormatOne(Path root) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("../launch/src/test/resources/format-1-0.2.0.zip"))) {
            Folders.mirror(zip.getPath("folder"), root.resolve("server"));
        }
        // Its log has one segment, of which the end is blank and would only make the test slow.
        try (FileChannel log = FileChannel.open(root.resolve("server/data/log/0000000000.log"), WRITE)) {
            log.truncate((long) SHORT.segmentSectors() * Sector.BYTES);
        }
        return root.resolve("server");
    }

    private static List<String> describe(Path server) throws IOException {
        List<String> all = new ArrayList<>();
        try (StoredData data = new StoredData(server.resolve("data"), SHORT, false)) {
            assertThat(data.read(Span.ALL, (key, name, value) -> all.add(Model.describe(key, name, value))))
                    .isEmpty();
            data.recovered().records().forEach((id, value) -> all.add(id + " " + Arrays.hashCode(value)));
            data.recovered().batches().forEach(batch -> all.add(Arrays.toString(batch)));
        }
        return all;
    }

    /** Of sizes that fill part of a sector, or several segments of the log. */
    private static byte[] value(long number) {
        byte[] value = new byte[8 + (int) (number * 7919 % (number % 3 == 0 ? 12_000 : 900))];
        Arrays.fill(value, (byte) number);
        return ByteBuffer.wrap(value).putLong(number).array();
    }

    /** What the batches up to that one have recorded. Every eighth ends a page. */
    private static byte[] history(long last) {
        byte[] bytes = new byte[(int) last * 512];
        new Random(1).nextBytes(bytes);
        return bytes;
    }

    private static long number(byte[] value) {
        return ByteBuffer.wrap(value).getLong();
    }
}
