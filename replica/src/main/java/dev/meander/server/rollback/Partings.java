package dev.meander.server.rollback;

import static java.util.stream.Collectors.toSet;

import dev.meander.wire.NodeRecord.Sighting;
import dev.meander.wire.Parted;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Who has lost touch with whom: this server by its own sightings, and others by their last word. Silence is counted in
 * ticks, so that a pause of this server parts it from nobody.
 */
final class Partings {
    /** A voter that runs is sighted about once a beat. */
    private static final int PARTED_TICKS = 2 * RollbackDetector.BEAT_TICKS;

    /** Servers that stop together have each been sighted within a beat of that, and need not stop at one instant. */
    private static final int OUTLIVED_TICKS = 3 * RollbackDetector.BEAT_TICKS;

    /** For the nodes that have been sighted since this server started. */
    private final Map<Long, Long> sightedTicks = new HashMap<>();
    /** By node, the others that it has parted from, each with the count of its syncs that the other has seen. */
    private final Map<Long, Map<Long, Long>> parted = new HashMap<>();

    private long ticks;

    Partings(Iterable<Sighting> saved) {
        for (Sighting sighting : saved) {
            sighting.getParted()
                    .getPeersList()
                    .forEach(peer -> part(sighting.getNode(), peer.getNode(), peer.getSyncs()));
        }
    }

    void tick() {
        ticks++;
    }

    void sighted(long node) {
        sightedTicks.put(node, ticks);
    }

    boolean hasSighted(long node) {
        return sightedTicks.containsKey(node);
    }

    boolean hasPartedFrom(long node) {
        return ticks - sightedTicks.getOrDefault(node, Long.MIN_VALUE / 2) > PARTED_TICKS;
    }

    /** Whether this server has run on without that one, so that no one loss of power has stopped both. */
    boolean hasOutlived(long node) {
        return ticks - sightedTicks.getOrDefault(node, ticks) > OUTLIVED_TICKS;
    }

    /** What this server says of these voters. A sighting from before its start may lack the last syncs, and is left out. */
    Parted.Builder word(List<Long> voters, Sightings sightings) {
        Parted.Builder word = Parted.newBuilder();
        for (long voter : voters) {
            Parted.Peer.Builder peer = word.addPeersBuilder().setNode(voter);
            if (hasSighted(voter)) {
                peer.setSyncs(sightings.of(voter).getSyncs());
            }
        }
        return word;
    }

    /** Of two servers, the one that has spoken last is believed. */
    void hear(long speaker, Parted word) {
        Set<Long> named = word.getPeersList().stream().map(Parted.Peer::getNode).collect(toSet());
        parted.remove(speaker);
        parted.forEach((node, others) -> {
            if (!named.contains(node)) {
                others.remove(speaker);
            }
        });
        parted.values().removeIf(Map::isEmpty);
        for (Parted.Peer peer : word.getPeersList()) {
            if (!word.getInDoubt()) {
                part(speaker, peer.getNode(), 0);
            }
            if (peer.hasSyncs()) {
                part(peer.getNode(), speaker, peer.getSyncs());
            }
        }
    }

    private void part(long node, long other, long syncsSeen) {
        parted.computeIfAbsent(node, _ -> new TreeMap<>()).put(other, syncsSeen);
    }

    /** The servers that have parted from this node, and how far each has seen its disk get. */
    Parted of(long node) {
        Parted.Builder all = Parted.newBuilder();
        parted.getOrDefault(node, Map.of())
                .forEach((other, syncs) -> all.addPeersBuilder().setNode(other).setSyncs(syncs));
        return all.build();
    }

    void forget(LongPredicate gone) {
        sightedTicks.keySet().removeIf(gone::test);
        parted.keySet().removeIf(gone::test);
        parted.values().forEach(others -> others.keySet().removeIf(gone::test));
    }
}
