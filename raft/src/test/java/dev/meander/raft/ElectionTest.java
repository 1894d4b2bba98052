package dev.meander.raft;

import static dev.meander.raft.Group.voters;
import static dev.meander.raft.Group.withLearner;
import static dev.meander.raft.Replica.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.RaftMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
    private final Group group = Group.led(3, voters(1, 2, 3));

    @Test
    void aSoleVoterLeadsAndCommitsOnlyAfterItsSyncs() {
        Group sole = new Group(2, withLearner(voters(1), 2), 1);
        sole.replica(1).diskStalled = true;
        assertThat(sole.write(1)).isZero();
        assertThat(sole.raft(1).commit()).isEqualTo(1);
        assertThat(sole.delivered).isEmpty();
        sole.replica(1).diskStalled = false;
        sole.settle();
        assertThat(sole.write(1)).isEqualTo(sole.raft(2).commit());

        sole.replica(1).diskStalled = true;
        long unsynced = sole.write(1);
        assertThat(sole.raft(1).commit()).isLessThan(unsynced);
        sole.replica(1).diskStalled = false;
        sole.settle();
        assertThat(sole.raft(2).commit()).isEqualTo(unsynced);
    }

    @Test
    void aVoterThatMayHaveLostACommittedEntryElectsNobodyWithoutIt() {
        group.isolate(3);
        long committed = group.write(1);
        group.replica(1).restart();
        group.replica(2).tearLogTail();
        group.isolate(1);
        group.tick(10 * ELECTION_TICKS);
        assertThat(group.leaders()).isEmpty();

        group.heal();
        group.tick(5 * ELECTION_TICKS);
        assertThat(group.leaders()).containsExactly(1L);
        assertThat(group.raft(2).entry(committed).command).isEqualTo(Group.COMMAND);

        // It has caught up, so its vote counts again.
        group.isolate(1);
        group.tick(5 * ELECTION_TICKS);
        assertThat(group.leaders()).hasSize(1).doesNotContain(1L);
    }

    @Test
    void votersThatAreAllInDoubtElectTheLongestLogTogether() {
        group.isolate(3);
        long committed = group.write(1);
        group.isolate(1);
        group.write(1);
        List.of(1, 2, 3).forEach(id -> group.replica(id).tearLogTail());
        group.heal();
        group.tick(5 * ELECTION_TICKS);
        assertThat(group.leaders()).containsExactly(1L);
        assertThat(group.raft(3).entry(committed).command).isEqualTo(Group.COMMAND);
    }

    @Test
    void aVoterThatHeardTheLeaderABeatLaterDoesNotHoldUpTheElection() {
        int beat = 3;
        group.isolate(1);
        group.raft(2).heard(1, 2 * ELECTION_TICKS, beat);
        group.raft(3).heard(1, ELECTION_TICKS - beat - 1, beat);
        group.tick(1);
        assertThat(group.leaders()).contains(2L);
    }

    @Test
    void aReturningReplicaDoesNotDisturbTheLeader() {
        group.isolate(3);
        group.tick(10 * ELECTION_TICKS);
        group.drop = message -> message.getFrom() == 1 && message.getTo() == 3;
        group.tick(10 * ELECTION_TICKS);
        assertThat(group.raft(3).term()).isEqualTo(2);
        assertThat(group.leaders()).containsExactly(1L);
    }

    @Test
    void aRejectedPreVoteTeachesItsHigherTerm() {
        // Replica 2 gets the longer log, and replica 3 the higher term.
        group.isolate(3);
        group.write(1);
        for (int i = 0; i < 5; i++) {
            group.raft(3).campaign();
        }
        group.settle();
        group.drop = message -> message.getFrom() == 1
                || message.getTo() == 1
                || (message.getType() == RaftMessage.Type.VOTE && message.getFrom() == 3);
        group.tick(5 * ELECTION_TICKS);
        assertThat(group.leaders()).containsExactly(2L);
    }

    @Test
    void aRestartedFollowerKeepsItsPromise() {
        group.drop = message -> message.getFrom() == 1 && message.getTo() == 3;
        group.tick(2 * ELECTION_TICKS);
        group.isolate(1);
        group.replica(2).restart();
        group.tick(ELECTION_TICKS - 1);
        assertThat(group.raft(2).term()).isEqualTo(2);
        group.tick(ELECTION_TICKS);
        assertThat(group.leaders()).hasSize(1).doesNotContain(1L);
    }

    @Test
    void votesWaitForTheSync() {
        group.isolate(1);
        group.replica(3).diskStalled = true;
        group.raft(2).campaign();
        group.settle();
        assertThat(group.raft(2).isLeader()).isFalse();
        group.replica(3).diskStalled = false;
        group.settle();
        assertThat(group.raft(2).isLeader()).isTrue();
    }

    @Test
    void requestsForVotesWaitForTheSync() {
        group.replica(2).diskStalled = true;
        group.raft(2).campaign();
        group.settle();
        assertThat(group.delivered).isEmpty();
        group.replica(2).diskStalled = false;
        group.settle();
        assertThat(group.leaders()).containsExactly(2L);
    }

    @Test
    void aTransferWaitsForItsTargetToCatchUp() {
        group.isolate(3);
        long index = group.write(1);
        group.raft(1).transferTo(3);
        group.heal();
        group.tick(1);
        assertThat(group.leaders()).containsExactly(3L);
        assertThat(group.raft(3).commit()).isGreaterThan(index);
    }

    @Test
    void aLateOrderToCampaignIsIgnoredOnceTheTransferIsGivenUp() {
        RaftMessage order = abandonTransferTo(3);
        group.deliver(order);
        assertThat(group.leaders()).containsExactly(1L);
    }

    @Test
    void aLeaderDeposedByALateOrderConfirmsNothing() {
        group.drop = message -> message.getTo() == 3;
        group.raft(1).transferTo(3);
        group.settle();
        RaftMessage order = group.dropped.getLast();
        group.tick(ELECTION_TICKS - 1);
        group.isolate(1);
        group.deliver(order);
        assertThat(group.leaders()).containsExactly(1L, 3L);
        long round = group.raft(1).confirm();
        group.heal();
        group.settle();
        assertThat(group.raft(1).confirmed()).isLessThan(round);
    }

    @Test
    void oldRepliesDoNotConfirmANewRound() {
        long first = group.raft(1).confirm();
        group.settle();
        assertThat(group.raft(1).confirmed()).isEqualTo(first);
        List<RaftMessage> replies =
                group.delivered.stream().filter(message -> message.getTo() == 1).toList();
        group.isolate(1);
        long second = group.raft(1).confirm();
        replies.forEach(group::deliver);
        assertThat(replies).hasSize(2);
        assertThat(group.raft(1).confirmed()).isEqualTo(first).isLessThan(second);
    }

    @Test
    void aLostRoundIsRepeatedThoughHeartbeatsAreSpared() {
        group.isolate(1);
        long round = group.raft(1).confirm();
        group.settle();
        group.heal();

        group.raft(1).tick();
        group.raft(1).spareHeartbeat(2);
        group.raft(1).spareHeartbeat(3);
        group.settle();

        assertThat(group.raft(1).confirmed()).isEqualTo(round);
    }

    @Test
    void replicasThatTimeOutTogetherElectInOneTerm() {
        for (long seed = 0; seed < 200; seed++) {
            Group fresh = new Group(3, voters(1, 2, 3), seed);
            fresh.isolate(1);
            fresh.tick(ELECTION_TICKS * 3 / 2);
            assertThat(fresh.leaders()).as("seed %d", seed).hasSize(1);
            assertThat(fresh.raft(2).term()).isEqualTo(2);
        }
    }

    private RaftMessage abandonTransferTo(long target) {
        group.drop = message -> message.getType() == RaftMessage.Type.CAMPAIGN_NOW;
        group.raft(1).transferTo(target);
        group.tick(3 * ELECTION_TICKS);
        group.heal();
        return group.dropped.getLast();
    }

    @Test
    void aSplitVoteIsSettledWellWithinATimeOut() {
        Group group = new Group(3, Group.voters(1, 2, 3), 1);
        group.isolate(3);
        group.raft(1).campaign();
        group.raft(2).campaign();
        group.settle();
        assertThat(group.leaders()).isEmpty();
        group.tick(Replica.ELECTION_TICKS / 2);
        assertThat(group.leaders()).containsExactly(2L);
    }
}
