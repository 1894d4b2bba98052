package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.base.Strings;
import dev.meander.client.Explain;
import dev.meander.client.Item;
import dev.meander.client.Lookup;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;
import dev.meander.gateway.json.PolicyJson;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Listing layers, listing or looking up their items, and dropping one. */
final class LayerCalls {
    private static final String DEFAULT_LIMIT = "100";

    private record Page(
            List<Item> items,
            Optional<String> next,
            @Nullable Explain explain) {}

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
        GuardedClient client = exchange.client();
        Supplier<CompletableFuture<Page>> ask = target.has("where") || target.has("filter")
                ? lookUp(target, client, Lookup.in(layer).limit(limit).after(after), style)
                : () -> client.list(layer, limit, after, style.values())
                        .thenApply(page -> new Page(page.items(), page.next(), null));
        target.refuseOthers();
        CompletableFuture<Page> read = exchange.worker().reads().run(client.grant(), ask, LayerCalls::memoryOf);
        read.thenAccept(page -> send(exchange, page, style)).exceptionally(thrown -> {
            exchange.fail(thrown);
            return null;
        });
    }

    private static Supplier<CompletableFuture<Page>> lookUp(
            Target target, GuardedClient client, Lookup all, ItemsJson.Style style) {
        Lookup lookup = style.values() ? all : all.withoutValues();
        for (String condition : target.all("where")) {
            lookup = lookup.where(condition);
        }
        for (String expression : target.all("filter")) {
            lookup = lookup.filter(expression);
        }
        Lookup asked = lookup;
        boolean explain = target.flag("explain", false) && client.seesRanges();
        return () -> client.lookUp(asked)
                .thenApply(page -> new Page(page.items(), page.next(), explain ? page.explain() : null));
    }

    private static void send(Exchange exchange, Page page, ItemsJson.Style style) {
        long memory = memoryOf(page);
        exchange.reserve(memory);
        Bytes text = exchange.worker().scratch();
        ItemsJson json = new ItemsJson(style, text);
        json.begin();
        Runnable end = () -> json.end(page.next().orElse(null), page.explain());
        new LongReply<>(exchange, SearchCalls.contentType(style), memory, page.items(), json::addListed, end)
                .send(text);
    }

    private static long memoryOf(Page page) {
        return page.items().stream().mapToLong(Item::memory).sum();
    }

    static void nameDrop(Exchange exchange) {
        exchange.reply(exchange.writer().nameDrop(layerToDrop(exchange)).thenApply(Json::dropName));
    }

    static void drop(Exchange exchange) {
        String name = exchange.target().optional("drop");
        exchange.reply(exchange.writer().dropLayer(layerToDrop(exchange), name).thenApply(Json::dropped));
    }

    private static String layerToDrop(Exchange exchange) {
        exchange.target().refuseOthers();
        if (exchange.takeBody().length > 0) {
            throw invalid("dropping a layer takes no body, and no condition");
        }
        if (KeyHeader.of(exchange.headers()) != null) {
            throw invalid(
                    "an Idempotency-Key belongs to one item, so dropping a layer takes none; POST /v1/layers/{layer}/drops names a drop instead");
        }
        return exchange.target().segments().get(2);
    }

    static void policy(Exchange exchange) {
        exchange.target().refuseOthers();
        exchange.reply(exchange.client()
                .isProtected(exchange.target().segments().get(2))
                .thenApply(Json::policy));
    }

    static void setPolicy(Exchange exchange) {
        exchange.target().refuseOthers();
        boolean protects = PolicyJson.read(exchange.takeBody());
        exchange.reply(exchange.writer()
                .setProtected(exchange.target().segments().get(2), protects)
                .thenApply(Json::policy));
    }
}
