package dev.meander.server.base;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;

/**
 * Lets query threads read what only the server's loop changes. A waiting writer keeps new readers out, and may take the
 * lock again while it holds it.
 */
public final class SharedLock {
    /** Some 30 µs. Most holders are done by then, which is sooner than it takes to sleep and be woken. */
    private static final int SPINS = 1000;

    /**
     * Held by a writer while it waits. Two that waited at once could each keep out a reader which holds the lock that
     * the other wants.
     */
    private static final Object WAITING_WRITER = new Object();

    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

    /** Brings the lock into the cache. */
    public int touch() {
        return lock.getReadLockCount();
    }

    public void lockRead() {
        if (lock.isWriteLocked()) {
            spinWhile(lock::isWriteLocked);
        }
        lock.readLock().lock();
    }

    /** For a very short read. It goes ahead of a writer that waits, but not of one that has begun. */
    public boolean tryLockRead() {
        return lock.readLock().tryLock();
    }

    public void unlockRead() {
        lock.readLock().unlock();
    }

    public void lockWrite() {
        Lock write = lock.writeLock();
        if (!write.tryLock()) {
            spinWhile(() -> lock.getReadLockCount() > 0);
            synchronized (WAITING_WRITER) {
                write.lock();
            }
        }
    }

    public void unlockWrite() {
        lock.writeLock().unlock();
    }

    public void write(Runnable change) {
        lockWrite();
        try {
            change.run();
        } finally {
            unlockWrite();
        }
    }

    private static void spinWhile(BooleanSupplier held) {
        for (int i = 0; i < SPINS && held.getAsBoolean(); i++) {
            Thread.onSpinWait();
        }
    }
}
