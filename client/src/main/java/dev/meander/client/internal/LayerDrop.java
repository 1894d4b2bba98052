package dev.meander.client.internal;

import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.LayerCount;
import dev.meander.client.internal.read.Locate;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.geo.Span;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RequestLimits;
import dev.meander.protocol.Wire;
import dev.meander.wire.LocateRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Deletes a layer. It walks the homes side by side, and deletes each page of the layer's names by ordinary writes. So no
 * item escapes by moving, a late request can delete nothing twice, and a drop that fails can simply be made again.
 */
public final class LayerDrop {
    /** Each has one page of deletes in flight. */
    private static final int MAX_WALKS = 16;

    private static final WriteSpec.Extras BACKGROUND =
            new WriteSpec.Extras(ByteString.EMPTY, null, Filter.ALL, 0, true);

    private final Scope scope;
    private final String layer;
    private final Function<List<WriteSpec>, CompletableFuture<List<Outcome>>> batch;
    private final LongConsumer onDeleted;
    private final ArrayDeque<Span> unwalked = new ArrayDeque<>();
    private int walks;
    private long deleted;

    public LayerDrop(
            Scope scope,
            String layer,
            Function<List<WriteSpec>, CompletableFuture<List<Outcome>>> batch,
            LongConsumer onDeleted) {
        this.scope = scope;
        this.layer = layer;
        this.batch = batch;
        this.onDeleted = onDeleted;
    }

    public void start() {
        unwalked.addAll(LayerCount.homes(scope.cluster.map));
        advance();
    }

    private void advance() {
        int most = Math.min(MAX_WALKS, 1 + scope.options.maxWrites() / (4 * RequestLimits.MAX_WRITES));
        while (walks < most && !unwalked.isEmpty()) {
            walks++;
            list(unwalked.remove(), ByteString.EMPTY);
        }
        if (walks == 0) {
            onDeleted.accept(deleted);
        }
    }

    private void list(Span rest, ByteString after) {
        if (scope.hasEnded()) {
            return;
        }
        if (rest.isEmpty()) {
            walks--;
            advance();
            return;
        }
        scope.renew();
        LocateRequest request = LocateRequest.newBuilder()
                .setFrom(Wire.of(rest.start()))
                .setAfter(after)
                .setOnlyLayer(layer)
                .build();
        new Locate(scope, rest.start(), request, page -> {
                    if (Locate.leadsOn(scope, rest.start(), after, page)) {
                        List<WriteSpec> deletes = page.getPlacesList().stream()
                                .map(place -> WriteSpec.delete(ItemName.of(place.getName()), BACKGROUND))
                                .toList();
                        delete(deletes, () -> list(new Span(Wire.key(page.getNext()), rest.end()), page.getAfter()));
                    }
                })
                .resume();
    }

    private void delete(List<WriteSpec> deletes, Runnable then) {
        int count = Math.min(deletes.size(), scope.options.maxWrites());
        if (count == 0) {
            then.run();
            return;
        }
        CompletableFuture<?> unused = batch.apply(deletes.subList(0, count))
                .whenCompleteAsync(
                        (outcomes, thrown) -> {
                            Throwable error = thrown instanceof CompletionException ? thrown.getCause() : thrown;
                            for (int i = 0; error == null && i < count; i++) {
                                error = outcomes.get(i).error();
                                deleted += outcomes.get(i).existed() ? 1 : 0;
                            }
                            if (error == null) {
                                delete(deletes.subList(count, deletes.size()), then);
                            } else {
                                fail(error);
                            }
                        },
                        scope.cluster.loop);
    }

    private void fail(Throwable cause) {
        boolean denied = cause instanceof MeanderException error && error.code() == ErrorCode.UNAUTHORIZED;
        scope.fail(
                denied
                        ? (MeanderException) cause
                        : Errors.onLoop(ErrorCode.UNAVAILABLE, "a delete failed: " + cause.getMessage()));
    }
}
