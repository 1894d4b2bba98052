package dev.meander.sim;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The part that some seeds have, by itself. */
class HistoryChurnScenarioTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("churn.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCursorGivesJustItsChanges(long seed) {
        new HistoryChurn(seed).run();
    }
}
