package dev.meander.client.internal.read;

import dev.meander.client.ErrorCode;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Wire;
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
final class HomeTour {
    private static final int MAX_ASKS = 64;

    private final Scope scope;
    private final LocateRequest question;
    private final BiConsumer<Key, LocateReply> onReply;
    private final Runnable onEnd;
    private final ArrayDeque<Span> unasked = new ArrayDeque<>();
    private int asks;

    /** {@code onReply} is given the key at which the home starts. */
    HomeTour(Scope scope, LocateRequest question, BiConsumer<Key, LocateReply> onReply, Runnable onEnd) {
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

    void start() {
        unasked.addAll(cut(Span.HOMES, scope.cluster.map));
        advance();
    }

    private void advance() {
        while (asks < MAX_ASKS && !unasked.isEmpty() && !scope.hasEnded()) {
            Span span = unasked.remove();
            LocateRequest request =
                    question.toBuilder().setFrom(Wire.of(span.start())).build();
            asks++;
            new Locate(scope, span.start(), request, reply -> answered(span, reply)).resume();
        }
    }

    private void answered(Span span, LocateReply reply) {
        Key next = Wire.key(reply.getNext());
        if (!span.start().isBefore(next) || span.end().isBefore(next)) {
            scope.fail(Errors.onLoop(ErrorCode.UNAVAILABLE, "a home's count does not fit the map"));
            return;
        }
        asks--;
        scope.progressed(false);
        onReply.accept(span.start(), reply);
        if (next.isBefore(span.end())) {
            unasked.add(new Span(next, span.end()));
        }
        if (asks == 0 && unasked.isEmpty()) {
            onEnd.run();
        } else {
            advance();
        }
    }
}
