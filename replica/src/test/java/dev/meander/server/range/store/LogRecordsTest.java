package dev.meander.server.range.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.meander.raft.Raft;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.LogBatch;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Members;
import dev.meander.wire.RaftState;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogRecordsTest {
    @Test
    void theGeneratedParserReadsBackEachStateWithoutItsHearsay() throws InvalidProtocolBufferException {
        Members members = Members.newBuilder().addAllVoters(List.of(1L, 2L, 3L)).build();
        RaftState.Builder state = RaftState.newBuilder()
                .setTerm(300)
                .setVote(-7)
                .setBaseIndex(125)
                .setBaseTerm(2);
        for (int bytes : new int[] {0, 1, 120, 127, 128, 16_380, 16_384, 100_000}) {
            state.addEntries(LogEntry.newBuilder()
                    .setTerm(200)
                    .setCommand(ByteString.copyFromUtf8("x".repeat(bytes)))
                    .addHearsay(DiskProgress.newBuilder().setNode(9)));
        }
        state.addEntries(LogEntry.newBuilder().setTerm(300).setMembers(members));
        Raft raft = new Raft(7, 1, state.build(), members, 10, new SplittableRandom(1));
        LogBatch rest = LogBatch.newBuilder().setVersion(5).build();
        LogBatch.Builder expected = rest.toBuilder();
        LogRecords records = new LogRecords();

        for (long after = raft.baseIndex(); after <= raft.lastIndex(); after++) {
            records.add(after << 40, raft, after);
            expected.addRecordsBuilder()
                    .setRange(after << 40)
                    .setChange(raft.state(after))
                    .getChangeBuilder()
                    .getEntriesBuilderList()
                    .forEach(LogEntry.Builder::clearHearsay);
        }

        assertThat(LogBatch.parseFrom(records.takeWith(rest))).isEqualTo(expected.build());
        assertThat(records.bytes()).isZero();
    }
}
