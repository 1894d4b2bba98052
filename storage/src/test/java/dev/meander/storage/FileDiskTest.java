package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @TempDir
    Path dir;

    @Test
    void holdsWhatAModelHoldsAcrossRestarts() throws IOException {
        Model model = new Model(1);
        for (int life = 0; life < 12; life++) {
            try (Driver driver = new Driver(dir, Driver.SMALL)) {
                model.checkRecovery(driver);
                for (int step = 0; step < 60; step++) {
                    int kind = model.random.nextInt(4);
                    if (kind == 0) {
                        driver.checkpoint(model.changes(model.random.nextInt(3000)));
                    } else if (kind == 1) {
                        Span span = model.span();
                        assertThat(driver.read(span)).isEqualTo(model.rows(span));
                    } else {
                        driver.append(model.batch(model.random.nextInt(kind == 2 ? 600 : 10_000)));
                    }
                }
            }
        }
    }

    @Test
    void callsTakeEffectInOrderWithoutWaitingForEachOther() throws IOException {
        Model model = new Model(2);
        List<Long> synced = new ArrayList<>();
        List<List<String>> expected = new ArrayList<>();
        Map<Integer, List<String>> read = new TreeMap<>();
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            for (int i = 1; i <= 205; i++) {
                long number = i;
                // A checkpoint ends a group.
                long firstOfTen = (number - 1) / 10 * 10 + 1;
                driver.disk.append(model.batch(i == 203 ? 9 << 20 : i), () -> {
                    assertThat(driver.disk.syncedBatches()).isBetween(firstOfTen, number);
                    synced.add(number);
                });
                if (i % 10 == 0) {
                    driver.disk.checkpoint(model.changes(500), () -> {});
                    expected.add(model.rows(Span.ALL));
                    List<String> rows = new ArrayList<>();
                    int turn = expected.size() - 1;
                    driver.disk.read(
                            Span.ALL,
                            (key, name, value) -> rows.add(Model.describe(key, name, value)),
                            reader -> read.put(turn, rows),
                            Driver::damaged);
                }
            }
            driver.runUntil(() -> synced.size() == 205 && read.size() == 20, Duration.ofSeconds(60));
        }
        assertThat(synced).isEqualTo(LongStream.rangeClosed(1, 205).boxed().toList());
        assertThat(read.values()).containsExactlyElementsOf(expected);
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            model.checkRecovery(driver);
        }
    }

    @Test
    void lentRowsTakeTheirPlaceAmongTheOtherChanges() throws IOException {
        Key key = new Key(5, 6);
        byte[] value = {7, 8, 9};
        Changes changes = new Changes();
        changes.deleteRow(key, new byte[] {2});
        changes.lendRow(key, new byte[] {2}, value, 2);
        changes.lendRow(key, new byte[] {3}, value, 3);
        changes.deleteRow(key, new byte[] {3});
        changes.putRow(key, new byte[] {1}, value);
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            driver.checkpoint(changes);
            assertThat(driver.read(Span.ALL))
                    .containsExactly(
                            Model.describe(key, new byte[] {1}, value),
                            Model.describe(key, new byte[] {2}, new byte[] {7, 8}));
        }
    }

    @Test
    void mergesKeepTheRowsAndFreeTheRest() throws IOException {
        Model model = new Model(4);
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            for (int i = 0; i < 600; i++) {
                driver.checkpoint(model.changes(i < 200 ? 3000 : 30));
                Span span = i % 20 == 0 ? Span.ALL : model.span();
                assertThat(driver.read(span)).isEqualTo(model.rows(span));
            }
            File runs = dir.resolve("data/runs").toFile();
            assertThat(driver.runUntil(() -> runs.list().length < 3 * Merge.WIDTH, Duration.ofSeconds(20)))
                    .isTrue();
            Changes erase = new Changes();
            for (int i = 0; i < 20; i++) {
                erase.putRow(model.key(), model.bytes(8), new byte[1 << 20]);
            }
            driver.checkpoint(erase);
            erase = new Changes();
            erase.deleteRows(Span.ALL);
            driver.checkpoint(erase);
            BooleanSupplier freed =
                    () -> Stream.of(runs.listFiles()).mapToLong(File::length).sum() < 1000;
            assertThat(driver.runUntil(freed, Duration.ofSeconds(20))).isTrue();
            assertThat(driver.read(Span.ALL)).isEmpty();
        }
    }

    @Test
    void aStoreThatOnlyGrowsIsNotRewrittenButDeadRowsGiveTheirSpaceBack() throws IOException {
        File runs = dir.resolve("data/runs").toFile();
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            for (int i = 0; i < 10; i++) {
                Changes changes = new Changes();
                for (int row = 0; row < 400; row++) {
                    changes.putRow(new Key(10L * row + i, 0), new byte[1], new byte[10_000]);
                }
                changes.estimateLive(400L * (i + 1), 4_000_000L * (i + 1));
                driver.checkpoint(changes);
            }
            assertThat(driver.runUntil(() -> runs.list().length != 10, Duration.ofSeconds(1)))
                    .isFalse();

            // Deletions are small beside the rows that they kill.
            Changes deletions = new Changes();
            LongStream.range(0, 4000)
                    .filter(cell -> cell % 3 != 0)
                    .forEach(cell -> deletions.deleteRow(new Key(cell, 0), new byte[1]));
            deletions.estimateLive(1334, 13_340_000);
            driver.checkpoint(deletions);
            BooleanSupplier freed =
                    () -> Stream.of(runs.listFiles()).mapToLong(File::length).sum() < 13_500_000;
            assertThat(driver.runUntil(freed, Duration.ofSeconds(20))).isTrue();
            assertThat(driver.read(Span.ALL)).hasSize(1334);
        }
    }

    @Test
    void aCrowdsDeadRowsGoWithoutTheOthersBeingRewritten() throws IOException {
        File runs = dir.resolve("data/runs").toFile();
        BooleanSupplier freed =
                () -> Stream.of(runs.listFiles()).mapToLong(File::length).sum() < 5_500_000;
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            overwrite(driver, 4000, 0);
            overwrite(driver, 4000, 0);
            assertThat(driver.runUntil(freed, Duration.ofSeconds(20))).isTrue();
            List<File> slices = Stream.of(runs.listFiles())
                    .filter(run -> run.length() > 1000)
                    .toList();

            for (int round = 1; round <= 15; round++) {
                overwrite(driver, 115, round);
            }

            assertThat(driver.runUntil(freed, Duration.ofSeconds(20))).isTrue();
            assertThat(slices).filteredOn(File::exists).hasSizeGreaterThan(10);
            assertThat(driver.read(Span.ALL))
                    .hasSize(4000)
                    .startsWith(Model.describe(new Key(0, 0), new byte[1], new byte[1000 - 15]));
        }
    }

    @Test
    void theRunsOfAnImportDoNotPileUpWhereSearchesReadThem() throws IOException {
        File runs = dir.resolve("data/runs").toFile();
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            for (int round = 0; round < Merge.WIDTH; round++) {
                Changes changes = new Changes();
                for (int cell = 0; cell < 130; cell++) {
                    changes.putRow(new Key(cell, round), new byte[1], new byte[100_000]);
                }
                changes.estimateLive(130L * (round + 1), 13_000_000L * (round + 1));
                changes.setLargerThanMemory(true);
                driver.checkpoint(changes);
            }

            assertThat(driver.runUntil(() -> runs.listFiles().length == 1, Duration.ofSeconds(60)))
                    .isTrue();
        }
    }

    /** The first so many of 4,000 rows. */
    private static void overwrite(Driver driver, int rows, int round) {
        Changes changes = new Changes();
        LongStream.range(0, rows)
                .forEach(cell -> changes.putRow(new Key(cell, 0), new byte[1], new byte[1000 - round]));
        changes.estimateLive(4000, 4_000_000);
        changes.setLargerThanMemory(true);
        driver.checkpoint(changes);
    }

    @Test
    void aSlowReadHoldsUpNeitherCheckpointsNorOtherReadsAndKeepsItsRuns() throws IOException {
        Model model = new Model(6);
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            driver.checkpoint(model.changes(5000));
            List<String> expected = model.rows(Span.ALL);
            List<String> slow = new ArrayList<>();
            CompletableFuture<Void> resume = new CompletableFuture<>();
            CompletableFuture<Void> ended = new CompletableFuture<>();
            Disk.RowReader reader = (key, name, value) -> {
                resume.join();
                slow.add(Model.describe(key, name, value));
            };
            driver.disk.read(Span.ALL, reader, _ -> ended.complete(null), Driver::damaged);
            try {
                for (int i = 0; i < 100; i++) {
                    driver.checkpoint(model.changes(500));
                }
                assertThat(driver.read(Span.ALL)).isEqualTo(model.rows(Span.ALL));
            } finally {
                resume.complete(null);
            }
            assertThat(driver.runUntil(ended::isDone, Duration.ofSeconds(20))).isTrue();
            assertThat(slow).isEqualTo(expected);
            assertThat(driver.runUntil(() -> Files.notExists(dir.resolve("data/runs/1.run")), Duration.ofSeconds(20)))
                    .isTrue();
        }
    }

    @Test
    void changesReplayInTheOrderGiven() {
        Changes changes = new Changes();
        assertThat(changes.bytes()).isZero();
        changes.putRecord(1, new byte[2]);
        changes.putRow(Key.FIRST, new byte[1], new byte[] {1, 2, 3}, 1, 2);
        Changes more = new Changes();
        more.deleteRows(Span.HOMES);
        more.deleteRow(Key.CONTROL, new byte[3]);
        changes.addAll(more);
        changes.deleteRecord(1);
        List<String> calls = new ArrayList<>();
        changes.replay((Changes.Target) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Changes.Target.class}, (proxy, method, args) -> {
                    calls.add(method.getName() + Arrays.deepToString(args));
                    return null;
                }));
        assertThat(calls)
                .containsExactly(
                        "putRecord[1, [0, 0]]",
                        "putRow[0, [0], [2, 3]]",
                        "deleteRows[" + Span.HOMES + "]",
                        "deleteRow[" + Key.CONTROL + ", [0, 0, 0]]",
                        "deleteRecord[1]");
    }

    @Test
    void retiredSegmentsDoNotPileUp() throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            for (int i = 0; i < 100; i++) {
                driver.append(new byte[i == 0 ? 200_000 : 5000]);
                driver.checkpoint(new Changes());
            }
        }
        assertThat(dir.resolve("data/log").toFile().list()).hasSizeLessThan(16);
    }

    @Test
    void theManifestShrinksWithItsRecords() throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            for (int bytes : new int[] {4 << 20, 4 << 20, 10}) {
                Changes changes = new Changes();
                changes.putRecord(1, new byte[bytes]);
                driver.checkpoint(changes);
            }
        }
        assertThat(dir.resolve("data/manifest/a")).hasSize(Sector.PAGE_BYTES);
    }

    @Test
    void aFolderInUseIsRefused() throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            assertThatThrownBy(() -> new Driver(dir, Driver.SMALL)).hasMessageContaining("in use");
            assertThatThrownBy(() -> FileDisk.setAside(dir)).hasMessageContaining("in use");
            driver.append(new byte[1]);
        }
    }

    @Test
    void anotherFormatVersionIsRefusedAndNotCalledDamage() throws IOException {
        new Driver(dir, Driver.SMALL).close();
        Files.writeString(dir.resolve("data/format"), DataFolder.formatLine(3));
        assertThatThrownBy(() -> new Driver(dir, Driver.SMALL))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("format version 3");
    }

    @Test
    void dataSetAsideIsKeptAndTheNodeStartsEmpty() throws IOException {
        Model model = new Model(3);
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            driver.checkpoint(model.changes(100));
            driver.append(model.batch(10));
        }
        Path aside = FileDisk.setAside(dir);
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            new Model(0).checkRecovery(driver);
        }
        assertThat(FileDisk.setAside(dir)).isNotEqualTo(aside);
        Files.move(aside, dir.resolve("data"));
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            model.checkRecovery(driver);
        }
    }
}
