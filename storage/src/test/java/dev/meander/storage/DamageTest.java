package dev.meander.storage;

import static dev.meander.storage.Folders.files;
import static dev.meander.storage.Folders.mirror;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to the files, a disk gives back all that was acknowledged or says that it is damaged. */
class DamageTest {
    /** -Ddamage.stride=1 tries every offset of every file, which takes minutes. */
    private static final int STRIDE = Integer.getInteger("damage.stride", 97);

    private static final String FIRST_SEGMENT = "data/log/0000000000.log";

    @TempDir
    Path dir;

    @TempDir
    Path copy;

    private final Model model = new Model(5);
    private int detected;
    private int harmless;

    @Test
    void noFlipCutOrLossOfAnyFileGoesUnnoticed() throws IOException {
        for (int life = 0; life < 3; life++) {
            try (Driver driver = new Driver(dir, Driver.SMALL)) {
                for (int i = 0; i < 2; i++) {
                    Changes changes = model.changes(3);
                    model.putRecord(changes, 100 + 2 * life + i);
                    driver.checkpoint(changes);
                    driver.append(model.batch(600));
                }
            }
        }
        for (Path file : files(dir.resolve("data"))) {
            byte[] bytes = Files.readAllBytes(file);
            Path name = dir.relativize(file);
            tryWith(name, null);
            for (int at = model.random.nextInt(Math.min(STRIDE, bytes.length + 1)); at < bytes.length; at += STRIDE) {
                byte[] flipped = bytes.clone();
                flipped[at] ^= (byte) (1 << model.random.nextInt(8));
                tryWith(name, flipped);
                tryWith(name, Arrays.copyOf(bytes, at));
            }
        }
        System.out.printf("%d kinds of damage detected, %d harmless%n", detected, harmless);
        assertThat(detected).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/format", FIRST_SEGMENT})
    void aDamagedFolderOpensForReadingAndStaysAsItIs(String damaged) throws IOException {
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            Changes changes = model.changes(10);
            model.putRecord(changes, 100);
            driver.checkpoint(changes);
        }
        Files.write(dir.resolve(damaged), new byte[10]);
        mirror(dir.resolve("data"), copy);
        assertThatThrownBy(() -> new Driver(dir, Segments.Medium.STANDARD)).isInstanceOf(DamagedDiskException.class);

        try (FileDisk disk = FileDisk.openDamaged(dir, Runnable::run, failure -> {})) {
            Disk.Recovered left = disk.recover();
            assertThat(left.lostWrites()).isTrue();
            assertThat(left.records()).containsKey(100L);
            disk.checkpoint(model.changes(10), () -> {});
        }
        assertThat(files(dir.resolve("data")))
                .hasSameSizeAs(files(copy))
                .allSatisfy(file -> assertThat(file)
                        .hasSameBinaryContentAs(copy.resolve(dir.resolve("data").relativize(file))));
    }

    @Test
    void eitherCopyOfTheManifestIsEnough() throws IOException {
        for (String name : List.of("a", "b", "a")) {
            try (Driver driver = new Driver(dir, Driver.SMALL)) {
                model.checkRecovery(driver);
                driver.checkpoint(model.changes(100));
            }
            Folders.flipBit(dir.resolve("data/manifest").resolve(name), 20);
        }
        Folders.flipBit(dir.resolve("data/manifest/b"), 20);
        assertThatThrownBy(() -> new Driver(dir, Driver.SMALL)).isInstanceOf(DamagedDiskException.class);
    }

    /** By that its peers tell a decayed end from a restored copy. */
    @Test
    void aLogThatLosesItsLastGroupIsOneShortOfWhatItHasReported() throws IOException {
        AtomicReference<Runnable> inSync = new AtomicReference<>(() -> {});
        Segments.Medium medium =
                new Segments.Medium(64, 1 << 20, _ -> inSync.get().run());
        long reported;
        try (Driver driver = new Driver(dir, medium)) {
            driver.append(new byte[10]);
            Phaser together = new Phaser(2);
            inSync.set(() -> {
                inSync.set(() -> {});
                together.arriveAndAwaitAdvance();
                together.arriveAndAwaitAdvance();
            });
            driver.disk.append(new byte[10], () -> {});
            together.arriveAndAwaitAdvance();
            driver.await(done -> {
                driver.disk.append(new byte[10], () -> {});
                driver.disk.append(new byte[10], () -> {});
                driver.disk.append(new byte[10], done);
                together.arrive();
            });
            reported = driver.disk.syncedBatches();
        }
        Folders.flipBit(dir.resolve(FIRST_SEGMENT), 2 * Sector.PAGE_BYTES + 30);
        try (Driver driver = new Driver(dir, medium)) {
            assertThat(driver.recovered.doubtfulTail()).isTrue();
            assertThat(driver.recovered.batches()).hasSize(2);
            assertThat(driver.disk.syncedBatches()).isEqualTo(reported - 1);
        }
    }

