package dev.meander.server.home.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Failure.Code;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowTest {
    private static final long MS = 1_000_000;
    private static final int LEAST = 10;

    private final ArrayDeque<Window.Turn> logged = new ArrayDeque<>();
    private final List<Failure.Code> refusals = new ArrayList<>();
    private long now;
    private final Window window =
            new Window(LEAST, 1000 * MS, () -> now, _ -> {}, () -> Wire.failure(Code.OVERLOADED, "behind"));

    @Test
    void itDoublesWithEachRoundTripOfQuickGround() {
        offer(1000);
        for (int round = 0; round < 6; round++) {
            finish(logged.size(), 1);
        }

        assertThat(logged).hasSizeGreaterThan(32 * LEAST);
        assertThat(refusals).isEmpty();
    }

    @Test
    void theStallOfAFailureRefusesNone() {
        offer(1000);
        finish(0, 2200);
        while (!logged.isEmpty()) {
            finish(logged.size(), 20);
        }

        assertThat(refusals).isEmpty();
    }

    @Test
    void aLongerStallHandsBackThoseThatWait() {
        offer(1000);
        finish(0, 3700);

        assertThat(logged).hasSize(LEAST);
        assertThat(refusals).hasSize(1000 - LEAST).containsOnly(Code.NOT_SENT);
    }

    @Test
    void slowGroundIsGivenOnlyWhatItFinishesInTime() {
        offer(1000);
        while (!logged.isEmpty()) {
            finish(1, 20);
        }

        assertThat(now).isBetween(2000 * MS, 3700 * MS);
        assertThat(refusals).isNotEmpty().containsOnly(Code.OVERLOADED);
    }

    @Test
    void groundThatAnswersInBurstsIsGivenNothingThatItWouldFinishLate() {
        offer(1000);
        while (now < 3200 * MS) {
            finish(Math.min(logged.size(), 8), 800);
        }

        assertThat(logged).isEmpty();
    }

    @Test
    void aTurnThatHasEndedGetsNoVerdictAndHoldsNoRoom() {
        offer(LEAST);
        Window.Turn turn = new Window.Turn(Long.MAX_VALUE, _ -> refusals.add(Code.UNKNOWN));
        window.enter(turn);
        turn.end(false);
        finish(LEAST, 1);

        assertThat(refusals).isEmpty();
        assertThat(window.isIdle(now)).isTrue();
    }

    private void offer(int writes) {
        for (int i = 0; i < writes; i++) {
            Window.Turn[] turn = new Window.Turn[1];
            turn[0] = new Window.Turn(now + 3700 * MS, refusal -> {
                if (refusal == null) {
                    logged.add(turn[0]);
                } else {
                    refusals.add(refusal.getCode());
                }
            });
            window.enter(turn[0]);
        }
    }

    private void finish(int writes, int afterMillis) {
        now += afterMillis * MS;
        for (int i = 0; i < writes; i++) {
            logged.remove().end(true);
        }
        window.proceed();
    }
}
