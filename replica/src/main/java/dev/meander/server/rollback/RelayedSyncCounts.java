package dev.meander.server.rollback;

import dev.meander.wire.DiskProgress;
import dev.meander.wire.LogBatch;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How far disks have got by the word of other servers. It proves a disk old as a sighting does, but confirms none, and
 * is kept apart because {@link AbsentVoters} cannot withhold it.
 */
final class RelayedSyncCounts {
    private final Map<Long, DiskProgress> byNode = new TreeMap<>();
    /** Those that no batch of the log has yet. */
    private final Map<Long, DiskProgress> unlogged = new TreeMap<>();
    /** The nodes that may not know what is said of them here. They need not be peers, so they would never ask. */
    private final Set<Long> untold = new TreeSet<>();

    RelayedSyncCounts(List<DiskProgress> saved) {
        saved.forEach(this::add);
        unlogged.clear();
    }

    @Nullable
    DiskProgress of(long node) {
        return byNode.get(node);
    }

    /** Of two starts whose counts overlap, the earlier is kept as proof against the later. */
    void add(DiskProgress news) {
        DiskProgress known = of(news.getNode());
        if (known == null || follows(news, known)) {
            keep(news);
        } else if (overlap(news, known)) {
            untold.add(news.getNode());
            if (!provesOld(news)) {
                keep(news);
            }
        }
    }

    boolean provesOld(DiskProgress start) {
        DiskProgress known = of(start.getNode());
        return known != null && overlap(start, known) && start.getSyncsAtBoot() >= known.getSyncsAtBoot();
    }

    private static boolean overlap(DiskProgress one, DiskProgress other) {
        return one.getBoot() != other.getBoot() && !follows(one, other) && !follows(other, one);
    }

    private static boolean follows(DiskProgress later, DiskProgress earlier) {
        return later.getBoot() == earlier.getBoot()
                ? later.getSyncs() > earlier.getSyncs()
                : later.getSyncsAtBoot() >= earlier.getSyncs();
    }

    private void keep(DiskProgress progress) {
        byNode.put(progress.getNode(), progress);
        unlogged.put(progress.getNode(), progress);
    }

    Set<Long> untold() {
        return untold;
    }

    void told(long node) {
        untold.remove(node);
    }

    /** For a start that may be part of a restore of all disks. */
    void tellAll() {
        untold.addAll(byNode.keySet());
    }

    /** Adds what no batch of the log has yet, unless a sighting proves as much. */
    void logWith(LogBatch.Builder batch, Sightings sightings) {
        for (DiskProgress progress : unlogged.values()) {
            if (progress.getSyncs() > sightings.of(progress.getNode()).getSyncs()) {
                batch.addHearsay(progress);
            }
        }
        unlogged.clear();
    }

    Collection<DiskProgress> without(LongPredicate gone) {
        byNode.keySet().removeIf(gone::test);
        untold.removeIf(gone::test);
        return byNode.values();
    }
}
