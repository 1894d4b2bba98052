package dev.meander.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.meander.bench.report.Tally.Cause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultTest {
    @TempDir
    Path dir;

    @Test
    void mergedPercentilesAreThoseOfAllOperations() throws IOException {
        Tally total = saved(980, 1000).merge(saved(20, 50_000)).total();
        assertThat(total.count(Tally.Count.QUERIES)).isEqualTo(1000);
        assertThat(total.millis(Tally.Spread.QUERY, 97)).isBetween(1.0, 1.01);
        assertThat(total.millis(Tally.Spread.QUERY, 99)).isBetween(50.0, 50.5);
    }

    @Test
    void failuresOfShardsThatDifferOnlyInNamesAreOneCause() throws IOException {
        Result one = failing(new Cause(2, "bikes/ab: range 7 has no leader"), new Cause(3, "the client is full"));
        Result other = failing(new Cause(4, "shops/cd: range 1234 has no leader"));
        assertThat(one.merge(other).total().causes())
                .containsExactly(new Cause(6, "bikes/ab: range 7 has no leader"), new Cause(3, "the client is full"));
    }

    @Test
    void aFileWithoutCausesIsRead() throws IOException {
        Path file = Files.writeString(dir.resolve("shard"), """
                {"format": 1, "seconds": 1, "timeline": [{"counts": {"QUERIES": 3}, "spreads": {}}],
                 "untimed": {"counts": {}, "spreads": {}}, "problems": []}""");
        assertThat(Result.read(file).total().count(Tally.Count.QUERIES)).isEqualTo(3);
    }

    @Test
    void anotherFileIsRefusedByName() throws IOException {
        Path file = Files.writeString(dir.resolve("figures.json"), "{\"queries\": 3}");
        assertThatIllegalArgumentException().isThrownBy(() -> Result.read(file)).withMessageContaining("figures.json");
    }

    private Result saved(int queries, long micros) throws IOException {
        Tally tally = new Tally();
        tally.add(Tally.Count.QUERIES, queries);
        tally.spread(Tally.Spread.QUERY).recordValueWithCount(micros, queries);
        return saved(tally);
    }

    private Result failing(Cause... causes) throws IOException {
        Tally tally = new Tally();
        List.of(causes).forEach(tally::add);
        return saved(tally);
    }

    private Result saved(Tally tally) throws IOException {
        new Result(1, List.of(tally), new Tally(), List.of()).write(dir.resolve("shard"));
        return Result.read(dir.resolve("shard"));
    }
}
