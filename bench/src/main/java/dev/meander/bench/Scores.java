package dev.meander.bench;

import dev.meander.bench.report.Result;
import dev.meander.bench.report.Tally;
import dev.meander.bench.report.Tally.Count;
import dev.meander.bench.report.Tally.Spread;
import dev.meander.bench.traffic.Operation;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.client.Answer;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts and times a run's outcomes, by the second in which they were due. A failure counts as at least the client's
 * whole time-out, so that quick refusals cannot improve a percentile.
 */
final class Scores {
    private final Duration timeout;
    private final ClusterWatch watch;
    private final int secondCount;
    private final List<Sheet> sheets = new CopyOnWriteArrayList<>();
    private final ThreadLocal<Sheet> own = ThreadLocal.withInitial(this::newSheet);

    Scores(Duration timeout, ClusterWatch watch, int secondCount) {
        this.timeout = timeout;
        this.watch = watch;
        this.secondCount = secondCount;
    }

    /** The calling thread's, so that the client's threads never wait for each other here. */
    Sheet sheet() {
        return own.get();
    }

    Tally second(int second) {
        Tally sum = new Tally();
        sheets.forEach(sheet -> sheet.addSecondTo(second, sum));
        return sum;
    }

    long warmUpErrors() {
        return sheets.stream().mapToLong(Sheet::warmUpErrors).sum();
    }

    Stream<String> errors() {
        return sheets.stream().flatMap(sheet -> sheet.errors().stream()).distinct();
    }

    static boolean isRefusal(Throwable failure) {
        return cause(failure) instanceof MeanderException e && e.code() != ErrorCode.OUTCOME_UNKNOWN;
    }

    private static @Nullable Throwable cause(Throwable failure) {
        return failure instanceof CompletionException ? failure.getCause() : failure;
    }

    private Sheet newSheet() {
        Sheet sheet = new Sheet();
        sheets.add(sheet);
        return sheet;
    }

    /** The outcomes that one thread has seen. */
    final class Sheet {
        private final Tally[] seconds = new Tally[secondCount];
        private final Tally warmUp = new Tally();
        private final Set<String> errors = new LinkedHashSet<>();

        private Sheet() {
            Arrays.setAll(seconds, _ -> new Tally());
        }

        synchronized void countQuery(
                Query query, long sent, long ended, @Nullable Answer answer, @Nullable Throwable failure) {
            Tally tally = tallyOf(query, sent);
            long micros = latency(tally, query, ended, failure);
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
                int searching = answer.serversContacted() - answer.witnesses();
                tally.record(Spread.ANSWERED, micros);
                tally.add(Count.ITEMS_RETURNED, answer.size());
                tally.record(Spread.SERVERS, answer.serversContacted());
                tally.record(Spread.SEARCHING, searching);
                tally.record(Spread.WITNESSES, answer.witnesses());
                if (query.limit() == 0 && query.radiusMeters() == 1000) {
                    tally.record(Spread.SERVERS_1KM, answer.serversContacted());
                    tally.record(Spread.SEARCHING_1KM, searching);
                }
            }
        }

        synchronized void countWrite(Operation change, long sent, long ended, @Nullable Throwable failure) {
            Tally tally = tallyOf(change, sent);
            tally.add(Count.WRITES, 1);
            tally.record(Spread.WRITE, latency(tally, change, ended, failure));
            if (failure != null) {
                tally.add(isRefusal(failure) ? Count.REFUSED_WRITES : Count.UNKNOWN_WRITES, 1);
            }
        }

        private Tally tallyOf(Operation operation, long sent) {
            Tally tally = operation.atNanos() < 0 ? warmUp : seconds[(int) (operation.atNanos() / 1_000_000_000)];
            tally.record(Spread.SEND_LAG, (sent - operation.atNanos()) / 1000);
            return tally;
        }

        private long latency(Tally tally, Operation operation, long ended, @Nullable Throwable failure) {
            long nanos = ended - operation.atNanos();
            if (failure != null) {
                nanos = Math.max(nanos, timeout.toNanos());
                String message = cause(failure) instanceof MeanderException e
                        ? e.code().label() + ": " + e.getMessage()
                        : failure.toString();
                tally.add(new Tally.Cause(1, (operation instanceof Query ? "query " : "write ") + message));
                if (errors.size() < Result.MAX_PROBLEMS) {
                    errors.add(message);
                }
            }
            return nanos / 1000;
        }

        private synchronized void addSecondTo(int second, Tally sum) {
            sum.add(seconds[second]);
        }

        private synchronized long warmUpErrors() {
            return warmUp.errors();
        }

        private synchronized List<String> errors() {
            return List.copyOf(errors);
        }
    }
}
