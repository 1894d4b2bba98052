package dev.meander.sim.world;

import com.google.protobuf.ByteString;
import dev.meander.server.transport.Frames;
import dev.meander.server.transport.Stream;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.ReaderReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Spells out the frame of a batch in that batch's other fields, where taps, censors and traces can read it. Servers take both forms.
 * A stream's record becomes its append, and a count becomes one message for each record in it.
 */
final class Unframed implements Frames.Reader {
    private static final int MAX_RECORDS = 1 << 15;

    /** By number, the last records that it has been shown, without their entries. */
    private final Map<Long, dev.meander.raft.Message> records = new LinkedHashMap<>();

    private PeerBatch.Builder batch = PeerBatch.newBuilder();

    Message of(Message message) {
        if (message.getPeer().getFrame().isEmpty()) {
            return message;
        }
        Message.Builder spelt = message.toBuilder();
        batch = spelt.getPeerBuilder().clearRaft().clearFrame();
        Frames.read(message.getPeer(), this);
        return spelt.build();
    }

    @Override
    public void message(dev.meander.raft.Message message) {
        batch.addRaft(message.toWire());
    }

    @Override
    public void applied(long range, long from, long term, long index) {
        batch.addReports(ReaderReport.newBuilder()
                .setRange(range)
                .setFrom(from)
                .setTerm(term)
                .setApplied(index));
    }

    @Override
    public void record(boolean ground, long number, dev.meander.raft.Message append, ByteString logged) {
        message(append);
        append.index = append.lastIndex();
        append.entries = List.of();
        records.put(number, append);
        if (records.size() > MAX_RECORDS) {
            records.remove(records.keySet().iterator().next());
        }
    }

    @Override
    public void count(boolean ground, Stream.Count count, long firstNumber, int length) {
        for (int i = 0; i < length; i++) {
            dev.meander.raft.Message record = records.get(firstNumber + i);
            if (record != null) {
                spell(count, record);
            }
        }
    }

    private void spell(Stream.Count count, dev.meander.raft.Message record) {
        RaftMessage.Builder reply = RaftMessage.newBuilder()
                .setType(RaftMessage.Type.APPEND_REPLY)
                .setRange(record.range)
                .setFrom(record.to)
                .setTo(record.from)
                .setTerm(record.term)
                .setHint(record.index);
        switch (count) {
            case SYNCED -> batch.addRaft(reply.setIndex(record.index));
            case APPLIED -> {
                batch.addRaft(reply.setCommit(record.index));
                applied(record.range, record.to, record.term, record.index);
            }
            case OFFERED -> batch.addRaft(record.toWire().toBuilder().setSynced(record.index));
        }
    }
}
