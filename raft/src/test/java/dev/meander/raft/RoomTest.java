package dev.meander.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.RaftMessage;
import org.junit.jupiter.api.Test;

/** A follower whose server has no memory for further entries. */
class RoomTest {
    private final Group group = Group.led(3, Group.voters(1, 2, 3));

    @Test
    void itIsSentOneWindowAndNoEntryTwiceUntilItHasRoom() {
        long held = group.raft(3).lastIndex();
        group.findsRoom = message -> message.getTo() != 3;
        for (int i = 0; i < 2 * Progress.WINDOW_MESSAGES; i++) {
            var _ = group.write(1);
            group.tick(1);
        }
        assertThat(group.raft(3).lastIndex()).isEqualTo(held);
        assertThat(group.raft(3).leader()).isEqualTo(1);
        assertThat(group.delivered.stream()
                        .filter(message -> message.getTo() == 3)
                        .mapToInt(RaftMessage::getEntriesCount)
                        .sum())
                .isEqualTo(Progress.WINDOW_MESSAGES);

        group.findsRoom = message -> true;
        group.tick(1);
        assertThat(group.replica(3).applied).isEqualTo(group.replica(1).applied);
    }

    @Test
    void itLearnsOfTheCommitOfWhatItHoldsSoThatItCanMakeRoom() {
        group.drop = message -> message.getTo() == 3 && message.getEntriesCount() == 0;
        long held = group.write(1);
        assertThat(group.raft(3).commit()).isLessThan(held);

        group.findsRoom = message -> message.getTo() != 3;
        var _ = group.write(1);
        assertThat(group.raft(3).lastIndex()).isEqualTo(held);
        assertThat(group.raft(3).commit()).isEqualTo(held);
    }

    @Test
    void nothingCommitsWithoutItWhileItIsNeeded() {
        group.isolate(2);
        group.findsRoom = message -> message.getTo() != 3;
        long index = group.write(1);
        group.tick(3 * Replica.ELECTION_TICKS);
        assertThat(group.raft(1).commit()).isLessThan(index);

        group.findsRoom = message -> true;
        group.tick(1);
        assertThat(group.raft(1).commit()).isEqualTo(index);
    }
}
