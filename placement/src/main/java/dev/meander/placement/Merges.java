package dev.meander.placement;

import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds runs of cold ground ranges that would fit in one, brings each run onto the same servers, and merges it. */
final class Merges {
    /** Well short of a split, so that a merged range does not come apart again. */
    private static final double MOST_SIZE = 0.8;

    private static final double MOST_HEAT = 0.5;
    /** A merge holds up the writes of its right half for a moment, so a server takes part in few at once. */
    private static final int MOST_AT_ONCE = 4;

    private final Territories ground;
    private final Policy policy;
    private final Orders orders;
    private final List<Piece> run = new ArrayList<>();
    private final int[] merging;
    private double size;
    private double heat;

    Merges(Sites sites, Territories ground, Policy policy, Orders orders) {
        merging = new int[sites.all.size()];
        this.ground = ground;
        this.policy = policy;
        this.orders = orders;
    }

    /** Takes every ground piece first. */
    void note(Piece piece) {
        Order pending = piece.state.pending();
        if (piece.state.range().hasMerge() || (pending != null && pending.hasMerge())) {
            piece.now.forEach(site -> merging[site.index]++);
        }
    }

    /** Then takes them again, in key order. */
    void consider(Piece piece) {
        double ownHeat = policy.heat(piece.state.load());
        boolean cold = !piece.warm
                && !piece.isCrowded()
                && piece.state.leader() != 0
                && !piece.weakened()
                && !isBesideRisingLoad(piece);
        if (!cold
                || size + piece.size > MOST_SIZE
                || heat + ownHeat > MOST_HEAT
                || (!run.isEmpty() && !run.getLast().span.end().equals(piece.span.start()))) {
            finish();
        }
        if (cold) {
            run.add(piece);
            size += piece.size;
            heat += ownHeat;
        }
    }

    /** A crowd that is coming back will want its old pieces, where they are. */
    private boolean isBesideRisingLoad(Piece piece) {
        return ground.around(piece).stream().anyMatch(Piece::isRising);
    }

    void finish() {
        if (run.size() > 1) {
            gather();
        }
        run.clear();
        size = 0;
        heat = 0;
    }

    private void gather() {
        Piece largest = run.stream()
                .max(Comparator.comparingDouble(piece -> piece.stored))
                .orElseThrow();
        List<Site> goal = List.copyOf(largest.goal);
        for (Piece piece : run) {
            if (goal.stream().allMatch(site -> site.accepts() || piece.now.contains(site))) {
                ground.aim(piece, goal);
                piece.pinned = true;
            }
        }
        for (int i = 0; i + 1 < run.size(); i++) {
            Piece left = run.get(i);
            Piece right = run.get(i + 1);
            boolean together = left.now.size() == right.now.size() && left.now.containsAll(right.now);
            if (together
                    && !left.busy
                    && !right.busy
                    && left.now.stream().allMatch(site -> merging[site.index] < MOST_AT_ONCE)) {
                left.now.forEach(site -> merging[site.index]++);
                orders.add(left, left.order().setMerge(right.state.range().getId()));
                right.busy = true;
            }
        }
    }
}
