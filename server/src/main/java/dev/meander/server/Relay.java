package dev.meander.server;

import static dev.meander.server.base.Counters.Event.CALLS_RELAYED;

import dev.meander.protocol.Calls;
import dev.meander.protocol.Link;
import dev.meander.protocol.Network;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes a call on to a server that its sender cannot reach, and the reply back. */
final class Relay {
    private static final Logger LOG = LoggerFactory.getLogger(Relay.class);

    private static final long MAX_BYTES = 32 << 20;

    private static final int CALL_BYTES = 512;
    private static final long LASTING_NANOS = 2_000_000_000L;
    private static final long LATELY_NANOS = 5_000_000_000L;
    private static final long IDLE_NANOS = 60_000_000_000L;

    /** A time in which a node has answered clients through this one. */
    private record Spell(long firstNanos, long lastNanos) {
        boolean isLasting() {
            return lastNanos - firstNanos > LASTING_NANOS;
        }
    }

    private final Services services;
    private final BooleanSupplier overloaded;
    /** On links of their own, since those that two servers share take a client's request for a reply. */
    private final Calls calls;
    /** By node. */
    private final Map<Long, Spell> served = new TreeMap<>();

    private long bytes;
    private long closeNanos = Long.MAX_VALUE;

    Relay(Services services, Network network, BooleanSupplier overloaded) {
        this.overloaded = overloaded;
        this.services = services;
        this.calls = new Calls(services.loop(), network);
    }

    /** The sender's access must have been checked, as the far server sees only this one's. */
    void pass(Message request, Caller reply) {
        long node = request.getRelayTo();
        String address = services.addressOf(node);
        boolean fromClient =
                !request.hasStep() && !request.hasDropStep() && !request.hasPing() && !request.hasControl();
        Message.Builder body = bodyOf(request, reply.link().access());
        if (body == null) {
            reply.accept(Wire.failed(Failure.Code.INVALID, "not a request to pass on: " + request.getBodyCase()));
            return;
        }
        // The far server is then most likely late too, and not cut off. A call that is passed on costs both.
        if (address == null || bytes > MAX_BYTES || (fromClient && overloaded.getAsBoolean())) {
            String reason = address == null ? "no address is known" : "too much is being passed on";
            reply.accept(Wire.failed(Failure.Code.NOT_SENT, reason));
            return;
        }
        if (body.hasQuery() && reply.isGrant()) {
            body.getQueryBuilder().setForGrant(true);
        }
        Set<String> granted = reply.link().principal().layers();
        if (body.hasWrite() && granted != null) {
            body.getWriteBuilder().clearGrantLayers().addAllGrantLayers(granted);
        }

        body.setTimeoutMs(reply.ticket().millisLeft(services.loop().nanos()));
        body.addAllRequestIds(request.getRequestIdsList());
        body.setGrant(
                body.hasQuery() || body.hasFetch() || body.hasLocate()
                        ? reply.ticket().grant()
                        : "");
        int size = CALL_BYTES + request.getSerializedSize();
        if (size > Link.MAX_MESSAGE_BYTES) {
            // With this server's own fields it might not fit a frame, which would close a link that others' calls
            // share.
            reply.accept(Wire.failed(Failure.Code.TOO_LARGE, "the request is too large to pass on"));
            return;
        }
        closeNanos = services.loop().nanos() + IDLE_NANOS;
        services.counters().count(CALLS_RELAYED);
        calls.setCluster(reply.cluster());
        body.setVersion(reply.version());
        if (request.getControl().hasOrders()) {
            // They get no reply.
            var _ = calls.send(address, body);
            return;
        }
        bytes += size;
        calls.call(address, body, services.map().failover().callNanos(), answer -> {
            bytes -= size;
            boolean answered = answer.getCall() != 0;
            if (answered && fromClient) {
                // The client stamps its writes by the clock in this reply.
                services.clock().observe(answer.getClock());
                served(node, address, reply.link());
            }
            // The far server cannot see that the client has stopped reading, and its pages would pile up here.
            Message.Builder passed = hasRows(answer) && !reply.link().writable() ? Wire.linkFull() : answer.toBuilder();
            reply.accept(passed.setRelayTo(answered ? node : 0));
        });
    }

    private static boolean hasRows(Message answer) {
        return answer.hasQueryReply() || answer.hasFetchReply() || answer.hasScanReply() || answer.hasHistoryReply();
    }

    /**
     * The far server takes every other field for this one's word, the cluster version above all. Null if it may not pass.
     */
    private static Message.@Nullable Builder bodyOf(Message request, Link.Access sender) {
        Message.Builder own = Message.newBuilder();
        return switch (request.getBodyCase()) {
            case WRITE -> own.setWrite(request.getWrite());
            case INSERT -> own.setInsert(request.getInsert());
            case LOCATE -> own.setLocate(request.getLocate());
            case DROP -> own.setDrop(request.getDrop());
            case INDEX -> own.setIndex(request.getIndex());
            case POLICY -> own.setPolicy(request.getPolicy());
            case BEGIN_RESTORE -> own.setBeginRestore(request.getBeginRestore());
            case STEP -> own.setStep(request.getStep()).setCausalNanos(request.getCausalNanos());
            case DROP_STEP -> own.setDropStep(request.getDropStep()).setCausalNanos(request.getCausalNanos());
            case PING -> own.setPing(request.getPing());
            case QUERY -> own.setQuery(request.getQuery()).setNewLease(request.getNewLease());
            case FETCH -> own.setFetch(request.getFetch()).setNewLease(request.getNewLease());
            case SCAN -> own.setScan(request.getScan());
            case HISTORY -> own.setHistory(request.getHistory());
            // Only the far server checks which of these a sender may make.
            case CONTROL -> sender == Link.Access.PEER ? own.setControl(request.getControl()) : null;
            default -> null;
        };
    }

    private void served(long node, String address, Link client) {
        long now = services.loop().nanos();
        Spell before = served.getOrDefault(node, new Spell(now, now));
        Spell spell = new Spell(before.firstNanos, now);
        served.put(node, spell);
        if (spell.isLasting() && !before.isLasting()) {
            LOG.info("Passing the calls of the client at {} on to {}", client.remoteAddress(), address);
        }
    }

    /** The servers that clients keep reaching through this one. One call may only have met a server as it woke. */
    List<Long> servedForClients() {
        return served.entrySet().stream()
                .filter(entry -> entry.getValue().isLasting())
                .map(Map.Entry::getKey)
                .toList();
    }

    void tick(long nowNanos) {
        served.values().removeIf(spell -> nowNanos - spell.lastNanos > LATELY_NANOS);
        if (nowNanos > closeNanos) {
            closeNanos = Long.MAX_VALUE;
            calls.close();
        }
    }
}
