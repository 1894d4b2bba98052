package dev.meander.server.range;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
    @ParameterizedTest
    @CsvSource({"200, 5000", "2000, 500", "40000, 100"})
    void roundsComeARoundTripApartUpToTheLongestPace(long tripMicros, int expected) {
        Pacer pacer = new Pacer(10_000_000, () -> 0);
        for (int i = 0; i < 1000; i++) {
            pacer.echoed(tripMicros * 1000, 0);
        }
        int inSecondSecond = 0;
        for (long now = 0; now < 2_000_000_000L; now += 1000) {
            if (pacer.waitNanos(now) <= 0) {
                pacer.round(now);
                inSecondSecond += now >= 1_000_000_000L ? 1 : 0;
            }
        }
        assertThat(inSecondSecond).isBetween(expected * 9 / 10, expected * 11 / 10);
    }
}
