package dev.meander.server.rollback;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Ids;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.wire.Members;
import dev.meander.wire.PairReport;
import dev.meander.wire.Server;
import dev.meander.wire.Testimony;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Server 1 of seven without zones starts. Servers 5 to 7 answer, and 2 and 3 are silent. */
class AnswersTest {
    private static final long SELF = 1;
    private static final long PARTNER = 2;

    private final Map<Long, Testimony> testimonies = new HashMap<>(Map.of(
            5L, Testimony.getDefaultInstance(),
            6L, Testimony.getDefaultInstance(),
            7L, Testimony.getDefaultInstance()));
    private final List<Server> listed = new ArrayList<>(LongStream.rangeClosed(1, 7)
            .mapToObj(node -> Server.newBuilder()
                    .setId(node)
                    .setState(Server.State.ACTIVE)
                    .build())
            .toList());

    @Test
    void theAnswersMustLeaveNoQuorumSilent() {
        assertThat(includeEveryReport(1, 2, 3, 4, 5, 6, 7)).isFalse();
        testimonies.put(4L, Testimony.newBuilder().setOutdated(true).build());
        assertThat(includeEveryReport(1, 2, 3, 4, 5, 6, 7)).isFalse();
        testimonies.put(4L, Testimony.getDefaultInstance());
        assertThat(includeEveryReport(1, 2, 3, 4, 5, 6, 7)).isTrue();
    }

    @Test
    void aDiskThatWasReplacedStillCountsAsSilent() {
        listed.set(3, listed.get(3).toBuilder().setState(Server.State.REPLACED).build());
        assertThat(includeEveryReport(1, 2, 3, 5, 6, 7)).isFalse();
    }

    @Test
    void soDoesOneThatHasJoinedSince() {
        testimonies.put(8L, Testimony.getDefaultInstance());
        assertThat(includeEveryReport(1, 2, 3, 4, 5, 6, 7, 8)).isFalse();
    }

    @Test
    void groundNeedsAVoterThatAnswersAndHasAtMostOneSilent() {
        assertThat(speakFor(SELF, 2, 5)).isTrue();
        assertThat(speakFor(2, 5, 6)).isTrue();
        assertThat(speakFor(2, 3, 5)).isFalse();
        assertThat(speakFor(SELF, 2)).isFalse();
    }

    private boolean speakFor(long... voters) {
        Members.Builder ground = Members.newBuilder();
        LongStream.of(voters).forEach(node -> ground.addVoters(Ids.replica(node, 1)));
        return new Answers(SELF, testimonies).speakFor(ground.build());
    }

    @Test
    void aPairIsOpenUntilALaterReportDropsIt() {
        hold(5, pair(3).setOutlived(true));
        assertThat(showOpenPair()).isTrue();
        hold(6, pair(2).setPeers(0, PairReport.Peer.newBuilder().setNode(SELF).setSighted(true)));
        assertThat(showOpenPair()).isTrue();
        hold(7, pair(4).setPeers(0, PairReport.Peer.newBuilder().setNode(SELF).setSighted(true)));
        assertThat(showOpenPair()).isFalse();
    }

    @Test
    void aPartingEndsAPairOnlyIfItIsTheLater() {
        hold(5, pair(3).setOutlived(true));
        PairReport.Builder parting = PairReport.newBuilder()
                .setNode(SELF)
                .setSerial(1)
                .addPeers(PairReport.Peer.newBuilder().setNode(PARTNER).setParted(true));
        hold(6, parting.setSyncs(49));
        assertThat(showOpenPair()).isTrue();
        hold(6, parting.setSyncs(50));
        assertThat(showOpenPair()).isFalse();
    }

    @Test
    void aPairThatNoRecorderOutlivedStoppedWithThem() {
        hold(5, pair(3));
        assertThat(new Answers(SELF, testimonies).showOpenPair(false)).isTrue();
        assertThat(showOpenPair()).isFalse();
        hold(6, pair(2).setOutlived(true));
        assertThat(showOpenPair()).isTrue();
    }

    /** A sighting from before the partner's start may lack the last syncs of this server. */
    @Test
    void aPartnersPartingCountsOnlyIfItHadSightedThisServer() {
        record(5, parting(false));
        assertThat(partnerHadParted()).isFalse();
        record(5, parting(true));
        assertThat(partnerHadParted()).isTrue();
    }

    @Test
    void aPartingStandsThroughThePartnersRestarts() {
        record(5, parting(true), parting(false).setBoot(1), parting(false).setBoot(2));
        assertThat(partnerHadParted()).isTrue();
    }

    @Test
    void aPartingDoesNotCountAfterALaterMeeting() {
        hold(5, parting(true));
        PairReport.Peer.Builder met = PairReport.Peer.newBuilder().setNode(PARTNER);
        hold(6, PairReport.newBuilder().setNode(SELF).addPeers(met.setSyncs(70)));
        assertThat(partnerHadParted()).isTrue();
        hold(6, PairReport.newBuilder().setNode(SELF).addPeers(met.setSyncs(71)));
        assertThat(partnerHadParted()).isFalse();
    }

    /** The partner's report after 70 syncs of its own. */
    private static PairReport.Builder parting(boolean sighted) {
        return PairReport.newBuilder()
                .setNode(PARTNER)
                .setSyncs(70)
                .addPeers(PairReport.Peer.newBuilder()
                        .setNode(SELF)
                        .setParted(true)
                        .setSighted(sighted));
    }

    private boolean partnerHadParted() {
        return new Answers(SELF, testimonies).silentHadParted(Set.of(PARTNER, 7L), _ -> false);
    }

    /** The partner's report, which has seen 50 syncs of this server. */
    private static PairReport.Builder pair(long serial) {
        return PairReport.newBuilder()
                .setNode(PARTNER)
                .setSerial(serial)
                .addPeers(
                        PairReport.Peer.newBuilder().setNode(SELF).setSyncs(50).setPartner(true));
    }

    private void record(long recorder, PairReport.Builder... reports) {
        PairRecords records = new PairRecords(List.of());
        for (PairReport.Builder report : reports) {
            records.record(report.build());
        }
        testimonies.put(
                recorder,
                Testimony.newBuilder().addAllPairReports(records.about(SELF)).build());
    }

    private void hold(long recorder, PairReport.Builder report) {
        testimonies.put(recorder, Testimony.newBuilder().addPairReports(report).build());
    }

    private boolean showOpenPair() {
        return new Answers(SELF, testimonies).showOpenPair(true);
    }

    private boolean includeEveryReport(long... holders) {
        ClusterQuorum quorum = new ClusterQuorum(LongStream.of(holders).boxed().collect(toMap(node -> node, _ -> "")));
        return new Answers(SELF, testimonies).includeEveryReport(quorum, listed, false);
    }
}
