package dev.meander.sim.world;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.protocol.Loop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One process, from its start to its death. */
public final class SimLoop implements Loop {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int READINGS_PER_DAWDLE = 5;

    final Computer computer;
    final Processor processor;
    private final World world;
    private final RandomGenerator random;
    private final long clockOrigin;
    private final long turnNanos;
    /** What came due during a pause or other work, oldest first. */
    private final Queue<Runnable> overdue = new ArrayDeque<>();

    private final List<SimLoop> threads = new ArrayList<>();

    private boolean alive = true;
    private int pauses;
    private boolean running;
    private long stumbleNanos;
    private int dawdles;
    private Runnable beforeReading = () -> {};

    public SimLoop(Computer computer) {
        this.computer = computer;
        this.processor = computer.processor;
        this.world = computer.world;
        this.random = world.random().split();
        // Nothing may rest on a monotonic clock's origin, or carry a reading over a restart.
        this.clockOrigin = (world.chance(0.5) ? 0 : world.between(1, 1_000_000 * SECONDS)) - computer.elapsedNanos();
        this.turnNanos = world.between(2 * MICROS, 200 * MICROS);
        computer.started(this);
    }

    /** A further thread of the process, on a core of its own. */
    SimLoop(SimLoop process, Processor processor) {
        this.computer = process.computer;
        this.processor = processor;
        this.world = process.world;
        this.random = world.random().split();
        this.clockOrigin = process.clockOrigin;
        this.turnNanos = process.turnNanos;
        process.threads.add(this);
    }

    @Override
    public int machine() {
        return computer.host().name().hashCode();
    }

    @Override
    public Uptime uptime() {
        return new Uptime(((long) computer.name().hashCode() << 32) + computer.boots, computer.elapsedNanos() / MILLIS);
    }

    @Override
    public long nanos() {
        beforeReading.run();
        long reading = clockOrigin + computer.elapsedNanos();
        if (stumbleNanos > 0 && running && random.nextInt(8) == 0) {
            long duration = stumbleNanos;
            stumbleNanos = 0;
            world.trace(() -> computer + " stands still inside a task for " + World.format(duration));
            standStill(duration);
        } else if (dawdles > 0 && running && random.nextInt(READINGS_PER_DAWDLE) == 0) {
            standStill(world.between(50 * MICROS, MILLIS));
        }
        return reading;
    }

    /** Runs before each reading of the clock, so that a test can act in the middle of a task, as another thread might. */
    public void beforeEachReading(Runnable action) {
        beforeReading = action;
    }

    /** From inside one of its tasks. */
    public void standStill(long duration) {
        pause();
        world.runInsideTask(duration);
        resume();
    }

    @Override
    public long wallMicros() {
        return computer.wallMicros();
    }

    @Override
    public long processorNanos() {
        return processor.doneNanos();
    }

    @Override
    public DoubleSupplier busyMeter() {
        long[] last = {world.now(), processor.spentNanos()};
        return () -> {
            double share = (double) (processor.spentNanos() - last[1]) / Math.max(1, world.now() - last[0]);
            last[0] = world.now();
            last[1] = processor.spentNanos();
            return Math.min(1, computer.small ? 1.5 * share : share);
        };
    }

    @Override
    public boolean hasReadThreads() {
        return !threads.isEmpty();
    }

    @Override
    public int machineCores() {
        return computer.small ? 2 : computer.hasQueryThread ? 3 : 1;
    }

    /** Enough for work to be shared out, though the shares then run in turn. */
    @Override
    public int processors() {
        return 8;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        at(world.now() + turnNanos, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        runAfter(world.now() - computer.missedNanos() + Math.max(turnNanos, computer.trueDuration(delayNanos)), task);
    }

    @Override
    public boolean inLoop() {
        return running;
    }

    /** Late enough for the loop to do other things meanwhile. */
    @Override
    public void fork(Runnable task) {
        at(world.now() + world.between(20 * MICROS, 2 * MILLIS), task);
    }

    /** The loop goes on meanwhile, so that the result may be out of date when it comes. */
    @Override
    public <T> void compute(Supplier<T> work, Consumer<T> then) {
        world.after(0, () -> {
            long before = computer.metered ? THREADS.getCurrentThreadCpuTime() : 0;
            T result = work.get();
            long spent = computer.metered ? THREADS.getCurrentThreadCpuTime() - before : 0;
            computer.cpuNanos += spent;
            long takes = world.between(100 * MICROS, 20 * MILLIS) + processor.slowed(spent);
            at(world.now() + takes, () -> then.accept(result));
        });
    }

    /** A timer stands still with its clock, so it is due once the machine has been awake for so long in all. */
    private void runAfter(long awakeNanos, Runnable task) {
        at(awakeNanos + computer.missedNanos(), () -> {
            if (world.now() - computer.missedNanos() >= awakeNanos) {
                task.run();
            } else {
                runAfter(awakeNanos, task);
            }
        });
    }

    /** Runs the task in this process at a true time, or as soon after as it is not paused. */
    public void at(long time, Runnable task) {
        world.at(time, this, () -> {
            if (pauses > 0 || !overdue.isEmpty()) {
                overdue.add(task);
            } else if (processor.backlogNanos() > 0) {
                overdue.add(task);
                catchUpSoon();
            } else {
                run(task);
            }
        });
    }

    public boolean alive() {
        return alive;
    }

    public void kill() {
        alive = false;
        threads.forEach(SimLoop::kill);
        overdue.clear();
    }

    /** Pauses nest. */
    public void pause() {
        pauses++;
        threads.forEach(SimLoop::pause);
    }

    public void resume() {
        pauses--;
        threads.forEach(SimLoop::resume);
        catchUpSoon();
    }

    private void catchUpSoon() {
        world.after(processor.backlogNanos(), () -> {
            while (pauses == 0 && !overdue.isEmpty()) {
                if (processor.backlogNanos() > 0) {
                    catchUpSoon();
                    return;
                }
                run(overdue.remove());
            }
        });
    }

    /** Soon pauses just after a reading of the clock, as a garbage collector might, so that the reading is stale. */
    public void stumble(long duration) {
        stumbleNanos = duration;
    }

    /** Lets time pass inside tasks, so that work done in slices is cut short. Returns what ends that. */
    public Runnable dawdle() {
        dawdles++;
        return () -> dawdles--;
    }

    private void run(Runnable task) {
        if (!alive) {
            return;
        }
        running = true;
        try {
            if (computer.metered) {
                runTimed(task);
            } else {
                task.run();
            }
        } catch (RuntimeException e) {
            throw new AssertionError("crash: " + computer + " threw " + e, e);
        }
        running = false;
    }

    private void runTimed(Runnable task) {
        long before = THREADS.getCurrentThreadCpuTime();
        task.run();
        long spent = THREADS.getCurrentThreadCpuTime() - before;
        processor.chargeTask(spent);
        computer.cpuNanos += spent;
        computer.longestNanos = Math.max(computer.longestNanos, spent);
    }
}
