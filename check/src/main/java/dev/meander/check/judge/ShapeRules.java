package dev.meander.check.judge;

import static dev.meander.check.history.Promise.SHAPES;
import static dev.meander.check.judge.AnswerRules.TOLERANCE;

import dev.meander.check.history.Event.Lookup;
import dev.meander.check.history.Polygon;
import dev.meander.check.judge.Life.State;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A lookup has each shape that contains its point in all the states that it may have met, and only in one that does. */
final class ShapeRules {
    private final History history;
    private final Verdicts verdicts;

    ShapeRules(History history, Verdicts verdicts) {
        this.history = history;
        this.verdicts = verdicts;
    }

    void judge(Lookup lookup) {
        verdicts.count(SHAPES, "lookups that failed", !lookup.call().ok());
        if (!lookup.call().ok()) {
            return;
        }
        verdicts.count(SHAPES, "lookups answered", 1);
        verdicts.count(SHAPES, "  through HTTP", lookup.call().http());
        verdicts.count(
                SHAPES,
                "  as a write's condition",
                lookup.values().isEmpty() && !lookup.items().isEmpty());
        Set<String> unexplained = new HashSet<>(lookup.items());
        if (unexplained.size() < lookup.items().size()) {
            wrong(lookup, "has a shape twice");
        }
        for (Life life : history.livesIn(List.of(lookup.layer()))) {
            List<State> possible =
                    life.during(lookup.call().start(), lookup.call().end());
            int at = lookup.items().indexOf(life.item);
            boolean owed = !possible.isEmpty() && possible.stream().allMatch(state -> depth(state, lookup) > TOLERANCE);
            verdicts.exercised(SHAPES, "shapes that had to be found", owed ? 1 : 0);
            verdicts.count(SHAPES, "  while they were being changed", owed && possible.size() > 1);
            if (at < 0 && owed) {
                wrong(lookup, "lacks " + life.item);
            } else if (at >= 0 && possible.stream().anyMatch(state -> explains(state, lookup, at))) {
                unexplained.remove(life.item);
            }
        }
        unexplained.forEach(item -> wrong(lookup, "has " + item + ", which did not contain the point then"));
    }

    private static boolean explains(State state, Lookup lookup, int at) {
        return depth(state, lookup) > -TOLERANCE
                && state.content != null
                && (lookup.values().isEmpty() || lookup.values().get(at).equals(state.content.value()));
    }

    private static double depth(State state, Lookup lookup) {
        Polygon outline = state.write == null || state.content == null
                ? null
                : state.write.change().extras().outline();
        return outline == null
                ? Double.NEGATIVE_INFINITY
                : outline.depth(lookup.place().vector());
    }

    private void wrong(Lookup lookup, String how) {
        verdicts.violated(SHAPES, lookup.call().start(), "the lookup at " + lookup.place() + " " + how);
    }
}
