package dev.meander.client.internal.read;

import static dev.meander.client.internal.routing.Stopwatch.UNWITNESSED;
import static dev.meander.protocol.Clocks.DRIFT;

import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.routing.Stopwatch;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.Loop;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replies of one query may be merged. An item can slip from ground not yet read into ground already read,
 * and leaves only a note behind; so each reply's notes must reach back to the query's start. That must hold by this
 * process's clock and by a server's ({@link Stopwatch}), since either may have stood still in a pause of its machine.
 *
 * <p>The first reply is excused if all others are asked for after it has come: whatever had left its ground by then has
 * reached a place that is yet to be read. It still needs the notes that are not complete, which any window above 0
 * gives.
 */
final class NoteWindow {
    private static final long MIN_SLACK_NANOS = 20_000_000;

    /** The usual delay stays high for a while after an outage, and a window past the retention is refused. */
    private static final long MAX_FIRST_SLACK_NANOS = 200_000_000;

    private static final int DOUBTS_PER_RETENTION = 20;
    private static final int MAX_MISSES = 3;

    enum Verdict {
        MERGE,
        /** Use it, and forget every request that is still in flight. */
        FIRST,
        /**
         * As {@link #FIRST}, but of use only if it answers the whole query: it has no notes at all, or no server could
         * time the replies that would follow.
         */
        ONLY_IF_WHOLE,
        TOO_SHORT
    }

    private final Cluster cluster;
    private final Trace trace;
    private final Loop loop;
    private long beganNanos;

    /** Made on first use. */
    private @Nullable Stopwatch stopwatch;

    /** Allows for the round trip, since we cannot know when in it the server read. */
    private long slackNanos;

    /** By how much a server's clock is expected to show more time than this process's. */
    private long doubtNanos;

    /** By the servers' causal clock: all replies in use were read after the first, and have all notes from the second on. */
    private long readAtNanos = Long.MAX_VALUE;

    private long notesFromNanos;

    /** When the last of those replies was taken, by this process's clock. */
    private long mergedNanos;

    private boolean used;
    private int misses;

    NoteWindow(Cluster cluster, Trace trace) {
        this.cluster = cluster;
        this.trace = trace;
        this.loop = cluster.loop;
        this.slackNanos = Math.max(MIN_SLACK_NANOS, Math.min(MAX_FIRST_SLACK_NANOS, 4 * cluster.hedgeDelay.nanos()));
    }

    /** With no reply used and none awaited, the query may as well have begun now. */
    void restartIfUnused() {
        if (!used) {
            beganNanos = loop.nanos();
            stopwatch = null;
            doubtNanos = 0;
        }
    }

    boolean isUnused() {
        return !used;
    }

    boolean keepsMissing() {
        return misses >= MAX_MISSES;
    }

    /** {@code sole}: no other request is expected to be answered. */
    long microsToAsk(Peer peer, long retentionMs, boolean sole) {
        if (sole && !used && misses == 0) {
            return 1;
        }
        long now = loop.nanos();
        long doubt = stopwatch().isWitness(peer) ? (long) (peer.clockAgeNanos(now) * (DRIFT - 1)) : slackNanos;
        // A guess must not use up a short retention. If it is too low, the reply shows by how much.
        doubtNanos = Math.max(doubtNanos, Math.min(doubt, retentionMs * 1_000_000 / DOUBTS_PER_RETENTION));
        long passed = now - beganNanos + doubtNanos;
        // Nor must the allowance for one slow reply: the next may well be quick.
        long spare = (long) (retentionMs * 1e6 * Clocks.USABLE_RETENTION / DRIFT - passed) / 2;
        return (long) ((passed + Math.min(slackNanos, Math.max(MIN_SLACK_NANOS, spare))) * DRIFT) / 1000;
    }

    /**
     * Whether the reply must wait for {@link #vouchFor}, because its own server cannot time it. The first of many pages
     * from a server that was no witness waits too: the round trip makes witnesses of the range's other replicas, so that
     * the query can outlive this one.
     */
    boolean needsWitness(Peer peer, Message reply, boolean othersAwaited) {
        boolean wanted = ((used || othersAwaited) && reachesByOwnClock(reply))
                || (!used && reply.getQueryReply().getPageFull());
        if (!wanted) {
            return false;
        }
        if (stopwatch().isWitness(peer)) {
            // Its origin may come from a reading before a pause of this machine that was over when the query began.
            return used
                    && stopwatch().elapsed(peer, reply, beganNanos)
                            > reply.getQueryReply().getWindowMicros() * 1000;
        }
        if (!used && !othersAwaited) {
            stopwatch().beginAt(peer, reply);
        }
        return used || stopwatch().hasWitness();
    }

