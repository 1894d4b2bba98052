package dev.meander.sim.load;

import dev.meander.client.AsyncClient;
import dev.meander.client.Item;
import dev.meander.client.Lookup;
import dev.meander.client.Pages;
import dev.meander.sim.check.Clause;
import dev.meander.sim.check.Read.Question;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The pages of a lookup by field, which together promise what a search of everywhere does. */
final class FoundPages implements Pages<List<Item>> {
    private final AsyncClient client;
    private Lookup lookup;
    private @Nullable String after;
    private boolean ended;

    FoundPages(AsyncClient client, Question question, int limit) {
        this.client = client;
        this.lookup = Lookup.in(question.layers().getFirst()).limit(limit);
        for (Clause clause : question.terms().where()) {
            lookup = lookup.filter(clause.toString());
        }
    }

    @Override
    public CompletableFuture<Optional<List<Item>>> next() {
        if (ended) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return client.lookUp(lookup.after(after)).thenApply(page -> {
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
