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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the homes' counts of one layer, or of each. A name has one home however its item moves, and homes never merge, so every
 * border in the map, however old, is still where some home starts.
 */
public final class LayerCount {
    private static final int MAX_ASKS = 64;

    private final Scope scope;
    private final @Nullable String layer;
    private final Consumer<SortedMap<String, Long>> onCounts;
    private final ArrayDeque<Span> uncounted = new ArrayDeque<>();
    private int asks;
    private final SortedMap<String, Long> counts = new TreeMap<>();

    /** Without a layer it counts all. Layers without items are left out. */
    public LayerCount(Scope scope, @Nullable String layer, Consumer<SortedMap<String, Long>> onCounts) {
        this.scope = scope;
        this.layer = layer;
        this.onCounts = onCounts;
    }

    /** The homes' keys, cut at every border that the map knows. */
    public static List<Span> homes(ClusterMap map) {
        List<Span> spans = new ArrayList<>();
        Key from = Span.HOMES.start();
        for (Route route : map.routes(Span.HOMES)) {
            spans.add(new Span(from, route.span().start()));
            from = route.span().start();
        }
        spans.add(new Span(from, Span.HOMES.end()));
        spans.removeIf(Span::isEmpty);
        return spans;
    }

    public void start() {
        uncounted.addAll(homes(scope.cluster.map));
        advance();
    }

    private void advance() {
        while (asks < MAX_ASKS && !uncounted.isEmpty() && !scope.hasEnded()) {
            Span span = uncounted.remove();
            LocateRequest request = LocateRequest.newBuilder()
                    .setFrom(Wire.of(span.start()))
                    .setCountLayer(layer == null ? "" : layer)
                    .setCountLayers(layer == null)
                    .build();
            asks++;
            new Locate(scope, span.start(), request, reply -> counted(span, reply)).resume();
        }
    }

    private void counted(Span span, LocateReply reply) {
        Key next = Wire.key(reply.getNext());
        if (!span.start().isBefore(next) || span.end().isBefore(next)) {
            scope.fail(Errors.onLoop(ErrorCode.UNAVAILABLE, "a home's count does not fit the map"));
            return;
        }
        asks--;
        scope.progressed(false);
        reply.getLayersList().forEach(total -> counts.merge(total.getLayer(), total.getCount(), Long::sum));
        if (layer != null) {
            counts.merge(layer, reply.getCount(), Long::sum);
        }
        if (next.isBefore(span.end())) {
            uncounted.add(new Span(next, span.end()));
        }
        if (asks == 0 && uncounted.isEmpty()) {
            onCounts.accept(counts);
        } else {
            advance();
        }
    }
}
