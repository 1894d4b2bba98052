package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

class ScrubTest {
    @TempDir
    Path dir;

    @Test
    @Timeout(value = 30, threadMode = ThreadMode.SEPARATE_THREAD)
    void itGoesOnWhenTheRunThatItIsInHasBeenThinned() throws IOException {
        Scrub scrub = new Scrub(0);
        for (int rows : new int[] {1000, 1}) {
            Changes changes = new Changes();
            IntStream.range(0, rows).forEach(cell -> changes.putRow(new Key(cell, 0), new byte[1], new byte[10_000]));
            try (RunWriter out = new RunWriter(dir, 1, RunWriter.newBuffer())) {
                NetChanges.of(changes).writeRows(out);
                try (Run run = out.finish(0, List.of())) {
                    assertThat(scrub.step(new Runs(List.of(run)), 0)).isFalse();
                }
            }
        }
    }

    @Test
    void aReadThatHangsShowsUntilItEnds() throws IOException {
        VolatileVolume volume = new VolatileVolume(dir, new Random(1));
        try (Driver driver = new Driver(new WatchedFileSystem(volume).watch(dir), Driver.SMALL)) {
            Changes changes = new Changes();
            changes.putRow(new Key(1, 0), new byte[1], new byte[1]);
            volume.readable = new CompletableFuture<>();
            try {
                driver.checkpoint(changes);
                assertThat(driver.runUntil(() -> driver.disk.scrubRead() != 0, Duration.ofSeconds(30)))
                        .isTrue();
                long read = driver.disk.scrubRead();
                assertThat(driver.runUntil(() -> driver.disk.scrubRead() != read, Duration.ofSeconds(1)))
                        .isFalse();
            } finally {
                volume.readable.complete(null);
            }
            assertThat(driver.runUntil(() -> driver.disk.scrubRead() == 0, Duration.ofSeconds(30)))
                    .isTrue();
        }
    }
}
