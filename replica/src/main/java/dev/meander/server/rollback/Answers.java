package dev.meander.server.rollback;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.meander.server.base.ClusterQuorum;
import dev.meander.wire.Members;
import dev.meander.wire.PairReport;
import dev.meander.wire.Server;
import dev.meander.wire.Testimony;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * What the whole cluster has told a starting server, none of it proof against its disk. It decides whether a write that
 * the disk lacks would be known to one of those that have answered. The package's comment has the argument.
 */
final class Answers {
    /** A recorder whose copy is more renewals behind than this had lost touch with the sender well before the end. */
    static final int RECENT_REPORTS = 8;

    private final long self;
    private final Map<Long, Testimony> testimonies;
    /** By sender, the copies of its reports that the recorders have. Each other sender had sighted this server. */
    private final Map<Long, List<PairReport>> reports;

    Answers(long self, Map<Long, Testimony> testimonies) {
        this.self = self;
        this.testimonies = testimonies;
        this.reports = testimonies.values().stream()
                .flatMap(testimony -> testimony.getPairReportsList().stream())
                .flatMap(report ->
                        report.getNode() == self ? Stream.of(report) : PairRecords.lastSighting(report, self).stream())
                .collect(groupingBy(PairReport::getNode));
    }

    /** The highest count of this disk's syncs in any report that the testimony has. One that was read from a disk is proof too. */
    static long reportedSyncs(long self, Testimony testimony) {
        return testimony.getPairReportsList().stream()
                .mapToLong(report -> report.getNode() == self
                        ? report.getSyncs()
                        : peerOf(report, self).map(Answers::highestSyncs).orElse(0L))
                .max()
                .orElse(0);
    }

    private static long highestSyncs(PairReport.Peer peer) {
        return peer.getLastSighted().getPeersList().stream()
                .mapToLong(PairReport.Peer::getSyncs)
                .reduce(peer.getSyncs(), Math::max);
    }

    /**
     * Whether each report that has been recorded has reached a server that answers. A disk that has joined since this one
     * stopped has missed those reports, and one that has been replaced or given up may have been among their recorders.
     *
     * @param withOwnZone whether the answers of this server's zone count, whose disks may have been restored together
     */
    boolean includeEveryReport(ClusterQuorum holders, List<Server> listedAtStart, boolean withOwnZone) {
        Set<String> doubted = listedAtStart.stream()
                .filter(server -> !withOwnZone
                        && server.getId() == self
                        && !server.getZone().isEmpty())
                .map(Server::getZone)
                .collect(toSet());
        Set<Long> trusted = listedAtStart.stream()
                .filter(server -> !doubted.contains(server.getZone()))
                .map(Server::getId)
                .collect(toSet());
        Recorders recorders = new Recorders(holders.with(
                listedAtStart.stream().filter(Answers::hasLeft).collect(toMap(Server::getId, Server::getZone))));
        return !recorders.areEnough(node -> !answers(node) || !trusted.contains(node));
    }

    private static boolean hasLeft(Server server) {
        return server.getState() == Server.State.REPLACED || server.getState() == Server.State.GONE;
    }

    /** Whether each write to this ground range is known to a server that answers, unless this server was one of a pair. */
    boolean speakFor(Members ground) {
        List<Long> others = DiskPeers.votersOf(ground)
                .distinct()
                .filter(node -> node != self)
                .toList();
        long silent = others.stream().filter(node -> !answers(node)).count();
        return silent <= 1 && silent < others.size();
    }

    /** Whether each of these that is silent had parted from this server, by the word of the peers or the last report of either. */
    boolean silentHadParted(Set<Long> voters, LongPredicate byPeers) {
        return voters.stream()
                .filter(node -> !answers(node))
                .allMatch(node -> byPeers.test(node) || reportsParting(self, node) || reportsParting(node, self));
    }

    /** Whether the sender's last report says that it has parted from the other, and the other's shows no later meeting. */
    private boolean reportsParting(long sender, long other) {
        return lastWord(sender, other).filter(PairReport.Peer::getParted).isPresent()
                && lastWord(other, sender)
                        .filter(peer -> !peer.getParted()
                                && peer.getSyncs() > lastOf(sender).getSyncs())
                        .isEmpty();
    }

    private Optional<PairReport.Peer> lastWord(long sender, long about) {
        return reports.containsKey(sender) ? peerOf(lastOf(sender), about) : Optional.empty();
    }

    /**
     * Whether this server and a silent one were a pair, and may have gone on after the last report of that. If its peers
     * {@code lostPower} with it, a report counts only if some recorder outlived it.
     */
    boolean showOpenPair(boolean lostPower) {
        return reports.keySet().stream()
                .filter(sender -> !answers(sender))
                .map(this::lastOf)
                .anyMatch(report -> (!lostPower || isOutlived(report)) && hasOpenPair(report));
    }

    private boolean hasOpenPair(PairReport report) {
        return report.getPeersList().stream()
                .anyMatch(peer -> peer.getPartner() && !answers(peer.getNode()) && !hasEnded(report, peer));
    }

    /** Whether the partner has said, since the two were last in touch, that it has parted from the sender. */
    private boolean hasEnded(PairReport report, PairReport.Peer partner) {
        if (!reports.containsKey(partner.getNode())) {
            return false;
        }
        PairReport other = lastOf(partner.getNode());
        return other.getSyncs() >= partner.getSyncs()
                && peerOf(other, report.getNode())
                        .filter(PairReport.Peer::getParted)
                        .isPresent();
    }

    /** If not, the recorders lost power at about the moment of the sender's last report. */
    private boolean isOutlived(PairReport last) {
        return reports.getOrDefault(last.getNode(), List.of()).stream()
                .anyMatch(copy -> copy.getOutlived()
                        && copy.getBoot() == last.getBoot()
                        && copy.getSerial() + RECENT_REPORTS >= last.getSerial());
    }

    private PairReport lastOf(long sender) {
        return Collections.max(reports.getOrDefault(sender, List.of()), PairRecords.BY_AGE);
    }

    /** An old copy has forgotten what it was told. This server never answers itself. */
    private boolean answers(long node) {
        Testimony testimony = testimonies.get(node);
        return testimony != null && !testimony.getOutdated();
    }

    static Optional<PairReport.Peer> peerOf(PairReport report, long node) {
        return report.getPeersList().stream()
                .filter(peer -> peer.getNode() == node)
                .findAny();
    }
}
