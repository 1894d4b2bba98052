package dev.meander.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.meander.files.OwnerOnly;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node alive on a full disk. Below the reserve the server takes no writes, so it does not fill the disk
 * itself. If something else does, the ballast is deleted, which leaves room for elections, leases and a restart.
 */
final class Space {
    static final String FULL = "No space left on device";

    private static final Logger LOG = LoggerFactory.getLogger(Space.class);
    private static final String BROKEN = "Input/output error";
    private static final long MAX_RESERVE_BYTES = 512 << 20;
    private static final long MAX_BALLAST_BYTES = 64 << 20;
    private static final int STORED_PER_BALLAST = 32;
    private static final int BALLAST_STEP_BYTES = 1 << 20;
    /** Beyond twice the reserve, a disk keeps this part of its rows' size free for their growth and for merges. */
    private static final int STORED_PER_HEADROOM = 4;

    private static final long RETRY_NANOS = 200_000_000;

    interface Attempt {
        void run() throws IOException;
    }

    /** What to do with an attempt that fails for want of space. */
    interface Patience {
        void run(Attempt attempt) throws IOException;
    }

    static final class NoRoomException extends IOException {}

    private final Path ballast;
    private final FileStore volume;
    private final long reserveBytes;
    private final Reporter reporter;
    private final AtomicInteger waiting = new AtomicInteger();
    private volatile boolean aboveReserve = true;
    private volatile boolean toSpare = true;
    private volatile boolean aboveHalf = true;
    private volatile boolean beingMade;
    private volatile long freeBytes;

    Space(Path ballast, Reporter reporter) throws IOException {
        this.ballast = ballast;
        this.reporter = reporter;
        this.volume = Files.getFileStore(ballast.getParent());
        this.reserveBytes = Math.min(MAX_RESERVE_BYTES, volume.getTotalSpace() / 8);
        this.freeBytes = volume.getUsableSpace();
    }

    /** As last {@linkplain #measure measured}. */
    long freeBytes() {
        return freeBytes;
    }

    /** A quarter of the reserve again is left for the log and the checkpoints that go on meanwhile. */
    long bytesForNewReplicas() {
        return freeBytes - reserveBytes - reserveBytes / 4;
    }

    /** On any thread but the loop's. */
    synchronized long measure() throws IOException {
        freeBytes = volume.getUsableSpace();
        return freeBytes;
    }

    boolean hasRoom() {
        return aboveReserve && !isAwaited();
    }

    boolean hasRoomToSpare() {
        return toSpare;
    }

    boolean hasHalfTheReserve() {
        return aboveHalf && !isAwaited();
    }

    boolean isAwaited() {
        return waiting.get() > 0;
    }

    /** Whether a merge may write this much. It may use half of the reserve, since it gives more back. */
    boolean fits(long bytes) throws IOException {
        return volume.getUsableSpace() - bytes >= reserveBytes / 2;
    }

    /** Whether so much can be written at all, whatever the reserve. */
    boolean fitsInReserve(long bytes) throws IOException {
        return volume.getUsableSpace() - (isAwaited() ? 0 : BALLAST_STEP_BYTES) >= bytes;
    }

    /** While room is being made, work that waits leaves the reserve alone. It would take what the next step needs. */
    void setBeingMade(boolean beingMade) {
        this.beingMade = beingMade;
    }

    /** Looks at the free space, and moves the ballast by a step towards a share of the data. */
    void check(long storedBytes) throws IOException {
        long free = measure();
        toSpare = free >= 2 * reserveBytes + storedBytes / STORED_PER_HEADROOM;
        aboveHalf = free >= reserveBytes / 2;
        boolean above = free >= reserveBytes;
        if (above != aboveReserve) {
            LOG.warn("{} has {} MiB free; writes need {} MiB", volume, free >> 20, reserveBytes >> 20);
            aboveReserve = above;
        }
        long size = ballastBytes();
        long wanted = Math.clamp(storedBytes / STORED_PER_BALLAST, BALLAST_STEP_BYTES, MAX_BALLAST_BYTES);
        if (free < BALLAST_STEP_BYTES) {
            Files.deleteIfExists(ballast);
        } else if (size > wanted + 2 * BALLAST_STEP_BYTES) {
            try (FileChannel file = OwnerOnly.open(ballast, CREATE, WRITE)) {
                file.truncate(size - BALLAST_STEP_BYTES);
            }
        } else if (free > 2 * reserveBytes && size < wanted) {
            // Random, because some file systems store zeros in no space.
            byte[] step = new byte[BALLAST_STEP_BYTES];
            new SplittableRandom().nextBytes(step);
            unlessFull(() -> {
                try (OutputStream out = Channels.newOutputStream(OwnerOnly.open(ballast, CREATE, APPEND))) {
                    out.write(step);
                }
            });
        }
    }

    private long ballastBytes() throws IOException {
        try {
            return Files.size(ballast);
        } catch (NoSuchFileException deleted) {
            return 0;
        }
    }

    /** False if it failed for want of space. */
    boolean unlessFull(Attempt attempt) throws IOException {
        try {
            attempt.run();
            return true;
        } catch (IOException e) {
            // The text may be in another language, so an unknown one is judged by the free space.
            boolean broken = String.valueOf(e.getMessage()).contains(BROKEN);
            if (meansFull(e.getMessage()) || (!broken && volume.getUsableSpace() < BALLAST_STEP_BYTES)) {
                return false;
            }
            throw e;
        }
    }

    /** Gives up the ballast if need be, but does not wait. The attempt must be safe to repeat. */
    void failIfFull(Attempt attempt) throws IOException {
        if (!unlessFull(attempt) && !(Files.deleteIfExists(ballast) && unlessFull(attempt))) {
            throw new NoRoomException();
        }
    }

    /** The attempt must be safe to repeat. */
    void retryWhileFull(Attempt attempt) throws IOException {
        retryWhileFull(attempt, () -> {});
    }

    void retryWhileFull(Attempt attempt, Attempt meanwhile) throws IOException {
        if (unlessFull(attempt)) {
            return;
        }
        LOG.warn("{} is full; waiting for space", volume);
        waiting.incrementAndGet();
        try {
            do {
                if (!Files.deleteIfExists(ballast)) {
                    LockSupport.parkNanos(RETRY_NANOS);
                }
                reporter.checkRunning();
                meanwhile.run();
            } while ((beingMade && volume.getUsableSpace() < reserveBytes) || !unlessFull(attempt));
        } finally {
            waiting.decrementAndGet();
        }
    }

    /** Java gives the cause of an I/O error only as text. */
    static boolean meansFull(@Nullable String message) {
        return message != null && (message.contains(FULL) || message.contains("quota exceeded"));
    }
}
