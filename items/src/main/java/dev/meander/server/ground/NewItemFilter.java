package dev.meander.server.ground;

import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Fingerprints;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells which steps a ground range can take without its rows: those of new items, newer than all that the rows held when
 * they were last in memory. Such an item's key is empty, or holds what another copy of the same step has put there. Any
 * later change of the item needs the rows, and its version then rules out a late copy.
 */
final class NewItemFilter {
    /** No row or note is newer, but for the rows in {@link #taken}. Unknown until the rows have been read once. */
    private long newestSeen = Long.MAX_VALUE;

    private long newestTaken;
    /** The steps taken without the rows, so that a repeated one is neither counted nor recorded twice. */
    private @Nullable Fingerprints taken;

    long newestSeen() {
        return newestSeen;
    }

    /** The rows are in memory, and this is their highest version or above it. */
    void reset(long newest) {
        newestSeen = newest;
        newestTaken = 0;
        taken = null;
    }

    /** For a step that is taken in the usual way. It ends an import, so the memory of that one's steps is freed. */
    void saw(ChangeRecord step) {
        if (taken != null) {
            shrink();
        }
        newestSeen = Math.max(newestSeen, step.version());
    }

    boolean admits(ChangeRecord step) {
        return step.isFresh() && step.version() > newestSeen;
    }

    /** Has the cache misses of taking these overlap. */
    void prefetch(List<ChangeRecord> steps) {
        if (taken != null) {
            for (ChangeRecord step : steps) {
                taken.prefetch(fingerprint(step));
            }
        }
    }

    /** For a step that it admits. False if it has been taken before. */
    boolean take(ChangeRecord step) {
        if (taken == null) {
            taken = new Fingerprints(0);
        }
        newestTaken = Math.max(newestTaken, step.version());
        return taken.add(fingerprint(step));
    }

    /** For a step that it admits. */
    boolean hasTaken(ChangeRecord step) {
        return taken != null && taken.contains(fingerprint(step));
    }

    /** Names with one hash have one home, which gives out no version twice. The square defeats chosen hashes. */
    private static long fingerprint(ChangeRecord step) {
        return step.hash() + step.version() * step.version();
    }

    /** Frees its memory. A copy of a step that it has taken will then need the rows. */
    void shrink() {
        reset(Math.max(newestSeen, newestTaken));
    }

    long memoryBytes() {
        return taken == null ? 0 : taken.memoryBytes();
    }
}
