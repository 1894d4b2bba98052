package dev.meander.server.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedLockTest {
    private final SharedLock lock = new SharedLock();

    @Test
    void aWaitingWriterGoesBeforeALaterReader() throws InterruptedException {
        List<String> order = new CopyOnWriteArrayList<>();
        lock.lockRead();
        Thread writer = stopped(() -> lock.write(() -> order.add("writer")));
        Thread reader = stopped(() -> {
            lock.lockRead();
            order.add("reader");
            lock.unlockRead();
        });

        lock.unlockRead();
        writer.join();
        reader.join();

        assertThat(order).containsExactly("writer", "reader");
    }

    @Test
    void aWriterThatTakesItAgainHoldsItUntilItsLastRelease() {
        lock.lockWrite();
        lock.write(() -> {
            lock.lockRead();
            lock.unlockRead();
        });
        assertThat(CompletableFuture.supplyAsync(lock::tryLockRead).join()).isFalse();

        lock.unlockWrite();

        assertThat(CompletableFuture.supplyAsync(lock::tryLockRead).join()).isTrue();
    }

    /** Starts the task, and returns once it waits or has ended. */
    private static Thread stopped(Runnable task) throws InterruptedException {
        Thread thread = Thread.ofPlatform().daemon().start(task);
        while (thread.getState() == Thread.State.RUNNABLE) {
            Thread.sleep(1);
        }
        return thread;
    }
}
