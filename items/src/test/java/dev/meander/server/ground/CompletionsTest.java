package dev.meander.server.ground;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompletionsTest {
    private static final long STEP_NANOS = 10_000_000;

    private final Completions completions = new Completions();

    @Test
    void aNoteCountsFromWhenItsEntryIsComplete() {
        completions.applied(5, 1);
        completions.applied(6, 4);
        completions.completed(5, STEP_NANOS);
        completions.completed(6, 2 * STEP_NANOS);

        assertThat(completions.completeBefore(STEP_NANOS)).isZero();
        assertThat(completions.completeBefore(2 * STEP_NANOS)).isEqualTo(1);
        assertThat(completions.completeBefore(2 * STEP_NANOS + 1)).isEqualTo(4);
    }

    @Test
    void oldSamplesAreThinnedButNeverClaimTooMuch() {
        for (long number = 1; number <= 5000; number++) {
            completions.applied(number, number);
            completions.completed(number, number * STEP_NANOS);
        }
        for (long number = 1; number <= 5000; number++) {
            assertThat(completions.completeBefore(number * STEP_NANOS + 1))
                    .isBetween(number > 4800 ? number : 1, number);
        }
    }
}
