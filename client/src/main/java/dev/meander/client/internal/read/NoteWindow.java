package dev.meander.client.internal.read;

import static dev.meander.protocol.Clocks.DRIFT;

import dev.meander.client.internal.routing.Cluster;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.Loop;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;

/**
 * Decides which replies of one query may be merged. An item can slip from ground not yet read into ground already read,
 * and leaves only a note behind; so each reply's notes must reach back to the earliest reading. That is judged by the
 * servers' causal clock, since any monotonic one may have stood still in a pause of its machine. This process's own clock
 * says how long a window to ask for, and must agree.
 *
 * <p>The first reply is excused if all others are asked for after it has come: whatever had left its ground by then has
 * reached a place that is yet to be read. It still needs the notes that are not complete, which any window above 0
 * gives.
 */
final class NoteWindow {
    private static final long MIN_SLACK_NANOS = 20_000_000;

    /** The usual delay stays high for a while after an outage, and a window past the retention is refused. */
    private static final long MAX_FIRST_SLACK_NANOS = 200_000_000;

    private static final int MAX_MISSES = 3;

    enum Verdict {
        MERGE,
        /** Use it, and forget every request that is still in flight. */
        FIRST,
        /** As {@link #FIRST}, but of use only if it answers the whole query, since it has no notes at all. */
        ONLY_IF_WHOLE,
        TOO_SHORT
    }

    private final Loop loop;
    private long beganNanos;

    /** Allows for the round trip, since we cannot know when in it the server read. */
    private long slackNanos;

    /** By how much the causal clock has shown more time than this process's. */
    private long doubtNanos;

    /** By the servers' causal clock: all replies in use were read after the first, and have all notes from the second on. */
    private long readAtNanos = Long.MAX_VALUE;

    private long notesFromNanos;

    /** When the last of those replies was taken, by this process's clock. */
    private long mergedNanos;

    private boolean used;
    private int misses;

    NoteWindow(Cluster cluster) {
        this.loop = cluster.loop;
        this.slackNanos = Math.max(MIN_SLACK_NANOS, Math.min(MAX_FIRST_SLACK_NANOS, 4 * cluster.hedgeDelay.nanos()));
    }

    /** With no reply used and none awaited, the query may as well have begun now. */
    void restartIfUnused() {
        if (!used) {
            beganNanos = loop.nanos();
            doubtNanos = 0;
        }
    }

    /** Its first request was sent at this earlier time. */
    void beganAt(long nanos) {
        beganNanos = nanos;
    }

    boolean isUnused() {
        return !used;
    }

    boolean keepsMissing() {
        return misses >= MAX_MISSES;
    }

    /** {@code sole}: no other request is expected to be answered. */
    long microsToAsk(long retentionMs, boolean sole) {
        if (sole && !used && misses == 0) {
            return FlatRequest.SOLE_WINDOW;
        }
        long passed = loop.nanos() - beganNanos + doubtNanos;
        // The allowance for one slow reply must not use up a short retention: the next may well be quick.
        long spare = (long) (retentionMs * 1e6 * Clocks.USABLE_RETENTION / DRIFT - passed) / 2;
        return (long) ((passed + Math.min(slackNanos, Math.max(MIN_SLACK_NANOS, spare))) * DRIFT) / 1000;
    }

    /** The time from the query's start to this reply, by whichever clock shows more. */
    long elapsedNanos(Message reply) {
        return Math.max(loop.nanos() - beganNanos, reply.getCausalNanos() - readAtNanos);
    }

    Verdict judge(Message reply, long sentNanos) {
        long now = loop.nanos();
        QueryReply rows = reply.getQueryReply();
        long windowNanos = rows.getWindowMicros() * 1000;
        long shortNanos = (long) ((now - beganNanos) * DRIFT) - windowNanos;
        boolean reaches = windowNanos > 0 && shortNanos <= 0;
        if (used) {
            doubtNanos = Math.max(doubtNanos, elapsedNanos(reply) - (now - beganNanos));
        }
        if (used && !(reaches && overlapsOthers(rows, sentNanos))) {
            misses++;
            // The window already covers the time that the request waited at the server, so that needs no slack.
            slackNanos = Math.max(slackNanos, Math.min(2 * (now - sentNanos), slackNanos + 2 * shortNanos));
            return Verdict.TOO_SHORT;
        }
        readAtNanos = Math.min(readAtNanos, rows.getReadAtNanos());
        notesFromNanos = reaches ? Math.max(notesFromNanos, rows.getNotesFromNanos()) : 0;
        mergedNanos = now;
        used = true;
        if (windowNanos == 0) {
            return Verdict.ONLY_IF_WHOLE;
        }
        misses = 0;
        return reaches ? Verdict.MERGE : Verdict.FIRST;
    }

    /** Whichever clocks have stopped, a departure is later by the causal one than a reading that missed its arrival. */
    private boolean overlapsOthers(QueryReply rows, long sentNanos) {
        // A reply that was asked for after the last had come was read after it, whatever its clock says.
        return rows.getNotesFromNanos() <= readAtNanos
                && (sentNanos > mergedNanos || rows.getReadAtNanos() >= notesFromNanos);
    }

    /** The first reply was not used after all. */
    void startOver() {
        used = false;
        readAtNanos = Long.MAX_VALUE;
        notesFromNanos = 0;
        misses++;
    }
}
