package dev.meander.check.load;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Threads that each repeat one step, with random pauses, until they are closed. */
public final class Crew implements AutoCloseable {
    /** They time their own calls, and a virtual thread may wait seconds for a carrier after its call has ended. */
    private final ExecutorService threads =
            Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());

    private final List<Future<?>> running = new ArrayList<>();
    private final CountDownLatch stop = new CountDownLatch(1);
    private final SplittableRandom seeds;

    public Crew(long seed) {
        seeds = new SplittableRandom(seed);
    }

    public void repeat(double perSecond, Consumer<RandomGenerator> step) {
        RandomGenerator random = seeds.split();
        running.add(threads.submit(() -> {
            while (!Uninterruptibles.awaitUninterruptibly(
                    stop, Duration.ofNanos((long) (random.nextDouble(0.1, 1.9) * 1e9 / perSecond)))) {
                step.accept(random);
            }
        }));
    }

    interface Job {
        void step(int worker, RandomGenerator random);
    }

    /** Shares this rate among so many threads. */
    void hire(int workers, double perSecond, Job job) {
        IntStream.range(0, workers).forEach(i -> repeat(perSecond / workers, random -> job.step(i, random)));
    }

    /** Waits for the steps in progress, and throws what any step threw. */
    @Override
    public void close() {
        stop.countDown();
        threads.close();
        running.forEach(Futures::getUnchecked);
    }
}
