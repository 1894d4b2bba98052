package dev.meander.check.judge;

import dev.meander.check.history.Place;
import dev.meander.check.history.Place.Vector;
import dev.meander.check.history.Polygon;
import dev.meander.check.history.Query;
import dev.meander.check.history.Where;
import dev.meander.check.judge.Life.State;
import java.util.List;

/** The items that a query asks for, with its rim and edges moved in or out by a margin. */
final class Scope {
    private final Query query;
    private final Vector centre;
    private final double chord;
    private final double margin;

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
                && (polygon == null || polygon.depth(state.vector) >= -margin);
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
