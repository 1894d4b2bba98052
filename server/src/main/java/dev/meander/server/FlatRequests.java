package dev.meander.server;

import dev.meander.protocol.Flat;
import dev.meander.protocol.FlatReply;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.Link;
import dev.meander.protocol.Pong;
import dev.meander.server.base.CallMonitor;
import dev.meander.server.base.Services;
import dev.meander.server.query.QueryService;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryRequest;
import org.jspecify.annotations.Nullable;

/**
 * Serves one thread's {@link FlatRequest}s as they are read. It refuses none and makes none wait: a request that is at all
 * unusual becomes a message, and goes the way of all others.
 */
final class FlatRequests implements Link.Handler {
    private final Services services;
    private final RequestChecks checks;
    private final QueryService reads;
    private final CallMonitor monitor;
    private final Link.Handler messages;

    FlatRequests(
            Services services, RequestChecks checks, QueryService reads, CallMonitor monitor, Link.Handler messages) {
        this.services = services;
        this.checks = checks;
        this.reads = reads;
        this.monitor = monitor;
        this.messages = messages;
    }

    @Override
    public void received(Link link, Message message) {
        messages.received(link, message);
    }

    @Override
    public void receivedFlat(Link link, Flat frame) {
        FlatRequest request = (FlatRequest) frame;
        long now = services.loop().nanos();
        FlatReply.Header header = checks.admit(link, request, now);
        if (header == null || !serve(link, request.query(), header, now)) {
            messages.received(link, request.toMessage());
        }
    }

    private boolean serve(Link link, @Nullable QueryRequest query, FlatReply.Header header, long nowNanos) {
        if (query == null) {
            Ping testimony = reads.testimony();
            new Pong(header, testimony.getWitness(), testimony.getToken()).sendOn(link);
            return true;
        }
        if (!reads.queue().isOpen(nowNanos)) {
            return false;
        }
        int bytes = reads.plain().answer(query, link, header, nowNanos, nowNanos);
        long endNanos = services.loop().nanos();
        reads.queue().served(nowNanos, endNanos);
        if (bytes >= 0) {
            monitor.answeredWhole(link, query, bytes, endNanos - nowNanos);
        }
        return bytes >= 0;
    }
}
