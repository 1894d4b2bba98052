package dev.meander.client;

import java.util.concurrent.CompletableFuture;

/** Waits until the map has a route for every key. */
final class AwaitMap extends Operation {
    private final CompletableFuture<Void> future;

    AwaitMap(Scope scope, CompletableFuture<Void> future) {
        super(scope);
        this.future = future;
    }

    @Override
    void advance() {
        if (cluster.feed.isWhole()) {
            scope.end();
            future.complete(null);
        } else if (cluster.isHopeless(null) || nanosLeft() <= 0) {
            fail(MeanderException.of(cluster.unavailable(null, "")));
        } else {
            wakeBy(backOff());
        }
    }
}
