package dev.meander.bench;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.bench.check.Sampler;
import dev.meander.bench.check.WriteLog;
import dev.meander.bench.traffic.Operation;
import dev.meander.bench.traffic.Operation.Change;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.client.AsyncClient;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** Feeds a client. It sends each operation when it is due, whatever is still unanswered, and times it from then. */
final class Lane {
    final WriteLog writes = new WriteLog();

    private final AsyncClient client;
    private final Duration timeout;
    private final Sampler sampler;
    private final Scores scores;
    private final LongAdder answered = new LongAdder();
    private long origin;

    Lane(AsyncClient client, Duration timeout, Sampler sampler, Scores scores) {
        this.client = client;
        this.timeout = timeout;
        this.sampler = sampler;
        this.scores = scores;
    }

    /** Returns once every operation has its outcome. Time 0 is {@code originNanos} of {@link System#nanoTime}. */
    void drive(Iterator<Operation> operations, long originNanos) throws InterruptedException {
        origin = originNanos;
        long sent = 0;
        while (operations.hasNext() && !Thread.currentThread().isInterrupted()) {
            Operation operation = operations.next();
            long now = now();
            for (; now < operation.atNanos() && !Thread.currentThread().isInterrupted(); now = now()) {
                LockSupport.parkNanos(operation.atNanos() - now);
            }
            var _ = switch (operation) {
                case Query query -> ask(query, now);
                case Change change -> write(change, now);
            };
            sent++;
        }
        long deadline = now() + timeout.plusMinutes(1).toNanos();
        while (answered.sum() < sent) {
            checkState(now() < deadline, "the client left calls unanswered a minute after their time-out");
            Thread.sleep(1);
        }
    }

    // With whenComplete, each refusal would cost a new exception and its stack trace.
    private CompletableFuture<?> ask(Query query, long sent) {
        boolean sampled = sampler.wants(sent);
        return client.search(query.search()).handle((answer, failure) -> {
            long ended = now();
            if (sampled && failure == null) {
                sampler.add(query, sent, ended, answer);
            }
            scores.sheet().countQuery(query, sent, ended, answer, failure);
            answered.increment();
            return null;
        });
    }

    private CompletableFuture<?> write(Change change, long sent) {
        WriteLog.Pending pending = writes.add(change, sent);
        return client.write(change.write()).handle((_, failure) -> {
            long ended = now();
            if (failure == null) {
                pending.saved(ended);
            } else if (Scores.isRefusal(failure)) {
                pending.refused();
            }
            scores.sheet().countWrite(change, sent, ended, failure);
            answered.increment();
            return null;
        });
    }

    private long now() {
        return System.nanoTime() - origin;
    }
}
