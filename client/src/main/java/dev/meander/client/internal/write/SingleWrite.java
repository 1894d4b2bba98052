package dev.meander.client.internal.write;

import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.RequestSource;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The caller of one write, whose future fails unless the write is saved. */
public record SingleWrite(
        CompletableFuture<Outcome> future, @Nullable RequestSource source, String requestId)
        implements PendingWrite.Caller {
    @Override
    public void done(int index, Outcome outcome) {
        MeanderException error = outcome.error();
        if (error == null) {
            future.complete(outcome);
        } else {
            future.completeExceptionally(error);
        }
    }

    @Override
    public boolean isBulk() {
        return false;
    }
}
