package dev.meander.server.rollback;

import dev.meander.wire.DiskHistory.Absence;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The voters that this disk was confirmed without, and that have not been heard since. Any of them may yet prove that
 * it was an old copy.
 *
 * <p>Invariant: while a saved absence names a node, that node makes no sighting of this disk. So its sighting is from
 * before the absence began, and can be held against the count of that time, however often this server has restarted.
 */
final class AbsentVoters {
    private final Map<Long, Absence> byNode = new TreeMap<>();
    /** Their absences have ended, but the disk may not say so yet. */
    private final Set<Long> returned = new HashSet<>();

    private boolean changed;

    AbsentVoters(List<Absence> saved) {
        saved.forEach(absence -> byNode.put(absence.getNode(), absence));
    }

    @Nullable
    Absence of(long node) {
        return byNode.get(node);
    }

    /** Whether the node must be kept from making a sighting. */
    boolean isWithheldFrom(long node) {
        return byNode.containsKey(node) || returned.contains(node);
    }

    void begin(long node, long syncs) {
        Absence absence = Absence.newBuilder().setNode(node).setSyncs(syncs).build();
        changed |= byNode.putIfAbsent(node, absence) == null;
    }

    void end(long node) {
        if (byNode.remove(node) != null) {
            returned.add(node);
            changed = true;
        }
    }

    /** Whether some absent node has not yet missed a vote of this server. */
    boolean awaitsVote() {
        return !byNode.isEmpty() && !byNode.values().stream().allMatch(Absence::getVoted);
    }

    void voted() {
        byNode.replaceAll((node, absence) -> absence.toBuilder().setVoted(true).build());
        changed = true;
    }

    void forget(LongPredicate gone) {
        byNode.keySet().removeIf(gone::test);
    }

    Collection<Absence> all() {
        return byNode.values();
    }

    boolean needsLogging() {
        return changed;
    }

    /** {@link #all} is being logged. The result is to be run once that is synced. */
    Runnable logging() {
        changed = false;
        Set<Long> ended = Set.copyOf(returned);
        return () -> {
            // One that has been absent and returned again since then must wait for the next sync.
            if (!changed) {
                returned.removeAll(ended);
            }
        };
    }
}
