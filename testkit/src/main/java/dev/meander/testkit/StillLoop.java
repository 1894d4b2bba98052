package dev.meander.testkit;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The methods of a {@code Loop} whose clocks stand still, and which runs no task. A test overrides those that it needs.
 * It does not name the interface, because that module's own tests use it.
 */
public abstract class StillLoop {
    public long nanos() {
        return 0;
    }

    public long wallMicros() {
        return 0;
    }

    public RandomGenerator random() {
        return new SplittableRandom(1);
    }

    public void execute(Runnable task) {}

    public void schedule(long delayNanos, Runnable task) {}
}
