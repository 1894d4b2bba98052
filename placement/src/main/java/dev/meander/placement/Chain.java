package dev.meander.placement;

import dev.meander.protocol.RangeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Lays ranges that are still nearly empty out along the curve. Each copy is cut into stretches, one for each
 * server's share, and each copy's cuts are a third of a stretch further on than the last one's. The balancer is good at bending borders, but slow to
 * draw a whole map.
 */
final class Chain {
    /** How many pieces leave one server at a time when a long chain is dealt out. */
    static final int WAYS = 16;

    private static final double NEARLY_EMPTY = 0.1;
    /** In mean servers. What the chain leaves is below this, so it is laid once. */
    private static final double LOPSIDED = 0.6;
    /** Among a thousand servers one is always silent. Its stretch goes to the next until it is back. */
    private static final double MOST_ABSENT = 0.05;

    private static final double ROUNDING = 1e-9;

    private final Sites sites;
    private final Territories territories;
    private final RangeKind kind;
    private final List<List<Site>> lanes = new ArrayList<>();
    /** For each lane, where its servers' stretches end, in mean stretches. */
    private final List<double[]> ends = new ArrayList<>();

    private double passed;

    Chain(Sites sites, Territories territories, RangeKind kind) {
        this.sites = sites;
        this.territories = territories;
        this.kind = kind;
        List<List<Site>> zones = Sites.byZone(sites.staying);
        lanes.addAll(zones.size() == Policy.COPIES ? zones : thirds());
        for (List<Site> lane : lanes) {
            double mean =
                    lane.stream().mapToDouble(site -> site.share).average().orElse(1);
            double[] lengths =
                    lane.stream().mapToDouble(site -> site.share / mean).toArray();
            for (int i = 1; i < lengths.length; i++) {
                lengths[i] += lengths[i - 1];
            }
            ends.add(lengths);
        }
    }

    /** Servers that hold about one copy between them. Those of a machine stay together. */
    private List<List<Site>> thirds() {
        List<List<Site>> thirds = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        double shares = 0;
        for (List<Site> machine : Sites.byMachine(sites.staying)) {
            for (Site site : machine) {
                shares += site.share;
                thirds.get(Math.clamp((int) (shares - ROUNDING), 0, Policy.COPIES - 1))
                        .add(site);
            }
        }
        return thirds;
    }

    /** Whether it has so many servers that three could not send them all their ranges in peace. */
    boolean isLong() {
        return sites.staying.size() > 2 * WAYS;
    }

    /** Whether pieces that are still to be cut should be placed first. The very first is cut where it is. */
    boolean canDeal() {
        return isLong() && territories.pieces.size() > 1 && isNearlyEmpty();
    }

    boolean hasEnoughServers() {
        return sites.staying.size() > Policy.COPIES
                && lanes.stream()
                        .allMatch(lane -> !lane.isEmpty()
                                && lane.stream().filter(site -> !site.accepts()).count() <= MOST_ABSENT * lane.size());
    }

    /** Whether the pieces, all cut, are too far from even for the balancer. */
    boolean isNeeded() {
        if (!isNearlyEmpty()) {
            return false;
        }
        double largest = territories.pieces.stream()
                .mapToDouble(piece -> piece.size)
                .max()
                .orElse(0);
        double worst = sites.staying.stream()
                .mapToDouble(site -> territories.excess(site) * site.scale)
                .max()
                .orElse(0);
        return worst >= LOPSIDED + largest / territories.unit();
    }

    private boolean isNearlyEmpty() {
        double expected = kind == RangeKind.GROUND ? territories.total() : 0;
        return territories.total() > 0 && territories.stored() <= Math.max(1, NEARLY_EMPTY * expected);
    }

    /** Takes every piece, in key order. */
    void place(Piece piece) {
        double along = (passed + piece.size / 2) / territories.total();
        passed += piece.size;
        List<Site> goal = new ArrayList<>();
        for (List<Site> lane : lanes) {
            double position = (along * lane.size() + (double) goal.size() / Policy.COPIES) % lane.size();
            int found = Arrays.binarySearch(ends.get(goal.size()), position);
            int place = found >= 0 ? found + 1 : -found - 1;
            while (!lane.get(place % lane.size()).accepts()) {
                place++;
            }
            goal.add(lane.get(place % lane.size()));
        }
        territories.aim(piece, goal);
    }
}
