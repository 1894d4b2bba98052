package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class ScaleTest {
    @Test
    void threeTimesTheServersDoNotCostEachMuchMore() {
        Meter.Reading small = idle(24);
        Meter.Reading large = idle(72);

        assertThat(large.ranges()).isGreaterThan(2 * small.ranges());
        assertThat(large.meanMessages()).isLessThan(1.5 * small.meanMessages());
        assertThat(large.meanLinks()).isLessThan(2 * small.meanLinks());
    }

    private static Meter.Reading idle(int servers) {
        return Scale.run(servers, 5 * servers, 10, new PrintStream(OutputStream.nullOutputStream())).stream()
                .filter(reading -> reading.phase().equals("after the restart"))
                .findAny()
                .orElseThrow();
    }
}
