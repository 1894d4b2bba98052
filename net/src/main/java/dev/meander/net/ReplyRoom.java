package dev.meander.net;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The heap for large replies that are still coming in, over all the links that a process's clients have dialled. A
 * reply's size is known only from its header, so the rest waits in its socket until there is room. Safe for any thread.
 */
final class ReplyRoom {
    static final ReplyRoom OF_THIS_PROCESS = new ReplyRoom(
            Math.max(FrameWriter.MAX_PAYLOAD_BYTES, Runtime.getRuntime().maxMemory() / 8));

    /** One reply's claim. */
    final class Turn {
        private final int bytes;
        private final Runnable onGranted;
        private volatile boolean granted;

        private Turn(int bytes, Runnable onGranted) {
            this.bytes = bytes;
            this.onGranted = onGranted;
        }

        boolean isGranted() {
            return granted;
        }

        /** Gives the room back, or stops waiting for it. May be repeated. */
        void end() {
            leave(this).forEach(next -> next.onGranted.run());
        }
    }

    private final Set<Turn> waiting = new LinkedHashSet<>();
    private long freeBytes;

    /** It must hold the largest reply. */
    ReplyRoom(long bytes) {
        freeBytes = bytes;
    }

    /** {@code onGranted} runs, on any thread, only if the turn is not granted at once. */
    synchronized Turn ask(int bytes, Runnable onGranted) {
        Turn turn = new Turn(bytes, onGranted);
        if (!waiting.isEmpty() || !grant(turn)) {
            waiting.add(turn);
        }
        return turn;
    }

    synchronized boolean isWanted() {
        return !waiting.isEmpty();
    }

    private boolean grant(Turn turn) {
        if (turn.bytes > freeBytes) {
            return false;
        }
        freeBytes -= turn.bytes;
        turn.granted = true;
        return true;
    }

    private synchronized List<Turn> leave(Turn turn) {
        waiting.remove(turn);
        if (turn.granted) {
            turn.granted = false;
            freeBytes += turn.bytes;
        }
        List<Turn> granted = new ArrayList<>(0);
        for (Iterator<Turn> line = waiting.iterator(); line.hasNext(); line.remove()) {
            Turn next = line.next();
            if (!grant(next)) {
                break;
            }
            granted.add(next);
        }
        return granted;
    }
}
