package dev.meander.raft;

import static dev.meander.raft.Group.joint;
import static dev.meander.raft.Group.voters;
import static dev.meander.raft.Group.withLearner;
import static dev.meander.raft.Replica.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.meander.wire.RaftMessage;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void aReplicaThatAppendedItsOwnRemovalDoesNotCountItsOwnVote() {
        Group group = Group.led(3, voters(1, 2, 3));
        group.isolate(1);
        group.change(1, voters(2, 3));
        group.replica(1).restart();
        group.isolate(3);
        group.raft(1).campaign();
        group.settle();
        assertThat(group.raft(1).isLeader()).isFalse();

        group.heal();
        group.raft(1).tick();
        group.settle();
        assertThat(group.raft(1).members()).isEqualTo(voters(2, 3));
        assertThat(group.raft(1).commit()).isEqualTo(group.raft(1).lastIndex());
        assertThat(group.leaders()).hasSize(1).doesNotContain(1L);
    }

    @Test
    void aRemovedReplicaWithTheLongestLogFinishesItsRemoval() {
        Group group = Group.led(2, voters(1, 2));
        group.isolate(1);
        group.change(1, voters(2));
        group.replica(1).restart();
        group.heal();
        group.tick(5 * ELECTION_TICKS);
        assertThat(group.leaders()).containsExactly(2L);
    }

    @Test
    void fourVotersNeedThree() {
        Group group = Group.led(4, voters(1, 2, 3, 4));
        group.isolate(3, 4);
        long index = group.write(1);
        assertThat(group.raft(1).commit()).isLessThan(index);
        group.isolate(4);
        group.tick(1);
        assertThat(group.raft(1).commit()).isEqualTo(index);
    }

    @Test
    void learnersMakeNoQuorum() {
        Group group = Group.led(4, withLearner(voters(1, 2, 3), 4));
        group.isolate(1, 4);
        long index = group.write(1);
        assertThat(group.raft(1).match(4)).isEqualTo(index);
        assertThat(group.raft(1).commit()).isLessThan(index);
        assertThat(group.raft(1).isQuorumWith(4)).isFalse();
        group.tick(ELECTION_TICKS);
        assertThat(group.raft(1).isLeader()).isFalse();
    }

    @Test
    void aJointConfigurationNeedsBothMajorities() {
        Group group = Group.led(4, withLearner(voters(1, 2, 3), 4));
        group.isolate(1, 4);
        long index = group.change(1, joint(voters(1, 2, 3), voters(1, 2, 4)));
        assertThat(group.raft(1).commit()).isLessThan(index);
        assertThat(group.raft(1).isQuorumWith(2)).isTrue();
        assertThat(group.raft(1).isQuorumWith(3)).isFalse();
        assertThat(group.raft(1).isQuorumWith(4)).isFalse();
        assertThat(group.raft(1).proposeMembers(voters(1, 2, 4))).isZero();
        group.isolate(2);
        group.tick(1);
        assertThat(group.raft(1).commit()).isEqualTo(index);
    }

    @Test
    void aReplicaThatAppliesNothingStillUsesTheNewestMembers() {
        Group group = Group.led(5, withLearner(withLearner(voters(1, 2, 3), 4), 5));
        // Replica 3 is told of no commit, and replica 2 hears nothing at all.
        group.drop = message -> message.getTo() == 2 || (message.getTo() == 3 && message.getEntriesCount() == 0);
        group.change(1, withLearner(voters(1, 2, 3, 4), 5));
        group.change(1, voters(1, 2, 3, 4, 5));
        group.replica(3).restart();
        assertThat(group.raft(3).commit()).isEqualTo(1);
        group.isolate(2, 3);
        group.raft(3).campaign();
        group.tick(4 * ELECTION_TICKS);
        assertThat(group.leaders()).containsExactly(1L);
    }

    @Test
    void membersRollBackWithTheirEntry() {
        Group group = Group.led(3, voters(1, 2, 3));
        group.isolate(1);
        group.change(1, voters(1, 2));
        group.tick(3 * ELECTION_TICKS);
        group.heal();
        group.tick(1);
        assertThat(group.raft(1).members()).isEqualTo(voters(1, 2, 3));
    }

    @Test
    void noChangeBeforeAnEntryOfTheTermCommits() {
        Group group = new Group(3, voters(1, 2, 3), 1);
        group.drop = message -> message.getType() == RaftMessage.Type.APPEND;
        group.raft(1).campaign();
        group.settle();
        assertThat(group.raft(1).isLeader()).isTrue();
        assertThat(group.raft(1).proposeMembers(voters(1, 2))).isZero();
    }

    @Test
    void aSwapOutsideAJointConfigurationIsRejected() {
        Group group = Group.led(3, voters(1, 2, 3));
        assertThatIllegalArgumentException().isThrownBy(() -> group.raft(1).proposeMembers(voters(1, 2, 4)));
    }

    @Test
    void aRemovedLeaderHandsOverWithoutATimeOut() {
        Group group = Group.led(4, withLearner(voters(1, 2, 3), 4));
        group.change(1, joint(voters(1, 2, 3), voters(2, 3, 4)));
        group.change(1, voters(2, 3, 4));
        assertThat(group.leaders()).hasSize(1).doesNotContain(1L);
    }

    @Test
    void writesResumeWhenATransferTargetHasBeenRemoved() {
        Group group = Group.led(3, voters(1, 2, 3));
        group.isolate(3);
        group.raft(1).transferTo(3);
        assertThat(group.write(1)).isZero();
        assertThat(group.change(1, voters(1, 2))).isZero();
        group.tick(ELECTION_TICKS);
        assertThat(group.change(1, voters(1, 2))).isPositive();
        group.raft(1).transferTo(3);
        assertThat(group.write(1)).isEqualTo(group.raft(2).commit());
    }
}
