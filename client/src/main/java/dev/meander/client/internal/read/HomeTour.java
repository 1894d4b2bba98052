package dev.meander.client.internal.read;

import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.LayerCursor;
import dev.meander.protocol.Wire;
import dev.meander.wire.LayerTotal;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Puts one question about its counts to each home. Homes never merge, so every border in the map, however old, is still
 * where some home starts.
 */
public final class HomeTour {
    private static final int MAX_ASKS = 64;

    /** What the homes of a span have yet to say: all of it, or their layers from a {@link LayerCursor} on. */
    private record Rest(Span span, ByteString cursor) {}

    private final Scope scope;
    private final LocateRequest question;
    private final BiConsumer<Key, LocateReply> onReply;
    private final Runnable onEnd;
    private final ArrayDeque<Rest> unasked = new ArrayDeque<>();
    private BiConsumer<Span, LayerTotal> onLayer = (home, total) -> {};
    private int asks;

    /** {@code onReply} is given the key at which the home starts. */
    public HomeTour(Scope scope, LocateRequest question, BiConsumer<Key, LocateReply> onReply, Runnable onEnd) {
        this.scope = scope;
        this.question = question;
        this.onReply = onReply;
        this.onEnd = onEnd;
    }

    /** The span, cut at every border that the map knows. */
    static List<Span> cut(Span span, ClusterMap map) {
        List<Span> spans = new ArrayList<>();
        Key from = span.start();
        for (Route route : map.routes(span)) {
            Key border = Key.max(from, route.span().start());
            spans.add(new Span(from, border));
            from = border;
        }
        spans.add(new Span(from, span.end()));
        spans.removeIf(Span::isEmpty);
        return spans;
    }

    /** For a question that counts layers: is given each home's count of each, which may take several pages. */
    HomeTour onLayer(BiConsumer<Span, LayerTotal> onLayer) {
        this.onLayer = onLayer;
        return this;
    }

    public void start() {
        cut(Span.HOMES, scope.cluster.map).forEach(span -> unasked.add(new Rest(span, LayerCursor.FIRST)));
        advance();
    }

    private void advance() {
        while (asks < MAX_ASKS && !unasked.isEmpty() && !scope.hasEnded()) {
            Rest rest = unasked.remove();
            Span span = rest.span;
            LocateRequest request = question.toBuilder()
                    .setFrom(Wire.of(span.start()))
                    .setAfter(rest.cursor)
                    .build();
            asks++;
            new Locate(scope, span.start(), request, reply -> answered(span, rest.cursor, reply)).resume();
        }
    }

    private void answered(Span span, ByteString cursor, LocateReply reply) {
        Key next = Wire.key(reply.getNext());
        if (!span.start().isBefore(next)
                || span.end().isBefore(next)
                || reply.getAfter().equals(cursor)) {
            scope.fail(Errors.onLoop(ErrorCode.UNAVAILABLE, "a home's count does not fit the map"));
            return;
        }
        asks--;
        scope.progressed(false);
        if (cursor.equals(LayerCursor.FIRST)) {
            onReply.accept(span.start(), reply);
        }
        // The home's leader may by now be a server that knows no pages.
        String counted = LayerCursor.layerOf(cursor);
        reply.getLayersList().stream()
                .filter(total -> total.getLayer().compareTo(counted) > 0)
                .forEach(total -> onLayer.accept(new Span(span.start(), next), total));
        if (!reply.getAfter().isEmpty()) {
            unasked.add(new Rest(new Span(span.start(), next), reply.getAfter()));
        }
        if (next.isBefore(span.end())) {
            // If the home has split since its last page, its other parts go on from the same place.
            unasked.add(new Rest(new Span(next, span.end()), cursor));
        }
        if (asks == 0 && unasked.isEmpty()) {
            onEnd.run();
        } else {
            advance();
        }
    }
}
