package dev.meander.server.gate;

import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Arrival;
import dev.meander.protocol.Flat;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Principal;
import dev.meander.server.base.Ticket;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Stands before one thread's handler of accepted links, and sends what clients ask of it through its {@link Gate}. */
public final class Entrance implements Link.Handler {
    /** Is given each request, whether or not it has had to pass the gate. */
    public interface Service {
        void handle(Link link, Message request, Ticket ticket);

        /** Before it has passed the gate. */
        default void handleFlat(Link link, FlatRequest request, Ticket ticket) {
            handle(link, request.toMessage(), ticket);
        }
    }

    /** Answers a request that has not been parsed. */
    public interface Refuser {
        void refuse(Link link, long call, Message.BodyCase body, Ticket ticket, Failure why);
    }

    private final Loop loop;
    private final Gate gate;
    private final AccessGrants grants;
    private final Service service;
    private final Link.Handler inner;
    private final Refuser refuser;

    /** Of the request that the inner handler is being given. */
    private @Nullable Ticket current;

    /** {@code around} wraps what it is given in whatever else must see each message first. */
    public Entrance(
            Loop loop,
            Gate gate,
            AccessGrants grants,
            UnaryOperator<Link.Handler> around,
            Service service,
            Refuser refuser) {
        this.loop = loop;
        this.gate = gate;
        this.grants = grants;
        this.service = service;
        this.inner = around.apply((link, message) ->
                service.handle(link, message, current != null ? current : ticket(link, "", loop.nanos(), 0)));
        this.refuser = refuser;
    }

    private Ticket ticket(Link link, String claimed, long nowNanos, int timeoutMillis) {
        Principal sender = link.principal();
        String grant = claimed.isEmpty() || sender.access() != Link.Access.PEER ? sender.name() : claimed;
        return Ticket.of(grant, grants.meterOf(grant), nowNanos, timeoutMillis);
    }

    @Override
    public void arrived(Link link, Arrival arrival) {
        if (!isClientsWork(link, arrival)) {
            inner.arrived(link, arrival);
            return;
        }
        long now = loop.nanos();
        Unparsed job = new Unparsed(
                link, arrival, ticket(link, isRead(arrival) ? arrival.grant() : "", now, arrival.timeoutMillis()));
        if (gate.isOpen(now)) {
            job.run(now);
            gate.served(now, loop.nanos(), job.kind());
        } else {
            gate.submit(0, job);
        }
    }

    private static boolean isRead(Arrival arrival) {
        return arrival.body() != Message.BodyCase.WRITE && arrival.body() != Message.BodyCase.INSERT;
    }

    /** Also where another server passes it on. Servers read each other's history too, and name their version when they do. */
    private static boolean isClientsWork(Link link, Arrival arrival) {
        return switch (arrival.body()) {
            case QUERY, FETCH, LOCATE, SCAN, WRITE, INSERT -> true;
            case HISTORY -> !arrival.namesVersion() || link.access() != Link.Access.PEER;
            default -> false;
        };
    }

    @Override
    public void receivedFlat(Link link, Flat frame) {
        FlatRequest request = (FlatRequest) frame;
        service.handleFlat(link, request, ticket(link, request.origin().grant(), loop.nanos(), request.timeoutMs()));
    }

    @Override
    public void opened(Link link) {
        inner.opened(link);
    }

    @Override
    public void received(Link link, Message message) {
        inner.received(link, message);
    }

    @Override
    public void closed(Link link, String reason) {
        inner.closed(link, reason);
    }

    private final class Unparsed implements Job {
        private final Link link;
        private final Arrival arrival;
        private final Ticket ticket;

        private Unparsed(Link link, Arrival arrival, Ticket ticket) {
            this.link = link;
            this.arrival = arrival;
            this.ticket = ticket;
        }

        @Override
        public Link link() {
            return link;
        }

        @Override
        public long call() {
            return arrival.call();
        }

        @Override
        public Ticket ticket() {
            return ticket;
        }

        @Override
        public int bytes() {
            return arrival.bytes();
        }

        @Override
        public Kind kind() {
            return arrival.body() == Message.BodyCase.WRITE ? Kind.WRITE : Kind.REQUEST;
        }

        @Override
        public void run(long nowNanos) {
            current = ticket.admittedAt(nowNanos);
            try {
                inner.arrived(link, arrival);
            } finally {
                current = null;
            }
        }

        @Override
        public void refuse(Failure why) {
            refuser.refuse(link, arrival.call(), arrival.body(), ticket, why);
        }
    }
}
