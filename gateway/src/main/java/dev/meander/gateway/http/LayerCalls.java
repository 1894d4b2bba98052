package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.base.Strings;
import dev.meander.client.ItemPage;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Listing layers and their items, and dropping one. */
final class LayerCalls {
    private static final String DEFAULT_LIMIT = "100";

    private LayerCalls() {}

    static void list(Exchange exchange) {
        exchange.target().refuseOthers();
        exchange.reply(exchange.client().layers().thenApply(Json::layers));
    }

    static void items(Exchange exchange) {
        Target target = exchange.target();
        String layer = target.segments().get(2);
        int limit = SearchCalls.limit(Objects.requireNonNullElse(target.optional("limit"), DEFAULT_LIMIT));
        String after = Strings.emptyToNull(target.optional("after"));
        ItemsJson.Style style = ItemCalls.style(target);
        target.refuseOthers();
        GuardedClient client = exchange.client();
        CompletableFuture<ItemPage> read = exchange.worker()
                .reads()
                .run(() -> client.list(layer, limit, after, style.values()), LayerCalls::valueBytes);
        exchange.reply(SearchCalls.contentType(style), read.thenApply(page -> {
            exchange.requireRoom(valueBytes(page));
            return ItemsJson.page(page, style);
        }));
    }

    private static long valueBytes(ItemPage page) {
        return page.items().stream().mapToLong(item -> item.value().length).sum();
    }

    static void drop(Exchange exchange) {
        exchange.target().refuseOthers();
        if (exchange.takeBody().length > 0) {
            throw invalid("dropping a layer takes no body, and no condition");
        }
        String layer = exchange.target().segments().get(2);
        exchange.reply(exchange.change(client -> client.dropLayer(layer)).thenApply(Json::dropped));
    }
}