    /** The most that had passed when the reply was read, by its server's clock. */
    long elapsed(Peer peer, Message reply, long sentNanos) {
        return stopwatch == null ? UNWITNESSED : stopwatch.elapsed(peer, reply, sentNanos);
    }

    /** The time from the first reading to this reply, by the causal clock; 0 if the servers keep none. */
    long causalElapsed(Message reply) {
        return Math.max(0, reply.getCausalNanos() - readAtNanos);
    }

    /** As {@link #elapsed}, by asking another server. */
    void vouchFor(Peer peer, Message reply, LongConsumer onElapsed) {
        stopwatch().vouchFor(peer, reply, onElapsed);
    }

    /** Finds out the most that has passed by now, on any clock. */
    void askElapsed(LongConsumer onElapsed) {
        stopwatch().ask(null, elapsed -> onElapsed.accept(Math.max(elapsed, loop.nanos() - beganNanos)));
    }

    Verdict judge(Peer peer, Message reply, long sentNanos, long elapsedNanos) {
        long now = loop.nanos();
        long windowNanos = reply.getQueryReply().getWindowMicros() * 1000;
        boolean reaches = reachesByOwnClock(reply) && windowNanos >= elapsedNanos;
        QueryReply rows = reply.getQueryReply();
        if (used && rows.getReadAtNanos() != 0) {
            // Whichever clocks have stopped, a departure is later by this one than a reading that missed its arrival.
            // A reply that was asked for after the last had come was read after it, whatever its clock says.
            reaches &= rows.getNotesFromNanos() <= readAtNanos
                    && (sentNanos > mergedNanos || rows.getReadAtNanos() >= notesFromNanos);
            doubtNanos = Math.max(doubtNanos, causalElapsed(reply) - (now - beganNanos));
        }
        if (used && elapsedNanos != UNWITNESSED) {
            doubtNanos = Math.max(doubtNanos, elapsedNanos - (now - beganNanos));
        }
        if (used && !reaches) {
            misses++;
            // The window already covers the time that the request waited at the server, so that needs no slack.
            long shortNanos = (long) ((now - beganNanos) * DRIFT) - windowNanos;
            slackNanos = Math.max(slackNanos, Math.min(2 * (now - sentNanos), slackNanos + 2 * shortNanos));
            return Verdict.TOO_SHORT;
        }
        if (rows.getReadAtNanos() != 0) {
            readAtNanos = Math.min(readAtNanos, rows.getReadAtNanos());
            notesFromNanos = reaches ? Math.max(notesFromNanos, rows.getNotesFromNanos()) : 0;
            mergedNanos = now;
        }
        used = true;
        Verdict verdict = reaches ? Verdict.MERGE : windowNanos > 0 ? Verdict.FIRST : Verdict.ONLY_IF_WHOLE;
        if (verdict == Verdict.FIRST) {
            stopwatch().beginAt(peer, reply);
            verdict = stopwatch().hasWitness() ? verdict : Verdict.ONLY_IF_WHOLE;
        }
        if (verdict != Verdict.ONLY_IF_WHOLE) {
            misses = 0;
        }
        return verdict;
    }

    /** The first reply was not used after all. */
    void startOver() {
        used = false;
        readAtNanos = Long.MAX_VALUE;
        notesFromNanos = 0;
        misses++;
    }

    private boolean reachesByOwnClock(Message reply) {
        long windowMicros = reply.getQueryReply().getWindowMicros();
        return windowMicros > 0 && windowMicros * 1000.0 >= (loop.nanos() - beganNanos) * DRIFT;
    }

    private Stopwatch stopwatch() {
        if (stopwatch == null) {
            stopwatch = new Stopwatch(cluster.loop, cluster.peers, beganNanos, trace::routes, trace.witnesses);
        }
        return stopwatch;
    }
}
