package dev.meander.client.internal.call;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.routing.Peers;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.function.Consumer;

/** A request to the control range, through any server. All of them are safe to repeat. */
public final class ControlCall extends Operation {

    private final ControlRequest request;
    private final Consumer<ControlReply> onReply;
    private final long startNanos;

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
        String address = cluster.feed.source();
        long timeout = Math.min(cluster.map.failover().stallNanos(), nanosLeft());
        cluster.calls.call(
                address, Message.newBuilder().setControl(request), timeout, reply -> replied(address, reply));
    }

    private void replied(String address, Message reply) {
        if (hasEnded()) {
            return;
        }
        if (reply.hasControlReply()) {
            if (reply.getControlReply().hasStatus()
                    && !reply.getControlReply().getStatus().getCurrent()) {
                // This server may be cut off, and another may reach the control range. The feed passes over
                // those that are silent, so that the next call need not wait for them.
                cluster.feed.leave(address);
                cluster.feed.refresh();
            }
            onReply.accept(reply.getControlReply());
            return;
        }
        Failure failure = Peers.failureOf(reply);
        MeanderException error = Errors.of(failure);
        boolean lost = Peers.isLost(reply);
        boolean unreachable = lost
                && cluster.map.position() == 0
                && cluster.loop.nanos() - startNanos > cluster.map.failover().stallNanos();
        if (error.code() == ErrorCode.UNAVAILABLE) {
            // Also when the time is up, or every later call would wait for the same server.
            cluster.feed.leave(address);
        }
        if (error.code() != ErrorCode.UNAVAILABLE || nanosLeft() <= 0 || unreachable) {
            fail(lost ? Errors.onLoop(error.code(), "cannot reach the cluster: " + failure.getMessage()) : error);
            return;
        }
        wakeBy(Math.min(backOff(), cluster.loop.nanos() + nanosLeft() / 2));
    }
}
