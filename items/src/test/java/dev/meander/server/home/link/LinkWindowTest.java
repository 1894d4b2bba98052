package dev.meander.server.home.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkWindowTest {
    private static final long MS = 1_000_000;

    private final LinkWindow window = new LinkWindow();
    private long now;

    LinkWindowTest() {
        window.shareAmong(400);
        ping(MS);
    }

    @Test
    void aFullWindowOpensOnceALaterCallIsAnswered() {
        window.sent(now, (int) window.room(now), false);
        assertThat(window.room(now)).isZero();
        assertThat(window.wantsPing(now)).isTrue();

        ping(MS);

        assertThat(window.room(now)).isEqualTo(8 << 10);
    }

    @Test
    void oneSlowRangeDoesNotSlowItsServer() {
        LinkWindow.Sent slow = window.sent(now, 100, false);
        now += 100 * MS;
        assertThat(window.wantsPing(now)).isTrue();
        ping(MS);
        now += 2000 * MS;
        window.answered(slow, now);

        assertThat(burst(MS)).isZero();
        assertThat(window.wantsPing(now)).isFalse();
    }

    @Test
    void burstsGrowRareWhileTheServerIsBehindAndFrequentOnceItIsNot() {
        assertThat(burst(200 * MS)).isLessThan(5 * MS);
        assertThat(burst(200 * MS)).isEqualTo(200 * MS);
        for (int i = 0; i < 10; i++) {
            burst(200 * MS);
        }
        assertThat(burst(200 * MS)).isEqualTo(1000 * MS);
        for (int i = 0; i < 30; i++) {
            burst(MS);
        }
        assertThat(burst(MS)).isZero();
    }

    @Test
    void aServerThatOwesAQuickReplyIsSentNothingMoreAndThenCountsAsSilent() {
        LinkWindow.Sent ping = window.sent(now, 100, true);
        now += 50 * MS;
        assertThat(window.room(now)).isZero();
        assertThat(window.mayAsk(now)).isFalse();
        assertThat(window.isSilent(now)).isFalse();
        now += 400 * MS;
        assertThat(window.isSilent(now)).isTrue();

        window.answered(ping, now);

        assertThat(window.isSilent(now)).isFalse();
    }

    /** Returns how long the next must wait. */
    private long burst(long delay) {
        window.sent(now, 100, false);
        ping(delay);
        long wait = Math.max(0, window.stepsDueNanos() - now);
        now += wait;
        return wait;
    }

    private void ping(long delay) {
        LinkWindow.Sent ping = window.sent(now, 100, true);
        now += delay;
        window.answered(ping, now);
    }
}
