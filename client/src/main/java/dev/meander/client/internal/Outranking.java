package dev.meander.client.internal;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.protocol.ItemName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Makes a client's writes in doubt stale, with a later write of each item that changes nothing. Its condition fails, and
 * that leaves a receipt, which lasts until the servers' clock has passed its stamp.
 */
final class Outranking {
    private static final long NO_ITEMS_VERSION = Long.MAX_VALUE;

    private Outranking() {}

    /** Of the layer's writes with stamps above this. It fails unless none of them can take effect any more. */
    static CompletableFuture<Void> above(long stamp, String layer, ClientLoops loops) {
        return CompletableFuture.allOf(IntStream.range(0, loops.writers())
                .mapToObj(number ->
                        doubts(stamp, layer, loops.writer(number)).thenCompose(names -> outrank(names, loops)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static CompletableFuture<List<ItemName>> doubts(long stamp, String layer, ClientLoop writer) {
        CompletableFuture<List<ItemName>> names = new CompletableFuture<>();
        writer.visit(names::completeExceptionally, () -> {
            var stamps = writer.cluster().peers.stamps;
            if (stamps.listsAllDoubts() && stamps.highestInsertDoubt() <= stamp) {
                names.complete(stamps.doubtsAbove(stamp, layer));
            } else {
                names.completeExceptionally(
                        Errors.onLoop(ErrorCode.UNAVAILABLE, "it has lately had more of them than it can list"));
            }
        });
        return names;
    }

    private static CompletableFuture<Void> outrank(List<ItemName> names, ClientLoops loops) {
        return names.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : SplitBatch.submit(names.stream().map(Outranking::futile).toList(), loops)
                        .thenAccept(outcomes -> outcomes.forEach(Outranking::requireReceipt));
    }

    private static WriteSpec futile(ItemName name) {
        return new WriteSpec(
                name,
                true,
                0,
                0,
                WriteSpec.NO_VALUE,
                WriteSpec.Condition.VERSION,
                NO_ITEMS_VERSION,
                WriteSpec.Extras.NONE);
    }

    private static void requireReceipt(Outcome outcome) {
        MeanderException error = outcome.error();
        if (error != null && error.code() != ErrorCode.CONFLICT) {
            throw error;
        }
    }
}
