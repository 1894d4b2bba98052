package dev.meander.transfer;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Saves rows as fast as the cluster takes them, in bounded memory, such that the last row of an id wins. Names are divided
 * among {@link Lane}s as they are among homes, so a batch goes to few homes. A lane saves one batch at a time.
 */
public final class Loader implements Consumer<Row> {
    private static final int LANES = 32;

    /** Each home of a lane must get enough rows to be worth an entry, and so must each ground range of that. */
    private static final int BATCH_ROWS_PER_SERVER = 100;

    private static final int MIN_BATCH_ROWS = 3000;
    private static final int MAX_BATCH_ROWS = 16_000;
    private static final int BATCH_BYTES_PER_ROW = 512;

    /** Each lane holds two batches, and all together take a quarter of the heap at most. */
    private static final long HEAP_PER_BATCH_ROW = 4L * 2 * LANES * 2 * BATCH_BYTES_PER_ROW;

    /** Batches this much slower than the quickest only queue up, towards the timeout. */
    private static final long SLOW_NANOS = 1_000_000_000;

    /** A batch waits for the slowest of its servers, and among hundreds one is always late. */
    private static final long SLOW_NANOS_PER_SERVER = 8_000_000;

    private static final long MAX_SLOW_NANOS = 3_000_000_000L;

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** A large cluster has more to go wrong, takes longer to come back, and its imports are dearer to begin again. */
    private static final Duration PATIENCE_PER_SERVER = Duration.ofSeconds(2);

    /** One client. Any thread may call it. */
    public interface Sender {
        /** {@link AsyncClient#load} if they may go {@code packed}, and otherwise {@link AsyncClient#batch}. */
        CompletableFuture<List<Outcome>> send(List<Write> writes, boolean packed);

        static Sender of(AsyncClient client) {
            return (writes, packed) -> packed ? client.load(writes) : client.batch(writes);
        }
    }

    /** Words the failure of a load whose rows are saved up to, but not with, this line. */
    public interface Stopped {
        String at(long line, String why);
    }

    /** The rows are all in one of so many {@linkplain Write#slice slices}, and so many loaders run side by side. */
    public record Portion(int slices, int loaders) {
        static final Portion ALL = new Portion(1, 1);
    }

    private static final Stopped IMPORT = (line, why) -> "stopped at line " + line + ": " + why
            + ". The rows before it are saved, and it is safe to import the file again";

    private final List<Lane> lanes;
    private final int slices;
    private final Stopped stopped;
    private final int batchRows;
    private final long slowNanos;
    private final BlockingQueue<Lane> returned = new LinkedBlockingQueue<>();
    private final List<Lane> away = new ArrayList<>();
    private int window = 2;
    private long quickestNanos = Long.MAX_VALUE;

    /**
     * @param senders share the rows
     * @param servers in the cluster
     */
    public Loader(List<Sender> senders, int servers) {
        this(senders, servers, Portion.ALL, IMPORT);
    }

    public Loader(List<Sender> senders, int servers, Portion portion, Stopped stopped) {
        this(senders, servers, portion, patienceFor(servers), stopped);
    }

    Loader(List<Sender> senders, int servers, Duration patience) {
        this(senders, servers, Portion.ALL, patience, IMPORT);
    }

    private Loader(List<Sender> senders, int servers, Portion portion, Duration patience, Stopped stopped) {
        int count = Math.ceilDiv(LANES, portion.loaders);
        this.stopped = stopped;
        this.slowNanos = Math.clamp(SLOW_NANOS_PER_SERVER * servers, SLOW_NANOS, MAX_SLOW_NANOS);
        this.slices = portion.slices * count;
        this.batchRows = Math.clamp(
                Math.min(
                        (long) BATCH_ROWS_PER_SERVER * servers,
                        Runtime.getRuntime().maxMemory() / HEAP_PER_BATCH_ROW),
                MIN_BATCH_ROWS,
                MAX_BATCH_ROWS);
        // Their first batches differ in size, or all would always be full at the same moment.
        this.lanes = IntStream.range(0, count)
                .mapToObj(i -> new Lane(senders.get(i % senders.size()), patience, batchRows * (i + 1) / count))
                .toList();
    }

    /** How long to go on retrying while nothing is saved. */
    static Duration patienceFor(int servers) {
        return PATIENCE.plus(PATIENCE_PER_SERVER.multipliedBy(servers));
    }

    /** A put that is repeated does no harm, so one in doubt is retried too. */
    static boolean isPassing(ErrorCode code) {
        return code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN;
    }

    /** Blocks while the window is full. Throws {@link MeanderException} once it has given up on a row. */
    @Override
    public void accept(Row row) {
        Lane lane = lanes.get(row.write().slice(slices) % lanes.size());
        lane.add(row);
        if (lane.isFull((long) BATCH_BYTES_PER_ROW * batchRows)) {
            send(lane);
        }
    }

    /** Returns once every row is saved. */
    public void finish() {
        lanes.stream().filter(Lane::hasRows).forEach(this::send);
        while (!away.isEmpty()) {
            awaitBatch();
        }
    }

    /** Rows that are saved, or replaced by a later one. Any thread may ask. */
    public long saved() {
        return lanes.stream().mapToLong(Lane::saved).sum();
    }

    public long retried() {
        return lanes.stream().mapToLong(Lane::retried).sum();
    }

    private void send(Lane lane) {
        while (away.size() >= window || away.contains(lane) || !returned.isEmpty()) {
            awaitBatch();
        }
        away.add(lane);
        lane.send(batchRows, () -> returned.add(lane));
    }

    private void awaitBatch() {
        Lane lane = takeReturned();
        Throwable failure = lane.failure();
        if (failure != null) {
            giveUp(failure);
        }
        quickestNanos = Math.min(quickestNanos, lane.tookNanos());
        boolean slow = lane.tookNanos() - quickestNanos > slowNanos || lane.hasRetried();
        // A window that grew while it was not used would all pile up at the first server to fall behind.
        window = Math.clamp(Math.min(window, away.size() + 2) + (slow ? -1 : 1), 1, lanes.size());
    }

    private Lane takeReturned() {
        Lane lane = Uninterruptibles.takeUninterruptibly(returned);
        away.remove(lane);
        return lane;
    }

    private void giveUp(Throwable failure) {
        while (!away.isEmpty()) {
            takeReturned();
        }
        if (failure instanceof MeanderException error) {
            long line = lanes.stream().mapToLong(Lane::firstUnsavedLine).min().orElseThrow();
            throw new MeanderException(error.code(), stopped.at(line, String.valueOf(error.getMessage())));
        }
        Throwables.throwIfUnchecked(failure);
        throw new IllegalStateException(failure);
    }
}
