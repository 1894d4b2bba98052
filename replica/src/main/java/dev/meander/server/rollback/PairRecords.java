package dev.meander.server.rollback;

import static dev.meander.server.rollback.RollbackDetector.BEAT_TICKS;
import static java.util.stream.Collectors.toSet;

import dev.meander.wire.LogBatch;
import dev.meander.wire.PairReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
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
 * logged before it is acknowledged. The others wait for a checkpoint, since losing one only keeps a pair in force.
 */
final class PairRecords {
    /** Of two reports of one server, the later is the greater. */
    static final Comparator<PairReport> BY_AGE =
            Comparator.comparingLong(PairReport::getSyncsAtBoot).thenComparingLong(PairReport::getSerial);

    /**
     * A report is renewed once a beat. This leaves a partner that has outlived the sender its two beats to report the
     * parting, before this server counts as having outlived the sender too.
     */
    private static final int OUTLIVED_TICKS = 4 * BEAT_TICKS;

    private final Map<Long, PairReport> bySender = new TreeMap<>();
    /** When the reports with partners came, of those that have come since this server started and are not yet outlived. */
    private final Map<Long, Long> heardTicks = new HashMap<>();

    /** The senders whose last report names a partner that the disk may not have. */
    private final Set<Long> unsynced = new TreeSet<>();

    private long ticks;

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
        if (!partners.isEmpty()) {
            heardTicks.put(report.getNode(), ticks);
        } else {
            heardTicks.remove(report.getNode());
        }
        return true;
    }

    /** What the sender said of a voter before it restarted stands until it has sighted that voter again. */
    private PairReport withLastSightings(PairReport report, PairReport before) {
        PairReport.Builder merged = report.toBuilder();
        for (PairReport.Peer.Builder peer : merged.getPeersBuilderList()) {
            if (!isFirstHand(peer)) {
                lastSighting(asOfNow(before), peer.getNode()).ifPresent(peer::setLastSighted);
            }
        }
        return merged.build();
    }

    /** The last report whose sender had sighted the node, with that peer alone. It is this one, or one that this replaced. */
    static Optional<PairReport> lastSighting(PairReport report, long node) {
        return Answers.peerOf(report, node)
                .filter(peer -> isFirstHand(peer) || peer.hasLastSighted())
                .map(peer -> isFirstHand(peer) ? withOnly(report, peer) : peer.getLastSighted());
    }

    private static PairReport withOnly(PairReport report, PairReport.Peer peer) {
        return report.toBuilder().clearPeers().addPeers(peer).build();
    }

    private static boolean isFirstHand(PairReport.PeerOrBuilder peer) {
        return peer.getSighted() || peer.getPartner();
    }

    /** Having run since a report came counts as outliving it. */
    private PairReport asOfNow(PairReport report) {
        return heardTicks.containsKey(report.getNode())
                ? report.toBuilder().setOutlived(true).build()
                : report;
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

    /** Returns whether there is more to save. */
    boolean tick() {
        ticks++;
        List<Long> outlived = heardTicks.entrySet().stream()
                .filter(heard -> ticks - heard.getValue() > OUTLIVED_TICKS)
                .map(Map.Entry::getKey)
                .toList();
        for (long sender : outlived) {
            heardTicks.remove(sender);
            bySender.computeIfPresent(
                    sender, (_, report) -> report.toBuilder().setOutlived(true).build());
        }
        return !outlived.isEmpty();
    }

    /** The node's own report, and what each other report says of it. */
    List<PairReport> about(long node) {
        return bySender.values().stream()
                .map(this::asOfNow)
                .flatMap(report -> report.getNode() == node
                        ? Stream.of(report)
                        : Answers.peerOf(report, node).map(peer -> withOnly(report, peer)).stream())
                .toList();
    }

    Collection<PairReport> without(LongPredicate gone) {
        bySender.keySet().removeIf(gone::test);
        unsynced.removeIf(gone::test);
        return bySender.values();
    }
}
