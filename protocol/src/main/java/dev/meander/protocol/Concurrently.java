package dev.meander.protocol;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Makes an asynchronous call for each element of a list, a few at a time. The calls may complete on any thread. */
public final class Concurrently<T, R> {
    /** Enough reads to keep a client's threads busy, and too few to overload a server. */
    private static final int WINDOW = 64;

    private final List<T> inputs;
    private final Function<T, CompletableFuture<R>> call;
    private final AtomicReferenceArray<R> results;
    private final CompletableFuture<List<R>> all = new CompletableFuture<>();
    private final AtomicInteger finished = new AtomicInteger();

    /** Places in the window. Whoever raises this from 0 starts calls until it is 0 again, so nothing recurses. */
    private final AtomicInteger free = new AtomicInteger(WINDOW);

    private int started;

    private Concurrently(List<T> inputs, Function<T, CompletableFuture<R>> call) {
        this.inputs = List.copyOf(inputs);
        this.call = call;
        this.results = new AtomicReferenceArray<>(inputs.size());
    }

    /** The results in order, or the first failure, after which no further call is made. */
    public static <T, R> CompletableFuture<List<R>> map(List<T> inputs, Function<T, CompletableFuture<R>> call) {
        if (inputs.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        Concurrently<T, R> run = new Concurrently<>(inputs, call);
        run.fillWindow();
        return run.all;
    }

    private void fillWindow() {
        do {
            if (started < inputs.size() && !all.isDone()) {
                start(started++);
            }
        } while (free.decrementAndGet() > 0);
    }

    private void start(int index) {
        CompletableFuture.completedFuture(inputs.get(index))
                .thenCompose(call)
                .thenAccept(result -> {
                    results.set(index, result);
                    if (finished.incrementAndGet() == inputs.size()) {
                        all.complete(IntStream.range(0, inputs.size())
                                .mapToObj(results::get)
                                .toList());
                    } else if (free.getAndIncrement() == 0) {
                        fillWindow();
                    }
                })
                .exceptionally(thrown -> {
                    all.completeExceptionally(thrown);
                    return null;
                });
    }
}
