package dev.meander.transfer.stream;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.protocol.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Makes the calls of a job that runs until it is stopped, and repeats them through outages of any length. For one loop. */
public final class PatientCalls {
    private static final long RETRY_NANOS = 500_000_000;

    public final Loop loop;

    private final Consumer<String> notes;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private int failing;

    public PatientCalls(Loop loop, Consumer<String> notes) {
        this.loop = loop;
        this.notes = notes;
    }

    /** Fails when the job cannot go on. Whoever completes it stops the job. */
    public CompletableFuture<Void> ended() {
        return ended;
    }

    /** For a part of the job that can be ended by itself. It ends with the whole, and its failure is the whole's. */
    public PatientCalls part() {
        PatientCalls part = new PatientCalls(loop, notes);
        var _ = ended.whenComplete((_, _) -> part.ended.complete(null));
        var _ = part.ended.exceptionally(failure -> {
            ended.completeExceptionally(failure);
            return null;
        });
        return part;
    }

    public void note(String text) {
        notes.accept(text);
    }

    /** Any failure that is not passing ends the job. */
    public <T> void call(Supplier<CompletableFuture<T>> call, Consumer<T> then) {
        call(call, then, expired -> {
            throw expired;
        });
    }

    /** Likewise, but for that of a cursor which has expired. */
    public <T> void call(Supplier<CompletableFuture<T>> call, Consumer<T> then, Consumer<MeanderException> expired) {
        attempt(call, then, expired, false);
    }

    private <T> void attempt(
            Supplier<CompletableFuture<T>> call,
            Consumer<T> then,
            Consumer<MeanderException> expired,
            boolean hasFailed) {
        var _ = call.get()
                .whenComplete((result, thrown) -> loop.execute(() -> guarded(() -> {
                    Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
                    if (failure instanceof MeanderException error && isPassing(error.code())) {
                        if (!hasFailed && failing++ == 0) {
                            note("Waiting for the cluster: " + error.getMessage());
                        }
                        after(RETRY_NANOS, () -> attempt(call, then, expired, true));
                        return;
                    }
                    if (hasFailed && --failing == 0) {
                        note("The cluster answers again.");
                    }
                    if (failure == null) {
                        then.accept(result);
                    } else if (failure instanceof MeanderException error && error.code() == ErrorCode.CURSOR_EXPIRED) {
                        expired.accept(error);
                    } else {
                        ended.completeExceptionally(failure);
                    }
                })));
    }

    private static boolean isPassing(ErrorCode code) {
        return code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN;
    }

    /** From the loop. */
    public void after(long nanos, Runnable task) {
        loop.schedule(Math.max(0, nanos), () -> guarded(task));
    }

    /** From any thread. */
    public void begin(Runnable task) {
        loop.execute(() -> guarded(task));
    }

    private void guarded(Runnable task) {
        try {
            if (!ended.isDone()) {
                task.run();
            }
        } catch (RuntimeException | Error e) {
            ended.completeExceptionally(e);
        }
    }
}
