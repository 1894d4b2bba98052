package dev.meander.server.rollback;

import static dev.meander.wire.DiskState.Verdict.CONFIRMED;
import static dev.meander.wire.DiskState.Verdict.OUTDATED;
import static dev.meander.wire.DiskState.Verdict.WAITING;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.meander.protocol.Ids;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.server.config.Settings;
import dev.meander.wire.DiskHistory;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.DiskState;
import dev.meander.wire.Members;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Detectors that are wired straight to each other, each a peer of all the rest. */
class RollbackDetectorTest {
    private static final long TICK_NANOS = 100_000_000;
    private static final ClusterQuorum NO_HOLDERS = new ClusterQuorum(Map.of());

    private final List<Server> servers = new ArrayList<>();
    private long now;
    private long boots;
    /** Pairs of servers that cannot reach each other. */
    private final Set<Set<Long>> broken = new HashSet<>();

    private record Image(NodeRecord record, long syncs) {}

    private final class Server implements RollbackDetector.Owner {
        final long id = servers.size();
        final Map<Long, PeerBatch.Builder> outbox = new TreeMap<>();
        RollbackDetector detector;
        long syncs;
        boolean running;
        boolean cutOff;
        boolean forked;
        boolean inDoubt;
        boolean full;
        /** It shares no range with the others. */
        boolean stranger;

        /** It holds nothing, and only watches. */
        boolean spare;

        /** With none, only what peers can tell counts. */
        ClusterQuorum holders = NO_HOLDERS;

        Image copy() {
            NodeRecord.Builder record = NodeRecord.newBuilder().setCluster(1).setNode(id);
            detector.save(record, node -> false);
            return new Image(record.build(), syncs);
        }

        void start(Image image) {
            syncs = image.syncs;
            running = true;
            outbox.clear();
            detector = new RollbackDetector(this, new Settings(Map.of()), image.record, ++boots, now);
        }

        void restart() {
            start(copy());
        }

        DiskState.Verdict verdict() {
            return detector.state().getVerdict();
        }

        PeerBatch signed(long to) {
            PeerBatch.Builder batch = batchTo(to, true).setFrom(id).setTo(to);
            outbox.remove(to);
            detector.sign(batch);
            if (batch.getRaftCount() > 0) {
                detector.voted();
            }
            return batch.build();
        }

        @Override
        public ClusterQuorum holders() {
            return holders;
        }

        @Override
        public List<dev.meander.wire.Server> listedAtStart() {
            return holders.members().stream()
                    .map(node ->
                            dev.meander.wire.Server.newBuilder().setId(node).build())
                    .toList();
        }

        @Override
        public List<dev.meander.wire.Server> listed() {
            return listedAtStart();
        }

        @Override
        public void schedule(long delayNanos, LongConsumer atNanos) {
            throw new AssertionError("the default tick needs no other timer");
        }

        @Override
        public void pairRecorded() {}

        @Override
        public boolean isInDoubt() {
            return inDoubt;
        }

        @Override
        public boolean awaitsRoom() {
            return full;
        }

        @Override
        public long syncedBatches() {
            return syncs;
        }

        @Override
        public void log(DiskHistory history, Runnable synced) {
            syncs++;
            synced.run();
        }

        @Override
        public PeerBatch.Builder batchTo(long node, boolean urgent) {
            return outbox.computeIfAbsent(node, key -> PeerBatch.newBuilder());
        }

        @Override
        public DiskPeers peers() {
            Set<Long> others = new TreeSet<>();
            servers.stream()
                    .filter(other -> other.id != id && !stranger && !other.stranger)
                    .forEach(other -> others.add(other.id));
            Set<Long> watchers = Sets.filter(others, node -> spare || servers.get(node.intValue()).spare);
            return new DiskPeers(Sets.difference(others, watchers), watchers, List.of());
        }

        @Override
        public void sawOutdated(long node) {}

        @Override
        public void outdated(long prover) {}

        @Override
        public void forked(long node) {
            forked = true;
            running = false;
        }
    }

    private Server cluster(int size) {
        for (int i = 0; i < size; i++) {
            servers.add(new Server());
        }
        servers.forEach(server -> server.start(
                new Image(NodeRecord.newBuilder().setNode(server.id).build(), 0)));
        run(10);
        return servers.getFirst();
    }

