package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Vicinity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nearest N names, by branch and bound over the trees of all parts at once. Blocks are read nearest first, until
 * none is left within the distance of the Nth row so far. So the radius plays no part in the cost.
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
    private final Candidates candidates;
    private final Frontier frontier;
    private final SpanSet answered;

    /** The parts that it has met and could not open. */
    private final List<Span> absent = new ArrayList<>(0);
    /** The first of those that may hold a row of the answer. */
    private @Nullable Span blocker;
    /** Every part within this distance has been opened. */
    private double horizon = -1;

    private boolean gaveUp;

    NearestSearch(Search search, Vicinity area, Kernels kernels, Candidates candidates, Hits hits, SpanSet answered) {
        this.area = area;
        this.circle = area.circle();
        this.selection = Selection.of(search, kernels);
        this.layerNames = search.layers();
        this.limit = search.limit();
        this.candidates = candidates;
        candidates.begin(circle, limit, kernels, hits);
        this.frontier = new Frontier(new Ruler(circle, kernels), selection, candidates);
        this.answered = answered;
    }

    /**
     * Returns how far it had come if it {@link #gaveUp}, and otherwise a distance that no row exceeds. That is the circle's
     * radius unless the limit was reached.
     *
     * @param measuresLast whether it must then be exactly the last row's distance, which costs a cache miss
     */
    double run(Survey survey, boolean measuresLast) {
        double meters = takeNearest(survey);
        meters = measuresLast && !gaveUp ? candidates.lastMeters() : meters;
        candidates.end();
        if (absent.isEmpty()) {
            return meters;
        }
        Vicinity reached = area.withRadius(Math.min(meters, circle.radiusMeters()));
        for (Span keys : absent) {
            if (!keys.equals(blocker) && !survey.mayHold(keys, reached)) {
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
            int mostScore = Ruler.score(Math.min(candidates.reachMeters(), horizon));
            if (frontier.leastScore() > mostScore) {
                candidates.trim();
                if (candidates.reachMeters() <= horizon) {
                    candidates.finish();
                    return candidates.reachMeters();
                }
                widen(survey);
            } else if (selection.work() > MAX_WORK + limit) {
                gaveUp = true;
                return Math.min(horizon, Ruler.meters(frontier.leastScore()));
            } else {
                frontier.advance(mostScore);
                candidates.trimIfMany();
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
        blocker = absent.isEmpty() ? null : blockerWithinHorizon(survey);
        if (blocker != null) {
            // The answer needs the disk. The parts that are open may yet give a radius beyond which nothing need be
            // read.
            horizon = circle.radiusMeters();
            return;
        }
        int found = candidates.countUpTo(Ruler.score(horizon));
        double step = Math.clamp(Math.sqrt(limit / (found + 1.0)), 1.5, 4);
        double start = Math.max(0, selection.afterMeters);
        horizon = Math.min(candidates.reachMeters(), start + Math.max(FIRST_HORIZON_METERS, step * (horizon - start)));
        for (Span covered : area.withRadius(horizon).covering()) {
            for (Ground.Part part = survey.next(covered); part != null; part = survey.next(covered)) {
                open(part);
            }
        }
    }

    private @Nullable Span blockerWithinHorizon(Survey survey) {
        Vicinity reached = area.withRadius(Math.max(0, horizon));
        return absent.stream()
                .filter(keys -> survey.mayHold(keys, reached))
                .findFirst()
                .orElse(null);
    }

    private void open(Ground.Part part) {
        GroundIndex index = part.index();
        if (index == null) {
            absent.add(part.span());
            return;
        }
        answered.add(part.span());
        for (Layer layer : part.layers(layerNames)) {
            frontier.add(new Source(index, layer, part.span()));
        }
    }
}
