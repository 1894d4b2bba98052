package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Vicinity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The nearest N names, best first over the trees of all parts at once. A row is taken only when nothing unopened can
 * come before it, so the radius plays no part in the cost. Rows are measured exactly and put in order only near the Nth, or if a name may repeat, since its nearest copy must come first.
 */
final class NearestSearch {
    private static final double FIRST_HORIZON_METERS = 32;

    /** Of {@link Selection#work}, about 2 ms. A search that needs more is left to the client, which reads in pages. */
    private static final int MAX_WORK = 4096;

    private final Vicinity area;
    private final Circle circle;
    private final Selection selection;
    private final Collection<String> layerNames;
    private final int limit;
    private final PriorityQueue<Pile> piles = new PriorityQueue<>();
    private final Frontier frontier;
    private final DistinctHits seen;
    private final SpanSet answered;

    /** The parts that it has met and could not open. */
    private final List<Span> absent = new ArrayList<>(0);
    /** Every part within this distance has been opened. */
    private double horizon = -1;

    private boolean gaveUp;

    NearestSearch(
            Vicinity area,
            Selection selection,
            Collection<String> layerNames,
            int limit,
            Tournament scratch,
            Hits hits,
            SpanSet answered) {
        this.area = area;
        this.circle = area.circle();
        this.selection = selection;
        this.layerNames = layerNames;
        this.limit = limit;
        this.seen = new DistinctHits(hits, limit);
        this.frontier = new Frontier(circle, selection, limit, scratch, piles, seen);
        this.answered = answered;
    }

    /** Returns the distance of the last row if the limit was reached, how far it had come if it {@link #gaveUp}, and otherwise the circle's radius. */
    double run(Survey survey) {
        double meters = takeNearest(survey);
        if (absent.isEmpty()) {
            return meters;
        }
        Vicinity reached = area.withRadius(Math.min(meters, circle.radiusMeters()));
        Span blocker = null;
        for (Span keys : absent) {
            if (!survey.mayHold(keys, reached)) {
                answered.add(keys);
            } else if (blocker == null) {
                blocker = keys;
            }
        }
        if (blocker != null) {
            survey.stoppedAt(blocker, reached);
        }
        return meters;
    }

    private double takeNearest(Survey survey) {
        openHome(survey);
        while (true) {
            Pile nearest = piles.peek();
            double exact = nearest == null ? Double.POSITIVE_INFINITY : nearest.distance;
            double bound = frontier.bound();
            if (exact > horizon && bound > horizon) {
                if (horizon == circle.radiusMeters()) {
                    return horizon;
                }
                widen(survey);
            } else if (selection.work() > MAX_WORK + limit) {
                gaveUp = true;
                return Math.min(exact, bound);
            } else if (bound <= exact) {
                frontier.expand(limit - seen.size(), Math.min(exact, horizon));
            } else {
                take(piles.remove());
                if (seen.size() == limit) {
                    return exact;
                }
            }
        }
    }

    boolean gaveUp() {
        return gaveUp;
    }

    /** Most searches end well inside the part that holds their centre, and never need a covering. */
    private void openHome(Survey survey) {
        long cell = circle.cell();
        Ground.Part home = survey.next(new Span(new Key(cell, 0), new Key(cell + 1, 0)));
        if (home != null) {
            open(home);
            double clearance = circle.clearanceMeters(home.span());
            horizon = clearance > 0 ? Math.min(clearance, circle.radiusMeters()) : -1;
        }
    }

    /** Steps out about as far as the rows so far suggest, since each part asked for may have to be loaded. */
    private void widen(Survey survey) {
        if (!absent.isEmpty() && isBlocked(survey)) {
            // The answer needs the disk. The parts that are open may yet give a radius beyond which nothing need be
            // read.
            horizon = circle.radiusMeters();
            return;
        }
        double step = Math.clamp(Math.sqrt(limit / (seen.size() + 1.0)), 1.5, 4);
        double start = Math.max(0, selection.afterMeters);
        horizon = Math.min(circle.radiusMeters(), start + Math.max(FIRST_HORIZON_METERS, step * (horizon - start)));
        for (Span covered : area.withRadius(horizon).covering()) {
            for (Ground.Part part = survey.next(covered); part != null; part = survey.next(covered)) {
                open(part);
            }
        }
    }

    private boolean isBlocked(Survey survey) {
        Vicinity reached = area.withRadius(Math.max(0, horizon));
        return absent.stream().anyMatch(keys -> survey.mayHold(keys, reached));
    }

    private void open(Ground.Part part) {
        GroundIndex index = part.index();
        if (index == null) {
            absent.add(part.span());
            return;
        }
        if (!answered.isEmpty() || index.mayRepeat()) {
            seen.expectRepeats();
        }
        answered.add(part.span());
        for (Layer layer : index.layers(layerNames)) {
            frontier.add(new Source(layer, part.span()));
        }
    }

    private void take(Pile pile) {
        if (pile.node instanceof Branch branch) {
            requeue(pile.open(branch, selection));
        } else if (selection.isAfterBookmark(pile.source.layer(), (Block) pile.node, pile.at(), pile.distance)) {
            seen.add(pile.source.layer(), (Block) pile.node, pile.at());
        }
        pile.advance();
        requeue(pile);
    }

    private void requeue(Pile pile) {
        if (!pile.isEmpty()) {
            piles.add(pile);
        }
    }
}
