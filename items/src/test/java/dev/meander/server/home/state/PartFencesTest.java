package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.WriteRecord;
import dev.meander.wire.Patch;
import dev.meander.wire.Write;
import org.junit.jupiter.api.Test;

class PartFencesTest {
    @Test
    void aGeometryIsAPartBesideAllTheOthers() {
        Write.Builder everything = patch().setTtlMs(1).setCaller(1).setBegan(100);
        PartFences fences = PartFences.NONE.after(record(everything), new WriteFence(0, 0, PartFences.NONE), false, 0);

        Write.Builder late = patch().setCaller(2).setFence(50);
        late.getPatchBuilder().setKeepPosition(true).setKeepValue(true);
        assertThat(fences.stop(record(late), 0)).isTrue();
    }

    private static Write.Builder patch() {
        return Write.newBuilder().setPatch(Patch.getDefaultInstance()).setAttributes(Outlines.mark(0));
    }

    private static WriteRecord record(Write.Builder write) {
        return WriteRecord.of(
                write.build(), ItemName.of("zones".getBytes(UTF_8), "z".getBytes(UTF_8)), 5, 0, write.getBegan());
    }
}
