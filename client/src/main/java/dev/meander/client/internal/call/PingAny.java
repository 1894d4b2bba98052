package dev.meander.client.internal.call;

import dev.meander.client.ErrorCode;
import dev.meander.client.internal.routing.Peers;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.Server;
import java.util.ArrayDeque;
import java.util.Queue;

/** Ends when any server answers. It pings the map's source first, and then ever more of the others, each once. */
public final class PingAny extends Operation {
    private static final long ROUND_NANOS = 100_000_000;

    private final Runnable onAnswer;
    private final Queue<String> unasked = new ArrayDeque<>();
    private int asked;
    private int failed;
    private String lastFailure = "no server answers";

    public PingAny(Scope scope, Runnable onAnswer) {
        super(scope);
        this.onAnswer = onAnswer;
    }

    @Override
    protected void advance() {
        if (cluster.map.serverCount() == 0) {
            awaitServers();
            return;
        }
        if (asked == 0) {
            String source = cluster.feed.source();
            unasked.add(source);
            cluster.map.servers().stream()
                    .filter(server -> server.getState() != Server.State.GONE)
                    .map(Server::getAddress)
                    .filter(address -> !address.equals(source))
                    .forEach(unasked::add);
        }
        if (nanosLeft() <= 0 || (unasked.isEmpty() && failed == asked)) {
            fail(Errors.onLoop(ErrorCode.UNAVAILABLE, "cannot reach the cluster: " + lastFailure));
            return;
        }
        for (int more = asked + 1; more > 0 && !unasked.isEmpty(); more--) {
            asked++;
            cluster.calls.call(
                    unasked.remove(),
                    Message.newBuilder().setPing(Ping.getDefaultInstance()),
                    nanosLeft(),
                    this::replied);
        }
        wakeBy(cluster.loop.nanos() + Math.min(ROUND_NANOS, nanosLeft()));
    }

    private void awaitServers() {
        if (cluster.isHopeless(null) || nanosLeft() <= 0) {
            fail(Errors.of(cluster.unavailable(null, "")));
        } else {
            wakeBy(backOff());
        }
    }

    private void replied(Message reply) {
        if (reply.hasFailure()) {
            failed++;
            lastFailure = Peers.failureOf(reply).getMessage();
        } else if (!hasEnded()) {
            end();
            onAnswer.run();
        }
    }
}
