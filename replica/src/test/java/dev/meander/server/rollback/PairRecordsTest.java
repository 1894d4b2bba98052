package dev.meander.server.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.LogBatch;
import dev.meander.wire.PairReport;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    @Test
    void aCountStandsThoughItsSenderHasLostItInARestart() {
        PairRecords records = new PairRecords(List.of());
        PairReport.Peer.Builder peer = PairReport.Peer.newBuilder().setNode(2);
        records.record(
                PAIR.toBuilder().setPeers(0, peer.setSighted(true).setSyncs(50)).build());
        for (long boot = 1; boot <= 2; boot++) {
            records.record(PAIR.toBuilder()
                    .setBoot(boot)
                    .setPeers(0, peer.setSighted(false).setSyncs(40))
                    .build());
        }
        assertThat(PairRecords.highestSyncs(2, records.about(2))).isEqualTo(50);
    }
}
