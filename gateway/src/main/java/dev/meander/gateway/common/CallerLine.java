package dev.meander.gateway.common;

import dev.meander.protocol.Loop;
import java.util.ArrayDeque;

/**
 * Keeps a loop's passes short, however many callers are ready. Its links to the servers are read once in each pass, so callers that
 * ask again as soon as they are refused could otherwise keep those from ever opening. A caller whose request waits here sends little
 * more, and so costs the next pass nothing. From the loop only.
 */
public final class CallerLine {
    /** For beginning requests, in one pass. */
    private static final long SHARE_NANOS = 10_000_000;

    private final Loop loop;
    private final ArrayDeque<Runnable> line = new ArrayDeque<>();

    private boolean sharing;
    private long shareEndsNanos;
    private boolean serving;
    private boolean due;

    CallerLine(Loop loop) {
        this.loop = loop;
    }

    /** Whether input may be decoded now. If not, its connection must {@link #add} itself. */
    boolean hasTime() {
        if (!serving && !line.isEmpty()) {
            return false;
        }
        if (!sharing) {
            sharing = true;
            shareEndsNanos = loop.nanos() + SHARE_NANOS;
            loop.execute(() -> sharing = false);
            return true;
        }
        return loop.nanos() < shareEndsNanos;
    }

    void add(Runnable turn) {
        line.add(turn);
        serveSoon();
    }

    private void serveSoon() {
        if (!due && !line.isEmpty()) {
            due = true;
            loop.executeLast(this::serve);
        }
    }

    private void serve() {
        serving = true;
        try {
            while (!line.isEmpty() && hasTime()) {
                line.remove().run();
            }
        } finally {
            serving = false;
            due = false;
            serveSoon();
        }
    }
}
