package dev.meander.check.load;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Waiting, and doing things side by side. */
public final class Tasks {
    /** For whatever must happen in the end. It is long, so that no verdict depends on the machine's speed. */
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    private Tasks() {}

    public static void sleep(Duration time) {
        Uninterruptibles.sleepUninterruptibly(time);
    }

    public static void sleep(RandomGenerator random, int leastMillis, int mostMillis) {
        sleep(Duration.ofMillis(random.nextInt(leastMillis, mostMillis)));
    }

    public static boolean eventually(BooleanSupplier done) {
        return within(PATIENCE, done);
    }

    /** False if the time ran out first. */
    public static boolean within(Duration patience, BooleanSupplier done) {
        long start = System.nanoTime();
        while (!done.getAsBoolean()) {
            if (System.nanoTime() - start > patience.toNanos()) {
                return false;
            }
            sleep(Duration.ofMillis(100));
        }
        return true;
    }

    /** Returns when all are done, and throws what any of them threw. */
    public static <T> void atOnce(Collection<T> inputs, Consumer<T> task) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> running = inputs.stream()
                    .<Future<?>>map(input -> threads.submit(() -> task.accept(input)))
                    .toList();
            running.forEach(Futures::getUnchecked);
        } catch (UncheckedExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
