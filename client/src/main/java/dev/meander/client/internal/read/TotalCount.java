package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/** Adds up one of the homes' counts over all layers. They give those also during a restore. */
public final class TotalCount {
    private final Scope scope;
    private final ToLongFunction<LocateReply> figure;
    private final LongConsumer onCount;
    private long count;

    public TotalCount(Scope scope, ToLongFunction<LocateReply> figure, LongConsumer onCount) {
        this.scope = scope;
        this.figure = figure;
        this.onCount = onCount;
    }

    public void start() {
        start("", false);
    }

    /** With the count of this layer among the figures, or that of its items without a time to live. */
    public void start(String layer, boolean onlyLasting) {
        LocateRequest question = LocateRequest.newBuilder()
                .setCountItems(true)
                .setCountLayer(layer)
                .setOnlyLasting(onlyLasting)
                .build();
        new HomeTour(scope, question, (start, reply) -> count += figure.applyAsLong(reply), () -> onCount.accept(count))
                .start();
    }
}
