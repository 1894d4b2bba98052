package dev.meander.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Saves rows as fast as the cluster takes them, such that the last row of an id wins.
 *
 * <p>An id always goes through the same client, which applies its writes in order, so only a retry could overtake. After a failure, therefore, the
 * loader waits for everything in flight, forgets the failed rows that a later one has replaced, and saves the others
 * before it goes on. That pause is also its back-off.
 */
public final class Loader implements Consumer<Row> {
    /** A batch is spread over all homes, and each must get enough rows to be worth its packets. */
    private static final int ROWS_PER_SERVER = 100;

    private static final int MIN_BATCH_ROWS = 4000;
    private static final int MAX_BATCH_ROWS = 48_000;
    private static final int BATCH_BYTES_PER_ROW = 512;
    /** Rows beyond those that keep a server busy only wait there, to be copied by each collection and checkpoint. */
    private static final int WINDOW_ROWS_PER_SERVER = 10_000;

    private static final int MIN_WINDOW_ROWS = 40_000;
    private static final int MAX_WINDOW_ROWS = 192_000;

    /**
     * Batches this much slower than the quickest only queue up, ahead of other clients' writes and towards the timeout.
     * Even the quickest waits for the last of all servers, which takes seconds where there are hundreds.
     */
    private static final long SLOW_NANOS = 1_000_000_000;

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    /** A large cluster has more to go wrong, takes longer to come back, and its imports are dearer to begin again. */
    private static final Duration PATIENCE_PER_SERVER = Duration.ofSeconds(2);

    /** {@link dev.meander.client.AsyncClient#batch}. */
    public interface Sender {
        CompletableFuture<List<Outcome>> batch(List<Write> writes);
    }

    /** Words the failure of a load whose rows are saved up to, but not with, this line. */
    public interface Stopped {
        String at(long line, String why);
    }

    private static final Stopped IMPORT = (line, why) -> "stopped at line " + line + ": " + why
            + ". The rows before it are saved, and it is safe to import the file again";

    private record Batch(List<Queued> rows, long sentNanos, CompletableFuture<List<Outcome>> outcomes) {}

    private record Name(String layer, String id) {}

    /** The rows of one id that count as saved once the last of them is. */
    private record Unsaved(long firstLine, Queued last, int rows) {
        @SuppressWarnings("ReferenceEquality") // the same row, sent again
        static Unsaved with(@Nullable Unsaved earlier, Queued row) {
            return earlier == null
                    ? new Unsaved(row.line(), row, 1)
                    : new Unsaved(earlier.firstLine, row, earlier.rows + (earlier.last == row ? 0 : 1));
        }
    }

    private final List<Sender> senders;
    private final Duration patience;
    private final Stopped stopped;
    private final int batchRows;
    private final int maxWindow;
    private final Queue<Batch> inFlight = new ArrayDeque<>();
    /** By sender. */
    private final List<List<Queued>> filling = new ArrayList<>();

    private final Sorter sorter = new Sorter(this::fill);
    private int fillingRows;
    private int fillingBytes;
    private int window = 2;
    private long quickestNanos = Long.MAX_VALUE;
    private volatile long saved;
    private long retried;

    /**
     * @param senders share the rows
     * @param servers in the cluster
     */
    public Loader(List<Sender> senders, int servers) {
        this(senders, servers, IMPORT);
    }

    public Loader(List<Sender> senders, int servers, Stopped stopped) {
        this(senders, servers, patienceFor(servers), stopped);
    }

    Loader(List<Sender> senders, int servers, Duration patience) {
        this(senders, servers, patience, IMPORT);
    }

    private Loader(List<Sender> senders, int servers, Duration patience, Stopped stopped) {
        this.stopped = stopped;
        this.senders = List.copyOf(senders);
        senders.forEach(sender -> filling.add(new ArrayList<>()));
        this.patience = patience;
        this.batchRows = Math.clamp((long) ROWS_PER_SERVER * servers, MIN_BATCH_ROWS, MAX_BATCH_ROWS);
        this.maxWindow =
                Math.clamp((long) WINDOW_ROWS_PER_SERVER * servers, MIN_WINDOW_ROWS, MAX_WINDOW_ROWS) / batchRows;
    }

    /** How long to go on retrying while nothing is saved. */
    static Duration patienceFor(int servers) {
        return PATIENCE.plus(PATIENCE_PER_SERVER.multipliedBy(servers));
    }

    /** Blocks while the window is full. Throws {@link MeanderException} once it has given up on a row. */
    @Override
    public void accept(Row row) {
        sorter.add(row);
    }

