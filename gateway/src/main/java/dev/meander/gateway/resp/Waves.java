package dev.meander.gateway.resp;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs one step for each of a command's members, a bounded number at a time. A wave is made when the last has ended. */
final class Waves<T, R> {
    /** What a running step holds, in the gateway and in its client. */
    private static final int STEP_BYTES = 768;

    private final RespConnection connection;
    private final int size;
    private final List<T> members;
    private final Function<T, CompletableFuture<R>> step;
    private final List<R> results;
    private final CompletableFuture<List<R>> done = new CompletableFuture<>();

    private Waves(RespConnection connection, int size, List<T> members, Function<T, CompletableFuture<R>> step) {
        this.connection = connection;
        this.size = size;
        this.members = members;
        this.step = step;
        this.results = new ArrayList<>(members.size());
    }

    /**
     * The results, in order. After a failure no more steps start, and those running are waited for. A command that
     * needs a second wave is too heavy to share its connection, so no later command can overtake that wave. Throws, with
     * nothing started, if the gateway has no room for a wave.
     */
    static <T, R> CompletableFuture<List<R>> map(
            RespConnection connection, List<T> members, Function<T, CompletableFuture<R>> step) {
        return inWavesOf(RespConnection.MAX_WEIGHT, connection, members, step);
    }

    static <T, R> CompletableFuture<List<R>> inWavesOf(
            int size, RespConnection connection, List<T> members, Function<T, CompletableFuture<R>> step) {
        // Commands of one step are bounded by their number.
        long bytes = members.size() > 1 ? (long) STEP_BYTES * Math.min(size, members.size()) : 0;
        if (bytes > 0) {
            connection.reserve(bytes);
        }
        Waves<T, R> waves = new Waves<>(connection, size, members, step);
        waves.startWave();
        return waves.done.whenComplete((_, _) -> connection.release(bytes));
    }

    private void startWave() {
        try {
            if (!results.isEmpty() && !connection.channel.isActive()) {
                throw new MeanderException(ErrorCode.UNAVAILABLE, "the caller has gone");
            }
            List<CompletableFuture<R>> running =
                    members.subList(results.size(), Math.min(members.size(), results.size() + size)).stream()
                            .map(step)
                            .toList();
            var _ = CompletableFuture.allOf(running.toArray(CompletableFuture[]::new))
                    .thenRun(() -> waveEnded(running))
                    .exceptionally(thrown -> {
                        done.completeExceptionally(thrown);
                        return null;
                    });
        } catch (RuntimeException e) {
            done.completeExceptionally(e);
        }
    }

    private void waveEnded(List<CompletableFuture<R>> wave) {
        wave.forEach(each -> results.add(each.join()));
        if (results.size() == members.size()) {
            done.complete(results);
        } else {
            connection.worker.loop().execute(this::startWave);
        }
    }
}
