package dev.meander.client;

import dev.meander.client.routing.HedgeDelay;
import dev.meander.protocol.Loop;

/**
 * Decides which replies of one query may be merged. An item can slip from ground not yet read into ground already read,
 * and leaves only a note behind; so each reply's notes must reach back to the query's start, by this process's clock.
 *
 * <p>The first reply is excused if all others are asked for after it has come: whatever had left its ground by then has
 * reached a place that is yet to be read. It still needs the notes that are not complete, which any window above 0
 * gives.
 */
final class NoteWindow {
    /** How much faster than ours a server's clock may run. */
    private static final double DRIFT = 1.05;

    private static final long MIN_SLACK_NANOS = 20_000_000;
    /** The usual delay stays high for a while after an outage, and a window past the retention is refused. */
    private static final long MAX_FIRST_SLACK_NANOS = 200_000_000;

    private static final int MAX_MISSES = 3;

    enum Verdict {
        MERGE,
        /** Use it, and forget every request that is still in flight. */
        FIRST,
        /** As {@link #FIRST}, but it has no notes at all, so it is of use only if it answers the whole query. */
        ONLY_IF_WHOLE,
        TOO_SHORT
    }

    private final Loop loop;
    private long beganNanos;
    /** Allows for the round trip, since we cannot know when in it the server read. */
    private long slackNanos;

    private boolean used;
    private int misses;

    NoteWindow(Loop loop, HedgeDelay usualDelay) {
        this.loop = loop;
        this.slackNanos = Math.max(MIN_SLACK_NANOS, Math.min(MAX_FIRST_SLACK_NANOS, 4 * usualDelay.nanos()));
    }

    /** With no reply used and none awaited, the query may as well have begun now. */
    void restartIfUnused() {
        if (!used) {
            beganNanos = loop.nanos();
        }
    }

    long beganNanos() {
        return beganNanos;
    }

    boolean isUnused() {
        return !used;
    }

    boolean keepsMissing() {
        return misses >= MAX_MISSES;
    }

    /** {@code sole}: no other request is expected to be answered. */
    long microsToAsk(boolean sole) {
        return sole && !used && misses == 0 ? 1 : (long) ((loop.nanos() - beganNanos + slackNanos) * DRIFT) / 1000;
    }

    Verdict judge(long windowMicros, long sentNanos) {
        long now = loop.nanos();
        boolean reaches = windowMicros > 0 && windowMicros * 1000.0 >= (now - beganNanos) * DRIFT;
        if (used && !reaches) {
            misses++;
            slackNanos = Math.max(slackNanos, 2 * (now - sentNanos));
            return Verdict.TOO_SHORT;
        }
        used = true;
        if (windowMicros > 0) {
            misses = 0;
        }
        return reaches ? Verdict.MERGE : windowMicros > 0 ? Verdict.FIRST : Verdict.ONLY_IF_WHOLE;
    }

    /** The first reply was not used after all. */
    void startOver() {
        used = false;
        misses++;
    }
}