    /** Returns once every row is saved. */
    public void finish() {
        sorter.flush();
        sendFilling();
        settle(0);
    }

    /** Rows that are saved, or replaced by a later one. Any thread may ask. */
    public long saved() {
        return saved;
    }

    public long retried() {
        return retried;
    }

    private void fill(Queued row) {
        share(row);
        int rows = batchRows * senders.size();
        if (fillingRows == rows || fillingBytes >= BATCH_BYTES_PER_ROW * rows) {
            sendFilling();
            settle(window);
        }
    }

    private void share(Queued row) {
        filling.get(Math.floorMod(row.nameHash(), senders.size())).add(row);
        fillingRows++;
        fillingBytes += row.bytes();
    }

    private void sendFilling() {
        for (int i = 0; i < senders.size(); i++) {
            if (!filling.get(i).isEmpty()) {
                inFlight.add(send(filling.set(i, new ArrayList<>()), senders.get(i)));
            }
        }
        fillingRows = 0;
        fillingBytes = 0;
    }

    private static Batch send(List<Queued> rows, Sender sender) {
        CompletableFuture<List<Outcome>> outcomes = sender.batch(
                        rows.stream().map(Queued::write).toList())
                .exceptionallyCompose(failure ->
                        (failure.getCause() == null ? failure : failure.getCause()) instanceof MeanderException refusal
                                ? CompletableFuture.completedFuture(
                                        Collections.nCopies(rows.size(), new Outcome(0, false, refusal)))
                                : CompletableFuture.failedFuture(failure));
        return new Batch(rows, System.nanoTime(), outcomes);
    }

    private void settle(int mayRemain) {
        while (inFlight.size() > mayRemain
                || (!inFlight.isEmpty() && inFlight.element().outcomes.isDone())) {
            Batch batch = inFlight.element();
            if (!batch.outcomes.join().stream().allMatch(Outcome::saved)) {
                recover();
                return;
            }
            inFlight.remove();
            count(batch.rows.size());
            long tookNanos = System.nanoTime() - batch.sentNanos;
            quickestNanos = Math.min(quickestNanos, tookNanos);
            boolean slow = tookNanos - quickestNanos > SLOW_NANOS;
            window = Math.clamp(window + (slow ? -1 : 1), 1, maxWindow);
        }
    }

    private void recover() {
        window = Math.max(1, window / 2);
        long progressNanos = System.nanoTime();
        Map<Name, Unsaved> unsaved = new HashMap<>();
        for (long pauseMillis = 10; ; pauseMillis = Math.min(1000, pauseMillis * 2)) {
            long before = saved;
            Map<Name, Queued> failed = new LinkedHashMap<>();
            MeanderException error = drain(failed, unsaved);
            if (error == null || failed.isEmpty()) {
                return;
            }
            if (saved > before) {
                progressNanos = System.nanoTime();
            }
            if (!isPassing(error.code()) || System.nanoTime() - progressNanos > patience.toNanos()) {
                long line = LongStream.concat(
                                unsaved.values().stream().mapToLong(Unsaved::firstLine),
                                sorter.held().mapToLong(Queued::line))
                        .min()
                        .orElseThrow();
                throw new MeanderException(error.code(), stopped.at(line, String.valueOf(error.getMessage())));
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(pauseMillis));
            retried += failed.size();
            failed.values().forEach(this::share);
            sendFilling();
        }
    }

    /** Waits for every batch, keeps the failed rows that are the last of their id, and gives the worst error. */
    private @Nullable MeanderException drain(Map<Name, Queued> failed, Map<Name, Unsaved> unsaved) {
        MeanderException worst = null;
        long rows = 0;
        for (Batch batch = inFlight.poll(); batch != null; batch = inFlight.poll()) {
            List<Outcome> outcomes = batch.outcomes.join();
            for (int i = 0; i < outcomes.size(); i++) {
                Queued row = batch.rows.get(i);
                Name name = new Name(row.write().layer(), row.write().id());
                failed.remove(name);
                MeanderException error = outcomes.get(i).error();
                Unsaved all = Unsaved.with(unsaved.remove(name), row);
                if (error == null) {
                    rows += all.rows;
                } else {
                    unsaved.put(name, all);
                    failed.put(name, row);
                    worst = worst == null || isPassing(worst.code()) ? error : worst;
                }
            }
        }
        count(rows);
        return worst;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
    private void count(long rows) {
        saved += rows;
    }

    /** A put that is repeated does no harm, so one in doubt is retried too. */
    static boolean isPassing(ErrorCode code) {
        return code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN;
    }
}
