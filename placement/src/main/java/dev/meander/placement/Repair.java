package dev.meander.placement;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives every range a goal of so many servers that stay, in as many zones as there are, and then on as many machines. */
final class Repair {
    /** How much fuller a server may be, in mean servers, and still be chosen because it holds the range before. */
    private static final double NEIGHBOUR_BONUS = 0.25;

    /** More than any imbalance. */
    private static final double CROWDING_COST = 1e6;

    private final Sites sites;
    private final Policy policy;
    private final Territories territories;
    private final int copies;
    /** Summed over a group's servers: what too few zones or machines force on it. */
    private final int leastCrowding;

    Repair(Sites sites, Policy policy, Territories territories, int copies) {
        this.copies = copies;
        this.sites = sites;
        this.policy = policy;
        this.territories = territories;
        leastCrowding = 2
                * (Site.ZONE_CROWDING * pairsSharing(sites.acceptingByZone.size())
                        + pairsSharing(sites.acceptingMachines));
    }

    /** Of a group's servers, when they are spread evenly over so many places. */
    private int pairsSharing(int places) {
        // Dealt out in turn, each shares with those of the earlier rounds.
        return IntStream.range(0, copies)
                .map(dealt -> dealt / Math.max(1, places))
                .sum();
    }

    void mend(Piece piece) {
        if (isSound(piece)) {
            return;
        }
        for (Site site : List.copyOf(piece.goal)) {
            if (!site.keeps(piece.kind)) {
                replace(piece, site);
            }
        }
        while (piece.goal.size() > copies) {
            territories.take(piece, byCrowding(piece).getFirst());
        }
        while (piece.goal.size() < copies) {
            Site best = best(piece);
            if (best == null) {
                break;
            }
            territories.give(piece, best);
        }
        spread(piece);
    }

    private boolean isSound(Piece piece) {
        List<Site> group = piece.goal;
        int crowding = 0;
        for (int i = 0; i < group.size(); i++) {
            Site site = group.get(i);
            if (!site.keeps(piece.kind)) {
                return false;
            }
            crowding += site.crowding(group, site);
        }
        return group.size() == copies && crowding <= leastCrowding;
    }

    private void replace(Piece piece, Site old) {
        territories.take(piece, old);
        Site best = best(piece);
        if (best != null) {
            territories.give(piece, best);
        } else if (piece.goal.size() < policy.minReplicas()
                || old.standing == Site.Standing.LOST
                || old.standing == Site.Standing.EVACUATING) {
            territories.give(piece, old);
        }
    }

    /** Of two servers that share a machine, only one may have somewhere better to go, so each is tried. */
    private void spread(Piece piece) {
        for (Site crowded : byCrowding(piece)) {
            int crowding = crowded.crowding(piece.goal, crowded);
            if (crowding > 0) {
                territories.take(piece, crowded);
                Site best = best(piece);
                territories.give(piece, best != null && best.crowding(piece.goal, best) < crowding ? best : crowded);
            }
        }
    }

    /** The most crowded first. Among equals the leader is last: removing it costs a handover. */
    private static List<Site> byCrowding(Piece piece) {
        return piece.goal.stream()
                .sorted(Comparator.comparing((Site site) -> site.keeps(piece.kind))
                        .thenComparingInt(site -> -site.crowding(piece.goal, site))
                        .thenComparing(piece.now::contains)
                        .thenComparing(site -> site.id == piece.state.leader()))
                .toList();
    }

    private @Nullable Site best(Piece piece) {
        List<Site> before = piece.index == 0 ? List.of() : territories.pieces.get(piece.index - 1).goal;
        Site best = null;
        double least = Double.POSITIVE_INFINITY;
        for (List<Site> zone : sites.acceptingByZone) {
            int zoneMates = zone.getFirst().crowding(piece.goal, sites.get(0)) / Site.ZONE_CROWDING;
            for (int i = 0; i < zone.size() && CROWDING_COST * (zoneMates * Site.ZONE_CROWDING - 0.5) < least; i++) {
                Site site = zone.get(i);
                double cost = CROWDING_COST * site.crowding(piece.goal, sites.get(0))
                        + territories.excess(site)
                        - (before.contains(site) ? NEIGHBOUR_BONUS : 0);
                if (cost < least && !piece.goal.contains(site)) {
                    least = cost;
                    best = site;
                }
            }
        }
        return best;
    }
}
