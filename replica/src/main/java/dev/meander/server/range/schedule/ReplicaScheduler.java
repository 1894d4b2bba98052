package dev.meander.server.range.schedule;

import dev.meander.protocol.Loop;
import java.util.ArrayDeque;

/**
 * Runs what a server's replicas have to do, and then has its results written and sent together. The work is done in
 * slices, between which the loop reads its input and answers queries: after a failure, seconds of writes come at once.
 */
public final class ReplicaScheduler {
    private static final long SLICE_NANOS = 300_000;
    /** Where no search waits for the loop. A round is then seldom cut, so its entries can be applied together. */
    private static final long LONG_SLICE_NANOS = 20_000_000;
    /** On a saturated loop the work gets a quarter of the time. With half, a burst of it would queue up the queries. */
    private static final int WAIT_PER_SLICE = 3;
    /** Work that never runs out must not hold back acknowledgements and heartbeats. */
    private static final long MAX_HOLD_NANOS = 2_000_000;

    public interface Output {
        /** Hands this server its messages to itself. False if there were none. */
        boolean deliverToSelf();

        void send();
    }

    private final Loop loop;
    private final Output output;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
    /** The two queues are swept alternately, each as far as it reached when its sweep began. */
    private boolean sweepingTasks;

    private int due;
    private boolean scheduled;
    private long beganNanos;
    private long sliceEndNanos;
    /** Since when the next slice has been waiting for the loop. */
    private long readyNanos;

    public ReplicaScheduler(Loop loop, Output output) {
        this.loop = loop;
        this.output = output;
    }

    /** Tasks go before turns, so that a replica's turn takes up all that they propose. */
    public void addTask(Runnable task) {
        tasks.add(task);
        beginSoon();
    }

    public void addTurn(Runnable turn) {
        turns.add(turn);
        beginSoon();
    }

    /** Whether a long turn should stop, and ask for another. */
    public boolean isSliceOver() {
        return loop.nanos() > sliceEndNanos;
    }

    public void beginSoon() {
        if (!scheduled) {
            scheduled = true;
            readyNanos = loop.nanos();
            loop.execute(this::begin);
        }
    }

    private void begin() {
        beganNanos = loop.nanos();
        sweepingTasks = false;
        runSlice();
    }

    private void runSlice() {
        long now = loop.nanos();
        // On a saturated server a fixed slice would get next to none of the time, and its ranges would stall.
        sliceEndNanos = now
                + Math.max(loop.hasReadThreads() ? LONG_SLICE_NANOS : SLICE_NANOS, (now - readyNanos) / WAIT_PER_SLICE);
        while (runNext()) {
            if (isSliceOver() && !isIdle()) {
                giveWay();
                return;
            }
        }
        scheduled = false;
        output.send();
    }

    private boolean runNext() {
        if (isIdle()) {
            return output.deliverToSelf();
        }
        while (due == 0) {
            sweepingTasks = !sweepingTasks;
            due = (sweepingTasks ? tasks : turns).size();
        }
        due--;
        (sweepingTasks ? tasks : turns).remove().run();
        return true;
    }

    private boolean isIdle() {
        return tasks.isEmpty() && turns.isEmpty();
    }

    private void giveWay() {
        long now = loop.nanos();
        if (now - beganNanos > MAX_HOLD_NANOS) {
            beganNanos = now;
            while (output.deliverToSelf()) {
                // They would otherwise leave by the network.
            }
            output.send();
        }
        readyNanos = loop.nanos();
        loop.executeLast(this::runSlice);
    }
}
