package dev.meander.server.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.LogBatch;
import dev.meander.wire.PairReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairRecordsTest {
    private static final PairReport PAIR = PairReport.newBuilder()
            .setNode(1)
            .setSerial(1)
            .addPeers(PairReport.Peer.newBuilder().setNode(2).setPartner(true))
            .build();

    @Test
    void aNewPartnerIsLoggedBeforeItsReportIsAcknowledged() {
        PairRecords records = new PairRecords(List.of());
        records.record(PAIR);
        assertThat(records.awaitsSync(1)).isTrue();
        LogBatch.Builder batch = LogBatch.newBuilder();
        records.logWith(batch);
        assertThat(batch.getPairReportsList()).containsExactly(PAIR);

        records.synced(PAIR);
        records.record(PAIR.toBuilder().setSerial(2).build());
        assertThat(records.awaitsSync(1)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "5, true"})
    void aRecorderThatRestartsKnowsWhetherItHadOutlivedAReport(int beats, boolean outlived) {
        PairRecords records = new PairRecords(List.of());
        records.record(PAIR);
        for (int i = 0; i < beats * RollbackDetector.BEAT_TICKS; i++) {
            records.tick();
        }

        PairRecords restarted = new PairRecords(List.copyOf(records.without(_ -> false)));
        assertThat(restarted.about(2)).extracting(PairReport::getOutlived).containsExactly(outlived);
    }
}
