package dev.meander.bench;

import dev.meander.bench.check.Sampler;
import dev.meander.bench.check.WriteLog;
import dev.meander.bench.report.Result;
import dev.meander.bench.report.Tally;
import dev.meander.bench.report.Tally.Count;
import dev.meander.bench.report.Tally.Spread;
import dev.meander.bench.traffic.Operation;
import dev.meander.bench.traffic.Operation.Change;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.client.Answer;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one client. It sends each operation when it is due, whatever is still unanswered, and times it from then. A
 * failure counts as at least the client's whole time-out, so that quick refusals cannot improve a percentile.
 */
final class Lane {
    final WriteLog writes = new WriteLog();

    private final AsyncClient client;
    private final Duration timeout;
    private final Sampler sampler;
    private final ClusterWatch watch;
    private final Tally[] seconds;
    private final Tally warmUp = new Tally();
    private final Set<String> errors = new LinkedHashSet<>();
    private final Semaphore answered = new Semaphore(0);
    private long origin;

    Lane(AsyncClient client, Duration timeout, Sampler sampler, ClusterWatch watch, int secondCount) {
        this.watch = watch;
        this.client = client;
        this.timeout = timeout;
        this.sampler = sampler;
        seconds = new Tally[secondCount];
        Arrays.setAll(seconds, _ -> new Tally());
    }

    /** Returns once every operation has its outcome. Time 0 is {@code originNanos} of {@link System#nanoTime}. */
    void drive(Iterator<Operation> operations, long originNanos) throws InterruptedException {
        origin = originNanos;
        int sent = 0;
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
            sent += 1 - answered.drainPermits();
        }
        if (!answered.tryAcquire(sent, timeout.toSeconds() + 60, TimeUnit.SECONDS)) {
            throw new IllegalStateException("the client left calls unanswered a minute after their time-out");
        }
    }

    synchronized void addSecondTo(int second, Tally sum) {
        sum.add(seconds[second]);
    }

    synchronized long warmUpErrors() {
        return warmUp.errors();
    }

    synchronized List<String> errors() {
        return List.copyOf(errors);
    }

    private CompletableFuture<?> ask(Query query, long sent) {
        boolean sampled = sampler.wants(sent);
        return client.search(query.search()).whenComplete((answer, failure) -> {
            long ended = now();
            if (sampled && failure == null) {
                sampler.add(query, sent, ended, answer);
            }
            countQuery(query, sent, ended, answer, failure);
            answered.release();
        });
    }

    private CompletableFuture<?> write(Change change, long sent) {
        WriteLog.Pending pending = writes.add(change, sent);
        return client.write(change.write()).whenComplete((_, failure) -> {
            long ended = now();
            if (failure == null) {
                pending.saved(ended);
            } else if (isRefusal(failure)) {
                pending.refused();
            }
            countWrite(change, sent, ended, failure);
            answered.release();
        });
    }

    private synchronized void countQuery(
            Query query, long sent, long ended, @Nullable Answer answer, @Nullable Throwable failure) {
        Tally tally = tallyOf(query, sent);
        long micros = latency(query, ended, failure);
        tally.add(Count.QUERIES, 1);
        tally.record(Spread.QUERY, micros);
        tally.record(query.limit() > 0 ? Spread.NEAREST : Spread.RADIUS, micros);
        if (query.atStadium()) {
            tally.record(Spread.STADIUM, micros);
        }
        if (watch.isWatched().test(query.centre())) {
            tally.record(Spread.WATCHED, micros);
        }
        if (answer == null) {
            tally.add(Count.FAILED_QUERIES, 1);
        } else {
            tally.add(Count.ITEMS_RETURNED, answer.size());
            tally.record(Spread.SERVERS, answer.serversContacted());
            if (query.limit() == 0 && query.radiusMeters() == 1000) {
                tally.record(Spread.SERVERS_1KM, answer.serversContacted());
            }
        }
    }

    private synchronized void countWrite(Change change, long sent, long ended, @Nullable Throwable failure) {
        Tally tally = tallyOf(change, sent);
        tally.add(Count.WRITES, 1);
        tally.record(Spread.WRITE, latency(change, ended, failure));
        if (failure != null) {
            tally.add(isRefusal(failure) ? Count.REFUSED_WRITES : Count.UNKNOWN_WRITES, 1);
        }
    }

    private Tally tallyOf(Operation operation, long sent) {
        Tally tally = operation.atNanos() < 0 ? warmUp : seconds[(int) (operation.atNanos() / 1_000_000_000)];
        tally.record(Spread.SEND_LAG, (sent - operation.atNanos()) / 1000);
        return tally;
    }

    private long latency(Operation operation, long ended, @Nullable Throwable failure) {
        long nanos = ended - operation.atNanos();
        if (failure != null) {
            nanos = Math.max(nanos, timeout.toNanos());
            if (errors.size() < Result.MAX_PROBLEMS) {
                errors.add(
                        cause(failure) instanceof MeanderException e
                                ? e.code().label() + ": " + e.getMessage()
                                : failure.toString());
            }
        }
        return nanos / 1000;
    }

    private static boolean isRefusal(Throwable failure) {
        return cause(failure) instanceof MeanderException e && e.code() != ErrorCode.OUTCOME_UNKNOWN;
    }

    private static @Nullable Throwable cause(Throwable failure) {
        return failure instanceof CompletionException ? failure.getCause() : failure;
    }

    private long now() {
        return System.nanoTime() - origin;
    }
}
