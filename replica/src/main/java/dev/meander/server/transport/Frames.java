package dev.meander.server.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.meander.raft.Entry;
import dev.meander.raft.Message;
import dev.meander.server.base.ByteSink;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Members;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.ReaderReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/**
 * The format of a batch's {@code frame}: Raft's messages, readers' reports of what they have applied, and the records and counts of a {@link Stream}, back to back. Each begins with
 * its kind, which is the number of a {@link RaftMessage.Type} or else one from {@link #APPLIED} on. Ids have 8 bytes, and other numbers are varints.
 */
public final class Frames {
    private static final int APPLIED = 64;
    private static final int RECORD = 65;
    private static final int COUNT = 66;
    private static final Stream.Count[] COUNTS = Stream.Count.values();

    // A message's flags. The last two say which further numbers it has.
    private static final int REJECTED = 1;
    private static final int TRANSFER = 2;
    private static final int UNHURRIED = 4;
    private static final int DOUBTFUL = 8;
    private static final int HAS_THIRD = 16;
    private static final int HAS_REST = 32;

    /** Takes the parts of a frame, in order. */
    public interface Reader {
        void message(Message message);

        /** As a {@link ReaderReport} with only these fields. */
        void applied(long range, long from, long term, long index);

        /** The append has one entry, and {@code logged} is that as the log has it. */
        void record(boolean ground, long number, Message append, ByteString logged);

        void count(boolean ground, Stream.Count count, long firstNumber, int records);
    }

    private Frames() {}

