package dev.meander.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A long result, a page at a time. Only a few pages are fetched ahead of the reader. The result is whole only once
 * {@link #next} has given an empty optional; after a failure, the pages already read are a part of it.
 */
public interface Pages<T> extends AutoCloseable {
    /**
     * The next page, which may hold no items, or empty at the end. Call again only once it has completed. If you complete it
     * first, as by {@code orTimeout} or {@code cancel}, the next call gives the page that it would have.
     */
    CompletableFuture<Optional<T>> next();

    /** Stops early. Not needed after the end or a failure. */
    @Override
    void close();
}
