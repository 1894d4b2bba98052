package dev.meander.placement;

import java.util.ArrayList;
import java.util.List;

/**
 * Lays ranges that are still nearly empty out along the curve. Each copy is cut into equal stretches, and each copy's
 * cuts are a third of a stretch further on than the last one's. The balancer is good at bending borders, but slow to
 * draw a whole map.
 */
final class Chain {
    private static final double NEARLY_EMPTY = 0.1;
    /** In mean servers. What the chain leaves is below this, so it is laid once. */
    private static final double LOPSIDED = 0.6;

    private final Sites sites;
    private final Territories territories;
    private final List<List<Site>> lanes = new ArrayList<>();
    private double passed;

    Chain(Sites sites, Territories territories) {
        this.sites = sites;
        this.territories = territories;
    }

    /** The pieces to {@link #place}: all of them, or none. {@code expected} is in full ranges. */
    List<Piece> piecesToPlace(double expected) {
        List<Site> accepting =
                sites.acceptingByZone.stream().flatMap(List::stream).toList();
        double largest = territories.pieces.stream()
                .mapToDouble(piece -> piece.size)
                .max()
                .orElse(0);
        double worst = accepting.stream().mapToDouble(territories::excess).max().orElse(0);
        if (accepting.size() <= Policy.COPIES
                || accepting.size() < sites.staying.size()
                || territories.stored() > Math.max(1, NEARLY_EMPTY * expected)
                || worst < LOPSIDED + largest / territories.unit()) {
            return List.of();
        }
        for (int lane = 0; lane < Policy.COPIES; lane++) {
            lanes.add(
                    sites.acceptingByZone.size() == Policy.COPIES
                            ? sites.acceptingByZone.get(lane)
                            : accepting.subList(
                                    lane * accepting.size() / Policy.COPIES,
                                    (lane + 1) * accepting.size() / Policy.COPIES));
        }
        return territories.pieces;
    }

    void place(Piece piece) {
        double along = (passed + piece.size / 2) / territories.total();
        passed += piece.size;
        List<Site> goal = new ArrayList<>();
        for (List<Site> lane : lanes) {
            goal.add(lane.get((int) (along * lane.size() + (double) goal.size() / Policy.COPIES) % lane.size()));
        }
        territories.aim(piece, goal);
    }
}
