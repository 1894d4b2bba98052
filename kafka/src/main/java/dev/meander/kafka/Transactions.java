package dev.meander.kafka;

import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Whether a task's worker uses transactions. Without them Connect fences nobody: a worker that wakes from a long pause sends the
 * old changes that it held after its successor's new ones, and a copy has deleted items back. No task can prevent that.
 *
 * <p>Connect does not tell a task. But only a worker with transactions commits between two polls, on their thread, and only one
 * without reports a record from its producer's thread. So the first heartbeat settles it.
 */
final class Transactions {
    private volatile @Nullable Thread poller;
    private volatile boolean absent;
    private boolean seen;
    private boolean justEnded;

    /** Returns whether a transaction has ended since the last poll. */
    boolean polling() {
        poller = Thread.currentThread();
        boolean ended = justEnded;
        justEnded = false;
        return ended;
    }

    void recordReported() {
        if (!Thread.currentThread().equals(poller)) {
            absent = true;
        }
    }

    void committed() {
        if (Thread.currentThread().equals(poller)) {
            seen = true;
            justEnded = true;
        }
    }

    /** False while it is not known. Throws if the worker has none. */
    boolean areProven() {
        if (absent && !seen) {
            throw new ConnectException(
                    "this worker does not use transactions, so that one which wakes from a pause could"
                            + " leave old changes after new ones. Set exactly.once.source.support=enabled on the workers, or accept"
                            + " that with " + SourceConfig.TRANSACTIONS + "=false");
        }
        return seen;
    }
}
