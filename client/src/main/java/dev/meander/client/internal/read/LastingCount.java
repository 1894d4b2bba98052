package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.wire.LocateRequest;
import java.util.function.LongConsumer;

/** Adds up the homes' counts of the items that never expire. */
public final class LastingCount {
    private final Scope scope;
    private final LongConsumer onCount;
    private long count;

    public LastingCount(Scope scope, LongConsumer onCount) {
        this.scope = scope;
        this.onCount = onCount;
    }

    public void start() {
        LocateRequest question = LocateRequest.newBuilder().setCountItems(true).build();
        new HomeTour(scope, question, (start, reply) -> count += reply.getLasting(), () -> onCount.accept(count))
                .start();
    }
}
