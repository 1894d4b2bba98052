package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A block of rows that fails its checksum costs its own keys, and only until they are erased. */
class BadBlockTest {
    private static final int ROWS = 1000;
    private static final int MIDDLE = 500_000;
    private static final Segments.Medium FINE =
            new Segments.Medium(Segments.Medium.STANDARD.segmentSectors(), 64 << 10, Sync.DATA);

    @TempDir
    Path dir;

    private Path run;

    @BeforeEach
    void writeOneRun() throws IOException {
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            driver.checkpoint(rows(0, ROWS));
        }
        run = dir.resolve("data/runs/1.run");
    }

    @Test
    void theScrubFindsItAndOnlyItsKeysAreLost() throws IOException {
        Folders.flipBit(run, MIDDLE);
        try (Driver driver = new Driver(dir, FINE)) {
            await(driver, () -> !driver.damage.isEmpty());
            Span bad = driver.damage.getFirst();
            int from = (int) bad.start().cell();
            int to = (int) bad.end().cell() + 1;
            assertThat(to - from).isBetween(4, 6);
            assertThatThrownBy(() -> driver.read(Span.ALL)).isInstanceOf(DamagedDiskException.class);
            assertThat(driver.read(new Span(Key.FIRST, bad.start()))).hasSize(from);
            assertThat(driver.read(new Span(bad.end(), Key.END))).hasSize(ROWS - to);
            driver.append(new byte[1]);

            Changes repair = new Changes();
            repair.deleteRows(bad);
            repair.addAll(rows(from, to));
            driver.checkpoint(repair);
            assertThat(driver.read(Span.ALL)).hasSize(ROWS);
            assertThat(driver.damage).hasSize(1);
        }
    }

    @Test
    void mergesGoRoundItAndItsRunIsKeptUntilItIsErased() throws IOException {
        Folders.flipBit(run, MIDDLE);
        try (Driver driver = new Driver(dir, FINE)) {
            for (int i = 0; i < 200; i++) {
                driver.checkpoint(rows(0, 20));
            }
            await(driver, () -> run.getParent().toFile().list().length < 4 * Merge.WIDTH);
            assertThat(run).exists();
            assertThatThrownBy(() -> driver.read(Span.ALL)).isInstanceOf(DamagedDiskException.class);

            Changes erase = new Changes();
            driver.damage.forEach(erase::deleteRows);
            driver.checkpoint(erase);
            await(driver, () -> Files.notExists(run));
            assertThat(driver.read(Span.ALL)).hasSizeBetween(ROWS - 6, ROWS - 4);
        }
    }

    @Test
    void aSmallRunLosesOnlyTheKeysAroundItsRows() throws IOException {
        List<Key> keys = List.of(new Key(1L << 58, 7), Key.home(1), Key.home(1L << 62), Key.home(Long.MAX_VALUE));
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            Changes few = new Changes();
            keys.forEach(key -> few.putRow(key, new byte[1], new byte[10]));
            driver.checkpoint(few);
            Folders.flipBit(run.resolveSibling("2.run"), 30);

            SpanSet skipped = new SpanSet();
            Disk.RowReader salvager = new Disk.RowReader() {
                @Override
                public void row(Key key, byte[] name, byte[] value) {}

                @Override
                public boolean salvages() {
                    return true;
                }

                @Override
                public void skipped(Span lost) {
                    skipped.add(lost);
                }
            };
            driver.await(done -> driver.disk.read(Span.ALL, salvager, _ -> done.run(), done));
            assertThat(keys).allMatch(skipped::contains);
            assertThat(skipped.spans())
                    .allMatch(span -> span.end().cell() - span.start().cell() <= 1L << 47);
        }
    }

    @Test
    void aBadIndexPutsAllKeysInDoubtUntilEachIsErased() throws IOException {
        Folders.flipBit(run, -100);
        try (Driver driver = new Driver(dir, FINE)) {
            await(driver, () -> !driver.damage.isEmpty());
            assertThat(driver.damage).containsExactly(Span.ALL);
            Changes repair = new Changes();
            repair.deleteRows(Span.GROUND);
            repair.addAll(rows(0, 5));
            driver.checkpoint(repair);
            assertThat(driver.read(Span.GROUND)).hasSize(5);
            assertThatThrownBy(() -> driver.read(Span.HOMES)).isInstanceOf(DamagedDiskException.class);
        }
    }

    @Test
    void anIndexThatDecaysWhileItIsInMemoryIsWrittenAnew() throws IOException {
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            Folders.flipBit(run, -100);
            assertThat(driver.runUntil(() -> Files.notExists(run), Duration.ofSeconds(60)))
                    .isTrue();
        }
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            assertThat(driver.read(Span.ALL)).hasSize(ROWS);
        }
    }

    @Test
    void whatIsLeftOfAFolderThatWasSetAsideCanBeRead() throws IOException {
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            for (int i = 0; i < 3; i++) {
                driver.append(new byte[] {(byte) i});
            }
        }
        Folders.flipBit(run, MIDDLE);
        // The first page holds the checkpoint's mark.
        Folders.flipBit(dir.resolve("data/log/0000000000.log"), 2 * Sector.PAGE_BYTES);
        assertThatThrownBy(() -> new Driver(dir, Segments.Medium.STANDARD)).isInstanceOf(DamagedDiskException.class);
        FileDisk.setAside(dir);
        try (StoredData data = StoredData.open(StoredData.setAsideIn(dir).getFirst())) {
            assertThat(data.recovered().batches()).containsExactly(new byte[] {0});
            assertThat(data.recovered().doubtfulTail()).isTrue();
            List<Key> keys = new ArrayList<>();
            assertThat(data.read(Span.ALL, (key, _, _) -> keys.add(key))).hasSize(1);
            assertThat(keys).hasSizeBetween(ROWS - 6, ROWS - 4);
        }
    }

    private static Changes rows(int from, int to) {
        Changes changes = new Changes();
        for (int cell = from; cell < to; cell++) {
            changes.putRow(new Key(cell, 0), new byte[1], new byte[1000]);
        }
        return changes;
    }

    private static void await(Driver driver, BooleanSupplier condition) {
        assertThat(driver.runUntil(condition, Duration.ofSeconds(30))).isTrue();
        assertThat(driver.failures).isEmpty();
    }
}
