package dev.meander.client;

import dev.meander.client.routing.Cluster;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** One call of the user's, other than a write. When it ends, so do all the operations that work for it. */
final class Scope {
    /** The calls of one client that are in progress, and the memory that their answers take. */
    static final class Group {
        final Set<Scope> active = new LinkedHashSet<>();
        private long heldBytes;
    }

    private static final int MAX_SHORT_PARTS = 4;

    final Cluster cluster;
    final ClientOptions options;
    private final Group group;
    private final Consumer<MeanderException> onFailure;
    private long heldBytes;
    private long deadlineNanos;
    private int parts;
    private boolean ended;

    Scope(
            Cluster cluster,
            ClientOptions options,
            Group group,
            long deadlineNanos,
            Consumer<MeanderException> onFailure) {
        this.cluster = cluster;
        this.options = options;
        this.group = group;
        this.deadlineNanos = deadlineNanos;
        this.onFailure = onFailure;
        group.active.add(this);
    }

    boolean hasEnded() {
        return ended;
    }

    long nanosLeft() {
        return deadlineNanos - cluster.loop.nanos();
    }

    /** Part of the answer has come. One of many parts counts as a page even if it is small, as on cold ground. */
    void progressed(boolean page) {
        if (page || ++parts > MAX_SHORT_PARTS) {
            renew();
        }
    }

    /** Starts the timeout anew, which only a long answer may do, for its next page. */
    void renew() {
        deadlineNanos = cluster.loop.nanos() + options.timeout().toNanos();
    }

    /** Counts memory until the call ends, and fails the call if there is none. */
    void hold(long bytes) {
        heldBytes += bytes;
        group.heldBytes += bytes;
        long limit = options.maxAnswerBytes();
        if (heldBytes > limit) {
            fail(MeanderException.onLoop(
                    ErrorCode.TOO_LARGE,
                    "the answer is over the limit of " + limit
                            + " bytes (maxAnswerBytes); stream it unsorted, or ask for fewer items"));
        } else if (group.heldBytes > limit && heldBytes > options.pageBytes()) {
            // Small answers are spared: they are not the cause, and maxReads bounds them.
            fail(MeanderException.onLoop(
                    ErrorCode.OVERLOADED, "other large answers take up this client's memory (maxAnswerBytes)"));
        }
    }

    void end() {
        ended = true;
        group.active.remove(this);
        group.heldBytes -= heldBytes;
        heldBytes = 0;
    }

    void fail(MeanderException error) {
        if (!ended) {
            end();
            onFailure.accept(error);
        }
    }
}
