package dev.meander.gateway.http;

import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.gateway.json.GeoJson;
import dev.meander.wire.AccessGrant.Right;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Watches and fences. */
final class WatchCalls {
    private WatchCalls() {}

    static void watch(Exchange exchange) {
        Target target = exchange.target();
        watch(exchange, target.has("south") ? SearchCalls.edges(target) : SearchCalls.circle(target));
    }

    static void watchWithin(Exchange exchange) {
        byte[] body = exchange.takeBody();
        exchange.reserve(GeoJson.memoryOf(body));
        SearchCalls.withPolygon(exchange, body, area -> watch(exchange, area));
    }

    static void fences(Exchange exchange) {
        Target target = exchange.target();
        List<String> layers = target.all("layer");
        BiConsumer<Watch, Set<String>> send = sender(exchange, target.flag("values", true));
        exchange.client().require(Right.READ, layers);
        byte[] body = exchange.takeBody();
        // Even a small body can hold shapes that take seconds to build.
        BackgroundParse.start(
                exchange,
                built -> {
                    built.accept(GeoJson.memoryOf(body));
                    return GeoJson.fences(body, built);
                },
                features -> send.accept(Watch.of(features.fences(), layers), features.numericIds()));
    }

    private static void watch(Exchange exchange, Search area) {
        Search search = SearchCalls.matching(exchange.target(), area);
        boolean values = exchange.target().flag("values", true);
        sender(exchange, values).accept(Watch.of(values ? search : search.withoutValues()), Set.of());
    }

    /** Reads the last of the parameters. A browser that resumes sends its first URL again, so the header comes first. */
    private static BiConsumer<Watch, Set<String>> sender(Exchange exchange, boolean values) {
        String first = exchange.target().optional("cursor");
        String last = exchange.headers().get("last-event-id", "");
        String cursor = last.isEmpty() ? first : last;
        exchange.target().refuseOthers();
        return (watch, numericIds) ->
                EventStream.send(exchange, cursor == null ? watch : watch.after(cursor), values, numericIds);
    }
}