    private void run(int seconds) {
        for (int tick = 0; tick < 10 * seconds; tick++) {
            now += TICK_NANOS;
            for (Server from : servers) {
                if (from.running) {
                    from.detector.tick(now);
                    List.copyOf(from.outbox.keySet()).forEach(to -> deliver(from, from.signed(to)));
                }
            }
        }
    }

    private void deliver(Server from, PeerBatch batch) {
        Server to = servers.get((int) batch.getTo());
        if (to.running && !to.cutOff && !from.cutOff && !broken.contains(Set.of(from.id, to.id))) {
            var _ = to.detector.admit(batch, now);
        }
    }

    /** Three of seven lose power first, and three last. One of the last stays dead. */
    @Test
    void theLackOfAReportDoesNotMakeUpForPeersThatMissedTheEnd() {
        Server server = cluster(7);
        servers.forEach(each -> each.holders = holders(7));
        run(5);
        for (List<Server> some : List.of(servers.subList(4, 7), List.of(server), servers.subList(1, 4))) {
            some.forEach(each -> each.running = false);
            run(10);
        }
        servers.subList(2, 7).forEach(Server::restart);
        server.restart();
        run(10);
        assertThat(server.verdict()).isEqualTo(WAITING);
    }

    private ClusterQuorum holders(int count) {
        return new ClusterQuorum(servers.stream().limit(count).collect(toMap(server -> server.id, _ -> "")));
    }

    @Test
    void theNewestOfSeveralRestoredDisksWaits() {
        Server newest = cluster(4);
        List<Image> older = servers.stream().map(Server::copy).toList();
        run(5);
        newest.restart();
        servers.get(1).restart();
        servers.get(2).start(older.get(2));
        servers.get(3).start(older.get(3));
        run(10);
        assertThat(servers)
                .extracting(Server::verdict)
                .containsExactly(
                        DiskState.Verdict.WAITING,
                        DiskState.Verdict.WAITING,
                        DiskState.Verdict.OUTDATED,
                        DiskState.Verdict.OUTDATED);
        assertThat(newest.detector.state().getAmongOldCopies()).isTrue();
        assertThat(newest.detector.state().getAwaitedList()).containsExactly(2L, 3L);
        assertThat(newest.detector.vouch(now)).isFalse();
    }

    @Test
    void aPeerThatRanThroughoutConfirmsAmongOldCopiesToo() {
        Server restarted = cluster(4);
        List<Image> older = servers.stream().map(Server::copy).toList();
        run(5);
        restarted.restart();
        servers.get(2).start(older.get(2));
        servers.get(3).start(older.get(3));
        run(1);
        assertThat(restarted.verdict()).isEqualTo(DiskState.Verdict.CONFIRMED);
    }

    @Test
    void theWordOfAllPeersConfirmsAtOnce() {
        Server first = cluster(3);
        servers.forEach(Server::restart);
        assertThat(first.verdict()).isEqualTo(WAITING);
        run(1);
        assertThat(servers).allMatch(server -> server.verdict() == CONFIRMED);
        assertThat(first.detector.isSightedFirstHandBy(1)).isFalse();
    }

    @Test
    void aServerWithoutRoomToStartTestifiesButIsNotConfirmed() {
        Server first = cluster(3);
        first.full = true;
        long syncs = first.syncs;
        servers.forEach(Server::restart);
        run(10);
        assertThat(servers).extracting(Server::verdict).containsExactly(WAITING, CONFIRMED, CONFIRMED);
        assertThat(first.detector.isStuck()).isTrue();
        assertThat(first.detector.vouch(now)).isFalse();
        assertThat(first.syncs).isEqualTo(syncs);

        first.full = false;
        run(1);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
    }

    @Test
    void oneMissingSyncIsEnoughToBeOutdatedForGood() {
        Server first = cluster(3);
        Image copy = first.copy();
        first.syncs++;
        deliver(first, first.signed(1));
        first.start(copy);
        run(1);
        assertThat(first.verdict()).isEqualTo(OUTDATED);

        servers.get(1).running = false;
        first.restart();
        run(10);
        assertThat(first.verdict()).isEqualTo(OUTDATED);
    }

