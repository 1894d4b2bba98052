package dev.meander.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives every range a goal of three servers that stay, in as many zones as there are. */
final class Repair {
    /** How much fuller a server may be, in mean servers, and still be chosen because it holds the range before. */
    private static final double NEIGHBOUR_BONUS = 0.25;

    private final Sites sites;
    private final Policy policy;
    private final Territories territories;
    private final int accepting;

    Repair(Sites sites, Policy policy, Territories territories) {
        this.sites = sites;
        this.policy = policy;
        this.territories = territories;
        accepting = sites.acceptingByZone.stream().mapToInt(List::size).sum();
    }

    /** Returns the estimated cost in microseconds. */
    double mend(Piece piece) {
        if (isSound(piece)) {
            return 0.1;
        }
        for (Site site : List.copyOf(piece.goal)) {
            if (!site.keeps(piece.kind)) {
                replace(piece, site);
            }
        }
        while (piece.goal.size() > Policy.COPIES) {
            territories.take(piece, mostCrowded(piece));
        }
        while (piece.goal.size() < Policy.COPIES) {
            Site best = best(piece);
            if (best == null) {
                break;
            }
            territories.give(piece, best);
        }
        spread(piece);
        return 1 + accepting * 0.03;
    }

    private boolean isSound(Piece piece) {
        List<Site> group = piece.goal;
        int crowding = 0;
        for (int i = 0; i < group.size(); i++) {
            Site site = group.get(i);
            if (!site.keeps(piece.kind)) {
                return false;
            }
            crowding += site.zoneMates(group, site);
        }
        // With two zones, one pair has to share.
        int zones = sites.acceptingByZone.size();
        return group.size() == Policy.COPIES && (zones <= 1 || crowding <= (zones == 2 ? 2 : 0));
    }

    private void replace(Piece piece, Site old) {
        territories.take(piece, old);
        Site best = best(piece);
        if (best != null) {
            territories.give(piece, best);
        } else if (piece.goal.size() < policy.minReplicas() || old.standing == Site.Standing.LOST) {
            territories.give(piece, old);
        }
    }

    private void spread(Piece piece) {
        if (piece.goal.isEmpty()) {
            return;
        }
        Site crowded = mostCrowded(piece);
        int mates = crowded.zoneMates(piece.goal, crowded);
        if (mates > 0) {
            territories.take(piece, crowded);
            Site best = best(piece);
            territories.give(piece, best != null && best.zoneMates(piece.goal, best) < mates ? best : crowded);
        }
    }

    /** Among equals, not the leader: removing it costs a handover. */
    private Site mostCrowded(Piece piece) {
        Site worst = piece.goal.getFirst();
        double most = Double.NEGATIVE_INFINITY;
        for (Site site : piece.goal) {
            double score = (site.keeps(piece.kind) ? 0 : 100)
                    + 10 * site.zoneMates(piece.goal, site)
                    + (piece.now.contains(site) ? 0 : 2)
                    + (site.id == piece.state.leader() ? 0 : 1);
            if (score > most) {
                most = score;
                worst = site;
            }
        }
        return worst;
    }

    private @Nullable Site best(Piece piece) {
        List<Site> before = piece.index == 0 ? List.of() : territories.pieces.get(piece.index - 1).goal;
        Site best = null;
        double least = Double.POSITIVE_INFINITY;
        for (List<Site> zone : sites.acceptingByZone) {
            double crowding = 1e9 * zone.getFirst().zoneMates(piece.goal, sites.get(0));
            for (int i = 0; i < zone.size() && crowding - 1e8 < least; i++) {
                Site site = zone.get(i);
                double cost = crowding + territories.excess(site) - (before.contains(site) ? NEIGHBOUR_BONUS : 0);
                if (cost < least && !piece.goal.contains(site)) {
                    least = cost;
                    best = site;
                }
            }
        }
        return best;
    }
}
