package dev.meander.server.rollback;

import dev.meander.wire.LogBatch;
import dev.meander.wire.NodeRecord.Sighting;
import dev.meander.wire.Parted;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.Testimony;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** How far this server has seen the disks of others get. */
final class Sightings {
    /** Batches that queued during a pause are read within this many ticks of its end. */
    private static final int BACKLOG_TICKS = 3;

    private final Map<Long, Sighting> byNode = new HashMap<>();
    /** The nodes that have been sighted since this process last started or was paused. */
    private final Set<Long> firstHand = new HashSet<>();

    /** Those that no batch of the log has yet. */
    private final Map<Long, Sighting> unlogged = new HashMap<>();

    final Partings partings;

    private final long tickNanos;
    private long awakeNanos;
    private long backlogEndNanos;

    /** Of several saved sightings of one node, the furthest counts. */
    Sightings(List<Sighting> saved, long tickNanos, long nowNanos) {
        saved.forEach(sighting -> byNode.merge(
                sighting.getNode(), sighting, (one, later) -> later.getSyncs() >= one.getSyncs() ? later : one));
        this.partings = new Partings(byNode.values());
        this.tickNanos = tickNanos;
        this.awakeNanos = nowNanos;
        this.backlogEndNanos = nowNanos;
    }

    /** To be called on every tick and before every batch. A gap of a whole beat between two calls is a pause. */
    void noteAwake(long nowNanos) {
        if (nowNanos - awakeNanos > RollbackDetector.BEAT_TICKS * tickNanos) {
            firstHand.clear();
            backlogEndNanos = nowNanos + BACKLOG_TICKS * tickNanos;
        }
        awakeNanos = nowNanos;
    }

    /** The default instance for a node that has never been sighted. */
    Sighting of(long node) {
        return byNode.getOrDefault(node, Sighting.getDefaultInstance());
    }

    /** Takes a batch from a confirmed server that is not behind its sighting. Returns whether there is more to save. */
    boolean record(PeerBatch batch) {
        long node = batch.getFrom();
        if (awakeNanos >= backlogEndNanos) {
            firstHand.add(node);
        }
        partings.sighted(node);
        if (batch.hasParted()) {
            partings.hear(node, batch.getParted());
        }
        Sighting seen = of(node);
        if (seen.getBoot() == batch.getBoot()
                && !seen.hasParted()
                && seen.getSyncs() == batch.getSyncs()
                && seen.getBeat() >= batch.getBeat()) {
            return false;
        }
        Sighting next = Sighting.newBuilder()
                .setNode(node)
                .setBoot(batch.getBoot())
                .setSyncs(batch.getSyncs())
                .setBeat(batch.getBeat())
                .build();
        byNode.put(node, next);
        unlogged.put(node, next);
        return true;
    }

    /** Adds their partings to the sightings of nodes that this server has outlived. Returns whether there is more to save. */
    boolean keepPartings() {
        boolean changed = false;
        for (Map.Entry<Long, Sighting> entry : byNode.entrySet()) {
            Sighting seen = entry.getValue();
            if (seen.hasParted() || partings.hasOutlived(seen.getNode())) {
                Parted parted = partings.of(seen.getNode());
                if (!seen.hasParted() || !seen.getParted().equals(parted)) {
                    entry.setValue(seen.toBuilder().setParted(parted).build());
                    unlogged.put(seen.getNode(), entry.getValue());
                    changed = true;
                }
            }
        }
        return changed;
    }

    boolean hasUnlogged() {
        return !unlogged.isEmpty();
    }

    void logWith(LogBatch.Builder batch) {
        batch.addAllSightings(unlogged.values());
        unlogged.clear();
    }

    Testimony testimony(long node, long boot) {
        Testimony.Builder testimony = Testimony.newBuilder().setBoot(boot).setFirstHand(firstHand.contains(node));
        if (partings.hasSighted(node) || of(node).hasParted()) {
            testimony.setParted(partings.of(node));
        }
        Sighting seen = byNode.get(node);
        return (seen == null ? testimony : testimony.setBeat(seen.getBeat())).build();
    }

    Collection<Sighting> without(LongPredicate gone) {
        byNode.keySet().removeIf(gone::test);
        firstHand.removeIf(gone::test);
        partings.forget(gone);
        return byNode.values();
    }
}
