package dev.meander.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.Message;
import org.junit.jupiter.api.Test;

class WindowTest {
    private static final long MS = 1_000_000;
    private static final long PERIOD = 100 * MS;

    private final Window window = new Window(4, 64, PERIOD);
    private long now = 1000 * MS;

    @Test
    void aFullWindowDoublesWithEachTimelyRoundUpToItsMost() {
        assertThat(new int[] {round(0), round(0), round(0), round(0), round(0), round(0)})
                .satisfies(sizes -> assertThat(sizes[0]).isEqualTo(4))
                .isSorted()
                .endsWith(64);
    }

    @Test
    void aWindowThatIsNotUsedDoesNotGrowAtAColdServer() {
        for (int i = 0; i < 1000; i++) {
            window.beWary(now);
            window.sent(1, now);
            end(now, 1);
        }
        assertThat(fill()).isEqualTo(4);
    }

    @Test
    void repliesThatAnswerNothingDoNotWidenIt() {
        for (int round = 0; round < 10; round++) {
            for (int i = fill(); i > 0; i--) {
                end(now, 0);
            }
        }
        assertThat(fill()).isEqualTo(4);
    }

    @Test
    void lastingLatenessBringsItBelowOneRequestInEachRoundTrip() {
        long began = now;
        int sent = 0;
        while (now - began < 10_000 * MS) {
            sent += round(40);
        }
        assertThat(sent).isLessThan(40);
    }

    @Test
    void aWaitCountsAsLateOnlyIfItIsMuchOfTheRequestsTime() {
        Message reply = Message.newBuilder().setQueuedMs(40).build();

        assertThat(Window.easeOf(reply, 80 * MS)).isNegative();
        assertThat(Window.easeOf(reply, 400 * MS)).isPositive();
    }

    @Test
    void aHiccupSetsNoPace() {
        round(80);
        assertThat(window.hasRoom(now)).isTrue();
    }

    @Test
    void oneReplyOfAnIdleServerEndsAnyPause() {
        for (int i = 0; i < 100; i++) {
            round(40);
        }
        while (round(0) == 0) {}
        assertThat(window.hasRoom(now)).isTrue();
    }

    @Test
    void aLateReplyThatALaterOneHasPassedDoesNotNarrowIt() {
        long early = now;
        window.sent(1, early);
        now += MS;
        window.sent(1, now);
        end(now, 1);
        double size = window.size();

        end(early, -1);

        assertThat(window.size()).isEqualTo(size);
    }

    @Test
    void attemptsThatAreStuckFreeTheirPlacesUnlessTheServerIsLate() {
        fill();
        now += 2 * PERIOD;
        assertThat(fill()).isEqualTo(4);

        end(now, -1);
        now += 2 * PERIOD;
        assertThat(window.hasRoom(now)).isFalse();
    }

    @Test
    void eachRefusalTakesAPlaceAway() {
        for (int i = fill(); i > 0; i--) {
            window.ended(1, now);
            window.refused(1, now, now);
        }
        assertThat(fill()).isOne();
    }

    private int fill() {
        int sent = 0;
        for (; window.hasRoom(now); sent++) {
            window.sent(1, now);
        }
        return sent;
    }

    /** Fills the window, and has all of that answered after it has waited so long. */
    private int round(int queuedMillis) {
        long sentNanos = now;
        int sent = fill();
        now += (1 + queuedMillis) * MS;
        for (int i = 0; i < sent; i++) {
            end(sentNanos, Window.easeOf(queuedMillis));
        }
        return sent;
    }

    private void end(long sentNanos, double ease) {
        window.ended(1, sentNanos);
        window.answered(1, ease, sentNanos, now);
    }
}
