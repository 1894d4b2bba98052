package dev.meander.gateway.resp;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs one step for each of a command's members, a bounded number at a time. */
final class Waves {
    private Waves() {}

    /**
     * The results, in order. After a failure no more steps start, and those running are waited for. A command that
     * needs a second wave is too heavy to share its connection, so no later command can overtake that wave.
     */
    static <T, R> CompletableFuture<List<R>> map(List<T> members, Function<T, CompletableFuture<R>> step) {
        return inWavesOf(RespConnection.MAX_WEIGHT, members, step);
    }

    static <T, R> CompletableFuture<List<R>> inWavesOf(
            int size, List<T> members, Function<T, CompletableFuture<R>> step) {
        List<R> results = new ArrayList<>(members.size());
        CompletableFuture<?> done = completedFuture(null);
        for (List<T> wave : Lists.partition(members, size)) {
            done = done.thenCompose(previous -> {
                List<CompletableFuture<R>> running = wave.stream().map(step).toList();
                return CompletableFuture.allOf(running.toArray(CompletableFuture[]::new))
                        .thenRun(() -> running.forEach(each -> results.add(each.join())));
            });
        }
        return done.thenApply(last -> results);
    }
}
