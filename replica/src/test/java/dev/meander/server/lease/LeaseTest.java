package dev.meander.server.lease;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Ids;
import dev.meander.raft.Message;
import dev.meander.wire.Members;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas on one clock. After every exchange of batches, whoever may answer must have all that is complete. */
class LeaseTest {
    private static final int LEASE_TICKS = 20;
    private static final List<Long> VOTERS = List.of(Ids.replica(1, 1), Ids.replica(2, 1), Ids.replica(3, 1));
    private static final RangeDescriptor RANGE = RangeDescriptor.newBuilder()
            .setId(7)
            .setGeneration(1)
            .setMembers(Members.newBuilder().addAllVoters(VOTERS))
            .addAllReaders(VOTERS)
            .setLeaseMs(LEASE_TICKS * 100)
            .build();

    private long nowNanos = 1;
    private final List<TestReplica> all = LongStream.rangeClosed(1, 3)
            .mapToObj(node -> new TestReplica(node, RANGE, () -> nowNanos))
            .toList();
    private final TestReplica leader = all.get(0);
    private final TestReplica follower = all.get(1);
    private final List<PeerBatch> sent = new ArrayList<>();
    private Predicate<PeerBatch> lost = batch -> false;

    LeaseTest() {
        leader.raft().campaign();
        run(2 * LEASE_TICKS);
        sent.clear();
    }

    @Test
    void aQuiescentRangeKeepsItsLeasesByEmptyBatches() {
        run(5 * LEASE_TICKS);

        assertThat(all).allMatch(TestReplica::mayAnswer);
        assertThat(sent)
                .allMatch(batch -> batch.getRaftCount() + batch.getReportsCount() + batch.getGrantsCount() == 0);
    }

    @Test
    void eachWaiterIsWokenByTheFirstLeaseThatIsNewEnoughForIt() {
        List<String> woken = new ArrayList<>();
        var _ = follower.holder.renewAfter(nowNanos, () -> woken.add("first"));
        var _ = follower.holder.renewAfter(nowNanos + follower.leaseNanos(), () -> woken.add("second"));
        run(LEASE_TICKS / 2);
        assertThat(woken).containsExactly("first");
        run(2 * LEASE_TICKS);
        assertThat(woken).containsExactly("first", "second");
    }

    @Test
    void anEntryIsCompleteAsSoonAsAllHaveAppliedIt() {
        long index = write(leader);
        exchange();

        assertThat(leader.complete()).isEqualTo(index);
    }

    @Test
    void anEntryWaitsForTheLeaseOfAReplicaThatIsCutOff() {
        isolate(follower);
        long index = write(leader);

        run(LEASE_TICKS - 2);
        assertThat(follower.mayAnswer()).isTrue();
        assertThat(leader.complete()).isLessThan(index);
        run(4);
        assertThat(follower.mayAnswer()).isFalse();
        assertThat(leader.complete()).isEqualTo(index);
        assertThat(requireNonNull(leader.grantor).reviseReaders(nowNanos))
                .containsExactly(VOTERS.get(0), VOTERS.get(2));
    }

    @Test
    void aHolderThatStopsApplyingLosesItsStandingGrant() {
        follower.applying = false;
        long index = write(leader);

        run(2 * LEASE_TICKS);

        assertThat(follower.mayAnswer()).isFalse();
        assertThat(leader.complete()).isEqualTo(index);
    }

    @Test
    void aNewLeaderWaitsForTheOldOnesLeaseAndNoLonger() {
        isolate(leader);
        run(LEASE_TICKS - 2);
        TestReplica successor = all.stream()
                .skip(1)
                .filter(replica -> replica.raft().isLeader())
                .findAny()
                .orElseThrow();
        long index = write(successor);
        exchange();

        assertThat(leader.mayAnswer()).isTrue();
        assertThat(successor.complete()).isLessThan(index);
        run(5);
        assertThat(successor.complete()).isEqualTo(index);
    }

    @Test
    void aGrantThatWasOnItsWayWhenTheLeaseWasGivenUpMeansNothing() {
        follower.holder.renewAfter(nowNanos, () -> {});
        exchange();
        PeerBatch granting = sent.stream()
                .filter(batch -> batch.getGrantsCount() > 0)
                .findAny()
                .orElseThrow();

        follower.holder.giveUp();
        follower.receive(granting);

        assertThat(follower.mayAnswer()).isFalse();
    }

    /** Its own lease needs nobody's echo until a quorum's runs out, and it grants others by its own word. */
    @Test
    void aLeaderHasBackedLeasesUntilItStopsLeading() {
        isolate(leader);
        run(5);

        leader.quiescence.cut();

        assertThat(backingInVoteOf(leader)).isEqualTo(nowNanos);
    }

