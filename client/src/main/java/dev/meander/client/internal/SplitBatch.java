package dev.meander.client.internal;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.RequestSource;
import dev.meander.client.internal.write.PendingWrite;
import dev.meander.client.internal.write.WriteSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A batch of writes, divided between the threads that own their names, and the future that their outcomes complete. */
public final class SplitBatch {
    private final CompletableFuture<List<Outcome>> future = new CompletableFuture<>();
    private final Outcome[] outcomes;
    private final @Nullable RequestSource source;
    private final String requestId;
    private int partsLeft;
    private boolean anySent;

    /** The writes of one thread. */
    private final class Part implements PendingWrite.Caller {
        final List<WriteSpec> writes = new ArrayList<>();
        /** Where in the batch each of them is. */
        int[] positions = new int[16];

        int answered;
        boolean ended;

        void add(WriteSpec write, int position) {
            if (writes.size() == positions.length) {
                positions = Arrays.copyOf(positions, 2 * positions.length);
            }
            positions[writes.size()] = position;
            writes.add(write);
        }

        @Override
        public void done(int index, Outcome outcome) {
            outcomes[positions[index]] = outcome;
            if (++answered == writes.size() && endPart(this, true)) {
                complete();
            }
        }

        /** The error is the outcome of each write that has none. */
        void failed(MeanderException error) {
            Outcome failure = new Outcome(0, false, error);
            for (int i = 0; i < writes.size(); i++) {
                if (outcomes[positions[i]] == null) {
                    outcomes[positions[i]] = failure;
                }
            }
            if (!endPart(this, error.code() == ErrorCode.OUTCOME_UNKNOWN)) {
                return;
            }
            if (anySent) {
                complete();
            } else {
                future.completeExceptionally(error);
            }
        }

        @Override
        public boolean isBulk() {
            return true;
        }

        @Override
        public @Nullable RequestSource source() {
            return source;
        }

        @Override
        public String requestId() {
            return requestId;
        }
    }

    private SplitBatch(int size, @Nullable RequestSource source, String requestId) {
        this.source = source;
        this.requestId = requestId;
        outcomes = new Outcome[size];
    }

    /** The future fails only if every thread refused its part. */
    public static CompletableFuture<List<Outcome>> submit(List<WriteSpec> writes, ClientLoops loops) {
        return submit(writes, loops, null, "");
    }

    public static CompletableFuture<List<Outcome>> submit(
            List<WriteSpec> writes, ClientLoops loops, @Nullable RequestSource source, String requestId) {
        return submit(writes, loops, source, requestId, Long.MAX_VALUE);
    }

    /** It ends by {@code latestNanos}, if that is before its timeout. */
    static CompletableFuture<List<Outcome>> submit(
            List<WriteSpec> writes,
            ClientLoops loops,
            @Nullable RequestSource source,
            String requestId,
            long latestNanos) {
        SplitBatch batch = new SplitBatch(writes.size(), source, requestId);
        Part[] parts = new Part[loops.writers()];
        int position = 0;
        for (WriteSpec write : writes) {
            int writer = loops.writerOf(write.name);
            if (parts[writer] == null) {
                parts[writer] = batch.new Part();
                batch.partsLeft++;
            }
            parts[writer].add(write, position++);
        }
        for (int writer = 0; writer < parts.length; writer++) {
            Part part = parts[writer];
            if (part != null) {
                loops.writer(writer).submit(part.writes, part, latestNanos, part::failed);
            }
        }
        return batch.future;
    }

    /** True once all have ended. */
    private synchronized boolean endPart(Part part, boolean sent) {
        if (!part.ended) {
            part.ended = true;
            anySent |= sent;
            partsLeft--;
        }
        return partsLeft == 0;
    }

    private void complete() {
        future.complete(Collections.unmodifiableList(Arrays.asList(outcomes)));
    }
}
