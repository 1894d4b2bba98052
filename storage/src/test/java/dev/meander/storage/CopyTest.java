package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two ends of a range's copy: a view and a stage. */
class CopyTest {
    private static final byte[] NAME = {1};
    private static final Span SPAN = new Span(new Key(10, 0), new Key(20, 0));

    @TempDir
    Path dir;

    @Test
    void aViewOutlastsCheckpointsAndMerges() throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            driver.checkpoint(rows(1, 11, 12, 13));
            Disk.View view = driver.disk.view(SPAN);
            for (int i = 0; i < 3 * Merge.WIDTH; i++) {
                Changes later = new Changes();
                later.deleteRows(Span.ALL);
                later.addAll(rows(2, 12));
                driver.checkpoint(later);
            }

            assertThat(read(driver, view, 9)).containsExactly("11=1", "12=1", "13=1");
            assertThat(read(driver, view, 2)).containsExactly("11=1", "12=1");
            view.close();
        }
    }

    @Test
    void aStageReplacesItsSpanWithTheCheckpointThatCommitsIt() throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            driver.checkpoint(rows(1, 5, 11, 12));
            Disk.Stage stage = staged(driver, true);
            driver.checkpoint(rows(1, 13));
            assertThat(all(driver)).containsExactly("5=1", "11=1", "12=1", "13=1");

            Changes changes = rows(3, 14, 25);
            stage.commitWith(changes);
            driver.checkpoint(changes);
            driver.checkpoint(rows(4, 16));
        }
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            assertThat(all(driver)).containsExactly("5=1", "12=2", "15=2", "16=4", "25=3");
        }
    }

    @Test
    void aStageThatIsNotCommittedLeavesNothing() throws Exception {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            driver.checkpoint(rows(1, 11));
            staged(driver, true).discard();
            staged(driver, false).discard();
            for (int i = 0; i < 1000 && runFiles() > 1; i++) {
                Thread.sleep(10);
            }
            assertThat(runFiles()).isOne();
            staged(driver, true);
            staged(driver, false);
        }
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            assertThat(all(driver)).containsExactly("11=1");
            assertThat(runFiles()).isOne();
        }
    }

    private static void full() {
        fail("the disk is full");
    }

    private long runFiles() throws IOException {
        try (Stream<Path> files = Files.list(dir.resolve("data/runs"))) {
            return files.count();
        }
    }

    private static Disk.Stage staged(Driver driver, boolean finished) {
        Disk.Stage stage = driver.disk.stage(SPAN);
        driver.await(done -> stage.add(rows(2, 12), done, CopyTest::full));
        driver.await(done -> stage.add(rows(2, 15, 16), done, CopyTest::full));
        if (finished) {
            driver.await(done -> stage.finish(done, CopyTest::full));
        }
        return stage;
    }

    private static Changes rows(int value, int... cells) {
        Changes changes = new Changes();
        for (int cell : cells) {
            changes.putRow(new Key(cell, 0), NAME, new byte[] {(byte) value});
        }
        return changes;
    }

    private static List<String> all(Driver driver) {
        Disk.View view = driver.disk.view(Span.ALL);
        List<String> rows = read(driver, view, Integer.MAX_VALUE);
        view.close();
        return rows;
    }

    private static List<String> read(Driver driver, Disk.View view, int most) {
        List<String> rows = new ArrayList<>();
        Disk.RowReader reader = new Disk.RowReader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                rows.add(key.cell() + "=" + value[0]);
            }

            @Override
            public boolean isFull() {
                return rows.size() == most;
            }
        };
        driver.await(done -> view.read(Span.ALL, reader, _ -> done.run(), Driver::damaged));
        return rows;
    }
}
