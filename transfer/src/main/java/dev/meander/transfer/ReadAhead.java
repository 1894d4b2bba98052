package dev.meander.transfer;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Reads rows on a thread of its own, a little ahead of their use: one thread cannot both parse and send them fast enough. */
public final class ReadAhead {
    private static final int PARCEL_ROWS = 1024;
    private static final int PARCEL_BYTES = 1 << 20;
    private static final int PARCELS = 8;

    public interface Source {
        void read(Consumer<Row> sink) throws IOException;
    }

    /** An empty parcel is the end. */
    private final BlockingQueue<List<Row>> parcels = new ArrayBlockingQueue<>(PARCELS);

    private List<Row> filling = new ArrayList<>();
    private int fillingBytes;

    private ReadAhead() {}

    /** The sink runs on the caller's thread. If the source fails, the sink first gets every row before the failure. */
    public static void copy(Source source, Consumer<Row> sink) throws IOException {
        ReadAhead ahead = new ReadAhead();
        FutureTask<Void> reading = new FutureTask<>(() -> {
            ahead.read(source);
            return null;
        });
        Thread.ofPlatform().name("read-ahead").daemon().start(reading);
        try {
            for (List<Row> parcel = ahead.next(); !parcel.isEmpty(); parcel = ahead.next()) {
                parcel.forEach(sink);
            }
            Uninterruptibles.getUninterruptibly(reading);
        } catch (ExecutionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        } finally {
            reading.cancel(true);
        }
    }

    private List<Row> next() {
        return Uninterruptibles.takeUninterruptibly(parcels);
    }

    private void read(Source source) throws IOException {
        try {
            source.read(this::add);
        } finally {
            if (!filling.isEmpty()) {
                handOver();
            }
            handOver();
        }
    }

    private void add(Row row) {
        filling.add(row);
        fillingBytes += row.bytes();
        if (filling.size() == PARCEL_ROWS || fillingBytes >= PARCEL_BYTES) {
            handOver();
        }
    }

    private void handOver() {
        try {
            parcels.put(filling);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the sink has failed");
        }
        filling = new ArrayList<>(PARCEL_ROWS);
        fillingBytes = 0;
    }
}
