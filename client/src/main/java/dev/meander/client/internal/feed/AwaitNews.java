package dev.meander.client.internal.feed;

import com.google.common.collect.Lists;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.Peer;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.Message;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/** Waits until any of some servers has a record to read, or some time is up. */
final class AwaitNews {
    /** A server that has died sends no news, so this is also for how long that can go unnoticed. */
    private static final long MAX_WAIT_NANOS = 1_000_000_000L;

    /** After a server has refused the wait. */
    private static final long PAUSE_NANOS = 20_000_000;

    private final Cluster cluster;
    private final HistoryRequest question;
    private final LongConsumer done;
    private final Set<Peer> waiting = new LinkedHashSet<>();
    private boolean ended;

    /** @param done is given the record's time, or 0 */
    AwaitNews(Cluster cluster, HistoryRequest.Builder question, long waitNanos, LongConsumer done) {
        this.cluster = cluster;
        this.done = done;
        this.question = question.setWaiter(cluster.loop.random().nextLong())
                .setWaitMs((int) (Math.min(MAX_WAIT_NANOS, waitNanos) / 1_000_000 + 1))
                .build();
    }

    void start(Map<Peer, SpanSet> servers) {
        cluster.loop.schedule(question.getWaitMs() * 1_000_000L, () -> end(0));
        servers.forEach((peer, keys) -> {
            if (!keys.isEmpty()) {
                waiting.add(peer);
                call(
                        peer,
                        question.toBuilder()
                                .addAllSpans(Lists.transform(keys.spans(), Wire::of))
                                .build());
            }
        });
    }

    void cancel() {
        end(0);
    }

    private void call(Peer peer, HistoryRequest request) {
        long timeout = MAX_WAIT_NANOS + cluster.map.failover().callNanos();
        cluster.peers.call(peer, Message.newBuilder().setHistory(request), timeout, reply -> {
            waiting.remove(peer);
            if (reply.hasHistoryReply()) {
                end(reply.getHistoryReply().getNewest());
            } else {
                cluster.loop.schedule(PAUSE_NANOS, () -> end(0));
            }
        });
    }

    private void end(long time) {
        if (!ended) {
            ended = true;
            // Without spans, it ends the wait.
            List.copyOf(waiting).forEach(peer -> call(peer, question));
            done.accept(time);
        }
    }
}
