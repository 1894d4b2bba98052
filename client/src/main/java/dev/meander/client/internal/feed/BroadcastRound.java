package dev.meander.client.internal.feed;

import dev.meander.client.internal.call.Operation;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.routing.LeaderSearch;
import dev.meander.client.internal.routing.Peer;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.SpanSums;
import dev.meander.protocol.Wire;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A round over all the ground whose cost grows with the servers, and not with the ranges. Each server answers for
 * whatever it leads, and {@link SpanSums} show whether that was every key once. If not, a {@link HistoryRound} must find
 * out what is missing.
 */
final class BroadcastRound extends Operation {
    /** Somewhat longer than a server waits for its ranges. */
    private static final long PATIENCE_NANOS = 300_000_000;

    private final Interval interval;
    private final Consumer<Interval> done;
    private final Runnable otherwise;
    private long endNanos;
    private long missingSum;
    private int awaited;

    BroadcastRound(Scope scope, Interval interval, Consumer<Interval> done, Runnable otherwise) {
        super(scope);
        this.interval = interval;
        this.done = done;
        this.otherwise = otherwise;
    }

    void start() {
        long now = cluster.loop.nanos();
        long seed = cluster.loop.random().nextLong() | 1;
        LeaderSearch search = new LeaderSearch(cluster.peers);
        List<Peer> peers = cluster.map.servers().stream()
                .map(server -> search.reach(server.getId(), now))
                .filter(Objects::nonNull)
                .toList();
        endNanos = now + Math.min(PATIENCE_NANOS, nanosLeft() / 4);
        missingSum = SpanSums.of(Span.GROUND, seed);
        awaited = peers.size();
        for (Peer peer : peers) {
            interval.leaders.put(peer, new SpanSet(List.of(Span.GROUND)));
            HistoryRequest.Builder request = interval.request(peers.size())
                    .addSpans(Wire.of(Span.GROUND))
                    .setSumSeed(seed);
            cluster.peers.call(
                    peer,
                    Message.newBuilder().setHistory(request),
                    cluster.map.failover().callNanos(),
                    this::replied);
        }
        resume();
    }

    @Override
    protected void advance() {
        if (missingSum == 0) {
            end();
            interval.finish(done);
        } else if (awaited == 0 || cluster.loop.nanos() >= endNanos) {
            end();
            otherwise.run();
        } else {
            wakeBy(endNanos);
        }
    }

    private void replied(Message reply) {
        awaited--;
        if (!hasEnded() && reply.hasHistoryReply()) {
            interval.add(reply.getHistoryReply());

            missingSum -= reply.getHistoryReply().getSpanSum();
        }
        resume();
    }
}
