package dev.meander.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.wire.ScanRequest;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ScanPageTest {
    @Test
    void aPageWhoseRequestHasTimedOutWantsNoMoreRows() {
        AtomicBoolean answered = new AtomicBoolean();
        ScanRequest request = ScanRequest.newBuilder().setPageBytes(1 << 20).build();
        ScanPage page = new ScanPage(request, Span.GROUND, new SplittableRandom(1), answered::get);
        assertThat(page.isFull()).isFalse();

        answered.set(true);

        assertThat(page.isFull()).isTrue();
    }
}
