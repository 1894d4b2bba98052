package dev.meander.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkWindowTest {
    private static final int MOST = 2 << 20;
    private static final int REQUEST = 32 << 10;
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 400})
    void settlesOnAShortQueueHoweverFarTheServerIs(int distanceMillis) {
        int bytesPerMilli = 2000;
        BulkWindow window = new BulkWindow(MOST);
        window.replied(100, distanceMillis * MILLI, false);
        for (int i = 0; i < 1000; i++) {
            window.replied(REQUEST, Math.max(distanceMillis, window.bytes() / bytesPerMilli) * MILLI, false);
        }
        assertThat(window.bytes() / bytesPerMilli - distanceMillis).isBetween(150, 250);
    }

    @Test
    void opensFullyForAQuickServerAndNearlyClosesWhenItRefuses() {
        BulkWindow window = new BulkWindow(MOST);
        for (int i = 0; i < 1000; i++) {
            window.replied(REQUEST, MILLI, false);
        }
        assertThat(window.bytes()).isEqualTo(MOST);
        for (int i = 0; i < 1000; i++) {
            window.replied(REQUEST, MILLI, true);
        }
        assertThat(window.bytes()).isBetween(REQUEST, MOST / 10);
    }
}