    @Test
    void aBadEndOfTheLogIsCutAndStaysInDoubtUntilACheckpoint() throws IOException {
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            driver.append(model.batch(10));
            driver.append(new byte[10]);
        }
        Folders.flipBit(dir.resolve(FIRST_SEGMENT), Sector.PAGE_BYTES + 30);
        for (int life = 0; life < 3; life++) {
            try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
                model.checkRecovery(driver);
                assertThat(driver.recovered.doubtfulTail()).isEqualTo(life < 2);
                if (life == 1) {
                    driver.checkpoint(model.changes(1));
                }
            }
        }
    }

    @Test
    void aManifestThatLostItsLatestCheckpointIsDamaged() throws IOException {
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            driver.checkpoint(model.changes(10));
        }
        mirror(dir.resolve("data/manifest"), copy);
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            driver.checkpoint(model.changes(10));
        }
        mirror(copy, dir.resolve("data/manifest"));
        assertThatThrownBy(() -> new Driver(dir, Segments.Medium.STANDARD))
                .isInstanceOf(DamagedDiskException.class)
                .hasMessageContaining("checkpoint 2 was durable");
        assertThat(dir.resolve("data/runs").toFile().list()).hasSize(2);
    }

    /** A link to itself fails as a file does that the user may not read, and does so for root too. */
    @ParameterizedTest
    @ValueSource(strings = {"", "format", "log", "log/0000000000.log", "runs", "runs/1.run", "manifest", "manifest/b"})
    void aFileThatIsMissingOrCannotBeReadIsNoDamage(String name) throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            driver.checkpoint(model.changes(100));
            driver.append(model.batch(10));
        }
        Path file = dir.resolve("data").resolve(name);
        Path away = Files.move(file, copy.resolve("away"));
        if (!name.isEmpty()) {
            assertThatThrownBy(() -> new Driver(dir, Driver.SMALL)).isInstanceOf(IOException.class);
        }
        Files.createSymbolicLink(file, file);
        assertThatThrownBy(() -> new Driver(dir, Driver.SMALL)).isInstanceOf(IOException.class);
        Files.delete(file);
        Files.move(away, file);
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            model.checkRecovery(driver);
        }
    }

    @Test
    void theRemainsOfATornGroupCannotCompleteALaterOne() throws IOException {
        new Driver(dir, Driver.SMALL).close();
        for (int lostSector : new int[] {0, 1}) {
            try (Driver driver = new Driver(dir, Driver.SMALL)) {
                assertThat(driver.recovered.batches()).isEmpty();
            }
            byte[] before = Files.readAllBytes(dir.resolve(FIRST_SEGMENT));
            try (Driver driver = new Driver(dir, Driver.SMALL)) {
                driver.append(model.bytes(900));
            }
            byte[] torn = Files.readAllBytes(dir.resolve(FIRST_SEGMENT));
            System.arraycopy(before, lostSector * Sector.BYTES, torn, lostSector * Sector.BYTES, Sector.BYTES);
            Files.write(dir.resolve(FIRST_SEGMENT), torn);
        }
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            model.checkRecovery(driver);
        }
    }

    @Test
    void aFailedSyncStopsTheDiskAndIsNoDamage() throws IOException {
        AtomicBoolean failOnce = new AtomicBoolean();
        AtomicInteger acknowledged = new AtomicInteger();
        Segments.Medium flaky = new Segments.Medium(16, 1 << 20, file -> {
            if (failOnce.getAndSet(false)) {
                throw new IOException("Input/output error");
            }
        });
        try (Driver driver = new Driver(dir, flaky)) {
            driver.append(model.batch(10));
            failOnce.set(true);
            driver.disk.append(new byte[1], acknowledged::incrementAndGet);
            assertThat(driver.runUntil(() -> !driver.failures.isEmpty(), Duration.ofSeconds(20)))
                    .isTrue();
            driver.disk.append(new byte[1], acknowledged::incrementAndGet);
            driver.disk.checkpoint(new Changes(), acknowledged::incrementAndGet);
            driver.runUntil(() -> acknowledged.get() > 0, Duration.ofMillis(300));
            assertThat(acknowledged).hasValue(0);
            assertThat(driver.disk.syncedBatches()).isEqualTo(1);
            assertThat(driver.failures).singleElement().isInstanceOf(IOException.class);
        }
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            assertThat(driver.recovered.batches()).startsWith(model.batches.getFirst());
        }
    }

    /** The process may die between a failed sync and recording it, leaving clean pages that the disk never got. */
    @Test
    void recoveryWritesTheLastGroupAgainBeforeTrustingIt() throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            driver.append(model.batch(10));
        }
        Path segment = dir.resolve(FIRST_SEGMENT);
        assertThat(segment.toFile().setLastModified(0)).isTrue();
        AtomicBoolean syncedAfterWrite = new AtomicBoolean();
        Sync watch = file -> syncedAfterWrite.set(segment.toFile().lastModified() > 0);
        try (Driver driver = new Driver(dir, new Segments.Medium(16, 1 << 20, watch))) {
            assertThat(syncedAfterWrite).isTrue();
            model.checkRecovery(driver);
        }
    }

    /** Null content deletes the file. */
    private void tryWith(Path name, byte[] content) throws IOException {
        mirror(dir.resolve("data"), copy.resolve("data"));
        Files.delete(copy.resolve(name));
        if (content != null) {
            Files.write(copy.resolve(name), content);
        }
        try (Driver driver = new Driver(copy, Driver.SMALL)) {
            if (driver.recovered.doubtfulTail()) {
                assertThat(name).hasParentRaw(Path.of("data/log"));
                model.checkRecoveryOfCutLog(driver);
                detected++;
                return;
            }
            model.checkRecovery(driver);
            harmless++;
        } catch (DamagedDiskException expected) {
            detected++;
        } catch (IOException refused) {
            // A file that is gone may be on a volume that is not mounted. One that is there but wrong is damaged.
            assertThat(content).as("%s: %s", name, refused).isNull();
            detected++;
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(name + " with " + (content == null ? "no" : content.length) + " bytes", e);
        }
    }
}
