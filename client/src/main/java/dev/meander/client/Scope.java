package dev.meander.client;

import dev.meander.client.routing.Cluster;
import java.util.Set;
import java.util.function.Consumer;

/** One call of the user's, other than a write. When it ends, so do all the operations that work for it. */
final class Scope {
    final Cluster cluster;
    final ClientOptions options;
    private final Set<Scope> active;
    private final Consumer<MeanderException> onFailure;

    private boolean ended;

    /** Joins {@code active} until it ends. */
    Scope(Cluster cluster, ClientOptions options, Set<Scope> active, Consumer<MeanderException> onFailure) {
        this.cluster = cluster;
        this.options = options;
        this.active = active;
        this.onFailure = onFailure;
        active.add(this);
    }

    boolean hasEnded() {
        return ended;
    }

    void end() {
        ended = true;
        active.remove(this);
    }

    void fail(MeanderException error) {
        if (!ended) {
            end();
            onFailure.accept(error);
        }
    }
}
