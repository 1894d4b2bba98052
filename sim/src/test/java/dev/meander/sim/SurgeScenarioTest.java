package dev.meander.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.KnownIssue;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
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

    /** Its hosts take a third of the time of the crowd's three servers, while the other six have time to spare. */
    @Test
    void noCallOfASurgeOntoStarvedHostsFails() {
        Surge.Crowd crowd = new Surge.Crowd(4500, 100, 2);
        PrintStream unread = new PrintStream(OutputStream.nullOutputStream(), true, UTF_8);
        long failed = new Surge(1, 9, crowd, List.of("slow", "two-cores"), unread)
                .run()
                .failed();

        KnownIssue.shows(
                "failed calls", () -> assertThat(failed).as("failed calls").isZero());
    }
}
