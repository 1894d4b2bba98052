package dev.meander.server.recovery.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SparesTest {
    /** On the heap such an item takes over 200 bytes, though it is sent in about 10. */
    @Test
    void tinyItemsCountWithWhatTheyTakeInMemory() {
        Spares spares = new Spares(100_000);
        spares.addBadBlock(Span.GROUND);
        List<ByteString> names = IntStream.range(0, 5000)
                .mapToObj(number -> ByteString.copyFromUtf8("\1a" + number))
                .toList();

        names.forEach(name -> spares.add(Change.newBuilder().setName(name).build()));

        assertThat(names.stream()
                        .filter(name -> spares.of(List.of(
                                        Evidence.newBuilder().setName(name).build()))
                                != null)
                        .count())
                .isBetween(100L, 500L);
    }
}
