package dev.meander.client;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Wire;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Adds up the homes' counts of one layer. A name has one home however its item moves, and homes never merge, so every
 * border in the map, however old, is still where some home starts.
 */
final class LayerCount {
    private static final int MAX_ASKS = 64;

    private final Scope scope;
    private final String layer;
    private final LongConsumer onCount;
    private final ArrayDeque<Span> uncounted = new ArrayDeque<>();
    private int asks;
    private long count;

    LayerCount(Scope scope, String layer, LongConsumer onCount) {
        this.scope = scope;
        this.layer = layer;
        this.onCount = onCount;
    }

    void start() {
        Key from = Span.HOMES.start();
        for (Route route : scope.cluster.map.routes(Span.HOMES)) {
            leave(from, route.span().start());
            from = route.span().start();
        }
        leave(from, Span.HOMES.end());
        advance();
    }

    private void leave(Key from, Key to) {
        if (from.isBefore(to)) {
            uncounted.add(new Span(from, to));
        }
    }

    private void advance() {
        while (asks < MAX_ASKS && !uncounted.isEmpty() && !scope.hasEnded()) {
            Span span = uncounted.remove();
            LocateRequest request = LocateRequest.newBuilder()
                    .setFrom(Wire.of(span.start()))
                    .setCountLayer(layer)
                    .build();
            asks++;
            new Locate(scope, span.start(), request, reply -> counted(span, reply)).resume();
        }
    }

    private void counted(Span span, LocateReply reply) {
        Key next = Wire.key(reply.getNext());
        if (!span.start().isBefore(next) || span.end().isBefore(next)) {
            scope.fail(MeanderException.onLoop(ErrorCode.UNAVAILABLE, "a home's count does not fit the map"));
            return;
        }
        asks--;
        scope.progressed(false);
        count += reply.getCount();
        leave(next, span.end());
        if (asks == 0 && uncounted.isEmpty()) {
            onCount.accept(count);
        } else {
            advance();
        }
    }
}
