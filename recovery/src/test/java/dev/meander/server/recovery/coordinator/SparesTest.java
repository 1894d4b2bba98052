package dev.meander.server.recovery.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.wire.Copy;
import dev.meander.wire.Place;
import org.junit.jupiter.api.Test;

class SparesTest {
    /** On the heap such an item takes over 200 bytes, though it is sent in about 10. */
    @Test
    void tinyItemsCountWithWhatTheyTakeInMemory() {
        Spares spares = new Spares(100_000);
        Spares.Source source = new Spares.Source(Copy.getDefaultInstance(), Span.GROUND, Copy.getDefaultInstance());

        for (int number = 0; number < 5000 && !spares.isFull(); number++) {
            spares.add(
                    Place.newBuilder()
                            .setName(ByteString.copyFromUtf8("\1a" + number))
                            .build(),
                    source,
                    false);
        }

        assertThat(spares.all()).hasSizeBetween(100, 500);
    }
}
