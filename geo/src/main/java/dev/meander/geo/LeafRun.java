package dev.meander.geo;

import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** The leaf cells, {@code from} included and {@code to} excluded, in which a span has keys. */
record LeafRun(long from, long to) {
    static LeafRun of(Span span) {
        Span ground = span.intersect(Span.GROUND);
        if (ground.isEmpty()) {
            return new LeafRun(0, 0);
        }
        return new LeafRun(
                ground.start().cell(), ground.end().cell() + (ground.end().hash() == 0 ? 0 : 1));
    }

    boolean contains(long leaf) {
        return leaf >= from && leaf < to;
    }

    /**
     * Whether a cell inside the run passes a test that its ancestors pass too.
     *
     * @param refinements how many more levels down such a cell must still have a descendant that passes
     */
    boolean anyCell(Predicate<S2Cell> test, int refinements) {
        for (S2CellId root : roots()) {
            if (anyCell(root, test, refinements)) {
                return true;
            }
        }
        return false;
    }

    private boolean anyCell(S2CellId id, Predicate<S2Cell> test, int refinements) {
        if (!overlaps(id) || !test.test(new S2Cell(id))) {
            return false;
        }
        boolean inside = contains(id);
        if (id.isLeaf() || (inside && refinements == 0)) {
            return true;
        }
        for (int child = 0; child < 4; child++) {
            if (anyCell(id.child(child), test, inside ? refinements - 1 : refinements)) {
                return true;
            }
        }
        return false;
    }

    /** The least distance of any cell inside the run, where no cell is nearer than its parent. */
    double min(ToDoubleFunction<S2Cell> distance) {
        record Candidate(S2CellId id, double distance) {}
        PriorityQueue<Candidate> nearestFirst = new PriorityQueue<>(Comparator.comparingDouble(Candidate::distance));
        Iterable<S2CellId> next = roots();
        while (true) {
            for (S2CellId id : next) {
                if (overlaps(id)) {
                    nearestFirst.add(new Candidate(id, distance.applyAsDouble(new S2Cell(id))));
                }
            }
            Candidate nearest = nearestFirst.poll();
            if (nearest == null) {
                return Double.POSITIVE_INFINITY;
            }
            if (contains(nearest.id)) {
                return nearest.distance;
            }
            next = nearest.id.children();
        }
    }

    /** The smallest cell that holds the run, or else the faces. */
    private List<S2CellId> roots() {
        if (from == to) {
            return List.of();
        }
        int level = Cells.leaf(from).getCommonAncestorLevel(Cells.leaf(to - 1));
        return level < 0
                ? List.of(S2CellId.FACE_CELLS)
                : List.of(Cells.leaf(from).parent(level));
    }

    private boolean overlaps(S2CellId id) {
        return Cells.firstLeaf(id) < to && from < Cells.firstLeaf(id) + id.lowestOnBit();
    }

    private boolean contains(S2CellId id) {
        return from <= Cells.firstLeaf(id) && Cells.firstLeaf(id) + id.lowestOnBit() <= to;
    }
}
