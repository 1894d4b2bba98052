package dev.meander.server.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.HomeRow;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.Evidence;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class EvidencePageTest {
    @Test
    void anItemThatWasPutAgainAfterADropCountsAsDeletedUpToTheCut() {
        RecoveryRequest request = RecoveryRequest.newBuilder()
                .setKey(Wire.of(Span.HOMES.start()))
                .setScan(RecoveryRequest.Scan.newBuilder()
                        .setEnd(Wire.of(Span.HOMES.end()))
                        .setHomes(Wire.of(Span.HOMES)))
                .build();
        RangeMeta meta = RangeMeta.newBuilder()
                .addCuts(Cut.newBuilder()
                        .setDrop(Drop.newBuilder().setLayer("fair"))
                        .setVersion(10)
                        .setCleared(12))
                .build();
        EvidencePage rows = new EvidencePage(request, Span.HOMES, meta, 1 << 20);
        ItemName name = ItemName.of("fair".getBytes(UTF_8), "stall".getBytes(UTF_8));

        rows.row(name.homeKey(), name.toWire().toByteArray(), new HomeRow(5, 20, 0, List.of()).encode());

        assertThat(rows.page().getEvidenceList())
                .extracting(Evidence::getKind, Evidence::getVersion)
                .containsExactly(tuple(Evidence.Kind.HOME, 20L), tuple(Evidence.Kind.DELETED, 11L));
    }
}
