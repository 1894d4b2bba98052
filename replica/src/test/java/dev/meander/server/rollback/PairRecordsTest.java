package dev.meander.server.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.PairReport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairRecordsTest {
    @ParameterizedTest
    @CsvSource({"1, false", "5, true"})
    void aRecorderThatRestartsKnowsWhetherItHadOutlivedAReport(int beats, boolean outlived) {
        PairRecords records = new PairRecords(List.of());
        records.record(PairReport.newBuilder()
                .setNode(1)
                .setSerial(1)
                .addPeers(PairReport.Peer.newBuilder().setNode(2).setPartner(true))
                .build());
        for (int i = 0; i < beats * RollbackDetector.BEAT_TICKS; i++) {
            records.tick();
        }

        PairRecords restarted = new PairRecords(List.copyOf(records.without(_ -> false)));
        assertThat(restarted.about(2)).extracting(PairReport::getOutlived).containsExactly(outlived);
    }
}
