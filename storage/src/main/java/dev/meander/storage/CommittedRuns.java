package dev.meander.storage;

import java.util.concurrent.atomic.AtomicInteger;

/** The runs of one commit, which any thread may use until the next commit has come and the last user has left. */
final class CommittedRuns {
    final Runs runs;

    private final Runnable release;

    /** The store counts as one until it commits again. */
    private final AtomicInteger users = new AtomicInteger(1);

    CommittedRuns(Runs runs, Runnable release) {
        this.runs = runs;
        this.release = release;
    }

    /** False if it is too late: a later commit has taken its place. */
    boolean enter() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void leave() {
        if (users.decrementAndGet() == 0) {
            release.run();
        }
    }
}
