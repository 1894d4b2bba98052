package dev.meander.server.home.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import dev.meander.wire.HomeTime;
import dev.meander.wire.UptimeReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class UptimeReadingsTest {
    private static final List<Long> VOTERS = List.of(1L, 2L, 3L);
    private static final long START = 1_000_000;

    /** All three clocks show {@link #START} at an uptime of 0, in boot 7. */
    private final HomeTime time = round(7, 0, 0, 0).set(HomeTime.getDefaultInstance(), START);

    @Test
    void theTimeIsWhatTwoOfThreeClocksHavePassed() {
        assertThat(round(7, 9000, 100, 5000).passed(time, 0)).isEqualTo(START + 5000);
        assertThat(round(7, 9000, 5000).passed(time, 0)).isEqualTo(START + 5000);
        assertThat(round(7, 9000).passed(time, 0)).isEqualTo(START);
    }

    @Test
    void oneClockIsEnoughWhileOnlyTwoHaveBeenSet() {
        HomeTime ofTwo = round(7, 0, 0).set(HomeTime.getDefaultInstance(), START);
        assertThat(round(7, 9000).passed(ofTwo, 0)).isEqualTo(START + 9000);
        assertThat(round(7, 9000, 5000).passed(ofTwo, 0)).isEqualTo(START + 5000);
        assertThat(round(7, 9000).agree(ofTwo, 0)).isFalse();
    }

    @Test
    void theUptimeOfAnotherBootSaysNothing() {
        UptimeReadings rebooted = round(8, 9000, 9000, 9000);
        assertThat(rebooted.passed(time, 0)).isEqualTo(START);
        assertThat(rebooted.agree(time, 0)).isFalse();
        assertThat(rebooted.fit(time)).isFalse();
    }

    @Test
    void aDeadlineNeedsMostClocksAndCountsFromTheLatest() {
        assertThat(round(7, 5000).agree(time, 0)).isFalse();
        assertThat(round(7, 5000, 9000).agree(time, 0)).isFalse();
        assertThat(round(7, 5000, 5300).agree(time, 0)).isTrue();
        assertThat(round(7, 5000, 5300).latest(time, 0)).isEqualTo(START + 5300);
    }

    @Test
    void aLateReplyIsNoSignOfDrift() {
        UptimeReadings slow = round(7, 5000);
        slow.add(2, reply(7, 5000), 3000);
        assertThat(slow.agree(time, 3000)).isTrue();
        assertThat(slow.passed(time, 3000)).isEqualTo(START + 5000);
    }

    @Test
    void aVoterThatHasNotAnsweredKeepsItsClock() {
        HomeTime set = round(8, 50, 60).set(time, START + 10);
        assertThat(set.getClocks(2)).isEqualTo(time.getClocks(2));
        assertThat(round(8, 150, 160).passed(set, 0)).isEqualTo(START + 110);
    }

    /** The first servers answer at once. */
    private static UptimeReadings round(long boot, long... uptimes) {
        UptimeReadings readings = new UptimeReadings(ImmutableSet.copyOf(VOTERS), 0);
        for (int i = 0; i < uptimes.length; i++) {
            readings.add(VOTERS.get(i), reply(boot, uptimes[i]), 0);
        }
        return readings;
    }

    private static UptimeReply reply(long boot, long uptime) {
        return UptimeReply.newBuilder().setBoot(boot).setUptimeMs(uptime).build();
    }
}
