package dev.meander.gateway.http;

import dev.meander.client.Item;
import dev.meander.client.Search;
import dev.meander.client.Shapes;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.json.ItemsJson;
import java.util.concurrent.CompletableFuture;

/** Looking up the shapes that contain a point. */
final class ShapeCalls {
    private ShapeCalls() {}

    /** A lookup, and how its answer is to be shown. */
    record Asked(Search point, boolean geometry, ItemsJson.Style style, boolean explain) {
        static Asked of(Target target, GuardedClient client) {
            Search point = SearchCalls.matching(target, Search.point(target.number("lat"), target.number("lon")));
            ItemsJson.Style style = new ItemsJson.Style(
                    SearchCalls.wantsGeoJson(target), target.flag("values", true), target.flag("versions", false));
            boolean geometry = target.flag("geometry", false);
            boolean explain = target.flag("explain", false) && client.seesRanges();
            target.refuseOthers();
            return new Asked(style.values() ? point : point.withoutValues(), geometry, style, explain);
        }

        CompletableFuture<Shapes> run(GuardedClient client) {
            return client.containing(point, geometry);
        }

        void end(Shapes found, ItemsJson json) {
            json.end(null, explain ? found.explain() : null);
        }
    }

    static void containing(Exchange exchange) {
        GuardedClient client = exchange.client();
        Asked asked = Asked.of(exchange.target(), client);
        exchange.worker()
                .reads()
                .run(client.grant(), () -> asked.run(client), ShapeCalls::memoryOf)
                .thenAccept(found -> send(exchange, asked, found))
                .exceptionally(thrown -> {
                    exchange.fail(thrown);
                    return null;
                });
    }

    private static void send(Exchange exchange, Asked asked, Shapes found) {
        long memory = memoryOf(found);
        exchange.reserve(memory);
        Bytes text = exchange.worker().scratch();
        ItemsJson json = new ItemsJson(asked.style, text);
        json.begin();
        String type = SearchCalls.contentType(asked.style);
        new LongReply<>(exchange, type, memory, found.items(), json::addListed, () -> asked.end(found, json))
                .send(text);
    }

    private static long memoryOf(Shapes found) {
        return found.items().stream().mapToLong(Item::memory).sum();
    }
}
