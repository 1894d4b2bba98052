package dev.meander.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The ranges of one kind, and how much of them each server is meant to hold. */
final class Territories {
    /** In key order. */
    final List<Piece> pieces = new ArrayList<>();

    private final Sites sites;
    private final double leastUnit;
    private final double[] sizes;
    private final List<List<Piece>> held = new ArrayList<>();
    /** The first three servers of each goal again, by index, where walking links does not chase pointers. */
    private int[] holders = new int[0];

    private double total;
    private double stored;

    /** @param leastUnit a size so small that a difference of that much between servers hardly matters */
    Territories(Sites sites, double leastUnit) {
        this.sites = sites;
        this.leastUnit = leastUnit;
        sizes = new double[sites.all.size()];
        sites.all.forEach(site -> held.add(new ArrayList<>()));
    }

    void add(Piece piece, double size, List<Site> goal) {
        piece.index = pieces.size();
        piece.size = size;
        pieces.add(piece);
        if (holders.length < pieces.size() * Policy.COPIES) {
            holders = Arrays.copyOf(holders, 2 * pieces.size() * Policy.COPIES);
        }
        total += size;
        stored += piece.stored;
        goal.forEach(site -> give(piece, site));
    }

    void give(Piece piece, Site site) {
        for (Site peer : piece.goal) {
            peer.peers.add(site);
            site.peers.add(peer);
        }
        piece.goal.add(site);
        held.get(site.index).add(piece);
        account(piece, site, 1);
    }

    void take(Piece piece, Site site) {
        piece.goal.remove(site);
        for (Site peer : piece.goal) {
            peer.peers.remove(site);
            site.peers.remove(peer);
        }
        account(piece, site, -1);
    }

    void aim(Piece piece, List<Site> goal) {
        for (Site site : List.copyOf(piece.goal)) {
            if (!goal.contains(site)) {
                take(piece, site);
            }
        }
        for (Site site : goal) {
            if (!piece.goal.contains(site)) {
                give(piece, site);
            }
        }
    }

    void weigh(Piece piece, double explained) {
        piece.goal.forEach(site -> account(piece, site, -1));
        piece.weigh(explained);
        piece.goal.forEach(site -> account(piece, site, 1));
    }

    private void account(Piece piece, Site site, int sign) {
        for (int copy = 0; copy < Policy.COPIES; copy++) {
            holders[piece.index * Policy.COPIES + copy] = copy < piece.goal.size() ? piece.goal.get(copy).index : -1;
        }
        sizes[site.index] += sign * piece.size;
        site.calmWork += sign * piece.calmWork;
        site.surgeWork += sign * piece.surgeWork;
    }

    /** The pieces whose goal includes the server. Those taken from it are weeded out here, where that is cheap. */
    List<Piece> heldBy(Site site) {
        List<Piece> kept = held.get(site.index).stream()
                .filter(piece -> piece.goal.contains(site))
                .distinct()
                .toList();
        held.set(site.index, new ArrayList<>(kept));
        return kept;
    }

    /** The piece and its neighbours along the curve. */
    List<Piece> around(Piece piece) {
        return pieces.subList(Math.max(0, piece.index - 1), Math.min(pieces.size(), piece.index + 2));
    }

    /** The index of a server in the goal of the piece with this index, or -1. */
    int holder(int piece, int copy) {
        return holders[piece * Policy.COPIES + copy];
    }

    boolean holds(int piece, int site) {
        return holder(piece, 0) == site || holder(piece, 1) == site || holder(piece, 2) == site;
    }

    double total() {
        return total;
    }

    /** What one copy of everything really holds now, in full ranges. */
    double stored() {
        return stored;
    }

    /** What a mean server holds: the unit of every imbalance. */
    double unit() {
        return Math.max(leastUnit, total * Policy.COPIES / Math.max(Policy.COPIES, sites.staying.size()));
    }

    /** How far the server is above its fair share, in units scaled to what it can carry. */
    double excess(Site site) {
        return (sizes[site.index] - total * site.share) / (unit() * site.scale);
    }
}
