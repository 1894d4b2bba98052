package dev.meander.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampleTest {
    @Test
    void bothWaysFindTheSharesOfASortedFile(@TempDir Path dir) throws IOException {
        Random random = new Random(1);
        StringBuilder text = new StringBuilder("A title\nid;lat;lon;value\n");
        for (int i = 0; i < 200_000; i++) {
            text.append("%06d;%d;0;%s\n".formatted(i, i < 50_000 ? 1 : 2, "v".repeat(random.nextInt(100))));
        }
        Path file = Files.writeString(dir.resolve("a.csv"), text);
        for (Sample sample : List.of(
                Sample.byReading(file, ReadOptions.DEFAULTS),
                Sample.bySeeking(file, ReadOptions.DEFAULTS).orElseThrow())) {
            assertThat(sample.items()).isCloseTo(200_000, withPercentage(3));
            assertThat(sample.bytes()).isCloseTo(200_000 * 62, withPercentage(3));
            assertThat(sample.entries().stream()
                            .filter(entry -> entry.lat() == 1)
                            .count())
                    .isCloseTo(sample.entries().size() / 4, withPercentage(5));
        }
    }

    @Test
    void aLargerSampleIsOfOtherRows(@TempDir Path dir) throws IOException {
        StringBuilder text = new StringBuilder("id,lat,lon\n");
        for (int i = 0; i < 300_000; i++) {
            text.append("a,0.%06d,0\n".formatted(i));
        }
        Path file = Files.writeString(dir.resolve("a.csv"), text);
        Sample sample =
                Sample.bySeeking(file, ReadOptions.DEFAULTS, _ -> 90_000).orElseThrow();
        assertThat(sample.entries().stream().distinct().count()).isCloseTo(90_000, withPercentage(1));
        assertThat(sample.items()).isCloseTo(300_000, withPercentage(1));
    }

    @Test
    void seekingGivesUpWhenLinesAreNotRows(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("a.csv"), "id,lat,lon,value\n" + "a,1,2,\"x\ny\"\n".repeat(50_000));
        assertThat(Sample.bySeeking(file, ReadOptions.DEFAULTS)).isEmpty();
        assertThat(Sample.of(file, ReadOptions.DEFAULTS).items()).isEqualTo(50_000);
    }
}