    @Test
    void aPeerThatRanThroughoutConfirmsAloneOnceTheOthersHaveHadTheirTime() {
        Server first = cluster(3);
        servers.get(2).running = false;
        run(3);
        first.running = false;
        run(100);
        first.restart();
        run(2);
        assertThat(first.verdict()).isEqualTo(WAITING);
        run(2);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
        assertThat(first.detector.isSightedFirstHandBy(1)).isTrue();
    }

    @Test
    void aPeerThatWasPausedSinceDoesNot() {
        Server first = cluster(3);
        servers.forEach(server -> server.running = false);
        run(2);
        servers.get(1).running = true;
        first.restart();
        run(10);
        assertThat(first.detector.state().getAwaitedList()).containsExactly(2L);
        assertThat(first.verdict()).isEqualTo(WAITING);
    }

    @Test
    void aPeerThatLostTouchBeforeTheDiskStoppedDoesNot() {
        Server first = cluster(3);
        servers.get(1).cutOff = true;
        run(3);
        servers.get(2).running = false;
        servers.get(1).cutOff = false;
        first.restart();
        run(10);
        assertThat(first.detector.state().getAwaitedList()).containsExactly(2L);
        assertThat(first.verdict()).isEqualTo(WAITING);
    }

    @Test
    void aServerThatNobodyHearsLogsNoBeatsAndSoCanStillBeConfirmed() {
        Server first = cluster(3);
        servers.get(2).running = false;
        run(3);
        first.cutOff = true;
        run(100);
        first.cutOff = false;
        first.restart();
        run(4);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
    }

    @Test
    void afterALossOfPowerHalfOfThePeersAreTooFew() {
        Server first = cluster(5);
        servers.forEach(server -> server.running = false);
        servers.subList(0, 3).forEach(Server::restart);
        run(10);
        assertThat(first.detector.state().getAwaitedList()).containsExactly(3L, 4L);
        assertThat(first.verdict()).isEqualTo(WAITING);
        servers.get(3).restart();
        run(1);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
    }

    @Test
    void aSpareThatMissedTheEndCountsNoMoreThanADeadOne() {
        Server first = cluster(5);
        Server spare = servers.getLast();
        spare.spare = true;
        spare.running = false;
        run(10);
        servers.get(3).running = false;
        List.of(first, servers.get(1), servers.get(2), spare).forEach(Server::restart);
        run(10);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
    }

    @Test
    void aMajorityThatWentDownEarlierDoesNotCount() {
        Server first = cluster(5);
        servers.subList(1, 4).forEach(server -> server.running = false);
        run(10);
        servers.get(4).running = false;
        servers.subList(0, 4).forEach(Server::restart);
        run(10);
        assertThat(first.detector.state().getAwaitedList()).containsExactly(4L);
        assertThat(first.verdict()).isEqualTo(WAITING);
    }

    @Test
    void aMachineThatIsRestoredWithItsMemoryIsNotListenedToAndLearnsWhy() {
        Server first = cluster(3);
        long earlier = first.syncs;
        first.syncs += 100;
        run(1);
        first.syncs = earlier;
        assertThat(servers.get(1).detector.admit(first.signed(1), now)).isFalse();
        deliver(servers.get(1), servers.get(1).signed(0));
        assertThat(first.verdict()).isEqualTo(OUTDATED);
    }

    @Test
    void aReplicaIsDiscardedAtOnceUnlessAVoterIsSilentAndThenAfterOneWait() {
        Server first = cluster(3);
        Members.Builder group = Members.newBuilder();
        servers.forEach(server -> group.addVoters(Ids.replica(server.id, 1)));
        assertThat(first.detector.mayDiscard(group.build(), first.id, now)).isTrue();

        servers.get(2).running = false;
        run(60);
        assertThat(first.detector.mayDiscard(group.build(), first.id, now)).isFalse();
        first.detector.save(NodeRecord.newBuilder(), node -> node == 2);
        run(3);
        assertThat(first.detector.mayDiscard(group.build(), first.id, now)).isTrue();
    }

    @Test
    void aLateBatchCondemnsNobody() {
        Server first = cluster(3);
        PeerBatch late = first.signed(1);
        run(3);
        deliver(first, late);
        run(1);
        first.restart();
        run(3);
        deliver(first, late);
        run(1);
        assertThat(servers).allMatch(server -> server.verdict() == CONFIRMED && !server.forked);
    }

