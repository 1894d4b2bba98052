package dev.meander.placement;

import com.google.common.collect.Multiset;
import dev.meander.protocol.RangeKind;

/**
 * What the balancer lowers: searches that need several servers, uneven size and work, many peers, and copying. All in
 * units of one mean server. Every move lowers this one score by more than its price, so steady traffic cannot make ranges
 * go back and forth.
 */
final class Score {
    /** What a link costs, by the number of servers that hold both its ends. The last shared server counts most. */
    private static final double[] CUT = {13.0 / 3, 4.0 / 3, 1.0 / 3, 0};

    private static final double SIZE_BAND = 0.05;
    private static final double SIZE_WEIGHT = 5;
    private static final double CALM_BAND = 0.3;
    private static final double CALM_WEIGHT = 2;
    /** The weights above give way where searches gain much. These are walls, which keep the worst server in bounds. */
    private static final double FULL_BAND = 0.15;

    private static final double FULL_WEIGHT = 300;
    private static final double BUSY_BAND = 0.85;
    private static final double BUSY_WEIGHT = 60;
    /** The rest of the searches are taken to follow the items, so that quiet ground stays together too. */
    private static final double MOST_SEEN = 0.9;

    /** A restart asks so many servers anyway, and a repair needs several senders. So fewer are no gain. */
    private static final int FREE_PEERS = 7;

    /** For each further one: about as much as being a tenth too full. */
    private static final double PEER_WEIGHT = 0.01;

    private static final double COPY_PRICE = 0.2;
    /** A busy range costs more to move, so that noise in its load cannot pay for it. */
    private static final double DISTURBANCE_PRICE = 0.15;
    /** Even an empty range costs something to move, as a share of a full one. */
    private static final double LEAST_COPY = 0.05;

    private final Territories territories;
    private final boolean ground;
    private final double unit;
    private final double workUnit;
    private final double calmTotal;
    private final double[] searches;
    private final double copyPrice;

    Score(Sites sites, Territories territories, RangeKind kind) {
        this.territories = territories;
        ground = kind == RangeKind.GROUND;
        unit = territories.unit();
        workUnit = sites.workUnit();
        calmTotal = sites.all.stream().mapToDouble(site -> site.calmWork).sum() / Policy.COPIES;
        double reads =
                territories.pieces.stream().mapToDouble(piece -> piece.searches).sum();
        double seen = MOST_SEEN * Math.min(1, reads / (workUnit * Math.max(1, sites.staying.size()) / 2));
        double perSize = (1 - seen) / unit;
        double perMicro = reads == 0 ? 0 : seen * territories.total() / unit / reads;
        searches = territories.pieces.stream()
                .mapToDouble(piece -> piece.size * perSize + piece.searches * perMicro)
                .toArray();
        copyPrice = COPY_PRICE / (ground ? unit : Math.max(1, unit * territories.stored()));
    }

    /** The cost of a server's imbalance, were it to gain this much size and work. A large one counts as several. */
    double imbalance(Site site, double size, double calmWork) {
        double excess = territories.excess(site) + size / (unit * site.scale);
        double cost = SIZE_WEIGHT * beyond(Math.abs(excess), SIZE_BAND) + FULL_WEIGHT * beyond(excess, FULL_BAND);
        if (ground) {
            double calm = (site.calmWork + calmWork - calmTotal * site.share) / (workUnit * site.scale);
            cost += CALM_WEIGHT * beyond(calm, CALM_BAND) + BUSY_WEIGHT * beyond(calm, BUSY_BAND);
        }
        return cost * site.scale;
    }

    private static double beyond(double value, double band) {
        return value > band ? (value - band) * (value - band) : 0;
    }

    /** What is saved when the ends of a link go from sharing {@code shared} servers to sharing one more. */
    double saving(int one, int other, float share, int shared) {
        return (share > 0 ? searches[one] * share : searches[other] * -share) * (CUT[shared] - CUT[shared + 1]);
    }

    /**
     * What a patch's move adds to the cost of all servers' peers, each of which a restart disturbs.
     *
     * @param others the patch's other holders, once for each of its ranges
     */
    static double addedPeers(Site from, Site to, Multiset<Site> others) {
        int met = 0;
        int parted = 0;
        int added = 0;
        for (Site other : others.elementSet()) {
            int meets = to.peers.contains(other) ? 0 : 1;
            int parts = from.peers.count(other) == others.count(other) ? 1 : 0;
            added += addedSurplus(other, meets - parts);
            met += meets;
            parted += parts;
        }
        return PEER_WEIGHT * (added + addedSurplus(to, met) + addedSurplus(from, -parted));
    }

    private static int addedSurplus(Site site, int morePeers) {
        int surplus = site.peers.elementSet().size() - FREE_PEERS;
        return Math.max(0, surplus + morePeers) - Math.max(0, surplus);
    }

    /** Negative when it calls off a copy that has not been made yet. */
    double price(Piece piece, Site from, Site to) {
        int copies = (piece.now.contains(from) ? 1 : 0) - (piece.now.contains(to) ? 1 : 0);
        return copies * (copyPrice * (LEAST_COPY + piece.stored) + DISTURBANCE_PRICE * piece.work() / workUnit);
    }
}
