package dev.meander.client.internal.call;

import java.util.concurrent.CompletableFuture;

/** Waits until the map has a route for every key. */
public final class AwaitMap extends Operation {
    private final CompletableFuture<Void> future;

    public AwaitMap(Scope scope, CompletableFuture<Void> future) {
        super(scope);
        this.future = future;
    }

    @Override
    protected void advance() {
        if (cluster.feed.isWhole()) {
            scope.end(() -> future.complete(null));
        } else if (cluster.isHopeless(null) || nanosLeft() <= 0) {
            fail(Errors.of(cluster.unavailable(null, "")));
        } else {
            wakeBy(backOff());
        }
    }
}