    /** Gives the batch's messages, in whichever form it has them. */
    public static void read(PeerBatch batch, Reader reader) {
        for (int i = 0; i < batch.getRaftCount(); i++) {
            reader.message(Message.of(batch.getRaft(i)));
        }
        try {
            for (CodedInputStream in = batch.getFrame().newCodedInput(); !in.isAtEnd(); ) {
                int kind = in.readRawVarint32();
                if (kind == APPLIED) {
                    reader.applied(in.readFixed64(), in.readFixed64(), in.readUInt64(), in.readUInt64());
                } else if (kind == RECORD) {
                    readRecord(in, reader);
                } else if (kind == COUNT) {
                    reader.count(in.readBool(), COUNTS[in.readRawVarint32()], in.readFixed64(), in.readRawVarint32());
                } else {
                    reader.message(readMessage(RaftMessage.Type.forNumber(kind), in));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void writeApplied(long range, long from, long term, long index, ByteSink out) {
        out.putVarint(APPLIED);
        out.putFixed(range);
        out.putFixed(from);
        out.putVarint(term);
        out.putVarint(index);
    }

    @SuppressWarnings("EnumOrdinal") // That enum's order is part of the format.
    static void writeCount(boolean ground, Stream.Count count, long firstNumber, int records, ByteSink out) {
        out.putVarint(COUNT);
        out.putVarint(ground ? 1 : 0);
        out.putVarint(count.ordinal());
        out.putFixed(firstNumber);
        out.putVarint(records);
    }

    /** {@code logged} ends in the command of the append's one entry. */
    static void writeRecord(boolean ground, long number, Message append, ByteString logged, ByteSink out) {
        Entry entry = append.entries.getFirst();
        out.putVarint(RECORD);
        out.putVarint(ground ? 1 : 0);
        out.putFixed(number);
        writeHead(append, out);
        out.putBytes(logged);
        out.putVarint(entry.command.size());
        out.putVarint(entry.hearsay.size());
        write(entry.hearsay, out);
    }

    private static void readRecord(CodedInputStream in, Reader reader) throws IOException {
        boolean ground = in.readBool();
        long number = in.readFixed64();
        Message append = readHead(RaftMessage.Type.APPEND, in);
        ByteString logged = in.readBytes();
        ByteString command = logged.substring(logged.size() - in.readRawVarint32());
        append.entries = List.of(new Entry(append.term, command, null, readHearsay(in.readRawVarint32(), in)));
        reader.record(ground, number, append, logged);
    }

    public static void write(Message message, ByteSink out) {
        out.putVarint(message.type.getNumber());
        writeHead(message, out);
        out.putVarint(message.entries.size());
        for (int i = 0; i < message.entries.size(); i++) {
            write(message.entries.get(i), out);
        }
    }

    private static void writeHead(Message message, ByteSink out) {
        boolean hasRest = (message.round | message.epoch | message.mark | message.unbackedNanos) != 0;
        out.putFixed(message.range);
        out.putFixed(message.from);
        out.putFixed(message.to);
        out.putVarint(message.term);
        out.putVarint((message.rejected ? REJECTED : 0)
                | (message.transfer ? TRANSFER : 0)
                | (message.unhurried ? UNHURRIED : 0)
                | (message.doubtful ? DOUBTFUL : 0)
                | (message.third != 0 ? HAS_THIRD : 0)
                | (hasRest ? HAS_REST : 0));
        out.putVarint(message.index);
        out.putVarint(message.logTerm);
        out.putVarint(message.commit);
        out.putVarint(message.hint);
        out.putVarint(message.synced);
        out.putVarint(message.complete);
        out.putVarint(message.logBase);
        if (message.third != 0) {
            out.putFixed(message.third);
        }
        if (hasRest) {
            out.putVarint(message.round);
            out.putFixed(message.epoch);
            out.putFixed(message.mark);
            out.putVarint(message.unbackedNanos);
        }
    }

    private static Message readHead(RaftMessage.Type type, CodedInputStream in) throws IOException {
        Message message = new Message(type, in.readFixed64(), in.readFixed64(), in.readFixed64(), in.readUInt64());
        int flags = in.readRawVarint32();
        message.rejected = (flags & REJECTED) != 0;
        message.transfer = (flags & TRANSFER) != 0;
        message.unhurried = (flags & UNHURRIED) != 0;
        message.doubtful = (flags & DOUBTFUL) != 0;
        message.index = in.readUInt64();
        message.logTerm = in.readUInt64();
        message.commit = in.readUInt64();
        message.hint = in.readUInt64();
        message.synced = in.readUInt64();
        message.complete = in.readUInt64();
        message.logBase = in.readUInt64();
        if ((flags & HAS_THIRD) != 0) {
            message.third = in.readFixed64();
        }
        if ((flags & HAS_REST) != 0) {
            message.round = in.readUInt64();
            message.epoch = in.readFixed64();
            message.mark = in.readFixed64();
            message.unbackedNanos = in.readUInt64();
        }
        return message;
    }

    private static Message readMessage(RaftMessage.Type type, CodedInputStream in) throws IOException {
        Message message = readHead(type, in);
        int count = in.readRawVarint32();
        if (count == 1) {
            message.entries = List.of(readEntry(in));
        } else if (count > 1) {
            Entry[] entries = new Entry[count];
            for (int i = 0; i < count; i++) {
                entries[i] = readEntry(in);
            }
            message.entries = List.of(entries);
        }
        return message;
    }

    private static void write(Entry entry, ByteSink out) {
        out.putVarint(entry.term);
        out.putBytes(entry.command);
        out.putVarint(entry.hearsay.size() << 1 | (entry.members == null ? 0 : 1));
        if (entry.members != null) {
            out.putBytes(entry.members.toByteString());
        }
        write(entry.hearsay, out);
    }

    private static void write(List<DiskProgress> hearsay, ByteSink out) {
        for (int i = 0; i < hearsay.size(); i++) {
            DiskProgress disk = hearsay.get(i);
            out.putFixed(disk.getNode());
            out.putFixed(disk.getBoot());
            out.putVarint(disk.getSyncsAtBoot());
            out.putVarint(disk.getSyncs());
        }
    }

    /** The command is a copy, so that it does not keep the frame in memory. */
    private static Entry readEntry(CodedInputStream in) throws IOException {
        long term = in.readUInt64();
        ByteString command = in.readBytes();
        int parts = in.readRawVarint32();
        Members members = (parts & 1) == 0 ? null : Members.parseFrom(in.readBytes());
        return new Entry(term, command, members, readHearsay(parts >> 1, in));
    }

    private static List<DiskProgress> readHearsay(int count, CodedInputStream in) throws IOException {
        DiskProgress[] hearsay = new DiskProgress[count];
        for (int i = 0; i < hearsay.length; i++) {
            hearsay[i] = DiskProgress.newBuilder()
                    .setNode(in.readFixed64())
                    .setBoot(in.readFixed64())
                    .setSyncsAtBoot(in.readUInt64())
                    .setSyncs(in.readUInt64())
                    .build();
        }
        return count == 0 ? List.of() : Arrays.asList(hearsay);
    }
}
