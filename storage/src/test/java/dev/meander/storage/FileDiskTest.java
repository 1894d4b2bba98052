package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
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
