package dev.meander.server.rollback;

import static java.util.stream.Collectors.toSet;

import dev.meander.wire.LogBatch;
import dev.meander.wire.PairReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The last {@link PairReporter pair report} of each server that has sent this one any. A report that names a new partner is
 * logged before it is acknowledged. The others, which only raise its counts, wait for a checkpoint.
 */
final class PairRecords {
    /** Of two reports of one server, the later is the greater. */
    private static final Comparator<PairReport> BY_AGE =
            Comparator.comparingLong(PairReport::getSyncsAtBoot).thenComparingLong(PairReport::getSerial);

    private final Map<Long, PairReport> bySender = new TreeMap<>();

    /** The senders whose last report names a partner that the disk may not have. */
    private final Set<Long> unsynced = new TreeSet<>();

    PairRecords(List<PairReport> saved) {
        saved.forEach(report -> bySender.merge(report.getNode(), report, BinaryOperator.maxBy(BY_AGE)));
    }

    /** Returns whether there is more to save. */
    boolean record(PairReport report) {
        PairReport known = bySender.get(report.getNode());
        if (known != null && known.getBoot() == report.getBoot() && known.getSerial() >= report.getSerial()) {
            return false;
        }
        bySender.put(report.getNode(), known == null ? report : withLastSightings(report, known));
        Set<Long> partners = partnersIn(report);
        Set<Long> before = known != null && known.getBoot() == report.getBoot() ? partnersIn(known) : Set.of();
        if (!before.containsAll(partners)) {
            unsynced.add(report.getNode());
        }
        return true;
    }

    /** What the sender said of a voter before it restarted stands until it has sighted that voter again. */
    private static PairReport withLastSightings(PairReport report, PairReport before) {
        PairReport.Builder merged = report.toBuilder();
        for (PairReport.Peer.Builder peer : merged.getPeersBuilderList()) {
            if (!isFirstHand(peer)) {
                lastSighting(before, peer.getNode()).ifPresent(peer::setLastSighted);
            }
        }
        return merged.build();
    }

    /** The last report whose sender had sighted the node, with that peer alone. It is this one, or one that this replaced. */
    private static Optional<PairReport> lastSighting(PairReport report, long node) {
        return peerOf(report, node)
                .filter(peer -> isFirstHand(peer) || peer.hasLastSighted())
                .map(peer -> isFirstHand(peer) ? withOnly(report, peer) : peer.getLastSighted());
    }

    private static PairReport withOnly(PairReport report, PairReport.Peer peer) {
        return report.toBuilder().clearPeers().addPeers(peer).build();
    }

    private static boolean isFirstHand(PairReport.PeerOrBuilder peer) {
        return peer.getSighted() || peer.getPartner();
    }

    /** The highest count of the node's syncs in any of these reports. One that was read from a disk is proof too. */
    static long highestSyncs(long node, List<PairReport> reports) {
        return reports.stream()
                .mapToLong(report -> report.getNode() == node
                        ? report.getSyncs()
                        : peerOf(report, node).map(PairRecords::highestSyncs).orElse(0L))
                .max()
                .orElse(0);
    }

    private static long highestSyncs(PairReport.Peer peer) {
        return peer.getLastSighted().getPeersList().stream()
                .mapToLong(PairReport.Peer::getSyncs)
                .reduce(peer.getSyncs(), Math::max);
    }

    private static Optional<PairReport.Peer> peerOf(PairReport report, long node) {
        return report.getPeersList().stream()
                .filter(peer -> peer.getNode() == node)
                .findAny();
    }

    private static Set<Long> partnersIn(PairReport report) {
        return report.getPeersList().stream()
                .filter(PairReport.Peer::getPartner)
                .map(PairReport.Peer::getNode)
                .collect(toSet());
    }

    boolean awaitsSync(long sender) {
        return unsynced.contains(sender);
    }

    void logWith(LogBatch.Builder batch) {
        unsynced.forEach(sender -> batch.addPairReports(bySender.get(sender)));
    }

    /** A batch that was logged after this report came has been synced. */
    void synced(PairReport report) {
        PairReport last = bySender.get(report.getNode());
        if (last != null && last.getBoot() == report.getBoot() && last.getSerial() == report.getSerial()) {
            unsynced.remove(report.getNode());
        }
    }

    /** The node's own report, and what each other report says of it. */
    List<PairReport> about(long node) {
        return bySender.values().stream()
                // Or a server of 0.5.0 would take the pair to have lost power with this one.
                .map(report -> report.toBuilder().setOutlived(true).build())
                .flatMap(report -> report.getNode() == node
                        ? Stream.of(report)
                        : peerOf(report, node).map(peer -> withOnly(report, peer)).stream())
                .toList();
    }

    Collection<PairReport> without(LongPredicate gone) {
        bySender.keySet().removeIf(gone::test);
        unsynced.removeIf(gone::test);
        return bySender.values();
    }
}
