package dev.meander.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class SurgeScenarioTest {
    /** Its writes, each in a packet of its own, are several times what three servers' tunnels carry. */
    @Test
    void aCrowdOnACostlyNetworkSettlesOnFewServersAndFailsNoCall() {
        ByteArrayOutputStream report = new ByteArrayOutputStream();
        Surge.Crowd crowd = new Surge.Crowd(3600, 100, 5);
        Surge.Outcome outcome = new Surge(1, 12, crowd, List.of("slow"), new PrintStream(report, true, UTF_8)).run();

        String seconds = report.toString(UTF_8);
        assertThat(outcome.failed()).as(seconds).isZero();
        assertThat(outcome.asked()).as(seconds).isLessThanOrEqualTo(7);
        assertThat(outcome.lastMove()).as(seconds).isLessThanOrEqualTo(20);
        assertThat(outcome.slowdown()).as(seconds).isLessThan(3);
    }
}
