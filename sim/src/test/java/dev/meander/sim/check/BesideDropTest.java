package dev.meander.sim.check;

import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BesideDropTest {
    /** Times are in milliseconds. The write is of the layer fair. */
    @ParameterizedTest
    @CsvSource({
        "UNAVAILABLE,     until its drop has ended, 8000,  8100, fair,     0,  9000, true",
        "UNAVAILABLE,     until its drop has ended, 1000,  9400, fair,     0,  9000, true",
        "UNAVAILABLE,     until its drop has ended, 1000,  9600, fair,     0,  9000, false",
        "UNAVAILABLE,     until its drop has ended, 1000,  7500, fair,     0,  9000, false",
        "UNAVAILABLE,     until its drop has ended, 1000,  7900, fair,     0,  7500, false",
        "UNAVAILABLE,     until its drop has ended, 9100,  9200, fair,     0,  9000, false",
        "UNAVAILABLE,     until its drop has ended, 8000,  8100, other,    0,  9000, false",
        "UNAVAILABLE,     until its drop has ended,    0, 10000, fair,  1000,  1100, false",
        "UNAVAILABLE,     has no majority,          8000,  8100, fair,     0,  9000, false",
        "OVERLOADED,      until its drop has ended, 8000,  8100, fair,     0,  9000, false",
        "OUTCOME_UNKNOWN, no longer remembers,      1000, 12000, fair,  3100, 13000, false",
    })
    void onlyARefusalBesideALongDropIsAllowed(
            ErrorCode code,
            String message,
            long writeBegin,
            long writeEnd,
            String dropped,
            long dropBegin,
            long dropEnd,
            boolean allowed) {
        History history = new History();
        Change write = history.begin(new Name("fair", "f"), null, 0, Change.Condition.NONE, writeBegin * MILLIS);
        Change drop = history.beginDrop(List.of(new Name(dropped, "f")), dropBegin * MILLIS)
                .getFirst();
        history.end(drop, Change.Outcome.SAVED, 0, false, dropEnd * MILLIS);
        history.end(write, Change.Outcome.REFUSED, 0, false, writeEnd * MILLIS);

        assertThat(history.besideDrop(write).allows(code, message)).isEqualTo(allowed);
    }
}
