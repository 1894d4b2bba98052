package dev.meander.bench.check;

import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.traffic.Workload;
import dev.meander.client.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Takes a steady trickle of answers off the clients' threads, and keeps a {@link Sighting} of each. */
public final class Sampler {
    private static final int MAX_WAITING = 256;
    // A larger answer uses up several turns, which bounds the work and memory whatever the answers hold.
    private static final int ITEMS_PER_TURN = 500;

    private final Workload workload;
    private final long turnNanos;
    private final List<Sighting> sightings = new ArrayList<>();
    private final ThreadPoolExecutor thread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().name("bench-sampler").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private volatile long nextTurn = Long.MIN_VALUE;

    public Sampler(Workload workload, double perSecond) {
        this.workload = workload;
        turnNanos = (long) (1e9 / perSecond);
    }

    /** Decided when a query is sent, so that slow answers are checked as often as fast ones. */
    public boolean wants(long beganNanos) {
        return beganNanos >= nextTurn && take(beganNanos);
    }

    public void add(Query query, long beganNanos, long endedNanos, Answer answer) {
        charge(answer.size() / ITEMS_PER_TURN);
        thread.execute(() -> sightings.add(new Sighting(workload, query, beganNanos, endedNanos, answer.items())));
    }

    public List<Sighting> finish() {
        thread.close();
        return sightings;
    }

    private synchronized boolean take(long nanos) {
        if (nanos < nextTurn) {
            return false;
        }
        // Up to ten unused turns are kept, so that all of a thin, uneven stream is checked.
        nextTurn = Math.max(nextTurn, nanos - 10 * turnNanos) + turnNanos;
        return true;
    }

    private synchronized void charge(int turns) {
        nextTurn += turns * turnNanos;
    }
}
