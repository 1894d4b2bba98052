package dev.meander.check.judge;

import dev.meander.check.history.Place;
import dev.meander.check.history.Place.Vector;
import dev.meander.check.history.Polygon;
import dev.meander.check.history.Query;
import dev.meander.check.history.Ranking;
import dev.meander.check.history.Where;
import dev.meander.check.judge.Life.State;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The items that a query asks for, with its rim and edges moved in or out by a margin. */
final class Scope {
    private final Query query;
    private final Vector centre;
    private final double chord;
    private final double margin;
    private Ranking.@Nullable Standing last;

    Scope(Query query, double radius, double margin) {
        this.query = query;
        this.margin = margin;
        centre = query.centre().vector();
        chord = Place.chordOf(radius + margin);
    }

    /** A quick test, which only rules out. */
    boolean concerns(Life life) {
        return life.everWithin(centre, chord) && query.takes(life.layer);
    }

    boolean holds(State state) {
        Polygon polygon = query.polygon();
        return state.content != null
                && state.vector != null
                && state.vector.chord(centre) <= chord
                && Where.allHold(query.where(), state.content.fields())
                && (polygon == null || polygon.depth(state.vector) >= -margin)
                && isRankedIn(state.content);
    }

    /** Takes only those that come before this one, by the margin. */
    Scope before(Ranking.Standing standing) {
        last = standing;
        return this;
    }

    private boolean isRankedIn(Content content) {
        Ranking ranking = query.ranking();
        if (ranking == null) {
            return true;
        }
        Ranking.Standing standing = ranking.standing(query.centre(), content.place(), content.fields());
        return (!ranking.hasRoute() || standing.meters() <= ranking.meters() + margin)
                && (last == null || ranking.precedes(standing, last, -margin));
    }

    boolean holdsAll(List<State> states) {
        for (State state : states) {
            if (!holds(state)) {
                return false;
            }
        }
        return !states.isEmpty();
    }
}
