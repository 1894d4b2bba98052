package dev.meander.server.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WitnessTokensTest {
    private final WitnessTokens tokens = new WitnessTokens();

    @Test
    void aTokenCountsOnlyForLeasesThatAreAskedForAfterItWasFirstHeard() {
        tokens.hear(1, 70, 100);
        tokens.hear(1, 70, 300);
        assertThat(tokens.knownBefore(1, 100)).isEmpty();
        assertThat(tokens.knownBefore(1, 200)).hasValue(70);

        tokens.hear(1, 71, 400);
        assertThat(tokens.knownBefore(1, 200)).isEmpty();
        assertThat(tokens.knownBefore(1, 401)).hasValue(71);
    }
}
