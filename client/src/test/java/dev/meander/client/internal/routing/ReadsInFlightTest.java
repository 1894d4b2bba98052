package dev.meander.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadsInFlightTest {
    @Test
    void aThreadKeepsManyReadsOnlyWhereTheyGoFarAndToDifferentServers() {
        assertThat(harmless(4_000_000, 400)).isEqualTo(40);
        assertThat(harmless(4_000_000, 3)).isEqualTo(ReadsInFlight.MIN_READS);
        assertThat(harmless(150_000, 400)).isEqualTo(ReadsInFlight.MIN_READS);
    }

    private static double harmless(long roundTripNanos, int servers) {
        ReadsInFlight reads = new ReadsInFlight();
        for (int i = 0; i < 200; i++) {
            reads.observe(roundTripNanos, servers);
        }
        return reads.harmlessReads();
    }
}
