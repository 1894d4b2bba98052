package dev.meander.server.feed;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.history.Block;
import dev.meander.wire.Failure;
import dev.meander.wire.HistoryReply;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Requests that wait for a record. The reply is only a hint that it is time to read: one that comes needlessly or late
 * does no harm.
 */
final class Waiters {
    private static final int MAX_WAITERS = 2048;

    /** For each waiter, between two looks at the new records. So looking takes about a hundredth of the loop. */
    private static final long REST_NANOS = 10_000;

    /** Of all their requests together. */
    private static final int MAX_BYTES = 16 << 20;

    private static final int MAX_WAIT_MILLIS = 5000;

    private record Waiter(
            HistoryRequest request,
            SpanSet keys,
            RecordFilter filter,
            long endNanos,
            Consumer<Message.Builder> reply) {}

    private final Loop loop;
    private final Replicas replicas;
    private final Map<Long, Waiter> byId = new LinkedHashMap<>();
    private long bytes;

    /** The waiters have seen the log up to this offset. */
    private long seen;

    Waiters(Loop loop, Replicas replicas) {
        this.loop = loop;
        this.replicas = replicas;
    }

    int size() {
        return byId.size();
    }

    void add(HistoryRequest request, Consumer<Message.Builder> reply) {
        Waiter earlier = byId.get(request.getWaiter());
        if (earlier != null) {
            answer(earlier, 0);
        }
        if (byId.size() >= MAX_WAITERS || bytes > MAX_BYTES) {
            reply.accept(Wire.failed(Failure.Code.OVERLOADED, "too many feeds are waiting at this server"));
            return;
        }
        if (byId.isEmpty()) {
            listen();
        }
        SpanSet keys = new SpanSet(Lists.transform(request.getSpansList(), Wire::span));
        long waitNanos = Math.min(MAX_WAIT_MILLIS, Integer.toUnsignedLong(request.getWaitMs())) * 1_000_000;
        Waiter waiter = new Waiter(request, keys, new RecordFilter(request, keys), loop.nanos() + waitNanos, reply);
        byId.put(request.getWaiter(), waiter);
        bytes += request.getSerializedSize();
        long news = newsSoFar(waiter.filter);
        if (news != 0 || keys.isEmpty()) {
            answer(waiter, news);
        }
    }

    /** Ends the waits whose time is up, or whose ground has left this server. A feed of all ground waits at every server. */
    void tick(long nowNanos) {
        if (byId.isEmpty()) {
            return;
        }
        SpanSet here = new SpanSet();
        replicas.overlapping(Span.GROUND).stream()
                .filter(replica -> replica.mayAnswer(nowNanos))
                .forEach(replica -> here.add(replica.span()));
        for (Waiter waiter : List.copyOf(byId.values())) {
            if (nowNanos >= waiter.endNanos
                    || !(waiter.keys.covers(Span.GROUND)
                            || waiter.keys.spans().stream().allMatch(here::covers))) {
                answer(waiter, 0);
            }
        }
    }

    private void listen() {
        seen = replicas.history.end();
        replicas.history.afterNextRecord(() -> loop.schedule(REST_NANOS * byId.size(), this::recorded));
    }

    private void recorded() {
        if (byId.isEmpty()) {
            return;
        }
        List<HistoryRecord> records = replicas.history.recordsFrom(seen);
        listen();
        if (records == null || !records.stream().allMatch(HistoryRecord::isOfItem)) {
            List.copyOf(byId.values()).forEach(waiter -> answer(waiter, 0));
            return;
        }
        Map<Long, NavigableMap<Key, HistoryRecord>> byLayerBit = new TreeMap<>();
        for (HistoryRecord record : records) {
            byLayerBit
                    .computeIfAbsent(record.layerBits(), _ -> new TreeMap<>())
                    .merge(record.key(), record, (one, other) -> one.kind() == HistoryRecord.Kind.DEPART ? other : one);
        }
        for (Waiter waiter : List.copyOf(byId.values())) {
            waiter.filter.findAny(byLayerBit).ifPresent(record -> answer(waiter, record.time()));
        }
    }

    /** The time of a record that may be wanted, or 0. */
    private long newsSoFar(RecordFilter filter) {
        for (Block block : filter.blocksOf(replicas.history)) {
            byte[] cached = block.bytes();
            if (cached == null) {
                return block.maxTime();
            }
            for (int at = 0; at < block.length(); ) {
                HistoryRecord record = new HistoryRecord(cached, at);
                if (filter.wants(record)) {
                    return record.time();
                }
                at += record.length();
            }
        }
        return 0;
    }

    private void answer(Waiter waiter, long newest) {
        byId.remove(waiter.request.getWaiter());
        bytes -= waiter.request.getSerializedSize();
        waiter.reply.accept(
                Message.newBuilder().setHistoryReply(HistoryReply.newBuilder().setNewest(newest)));
    }
}
