package dev.meander.client.internal.call;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.routing.Peers;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A request to the control range, through any server. All of them are safe to repeat. */
public final class ControlCall extends Operation {
    private static final long WATCH_NANOS = 200_000_000;
    private static final long PING_NANOS = 1_000_000_000L;

    private final ControlRequest request;
    private final Consumer<ControlReply> onReply;
    private final long startNanos;
    /** Rises when an attempt begins, and when it ends. */
    private int attempts;
    /** Other calls move the feed's source too, and may bring it back to one of these. */
    private final Set<String> failed = new HashSet<>();

    public ControlCall(Scope scope, ControlRequest request, Consumer<ControlReply> onReply) {
        super(scope);
        this.request = request;
        this.onReply = onReply;
        this.startNanos = cluster.loop.nanos();
    }

    @Override
    protected void advance() {
        if (!cluster.feed.knowsCluster()) {
            if (cluster.isHopeless(null) || nanosLeft() <= 0) {
                fail(Errors.of(cluster.unavailable(null, "")));
            } else {
                wakeBy(backOff());
            }
            return;
        }
        String address = cluster.feed.sourceBesides(failed);
        long timeout = Math.min(cluster.map.failover().stallNanos(), nanosLeft());
        int attempt = ++attempts;
        cluster.calls.call(
                address, Message.newBuilder().setControl(request), timeout, reply -> replied(address, attempt, reply));
        // A ping would wait behind a layout's sample.
        if (!request.hasLayout()) {
            cluster.loop.schedule(WATCH_NANOS, () -> watch(address, attempt));
        }
    }

    /** A server may rightly take seconds over the request, but one that is running answers a ping at once. */
    private void watch(String address, int attempt) {
        if (hasEnded() || attempt != attempts) {
            return;
        }
        cluster.calls.call(address, Message.newBuilder().setPing(Ping.getDefaultInstance()), PING_NANOS, reply -> {
            if (Peers.isLost(reply) && cluster.map.serverCount() > 1) {
                replied(address, attempt, reply);
            }
        });
    }

    /** An answer is welcome from any attempt, and a failure only from the latest. */
    private void replied(String address, int attempt, Message reply) {
        if (hasEnded() || (attempt != attempts && !reply.hasControlReply())) {
            return;
        }
        attempts++;
        if (reply.hasControlReply()) {
            end();
            if (reply.getControlReply().hasStatus()
                    && !reply.getControlReply().getStatus().getCurrent()) {
                // This server may be cut off, and another may reach the control range. The feed passes over
                // those that are silent, so that the next call need not wait for them.
                cluster.feed.leave(address);
                cluster.feed.refresh();
            }
            ControlReply.Builder answer = reply.getControlReply().toBuilder();
            if (answer.hasStatus()) {
                answer.getStatusBuilder().setCluster(reply.getCluster());
            }
            onReply.accept(answer.build());
            return;
        }
        Failure failure = Peers.failureOf(reply);
        MeanderException error = Errors.of(failure);
        boolean lost = Peers.isLost(reply);
        boolean unreachable = lost
                && cluster.map.position() == 0
                && cluster.loop.nanos() - startNanos > cluster.map.failover().stallNanos();
        if (error.code() == ErrorCode.UNAVAILABLE) {
            failed.add(address);
            // Also when the time is up, or every later call would wait for the same server.
            cluster.feed.leave(address);
        }
        if (error.code() != ErrorCode.UNAVAILABLE || nanosLeft() <= 0 || unreachable) {
            fail(
                    lost
                            ? Errors.onLoop(
                                    error.code(),
                                    "cannot reach the cluster: "
                                            + cluster.feed.explain(failure).getMessage())
                            : error);
            return;
        }
        wakeBy(Math.min(backOff(), cluster.loop.nanos() + nanosLeft() / 2));
    }
}
