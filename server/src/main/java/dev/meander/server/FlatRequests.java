package dev.meander.server;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.FlatReply;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.Link;
import dev.meander.protocol.Pong;
import dev.meander.server.base.CallMonitor;
import dev.meander.server.base.Services;
import dev.meander.server.base.Ticket;
import dev.meander.server.gate.Entrance;
import dev.meander.server.gate.Gate;
import dev.meander.server.gate.Job;
import dev.meander.server.query.QueryService;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryRequest;

/**
 * Serves one thread's {@link FlatRequest}s: as they are read while the gate is open, and otherwise at their turns. A request that is
 * at all unusual becomes a message, and goes the way of all others.
 */
final class FlatRequests implements Entrance.Service {
    /** A small query once it is parsed. */
    private static final int PARSED_BYTES = 256;

    private final Services services;
    private final RequestChecks checks;
    private final Gate gate;
    private final QueryService reads;
    private final CallMonitor monitor;
    private final Entrance.Service messages;

    FlatRequests(
            Services services,
            RequestChecks checks,
            Gate gate,
            QueryService reads,
            CallMonitor monitor,
            Entrance.Service messages) {
        this.services = services;
        this.checks = checks;
        this.gate = gate;
        this.reads = reads;
        this.monitor = monitor;
        this.messages = messages;
    }

    @Override
    public void handle(Link link, Message request, Ticket ticket) {
        messages.handle(link, request, ticket);
    }

    @Override
    public void handleFlat(Link link, FlatRequest request, Ticket ticket) {
        long now = ticket.arrivedNanos();
        QueryRequest query = request.query();
        if (query == null) {
            pong(link, request, ticket);
        } else if (gate.isOpen(now)) {
            gate.served(now, search(link, request, ticket, now), Job.Kind.READ);
        } else {
            gate.submit(reads.laneOf(query), new Waiting(link, request, ticket));
        }
    }

    private void pong(Link link, FlatRequest ping, Ticket ticket) {
        FlatReply.Header header = checks.admit(link, ping, 0, ticket.arrivedNanos());
        if (header == null) {
            messages.handle(link, ping.toMessage(), ticket);
        } else {
            Ping testimony = reads.testimony();
            new Pong(header, testimony.getWitness(), testimony.getToken(), testimony.getUnloaded()).sendOn(link);
        }
    }

    /** Returns the time at its end. */
    private long search(Link link, FlatRequest request, Ticket ticket, long nowNanos) {
        QueryRequest query = requireNonNull(request.query());
        long arrivedNanos = ticket.arrivedNanos();
        // A grant with limits is checked and charged on the general path.
        FlatReply.Header header =
                ticket.meter() != null ? null : checks.admit(link, request, nowNanos - arrivedNanos, nowNanos);
        int bytes = header == null ? -1 : reads.plain().answer(query, link, header, arrivedNanos, nowNanos);
        if (bytes < 0) {
            messages.handle(link, request.toMessage(), ticket.admittedAt(nowNanos));
        }
        long endNanos = services.loop().nanos();
        if (bytes >= 0) {
            monitor.answeredWhole(link, query, request.origin().requestId(), bytes, endNanos - arrivedNanos);
        }
        return endNanos;
    }

    private final class Waiting implements Job {
        private final Link link;
        private final FlatRequest request;
        private final Ticket ticket;

        Waiting(Link link, FlatRequest request, Ticket ticket) {
            this.link = link;
            this.request = request;
            this.ticket = ticket;
        }

        @Override
        public Kind kind() {
            return Kind.READ;
        }

        @Override
        public Link link() {
            return link;
        }

        @Override
        public long call() {
            return request.call();
        }

        @Override
        public Ticket ticket() {
            return ticket;
        }

        @Override
        public int bytes() {
            return PARSED_BYTES + request.bytes();
        }

        @Override
        public void run(long nowNanos) {
            search(link, request, ticket, nowNanos);
        }

        @Override
        public void refuse(Failure why) {
            checks.refuse(link, request.call(), Message.BodyCase.QUERY, ticket, why);
        }
    }
}
