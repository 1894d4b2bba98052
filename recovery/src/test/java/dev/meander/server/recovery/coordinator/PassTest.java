package dev.meander.server.recovery.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Span;
import dev.meander.wire.Evidence;
import java.util.List;
import org.junit.jupiter.api.Test;

class PassTest {
    /** A page that stayed in memory for one name would not shrink with the pass. */
    @Test
    void itSharesNoBytesWithThePageThatANameCameIn() {
        byte[] page = {1, 'a', 'b', 0};
        Pass pass = new Pass(Span.HOMES, 1 << 20);
        pass.add(Evidence.newBuilder()
                .setName(UnsafeByteOperations.unsafeWrap(page, 0, 3))
                .build());

        page[2] = 'x';

        List<Evidence> kept = Iterables.getOnlyElement(pass.take().values());
        assertThat(kept.getFirst().getName().toStringUtf8()).isEqualTo("\1ab");
    }
}
