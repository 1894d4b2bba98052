package dev.meander.server.range.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.raft.Message;
import dev.meander.raft.Raft;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Members;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogBudgetTest {
    private static final Heap HEAP = new Heap(64 << 20);
    private static final LogEntry ENTRY = LogEntry.newBuilder()
            .setTerm(1)
            .setCommand(ByteString.copyFrom(new byte[64 << 10]))
            .build();

    private boolean diskBehind;
    private final LogBudget room = new LogBudget(new Settings(Map.of(), HEAP), () -> diskBehind, _ -> true);

    @Test
    void aRangeThatCannotApplyLeavesHalfOfTheRoomForOthers() {
        Follower stuck = new Follower(0);
        stuck.takeAll();
        assertThat(stuck.raft.logBytes()).isBetween(HEAP.waitingEntries() / 2, HEAP.waitingEntries() * 6 / 10);
        assertThat(new Follower(0).take()).isTrue();
    }

    @Test
    void manySuchRangesStayWithinTheTotalUntilOneIsRemoved() {
        Follower first = new Follower(0);
        first.takeAll();
        long bytes = first.raft.logBytes();
        for (int i = 0; i < 200; i++) {
            Follower next = new Follower(0);
            next.takeAll();
            bytes += next.raft.logBytes();
        }
        assertThat(bytes).isLessThan(HEAP.waitingEntries() + 2L * ENTRY.getSerializedSize());
        first.account.close();
        assertThat(new Follower(0).take()).isTrue();
    }

    @Test
    void aLogFromBeforeARestartTakesTheEntryThatCommitsItHoweverLargeItIs() {
        Follower restarted = new Follower(200);
        assertThat(restarted.raft.logBytes()).isGreaterThan(HEAP.waitingEntries());
        assertThat(restarted.take()).isTrue();
    }

    @Test
    void quarantinedReplicasTakeNoRoomFromSoundOnes() {
        for (int i = 0; i < 200; i++) {
            Follower quarantined = new Follower(0);
            quarantined.stopped = true;
            quarantined.takeAll();
        }
        assertThat(new Follower(0).take()).isTrue();
    }

    @Test
    void aQuarantinedReplicaWithoutRoomStillHelpsALeaderThatHasNoSnapshotForIt() {
        Follower quarantined = new Follower(0);
        assertThat(quarantined.take()).isTrue();
        quarantined.applied = quarantined.raft.commit();
        quarantined.stopped = true;
        quarantined.takeAll();
        assertThat(quarantined.account.admits(quarantined.append(quarantined.applied)))
                .isFalse();
        assertThat(quarantined.account.admits(quarantined.append(quarantined.applied - 1)))
                .isTrue();
    }

    @Test
    void proposalsTakeNoRoomFromOtherLeadersEntries() {
        Follower follower = new Follower(0);
        follower.account.addProposed(HEAP.proposals());
        assertThat(follower.account.mayPropose(0)).isFalse();
        assertThat(follower.take()).isTrue();
    }

    @Test
    void nothingIsLoggedWhileTheDiskIsBehind() {
        Follower follower = new Follower(0);
        diskBehind = true;
        assertThat(follower.account.mayPropose(0)).isFalse();
        assertThat(follower.take()).isFalse();
    }

    /** It applies nothing by itself. */
    private final class Follower {
        final Raft raft;
        final LogBudget.Account account;
        long applied = 1;
        boolean stopped;

        Follower(int savedEntries) {
            RaftState.Builder saved =
                    RaftState.newBuilder().setTerm(1).setBaseIndex(1).setBaseTerm(1);
            for (int i = 0; i < savedEntries; i++) {
                saved.addEntries(ENTRY);
            }
            Members members =
                    Members.newBuilder().addAllVoters(List.of(1L, 2L, 3L)).build();
            raft = new Raft(7, 2, saved.build(), members, 10, new SplittableRandom(1));
            account = room.open(raft, false);
        }

        Message append(long commit) {
            return Message.of(RaftMessage.newBuilder()
                    .setType(RaftMessage.Type.APPEND)
                    .setFrom(1)
                    .setTerm(1)
                    .setIndex(raft.lastIndex())
                    .setLogTerm(1)
                    .setCommit(commit)
                    .addEntries(ENTRY)
                    .build());
        }

        /** Is sent one committed entry. */
        boolean take() {
            Message append = append(raft.lastIndex() + 1);
            account.settle(applied, stopped);
            boolean taken = account.admits(append);
            if (taken) {
                raft.receive(append);
            }
            account.settle(applied, stopped);
            return taken;
        }

        void takeAll() {
            for (int entries = 0; take(); entries++) {
                assertThat(entries).isLessThan(1000);
            }
        }
    }
}
