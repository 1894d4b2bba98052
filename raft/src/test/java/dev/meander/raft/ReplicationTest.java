package dev.meander.raft;

import static dev.meander.raft.Group.COMMAND;
import static dev.meander.raft.Group.voters;
import static dev.meander.raft.Replica.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.wire.LogEntry;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest {
    private final Group group = Group.led(3, voters(1, 2, 3));

    @Test
    void aBatchCostsEachFollowerOneAppendOneReplyAndOneNotice() {
        for (int i = 0; i < 99; i++) {
            group.raft(1).propose(COMMAND, List.of());
        }
        long index = group.write(1);
        assertThat(group.raft(3).commit()).isEqualTo(index);
        assertThat(group.delivered)
                .filteredOn(message -> message.getTo() == 3 || message.getFrom() == 3)
                .extracting(message -> message.getType() + " " + message.getEntriesCount())
                .containsExactly("APPEND 100", "APPEND_REPLY 0", "APPEND 0");
    }

    @Test
    void onlySyncedCopiesCount() {
        group.replica(1).diskStalled = true;
        group.replica(2).diskStalled = true;
        long index = group.write(1);
        group.tick(3 * ELECTION_TICKS);
        assertThat(group.raft(2).lastIndex()).isEqualTo(index);
        assertThat(group.raft(1).isActive(2)).isTrue();
        assertThat(group.raft(1).commit()).isLessThan(index);
        group.replica(2).diskStalled = false;
        group.settle();
        assertThat(group.raft(1).commit()).isEqualTo(index);
    }

    @Test
    void anOldSyncDoesNotVouchForAnEntryThatWasOverwrittenAndRestored() {
        Replica follower = group.replica(3);
        group.isolate(3);
        follower.diskStalled = true;
        // Entry 3 has term 2, then term 3, then term 2 again; three writes are outstanding.
        group.deliver(appendOfEntryThree(2, 2));
        group.deliver(appendOfEntryThree(3, 3));
        group.deliver(appendOfEntryThree(4, 2));
        for (int write = 0; write < 3; write++) {
            assertThat(group.dropped).noneMatch(message -> message.getIndex() == 3);
            follower.syncOne();
            group.settle();
        }
        assertThat(group.dropped.getLast().getIndex()).isEqualTo(3);
    }

    @Test
    void anOldSyncDoesNotVouchForTheEntryThatReplacedItsOwn() {
        Replica follower = group.replica(3);
        group.isolate(3);
        follower.diskStalled = true;
        // The new term is a write of its own, between those of the two entries.
        group.deliver(appendOfEntryThree(2, 2));
        group.deliver(appendOfEntryThree(3, 3).toBuilder().clearEntries().build());
        group.deliver(appendOfEntryThree(3, 3));
        follower.syncOne();
        follower.syncOne();
        group.settle();
        assertThat(group.dropped).extracting(RaftMessage::getIndex).containsExactly(2L);
    }

    @Test
    void nothingIsAcknowledgedInATermThatIsNotSynced() {
        group.write(1);
        group.isolate(3);
        group.replica(3).diskStalled = true;
        group.deliver(appendOfEntryThree(3, 2));
        assertThat(group.dropped).isEmpty();
        group.replica(3).diskStalled = false;
        group.settle();
        assertThat(group.dropped).extracting(RaftMessage::getIndex).containsExactly(3L);
    }

    @Test
    void anEarlierTermsEntryCommitsOnlyWithOneOfThisTerm() {
        group.isolate(1);
        group.raft(1).propose(ByteString.copyFrom(new byte[(int) Leader.MAX_APPEND_BYTES]), List.of());
        group.settle();
        group.replica(1).restart();
        // The large entry travels alone, and the opening entry behind it is lost.
        group.drop = message -> message.getEntriesList().stream().anyMatch(entry -> entry.getTerm() == 3);
        group.raft(1).campaign();
        group.tick(2);
        assertThat(group.raft(1).match(2)).isEqualTo(3);
        assertThat(group.raft(1).commit()).isLessThan(3);
    }

    @Test
    void aSnapshotFromALaterTermIsNoAcknowledgementToAnOldLeader() {
        group.isolate(3);
        group.replica(3).install(new Replica.Applied(5, 2, 0, voters(1, 2, 3)));
        group.deliver(appendOfEntryThree(3, 3));
        assertThat(group.dropped).singleElement().matches(RaftMessage::getRejected);
    }

    @Test
    void aSilentFollowerIsSentABoundedAmount() {
        group.isolate(3);
        ByteString large = ByteString.copyFrom(new byte[300_000]);
        for (int i = 0; i < 100; i++) {
            group.raft(1).propose(large, List.of());
        }
        long index = group.write(1);
        assertThat(group.dropped).allMatch(message -> message.getSerializedSize() <= Leader.MAX_APPEND_BYTES);
        assertThat(group.dropped.stream()
                        .mapToLong(RaftMessage::getSerializedSize)
                        .sum())
                .isLessThan(Progress.WINDOW_BYTES + Leader.MAX_APPEND_BYTES);
        group.heal();
        group.tick(1);
        assertThat(group.raft(3).commit()).isEqualTo(index);
    }

    @Test
    void aFollowerBehindTheBaseGetsOnlyHeartbeatsUntilItsSnapshot() {
        group.isolate(3);
        long compacted = group.write(1);
        Replica.Applied snapshot = group.replica(1).applied;
        group.raft(1).compact(compacted);
        assertThat(group.raft(1).logBytes()).isZero();
        group.heal();
        group.tick(1);
        assertThat(group.raft(1).needsSnapshot(3)).isTrue();
        group.delivered.clear();
        long index = group.write(1);
        group.tick(2);
        assertThat(group.delivered)
                .filteredOn(message -> message.getTo() == 3)
                .extracting(RaftMessage::getType)
                .containsOnly(RaftMessage.Type.HEARTBEAT);

        group.replica(3).install(snapshot);
        group.raft(1).snapshotSent(3, compacted);
        assertThat(group.raft(1).match(3)).isLessThan(compacted);
        group.settle();
        assertThat(group.raft(3).commit()).isEqualTo(index);
    }

    @Test
    void replayIgnoresAHistoryThatTheCheckpointAbandoned() {
        RaftState checkpoint = state(5, 4, 3, 3).toBuilder().setVote(2).build();
        assertThat(Raft.replay(checkpoint, List.of(state(2, 2, 1, 2, 2, 2), state(2, 5, 2, 2))))
                .isEqualTo(checkpoint);
    }

    @Test
    void replayJoinsChangesThatOverlapTheBase() {
        assertThat(Raft.replay(state(2, 4, 2), List.of(state(2, 2, 1, 2, 2, 2, 2), state(3, 5, 2, 3))))
                .isEqualTo(state(3, 4, 2, 2, 3));
    }

    private static RaftState state(long term, long base, long baseTerm, long... entryTerms) {
        RaftState.Builder state =
                RaftState.newBuilder().setTerm(term).setBaseIndex(base).setBaseTerm(baseTerm);
        for (long entryTerm : entryTerms) {
            state.addEntriesBuilder().setTerm(entryTerm);
        }
        return state.build();
    }

    private static RaftMessage appendOfEntryThree(long term, long entryTerm) {
        return RaftMessage.newBuilder()
                .setType(RaftMessage.Type.APPEND)
                .setFrom(1)
                .setTo(3)
                .setTerm(term)
                .setIndex(2)
                .setLogTerm(2)
                .addEntries(LogEntry.newBuilder().setTerm(entryTerm))
                .build();
    }

    @Test
    void aFollowerCommitsByItselfOnlyWhatBothItAndItsLeaderHaveSynced() {
        Group group = Group.led(3, Group.voters(1, 2, 3));
        group.raft(1).setOffers(Offers.WITH_ENTRIES);
        group.drop = message -> message.getTo() != 2;
        group.replica(1).diskStalled = true;
        long late = group.write(1);
        assertThat(group.raft(2).lastIndex()).isLessThan(late);
        group.tick(1);
        assertThat(group.raft(2).lastIndex()).isEqualTo(late);
        assertThat(group.raft(2).commit()).isLessThan(late);

        group.replica(1).diskStalled = false;
        group.replica(2).diskStalled = true;
        long index = group.write(1);
        assertThat(group.raft(2).commit()).isLessThan(late);
        group.replica(2).diskStalled = false;
        group.settle();
        assertThat(group.raft(2).commit()).isEqualTo(index);
        assertThat(group.raft(1).commit()).isLessThan(late);
    }

    @Test
    void anOfferFollowsEntriesThatLeftBeforeTheLeadersSync() {
        Group group = Group.led(3, Group.voters(1, 2, 3));
        group.raft(1).setOffers(Offers.AFTER_ENTRIES);
        group.drop = message -> message.getTo() != 2;
        group.replica(1).diskStalled = true;
        long index = group.write(1);
        assertThat(group.raft(2).lastIndex()).isEqualTo(index);
        assertThat(group.raft(2).commit()).isLessThan(index);

        group.replica(1).diskStalled = false;
        group.settle();
        assertThat(group.raft(2).commit()).isEqualTo(index);
        assertThat(group.raft(1).commit()).isLessThan(index);
    }

    @Test
    void noOfferCommitsAnEntryOfAnEarlierTerm() {
        Group group = Group.led(3, Group.voters(1, 2, 3));
        group.isolate(1);
        long index = group.write(1);
        group.drop = message -> message.getType() == RaftMessage.Type.VOTE_REPLY || message.getTo() == 3;
        group.raft(1).stepDown();
        group.raft(1).campaign();
        group.settle();
        group.replica(1).diskStalled = true;
        group.raft(1).receive(Message.of(group.dropped.getLast()));
        group.raft(1).setOffers(Offers.AFTER_ENTRIES);

        group.settle();

        assertThat(group.raft(1).match(2)).isGreaterThan(index);
        assertThat(group.raft(2).commit()).isLessThan(index);
    }

    @Test
    void aFollowerWithASlowDiskIsToldOfACommitAtOnceDespiteAnOffer() {
        Group group = Group.led(3, Group.voters(1, 2, 3));
        group.raft(1).setOffers(Offers.AFTER_ENTRIES);
        group.drop = message -> message.getUnhurried();
        group.replica(2).diskStalled = true;
        long index = group.write(1);
        assertThat(group.raft(2).commit()).isEqualTo(index);
    }

    @Test
    void behindAClosedGateNobodyCommitsWhatAVoterLacks() {
        Group group = gated();
        group.isolate(2, 3);
        long index = group.write(2);
        assertThat(group.raft(2).match(3)).isEqualTo(index);
        assertThat(group.raft(2).commit()).isLessThan(index);
        assertThat(group.raft(3).commit()).isLessThan(index);

        group.heal();
        group.tick(1);
        assertThat(group.raft(3).commit()).isEqualTo(index);
    }

    @Test
    void aClosedGateDoesNotWaitForTheSlowestDisk() {
        Group group = gated();
        group.replica(1).diskStalled = true;
        long index = group.write(2);
        assertThat(group.raft(1).commit()).isEqualTo(index);
    }

    @Test
    void aClosedGateDoesNotWaitForTheSlowestDiskWhenTheLeadersIsTheSecond() {
        Group group = gated();
        group.replica(1).diskStalled = true;
        group.replica(2).diskStalled = true;
        long index = group.write(2);
        group.replica(2).diskStalled = false;
        group.settle();
        assertThat(group.raft(1).commit()).isEqualTo(index);
    }

    /** Led by 2, whose gate admits nothing. */
    private static Group gated() {
        Group group = Group.led(3, Group.voters(1, 2, 3));
        group.raft(2).setGate(new CommitGate() {
            @Override
            public boolean isOn() {
                return true;
            }

            @Override
            public long admit(long from, long to) {
                return from;
            }
        });
        group.raft(1).transferTo(2);
        group.settle();
        group.raft(2).setOffers(Offers.AFTER_ENTRIES);
        return group;
    }

    @Test
    void aFollowerThatIsNoQuorumWithItsLeaderWaitsToBeToldOfACommit() {
        Group group = Group.led(5, Group.voters(1, 2, 3, 4, 5));
        group.raft(1).setOffers(Offers.WITH_ENTRIES);
        group.isolate(1, 2);
        long index = group.write(1);
        assertThat(group.raft(2).lastIndex()).isEqualTo(index);
        assertThat(group.raft(2).commit()).isLessThan(index);
    }
}
