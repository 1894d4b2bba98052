package dev.meander.raft;

import com.google.common.collect.Lists;
import dev.meander.wire.RaftMessage;
import java.util.List;

/**
 * What one replica tells another, in memory. {@link RaftMessage} says what each field means. Every entry takes several of these, and that
 * class's builders and parsers cost more than all that Raft does with them.
 */
public final class Message {
    private static final int HEAD_BYTES = 48;

    public final RaftMessage.Type type;
    public final long range;
    public final long from;
    public final long to;
    public long term;
    public List<Entry> entries = List.of();
    public long index;
    public long logTerm;
    public long commit;
    public boolean rejected;
    public long hint;
    public long round;
    public boolean transfer;
    public long synced;
    public boolean unhurried;
    public boolean doubtful;
    public long third;
    public long complete;
    public long logBase;
    public long epoch;
    public long mark;
    public long unbackedNanos;

    public Message(RaftMessage.Type type, long range, long from, long to, long term) {
        this.type = type;
        this.range = range;
        this.from = from;
        this.to = to;
        this.term = term;
    }

    public static Message of(RaftMessage wire) {
        Message message = new Message(wire.getType(), wire.getRange(), wire.getFrom(), wire.getTo(), wire.getTerm());
        message.entries = List.copyOf(Lists.transform(wire.getEntriesList(), Entry::of));
        message.index = wire.getIndex();
        message.logTerm = wire.getLogTerm();
        message.commit = wire.getCommit();
        message.rejected = wire.getRejected();
        message.hint = wire.getHint();
        message.round = wire.getRound();
        message.transfer = wire.getTransfer();
        message.synced = wire.getSynced();
        message.unhurried = wire.getUnhurried();
        message.doubtful = wire.getDoubtful();
        message.third = wire.getThird();
        message.complete = wire.getComplete();
        message.logBase = wire.getLogBase();
        message.epoch = wire.getEpoch();
        message.mark = wire.getMark();
        message.unbackedNanos = wire.getUnbackedNanos();
        return message;
    }

    public RaftMessage toWire() {
        return RaftMessage.newBuilder()
                .setType(type)
                .addAllEntries(Lists.transform(entries, Entry::toWire))
                .setRange(range)
                .setFrom(from)
                .setTo(to)
                .setTerm(term)
                .setIndex(index)
                .setLogTerm(logTerm)
                .setCommit(commit)
                .setRejected(rejected)
                .setHint(hint)
                .setRound(round)
                .setTransfer(transfer)
                .setSynced(synced)
                .setUnhurried(unhurried)
                .setDoubtful(doubtful)
                .setThird(third)
                .setComplete(complete)
                .setLogBase(logBase)
                .setEpoch(epoch)
                .setMark(mark)
                .setUnbackedNanos(unbackedNanos)
                .build();
    }

    /** The index of its last entry, or else of the one that it follows. */
    public long lastIndex() {
        return index + entries.size();
    }

    /** About what it takes on the network. */
    public int bytes() {
        int bytes = HEAD_BYTES;
        for (int i = 0; i < entries.size(); i++) {
            bytes += entries.get(i).bytes();
        }
        return bytes;
    }
}
