package dev.meander.sim.load;

import dev.meander.client.AsyncClient;
import dev.meander.client.Item;
import dev.meander.client.Pages;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A layer's pages, which together promise what an export does. */
final class ListedPages implements Pages<List<Item>> {
    private final AsyncClient client;
    private final String layer;
    private final int limit;
    private @Nullable String after;
    private boolean ended;

    ListedPages(AsyncClient client, String layer, int limit) {
        this.client = client;
        this.layer = layer;
        this.limit = limit;
    }

    @Override
    public CompletableFuture<Optional<List<Item>>> next() {
        if (ended) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return client.list(layer, limit, after).thenApply(page -> {
            after = page.next().orElse(null);
            ended = after == null;
            return Optional.of(page.items());
        });
    }

    @Override
    public void close() {
        ended = true;
    }
}
