package dev.meander.sim.world;

import dev.meander.server.transport.Frames;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.ReaderReport;

/** Spells out the frame of a batch in that batch's other fields, where taps, censors and traces can read it. Servers take both forms. */
final class Unframed implements Frames.Reader {
    private final PeerBatch.Builder batch;

    private Unframed(PeerBatch.Builder batch) {
        this.batch = batch;
    }

    static Message of(Message message) {
        if (message.getPeer().getFrame().isEmpty()) {
            return message;
        }
        Message.Builder spelt = message.toBuilder();
        Frames.read(
                message.getPeer(),
                new Unframed(spelt.getPeerBuilder().clearRaft().clearFrame()));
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
}
