package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.FieldIndex;
import dev.meander.gateway.json.Json;

/** Listing, building and removing a layer's indexes by field. */
final class IndexCalls {
    private IndexCalls() {}

    static void list(Exchange exchange) {
        exchange.target().refuseOthers();
        exchange.reply(exchange.client().indexes(layerOf(exchange)).thenApply(Json::indexes));
    }

    static void create(Exchange exchange) {
        FieldIndex index = new FieldIndex(layerOf(exchange), fieldOf(exchange), true);
        exchange.reply(
                exchange.writer().createIndex(index.layer(), index.field()).thenApply(_ -> Json.index(index)));
    }

    static void drop(Exchange exchange) {
        exchange.reply(exchange.writer()
                .dropIndex(layerOf(exchange), fieldOf(exchange))
                .thenApply(Json::deleted));
    }

    private static String layerOf(Exchange exchange) {
        return exchange.target().segments().get(2);
    }

    /** An option such as {@code unique} must not seem to have been taken. */
    private static String fieldOf(Exchange exchange) {
        exchange.target().refuseOthers();
        String body = new String(exchange.takeBody(), UTF_8).strip();
        if (!body.isEmpty() && !body.equals("{}")) {
            throw invalid("an index has no options, so this call takes no body");
        }
        return exchange.target().segments().get(4);
    }
}
