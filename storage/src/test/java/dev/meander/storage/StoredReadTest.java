package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The small reads that serve cold rows. */
class StoredReadTest {
    private static final byte[] NAME = {1};

    @TempDir
    Path dir;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void theyGiveEveryDurableRowWhileRunsAreMergedAndSwept() throws IOException {
        TreeMap<Key, Integer> model = new TreeMap<>();
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            for (int checkpoint = 0; checkpoint < 60; checkpoint++) {
                Changes changes = new Changes();
                for (int i = 0; i < 100; i++) {
                    Key key = key();
                    if (random.nextInt(4) == 0) {
                        changes.deleteRow(key, NAME);
                        model.remove(key);
                    } else {
                        model.put(key, random.nextInt(600));
                        changes.putRow(key, NAME, new byte[model.get(key)]);
                    }
                }
                driver.checkpoint(changes);
                for (int i = 0; i < 50; i++) {
                    Key start = key();
                    Span span = new Span(start, new Key(start.cell() + (1L << random.nextInt(58)), 1));
                    Span around = driver.disk.blocksAround(span);
                    assertThat(around.intersect(span)).isEqualTo(span);
                    List<Span> spans = List.of(Span.of(key()), i % 2 == 0 ? span : around, Span.of(key()));
                    TreeMap<Key, Integer> expected = new TreeMap<>();
                    new SpanSet(spans).spans().forEach(each -> expected.putAll(model.subMap(each.start(), each.end())));
                    assertThat(read(driver, spans))
                            .containsExactlyElementsOf(expected.entrySet().stream()
                                    .map(String::valueOf)
                                    .toList());
                }
            }
        }
    }

    /** A block that is read shows its damage, so one that shows none was not read. */
    @Test
    void aBlockWithNoRowAmongTheKeysIsNotRead() throws IOException {
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            Changes changes = new Changes();
            changes.putRow(new Key(1L << 40, 0), NAME, new byte[10]);
            changes.putRow(new Key(9L << 40, 0), NAME, new byte[10]);
            driver.checkpoint(changes);
            Folders.flipBit(dir.resolve("data/runs/1.run"), 30);
            assertThat(read(driver, List.of(new Span(new Key(2L << 40, 0), new Key(8L << 40, 0)))))
                    .isEmpty();
            assertThatThrownBy(() -> read(driver, List.of(Span.of(new Key(1L << 40, 0)))))
                    .isInstanceOf(DamagedDiskException.class);
            assertThat(driver.damage).hasSize(1);
        }
    }

    @Test
    void runsThatKeepBeingReadTogetherAreSweptThoughNoRowIsDead() throws IOException {
        try (Driver driver = new Driver(dir, Driver.SMALL)) {
            for (int run = 1; run <= 5; run++) {
                Changes changes = new Changes();
                for (int cell = 0; cell < 100; cell++) {
                    changes.putRow(new Key(cell, run), NAME, new byte[1000]);
                }
                changes.estimateLive(500, 600_000);
                driver.checkpoint(changes);
            }
            Path first = dir.resolve("data/runs/1.run");
            assertThat(driver.runUntil(() -> Files.notExists(first), Duration.ofSeconds(1)))
                    .isFalse();
            for (int cell = 0; cell < 10; cell++) {
                assertThat(read(driver, List.of(new Span(new Key(cell, 0), new Key(cell + 1, 0)))))
                        .hasSize(5);
            }
            assertThat(driver.runUntil(() -> Files.notExists(first), Duration.ofSeconds(30)))
                    .isTrue();
        }
    }

    @Test
    void theIndexTellsWhichBlocksHaveALayer() throws IOException {
        byte[] rare = {4, 'r', 'a', 'r', 'e'};
        try (Driver driver = new Driver(dir, Segments.Medium.STANDARD)) {
            Changes changes = new Changes();
            for (int cell = 0; cell < 1000; cell++) {
                changes.putRow(
                        new Key(cell, 0),
                        cell == 500 ? Bytes.concat(rare, NAME) : new byte[] {1, 'b', 7},
                        new byte[1000]);
            }
            driver.checkpoint(changes);
            Predicate<Span> test = driver.disk.mayHoldLayers(List.of(new byte[] {1, 'x'}, rare));
            assertThat(test)
                    .accepts(Span.ALL, Span.of(new Key(500, 0)))
                    .rejects(new Span(Key.FIRST, new Key(490, 0)), new Span(new Key(510, 0), Key.END));
        }
    }

    /** Crowded at every scale, on the ground and among the homes, with piles. */
    private Key key() {
        long base = random.nextBoolean() ? 0 : Key.FIRST_HOME.cell();
        return new Key(base + ((long) random.nextInt(12) << random.nextInt(56)), random.nextInt(3));
    }

    private static List<String> read(Driver driver, List<Span> spans) {
        List<String> rows = new ArrayList<>();
        driver.await(done -> driver.disk.readStored(
                spans, (key, _, value) -> rows.add(key + "=" + value.length), _ -> done.run(), Driver::damaged));
        return rows;
    }
}
