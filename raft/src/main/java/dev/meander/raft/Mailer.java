package dev.meander.raft;

import dev.meander.wire.RaftMessage;
import java.util.ArrayDeque;

/** Addresses messages, and keeps the replies that need no sync until the next flush. */
final class Mailer {
    // Reached only while the owner holds flush back. Raft recovers from any lost message.
    private static final int MAX_QUEUED = 256;

    private final long range;
    private final long self;
    private final Ledger ledger;
    private final ArrayDeque<Message> queued = new ArrayDeque<>();

    Mailer(long range, long self, Ledger ledger) {
        this.range = range;
        this.self = self;
        this.ledger = ledger;
    }

    Message message(RaftMessage.Type type, long to) {
        return new Message(type, range, self, to, ledger.term());
    }

    /** Returns the queued message, for the caller to fill in. */
    Message queue(RaftMessage.Type type, long to) {
        if (queued.size() == MAX_QUEUED) {
            queued.removeFirst();
        }
        Message message = message(type, to);
        queued.add(message);
        return message;
    }

    void flush(Output output) {
        while (!queued.isEmpty()) {
            output.send(queued.removeFirst());
        }
    }
}