    /** The second is cut off as the first is copied, and the third, which sees the first go on, then stops. The operator is mistaken. */
    private Server wronglyConfirmed() {
        Server first = cluster(3);
        servers.get(1).cutOff = true;
        Image copy = first.copy();
        run(10);
        servers.get(2).running = false;
        servers.get(1).cutOff = false;
        first.start(copy);
        run(100);
        assertThat(first.verdict()).isEqualTo(WAITING);
        assertThat(first.detector.vouch(now)).isTrue();
        run(100);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
        return first;
    }

    private void vote(Server voter) {
        voter.batchTo(1, true).addRaft(RaftMessage.newBuilder().setType(RaftMessage.Type.VOTE_REPLY));
        run(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theServerThatHoldsWhatAWronglyConfirmedDiskLostStops(int restarts) {
        Server first = wronglyConfirmed();
        vote(first);
        for (int i = 0; i < restarts; i++) {
            first.restart();
            run(10);
        }
        Server ahead = servers.get(2);
        ahead.restart();
        run(1);
        assertThat(ahead.forked).isTrue();
        assertThat(ahead.verdict()).isEqualTo(WAITING);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
    }

    @Test
    void aWronglyConfirmedDiskThatHasNotVotedIsSimplyOutdated() {
        Server first = wronglyConfirmed();
        servers.get(2).restart();
        run(1);
        assertThat(first.verdict()).isEqualTo(OUTDATED);
        assertThat(servers.get(2).verdict()).isEqualTo(CONFIRMED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAbsenceThatHasEndedStopsNobody(boolean setBack) {
        Server first = cluster(3);
        Server absent = servers.get(2);
        absent.running = false;
        run(3);
        first.restart();
        run(5);
        vote(first);
        Image during = first.copy();
        absent.restart();
        run(5);

        first.start(setBack ? during : first.copy());
        run(5);
        assertThat(absent.forked).isFalse();
        assertThat(first.verdict()).isEqualTo(setBack ? OUTDATED : CONFIRMED);
    }

    private static Members groupOf(int... nodes) {
        Members.Builder group = Members.newBuilder();
        for (int node : nodes) {
            group.addVoters(Ids.replica(node, 1));
        }
        return group.build();
    }

    private void assertWaitsForTheSecond(Server first) {
        run(20);
        assertThat(first.verdict()).isEqualTo(WAITING);
        assertThat(first.detector.state().getAwaitedList()).containsExactly(1L);
        assertThat(first.detector.state().getVouchable()).isTrue();
    }

    /** The first two go on by themselves, and stop. The others lose the second so long after the first, or before it. */
    private Server setBackBehindItsPeers(int size, int secondsBetween) {
        Server first = cluster(size);
        Image copy = first.copy();
        for (long lost : secondsBetween < 0 ? List.of(1L, 0L) : List.of(0L, 1L)) {
            servers.subList(2, size).forEach(peer -> broken.add(Set.of(peer.id, lost)));
            copy = lost == 0 ? first.copy() : copy;
            run(Math.abs(secondsBetween));
        }
        run(10);
        servers.get(1).running = false;
        broken.clear();
        first.start(copy);
        return first;
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 5", "3, -5", "4, 0", "4, 5", "4, -5", "9, 0", "9, 5", "9, -5"})
    void peersThatLostTwoWhichStillHeardEachOtherConfirmNeither(int size, int secondsBetween) {
        Server first = setBackBehindItsPeers(size, secondsBetween);
        assertWaitsForTheSecond(first);

        servers.subList(2, size).forEach(Server::restart);
        first.restart();
        run(20);
        assertThat(first.verdict()).as("after a restart of all that run").isEqualTo(WAITING);

        servers.get(1).restart();
        run(1);
        assertThat(first.verdict()).isEqualTo(OUTDATED);
    }

    @Test
    void aVoterThatOutlivedTheDiskAndSaidSoIsNotWaitedFor() {
        Server first = cluster(3);
        first.running = false;
        run(3);
        servers.get(1).running = false;
        first.restart();
        run(4);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
        assertThat(first.detector.rulesOutLossIn(groupOf(0, 1, 2))).isTrue();
    }

    @Test
    void norIsOneThatCannotReachItAndSaysSoLater() {
        Server first = cluster(3);
        broken.add(Set.of(0L, 1L));
        first.restart();
        run(5);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
    }

    @Test
    void butItIsIfItSaidThatItHadSeenTheDiskFurtherOn() {
        Server first = cluster(3);
        broken.add(Set.of(0L, 2L));
        Image copy = first.copy();
        run(5);
        first.running = false;
        run(5);
        servers.get(1).running = false;
        broken.clear();
        first.start(copy);
        assertWaitsForTheSecond(first);
    }

    @Test
    void andAgainOnceTheTwoHaveMet() {
        Server first = cluster(3);
        broken.add(Set.of(0L, 1L));
        run(5);
        broken.clear();
        deliver(servers.get(1), servers.get(1).signed(0));
        deliver(first, first.signed(2));
        servers.get(1).running = false;
        first.restart();
        assertWaitsForTheSecond(first);
    }

    @Test
    void whoHadPartedIsRememberedThroughALossOfPower() {
        Server first = cluster(5);
        servers.get(1).running = false;
        run(5);
        first.running = false;
        run(10);
        servers.subList(2, 5).forEach(Server::restart);
        first.restart();
        run(4);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
    }

    @Test
    void theOperatorMayVouchForAnyWholeLogOnceThePeersHaveHadTheirTime() {
        Server first = cluster(3);
        servers.get(1).running = false;
        servers.get(2).restart();
        first.restart();
        run(1);
        assertThat(first.detector.vouch(now)).isFalse();
        run(9);
        first.inDoubt = true;
        assertThat(first.detector.state().getVouchable()).isFalse();
        assertThat(first.detector.vouch(now)).isFalse();
        first.inDoubt = false;
        assertThat(first.detector.state().getVouchable()).isTrue();
        assertThat(first.detector.vouch(now)).isTrue();
    }

    @Test
    void aDoubtThatAVoterCouldNotEndOutlastsARestart() {
        Server first = cluster(5);
        servers.get(1).running = false;
        servers.stream().filter(server -> server.running).forEach(Server::restart);
        first.inDoubt = true;
        run(10);
        assertThat(first.verdict()).isEqualTo(CONFIRMED);
        first.batchTo(2, true).setHello(true);
        deliver(first, first.signed(2));
        run(1);
        assertThat(first.detector.isSightedFirstHandBy(2)).isFalse();

        first.restart();
        run(10);
        assertThat(first.detector.rulesOutLossIn(groupOf(0, 1, 2))).isFalse();
    }

    @Test
    void norDoesOneThatIsToldOfNoBeatsConfirmADiskAmongOldCopies() {
        Server first = cluster(4);
        List<Image> older = servers.stream().map(Server::copy).toList();
        run(5);
        servers.get(3).stranger = true;
        Image copy = first.copy();
        run(10);
        servers.get(1).start(older.get(1));
        servers.get(2).start(older.get(2));
        first.start(copy);
        first.batchTo(3, true).setHello(true);
        run(10);
        assertThat(first.detector.state().getAmongOldCopies()).isTrue();
    }

    @Test
    void aServerThatIsToldOfNoBeatsConfirmsNothing() {
        Server first = cluster(4);
        Server stranger = servers.get(3);
        stranger.stranger = true;
        Image copy = first.copy();
        run(10);
        servers.subList(1, 3).forEach(server -> server.running = false);
        first.start(copy);
        first.batchTo(stranger.id, true).setHello(true);
        run(10);
        assertThat(first.verdict()).isEqualTo(WAITING);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aForkIsReportedAlsoIfHearsayExposesTheDiskFirst(int teller) {
        Server first = wronglyConfirmed();
        vote(first);
        Server ahead = servers.get(2);
        ahead.restart();
        DiskProgress said = DiskProgress.newBuilder().setBoot(1).setSyncs(1000).build();
        PeerBatch news = servers.get(teller).signed(0).toBuilder()
                .clearSeenSyncs()
                .setSaidOfReceiver(said)
                .build();
        deliver(servers.get(teller), news);
        run(1);
        assertThat(ahead.forked).isTrue();
    }
}
