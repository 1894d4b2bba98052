package dev.meander.storage;

import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;

/**
 * Reads every run over and over, slowly. A range that is in memory never reads its runs, so damage would otherwise be
 * found by the snapshot that is to repair another failure. One thread at a time uses it.
 */
final class Scrub {
    /** With a step four times a second: 8 MiB a second, or 100 GB in three and a half hours. */
    private static final long STEP_BYTES = 2 << 20;

    private static final long LEAST_PASS_NANOS = 30_000_000_000L;

    private byte[] buffer = {};
    private long passNanos;

    /** A pass goes by rising id, and leaves the runs made since it began to the next. */
    private long lastId = -1;

    private long id;
    private int block;

    private long reads;
    private volatile long readUnderWay;

    Scrub(long nowNanos) {
        passNanos = nowNanos - LEAST_PASS_NANOS;
    }

    /** On any thread. See {@link Disk#scrubRead}. */
    long readUnderWay() {
        return readUnderWay;
    }

    /** The runs remember their bad blocks. Returns whether it has met a run whose index has decayed. */
    boolean step(Runs runs, long nowNanos) throws IOException {
        if (id > lastId
                && nowNanos - passNanos >= LEAST_PASS_NANOS
                && !runs.list().isEmpty()) {
            passNanos = nowNanos;
            lastId = runs.ids().stream().max(Long::compare).orElseThrow();
            id = 0;
        }
        boolean decayed = false;
        for (long left = STEP_BYTES; left > 0 && id <= lastId; ) {
            Optional<Run> next = runs.list().stream()
                    .filter(run -> run.id >= id && run.id <= lastId)
                    .min(Comparator.comparingLong(run -> run.id));
            if (next.isEmpty()) {
                id = lastId + 1;
                break;
            }
            Run run = next.get();
            // A thinning keeps the id, and leaves fewer blocks. The next pass reads those that this one then misses.
            block = run.id == id ? Math.min(block, run.blocks()) : 0;
            id = run.id;
            for (; left > 0 && block < run.blocks(); block++) {
                readUnderWay = ++reads;
                left -= read(run);
            }
            if (block == run.blocks()) {
                readUnderWay = ++reads;
                decayed |= run.hasIndexDecayed();
                id++;
                block = 0;
            }
        }
        readUnderWay = 0;
        return decayed;
    }

    private int read(Run run) {
        int bytes = run.bytesOf(block, block + 1);
        if (buffer.length < bytes) {
            buffer = new byte[2 * bytes];
        }
        var _ = run.readBlocks(block, block + 1, buffer);
        return bytes;
    }
}
