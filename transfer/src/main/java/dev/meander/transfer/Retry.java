package dev.meander.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.MeanderException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Repeats a step while the cluster is unavailable or overloaded, with the patience of a {@link Loader}. */
public final class Retry {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** Must be safe to repeat, also after a write whose outcome is unknown. */
    public interface Step<T> {
        T run() throws IOException;
    }

    private final Duration patience;

    /** @param servers in the cluster */
    public Retry(int servers) {
        this.patience = Loader.patienceFor(servers);
    }

    /** For a step that is made of asynchronous calls: fails as a blocking call would. */
    public static <T> T await(CompletableFuture<T> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof MeanderException error ? error : e;
        }
    }

    public void run(Runnable step) throws IOException {
        call(() -> {
            step.run();
            return true;
        });
    }

    /** The patience counts from the first failure, since a step may be long. */
    public <T> T call(Step<T> step) throws IOException {
        long firstFailureNanos = 0;
        for (boolean first = true; ; first = false) {
            try {
                return step.run();
            } catch (MeanderException e) {
                firstFailureNanos = first ? System.nanoTime() : firstFailureNanos;
                if (!Loader.isPassing(e.code()) || System.nanoTime() - firstFailureNanos > patience.toNanos()) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
        }
    }
}
