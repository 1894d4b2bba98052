package dev.meander.client;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The futures that writes complete. */
final class WriteCalls {
    private WriteCalls() {}

    record Single(CompletableFuture<Outcome> future) implements PendingWrite.Caller {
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

    static final class Batch implements PendingWrite.Caller {
        private final CompletableFuture<List<Outcome>> future;
        private final Outcome[] outcomes;
        private int left;

        Batch(CompletableFuture<List<Outcome>> future, int size) {
            this.future = future;
            this.outcomes = new Outcome[size];
            this.left = size;
        }

        @Override
        public void done(int index, Outcome outcome) {
            outcomes[index] = outcome;
            if (--left == 0) {
                future.complete(Collections.unmodifiableList(Arrays.asList(outcomes)));
            }
        }

        @Override
        public boolean isBulk() {
            return true;
        }
    }
}
