package dev.meander.server.range.store;

import static com.google.protobuf.CodedOutputStream.computeBytesSize;
import static com.google.protobuf.CodedOutputStream.computeMessageSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.raft.Entry;
import dev.meander.raft.Raft;
import dev.meander.server.base.ByteSink;
import dev.meander.wire.LogBatch;
import dev.meander.wire.LogEntry;
import dev.meander.wire.RaftState;

/**
 * The records of the next {@link LogBatch}, written in its format straight from the replicas' logs. Their entries have no hearsay:
 * the batch has that once, and only what is news.
 */
final class LogRecords {
    private final ByteSink out = new ByteSink();

    int bytes() {
        return out.size();
    }

    /** Adds what {@link Raft#state} would give for this index. */
    void add(long range, Raft raft, long after) {
        long baseTerm = raft.termAt(after);
        int stateBytes = computeUInt64Size(RaftState.TERM_FIELD_NUMBER, raft.term())
                + 1
                + Long.BYTES
                + computeUInt64Size(RaftState.BASE_INDEX_FIELD_NUMBER, after)
                + computeUInt64Size(RaftState.BASE_TERM_FIELD_NUMBER, baseTerm);
        for (long index = after + 1; index <= raft.lastIndex(); index++) {
            stateBytes += nestedBytes(bytesOf(raft.entry(index)));
        }
        beginRecord(range, stateBytes, raft.term());
        tag(RaftState.VOTE_FIELD_NUMBER, WIRETYPE_FIXED64);
        out.putFixed(raft.vote());
        put(RaftState.BASE_INDEX_FIELD_NUMBER, after);
        put(RaftState.BASE_TERM_FIELD_NUMBER, baseTerm);
        for (long index = after + 1; index <= raft.lastIndex(); index++) {
            put(raft.entry(index));
        }
    }

    /** Adds an entry that follows one of its own term. It leaves the vote out, so the bytes are the same on all replicas. */
    void add(long range, long index, Entry entry) {
        int stateBytes = computeUInt64Size(RaftState.TERM_FIELD_NUMBER, entry.term)
                + computeUInt64Size(RaftState.BASE_INDEX_FIELD_NUMBER, index - 1)
                + computeUInt64Size(RaftState.BASE_TERM_FIELD_NUMBER, entry.term)
                + nestedBytes(bytesOf(entry));
        beginRecord(range, stateBytes, entry.term);
        put(RaftState.BASE_INDEX_FIELD_NUMBER, index - 1);
        put(RaftState.BASE_TERM_FIELD_NUMBER, entry.term);
        put(entry);
    }

    /** Adds what another of these has given. */
    void add(ByteString records) {
        out.putRaw(records);
    }

    /** That leaves no records here. */
    ByteString take() {
        return UnsafeByteOperations.unsafeWrap(out.take());
    }

    /** The whole batch. That leaves no records here. */
    byte[] takeWith(LogBatch rest) {
        out.putRaw(rest.toByteString());
        return out.take();
    }

    private void beginRecord(long range, int stateBytes, long term) {
        begin(
                LogBatch.RECORDS_FIELD_NUMBER,
                computeUInt64Size(LogBatch.Record.RANGE_FIELD_NUMBER, range) + nestedBytes(stateBytes));
        put(LogBatch.Record.RANGE_FIELD_NUMBER, range);
        begin(LogBatch.Record.CHANGE_FIELD_NUMBER, stateBytes);
        put(RaftState.TERM_FIELD_NUMBER, term);
    }

    private static int bytesOf(Entry entry) {
        return computeUInt64Size(LogEntry.TERM_FIELD_NUMBER, entry.term)
                + computeBytesSize(LogEntry.COMMAND_FIELD_NUMBER, entry.command)
                + (entry.members == null ? 0 : computeMessageSize(LogEntry.MEMBERS_FIELD_NUMBER, entry.members));
    }

    private void put(Entry entry) {
        begin(RaftState.ENTRIES_FIELD_NUMBER, bytesOf(entry));
        put(LogEntry.TERM_FIELD_NUMBER, entry.term);
        tag(LogEntry.COMMAND_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
        out.putBytes(entry.command);
        if (entry.members != null) {
            tag(LogEntry.MEMBERS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
            out.putBytes(entry.members.toByteString());
        }
    }

    private static int nestedBytes(int bytes) {
        return 1 + computeUInt32SizeNoTag(bytes) + bytes;
    }

    private void begin(int field, int bytes) {
        tag(field, WIRETYPE_LENGTH_DELIMITED);
        out.putVarint(bytes);
    }

    private void put(int field, long value) {
        tag(field, WIRETYPE_VARINT);
        out.putVarint(value);
    }

    private void tag(int field, int wireType) {
        out.putVarint(field << 3 | wireType);
    }
}
