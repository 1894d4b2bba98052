package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import dev.meander.gateway.json.Json;

/** Listing layers, and dropping one. */
final class LayerCalls {
    private LayerCalls() {}

    static void list(Exchange exchange) {
        exchange.target().refuseOthers();
        exchange.reply(exchange.worker().client().layers().thenApply(Json::layers));
    }

    static void drop(Exchange exchange) {
        exchange.target().refuseOthers();
        if (exchange.takeBody().length > 0) {
            throw invalid("dropping a layer takes no body, and no condition");
        }
        String layer = exchange.target().segments().get(2);
        exchange.reply(
                exchange.connection.change(client -> client.dropLayer(layer)).thenApply(Json::dropped));
    }
}
