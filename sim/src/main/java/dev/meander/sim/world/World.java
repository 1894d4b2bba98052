package dev.meander.sim.world;

import java.io.PrintStream;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** True time, the events that are due in it, and the one source of chance. Times are nanoseconds. */
public final class World {
    public static final long MICROS = 1_000;
    public static final long MILLIS = 1_000_000;
    public static final long SECONDS = 1_000_000_000;

    private record Event(long time, long order, @Nullable SimLoop process, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final NavigableMap<String, Long> counts = new TreeMap<>();
    private final SplittableRandom random;
    private final @Nullable PrintStream trace;
    private long now;
    private long scheduled;
    private long eventLimit = Long.MAX_VALUE;
    private long fingerprint;
    private boolean insideTask;

    public World(long seed, @Nullable PrintStream trace) {
        this.random = new SplittableRandom(seed);
        this.trace = trace;
    }

    public long now() {
        return now;
    }

    public void at(long time, Runnable task) {
        at(time, null, task);
    }

    /** Frees the memory that dead processes hold through their timers. */
    public void forgetTheDead() {
        events.removeIf(event -> event.process != null && !event.process.alive());
    }

    void at(long time, @Nullable SimLoop process, Runnable task) {
        if (++scheduled > eventLimit) {
            throw new Violation("liveness", "something spins: " + eventLimit + " events by " + format(now));
        }
        events.add(new Event(Math.max(time, now), scheduled, process, task));
    }

    public void after(long delay, Runnable task) {
        at(now + delay, task);
    }

    public void limitEvents(long limit) {
        eventLimit = limit;
    }

    public long events() {
        return scheduled;
    }

    public void runFor(long duration) {
        long end = now + duration;
        while (!events.isEmpty() && events.element().time <= end) {
            Event event = events.remove();
            now = event.time;
            event.task.run();
        }
        now = Math.max(now, end);
    }

    /** False if the condition, which is looked at every 50 ms, did not come true in time. */
    public boolean runUntil(BooleanSupplier condition, long timeout) {
        long end = now + timeout;
        while (!condition.getAsBoolean()) {
            if (now >= end) {
                return false;
            }
            runFor(50 * MILLIS);
        }
        return true;
    }

    /** Lets everything else go on while the calling task stands still. Only one task can stand at a time. */
    void runInsideTask(long duration) {
        if (!insideTask) {
            insideTask = true;
            runFor(duration);
            insideTask = false;
        }
    }

    public SplittableRandom random() {
        return random;
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Every order of magnitude between the two positive bounds is as likely as any other. */
    public long between(long low, long high) {
        return Math.round(low * StrictMath.pow((double) high / low, random.nextDouble()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public void count(String name) {
        count(name, 1);
    }

    public void count(String name, long times) {
        counts.merge(name, times, Long::sum);
    }

    /** How often each fault, outcome and rare path came up. */
    public NavigableMap<String, Long> counts() {
        return counts;
    }

    /** Makes the value, and the present time, part of the run's fingerprint. */
    void witness(long value) {
        fingerprint = (fingerprint * 0x9E3779B97F4A7C15L + value) * 31 + now;
    }

    /** Differs between two runs that differ in any byte sent or stored, or in when. */
    public long fingerprint() {
        return fingerprint;
    }

    /** The line must not draw from the source of chance or read a process's clock. */
    public void trace(Supplier<String> line) {
        if (trace != null) {
            trace.println(format(now) + " " + line.get());
        }
    }

    public static String format(long time) {
        return "%d.%06d".formatted(time / SECONDS, time % SECONDS / MICROS);
    }
}
