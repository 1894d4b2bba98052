package dev.meander.server.base;

import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;

/**
 * Lets query threads read what only the server's loop changes. A waiting writer keeps new readers out, so a reader must not
 * take the lock twice. A writer may, in either way.
 *
 * <p>It extends the library's lock so that a reader touches one object. A search seldom finds that in the cache.
 */
@SuppressWarnings("serial")
public final class SharedLock extends StampedLock {
    /** Some 30 µs. Most holders are done by then, which is sooner than it takes to sleep and be woken. */
    private static final int SPINS = 1000;

    /**
     * Held by a writer while it waits. Two that waited at once could each keep out a reader which holds the lock that
     * the other wants.
     */
    private static final Object WAITING_WRITER = new Object();

    /** Set under this object's monitor, at which readers then queue. Left alone, they would pass the writer for ever. */
    private volatile boolean writerWaits;

    /** Counts the holds of the one writer. */
    private final ReentrantLock writer = new ReentrantLock();

    /** Brings the lock into the cache. */
    public int touch() {
        return getReadLockCount() + (writer.isLocked() ? 1 : 0);
    }

    public void lockRead() {
        if ((!writerWaits && tryReadLock() != 0) || reenter()) {
            return;
        }
        spinWhile(() -> writerWaits || isWriteLocked());
        synchronized (this) {
            readLock();
        }
    }

    /** For a very short read. It goes ahead of a writer that waits, but not of one that has begun. */
    public boolean tryLockRead() {
        return tryReadLock() != 0 || reenter();
    }

    public void unlockRead() {
        if (!tryUnlockRead()) {
            unlockWrite();
        }
    }

    public void lockWrite() {
        writer.lock();
        if (writer.getHoldCount() == 1 && tryWriteLock() == 0) {
            spinWhile(this::isReadLocked);
            awaitReaders();
        }
    }

    public void unlockWrite() {
        if (writer.getHoldCount() == 1) {
            tryUnlockWrite();
        }
        writer.unlock();
    }

    public void write(Runnable change) {
        lockWrite();
        try {
            change.run();
        } finally {
            unlockWrite();
        }
    }

    private void awaitReaders() {
        synchronized (WAITING_WRITER) {
            synchronized (this) {
                writerWaits = true;
                writeLock();
                writerWaits = false;
            }
        }
    }

    private boolean reenter() {
        return writer.isHeldByCurrentThread() && writer.tryLock();
    }

    private static void spinWhile(BooleanSupplier held) {
        for (int i = 0; i < SPINS && held.getAsBoolean(); i++) {
            Thread.onSpinWait();
        }
    }
}
