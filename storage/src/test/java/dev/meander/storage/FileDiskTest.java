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
        List<List<String>> read = new ArrayList<>();
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            for (int i = 1; i <= 205; i++) {
                driver.disk.append(model.batch(i == 203 ? 9 << 20 : i), () -> synced.add(driver.disk.syncedBatches()));
                if (i % 10 == 0) {
                    driver.disk.checkpoint(model.changes(500), () -> {});
                    expected.add(model.rows(Span.ALL));
                    List<String> rows = new ArrayList<>();
                    driver.disk.read(
                            Span.ALL,
                            (key, name, value) -> rows.add(Model.describe(key, name, value)),
                            reader -> read.add(rows));
                }
            }
            driver.runUntil(() -> synced.size() == 205 && read.size() == 20, Duration.ofSeconds(60));
        }
        assertThat(synced).isEqualTo(LongStream.rangeClosed(1, 205).boxed().toList());
        assertThat(read).isEqualTo(expected);
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            model.checkRecovery(driver);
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
    void aStoreThatOnlyGrowsIsNotRewrittenUntilHalfOfItIsDead() throws IOException {
        File runs = dir.resolve("data/runs").toFile();
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            for (int i = 0; i < 14; i++) {
                Changes changes = new Changes();
                changes.putRow(new Key(i % 6, 0), new byte[1], new byte[4 << 20]);
                int live = Math.min(i + 1, 6);
                changes.estimateLive(live, live * (4L << 20));
                driver.checkpoint(changes);
                if (i == 10) {
                    assertThat(driver.runUntil(() -> runs.list().length != 11, Duration.ofSeconds(1)))
                            .isFalse();
                }
            }
            assertThat(driver.runUntil(() -> runs.list().length <= 3, Duration.ofSeconds(20)))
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
        Files.writeString(dir.resolve("data/format"), DataFolder.formatLine(2));
        assertThatThrownBy(() -> new Driver(dir, Driver.SMALL))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("format version 2");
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
