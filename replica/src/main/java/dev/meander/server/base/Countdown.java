package dev.meander.server.base;

/** Runs a task once all of several others have ended. For one thread. */
public final class Countdown {
    private final Runnable task;

    /** One more than have yet to end, until it is sealed. */
    private int left = 1;

    public Countdown(Runnable task) {
        this.task = task;
    }

    /** Returns what one more must run, once, at its end. */
    public Runnable add() {
        left++;
        return this::seal;
    }

    /** No more will be added. The task runs now if all have ended. */
    public void seal() {
        if (--left == 0) {
            task.run();
        }
    }
}
