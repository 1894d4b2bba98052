package dev.meander.bench.peers;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Calls that wait for any of some blocking connections, so that a busy server is passed over. Each connection takes what waits as one batch. */
final class CallQueue<Q, R> {
    /** One connection's way to make calls. */
    interface Batches<Q, R> {
        /** Gives a result for each, in order. */
        List<R> run(List<Q> requests) throws Exception;
    }

    private record Call<Q, R>(Q request, CompletableFuture<R> result) {}

    private final BlockingQueue<Call<Q, R>> calls = new LinkedBlockingQueue<>();

    CompletableFuture<R> call(Q request) {
        Call<Q, R> call = new Call<>(request, new CompletableFuture<>());
        calls.add(call);
        return call.result;
    }

    /** Starts the connection's thread, which ends with the programs. It rests so long after each batch. */
    void serve(Programs programs, int mostCalls, long pauseMillis, Batches<Q, R> connection) {
        Thread thread = Thread.ofPlatform().daemon().name("peer-connection").start(() -> {
            try {
                while (true) {
                    List<Call<Q, R>> batch = new ArrayList<>(List.of(calls.take()));
                    calls.drainTo(batch, mostCalls - 1);
                    run(batch, connection);
                    if (pauseMillis > 0) {
                        Thread.sleep(pauseMillis);
                    }
                }
            } catch (InterruptedException closed) {
                // Its work is over.
            }
        });
        programs.onClose(thread::interrupt);
    }

    private void run(List<Call<Q, R>> batch, Batches<Q, R> connection) {
        try {
            List<R> results = connection.run(batch.stream().map(Call::request).toList());
            Streams.forEachPair(batch.stream(), results.stream(), (call, result) -> call.result.complete(result));
        } catch (Exception e) {
            batch.forEach(call -> call.result.completeExceptionally(e));
        }
    }
}