    /** Its reply confirms the lead, also while another range has ended the epoch that would record that. */
    @Test
    void aFollowerBacksALeaseByHearingAHeartbeat() {
        follower.link(leader.node).epochs.local().ended = true;
        nowNanos += TestReplica.INTERVALS.tickNanos();

        leader.raft().confirm();
        leader.advance();
        follower.receive(leader.takeBatchFor(follower.node));
        follower.quiescence.cut();

        assertThat(backingInVoteOf(follower)).isEqualTo(nowNanos);
    }

    @Test
    void aFollowerBacksItsOwnLease() {
        follower.link(leader.node).epochs.local().ended = true;
        nowNanos += TestReplica.INTERVALS.tickNanos();
        long askedNanos = nowNanos;
        follower.holder.renewAfter(askedNanos - 1, () -> {});
        follower.advance();

        leader.receive(follower.takeBatchFor(leader.node));
        follower.receive(leader.takeBatchFor(follower.node));
        follower.quiescence.cut();

        assertThat(follower.holder.endNanos()).isEqualTo(askedNanos + follower.leaseNanos());
        assertThat(backingInVoteOf(follower)).isEqualTo(askedNanos);
    }

    /** The moment from which a leader that it elects waits out a lease. */
    private long backingInVoteOf(TestReplica voter) {
        Message vote = new Message(RaftMessage.Type.VOTE_REPLY, 0, 0, 0, 0);
        voter.quiescence.stamp(vote);
        return nowNanos - vote.unbackedNanos;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void requestsThatNeedANewLeaseShareOneAsk(int replica) {
        LeaseHolder holder = all.get(replica).holder;
        long arrivedNanos = nowNanos;
        AtomicInteger renewals = new AtomicInteger();
        holder.renewAfter(arrivedNanos, renewals::incrementAndGet);
        holder.renewAfter(arrivedNanos, renewals::incrementAndGet);

        exchange();

        assertThat(renewals).hasValue(2);
        assertThat(holder.endNanos()).isGreaterThan(arrivedNanos + leader.leaseNanos());
        assertThat(sent.stream().mapToInt(PeerBatch::getGrantsCount).sum()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void noLeaseMissesACompleteEntryThroughCutsLossAndHandovers(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int spell = 0; spell < 100; spell++) {
            int candidates = random.nextInt();
            int cutLinks = candidates & random.nextInt(1 << 16);
            double loss = random.nextDouble(0.3);
            lost = batch -> (cutLinks >> (3 * batch.getFrom() + batch.getTo()) & 1) != 0 || random.nextDouble() < loss;
            for (int ticks = random.nextInt(2 * LEASE_TICKS); ticks > 0; ticks--) {
                TestReplica any = all.get(random.nextInt(3));
                write(any);
                if (any.raft().isLeader() && random.nextInt(20) == 0) {
                    any.raft().transferTo(VOTERS.get((int) (any.node % 3)));
                }
                run(1);
                sent.clear();
            }
        }
        lost = batch -> false;
        run(3 * LEASE_TICKS);

        assertThat(all).allMatch(replica -> replica.mayAnswer() && replica.applied() > 100);
    }

    private static long write(TestReplica replica) {
        return replica.raft().propose(ByteString.copyFromUtf8("x"), List.of());
    }

    private void isolate(TestReplica replica) {
        lost = batch -> (batch.getFrom() == replica.node) != (batch.getTo() == replica.node);
    }

    private void run(int ticks) {
        for (int i = 0; i < ticks; i++) {
            nowNanos += TestReplica.INTERVALS.tickNanos();
            all.forEach(TestReplica::tick);
            exchange();
        }
    }

    /** Enough rounds of batches for any conversation to end, in next to no time. */
    private void exchange() {
        for (int round = 0; round < 8; round++) {
            nowNanos++;
            for (TestReplica from : all) {
                from.advance();
                for (TestReplica to : all) {
                    PeerBatch batch = from.takeBatchFor(to.node);
                    sent.add(batch);
                    if (!lost.test(batch)) {
                        to.receive(batch);
                    }
                }
                checkLeases();
            }
        }
    }

    private void checkLeases() {
        long complete = all.stream().mapToLong(TestReplica::complete).max().orElseThrow();
        for (TestReplica replica : all) {
            if (replica.mayAnswer() && replica.applied() < complete) {
                throw new AssertionError("node " + replica.node + " may answer without entry " + complete);
            }
        }
    }
}
