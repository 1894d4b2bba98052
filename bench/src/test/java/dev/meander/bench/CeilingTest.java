package dev.meander.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.bench.report.Result;
import dev.meander.bench.report.Tally;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CeilingTest {
    @ParameterizedTest
    @ValueSource(doubles = {1000, 500_000})
    void findsTheKneeFromEitherSide(double firstRate) throws InterruptedException {
        List<Ceiling.Trial> trials = Ceiling.search(firstRate, 10, rate -> {
            Tally tally = new Tally();
            tally.add(Tally.Count.QUERIES, 1);
            tally.record(Tally.Spread.QUERY, rate <= 43_000 ? 2000 : 50_000);
            return new Result(1, List.of(tally), new Tally(), List.of());
        });
        assertThat(trials.stream()
                        .filter(Ceiling.Trial::passed)
                        .toList()
                        .getLast()
                        .rate())
                .isBetween(40_000L, 43_000L);
    }
}
