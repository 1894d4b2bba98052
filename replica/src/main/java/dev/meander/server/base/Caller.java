package dev.meander.server.base;

import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Link;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Warmth;
import java.util.function.Consumer;

/**
 * Whoever waits for the reply to one request.
 *
 * @param onSent is given the reply
 */
public record Caller(
        Link link,
        long call,
        long cluster,
        int version,
        Warmth warmth,
        VersionClock clock,
        CausalClock causalClock,
        Ticket ticket,
        Consumer<Message> onSent)
        implements Consumer<Message.Builder> {
    /** This server's monotonic clock when the request came. */
    public long arrivedNanos() {
        return ticket.arrivedNanos();
    }

    /** Whether it has rights on some layers only. */
    public boolean isGrant() {
        return link.access() == Link.Access.GRANT;
    }

    /** For another call that came in the same message. */
    public Caller forCall(long other) {
        return new Caller(link, other, cluster, version, warmth, clock, causalClock, ticket, onSent);
    }

    /** Sends a message ahead of the reply. */
    public void sendEarly(Message.Builder news) {
        link.send(news.setCluster(cluster).build());
    }

    @Override
    public void accept(Message.Builder reply) {

        // A reply that is passed on may be from a server that knows better.
        reply.setVersion(Math.max(version, reply.getVersion()));
        if (reply.getRelayTo() == 0) {
            reply.setWarmth(warmth);
        }
        if (reply.getQueuedMs() == 0) {
            reply.setQueuedMs((int) (ticket.queuedNanos() / 1_000_000));
        }
        Message message = reply.setCall(call)
                .setCluster(cluster)
                .setClock(clock.now())
                .setCausalNanos(Math.max(causalClock.now(), reply.getCausalNanos()))
                .build();
        if (message.getSerializedSize() <= Link.MAX_MESSAGE_BYTES) {
            link.send(message);
            onSent.accept(message);
        } else {
            // A query's notes have no bound. Sending them would close the link, and fail every other call on it.
            accept(Wire.failed(Failure.Code.TOO_LARGE, "the reply would be over 16 MiB; ask for a smaller area"));
        }
    }
}
