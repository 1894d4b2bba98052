package dev.meander.check.judge;

import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.history.Place.Vector;
import dev.meander.check.history.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The states that one item may have been in, and when. A state is possible from the moment that its write is sent until
 * a write that certainly follows it is acknowledged. One write follows another if it was sent after the other's
 * acknowledgement, or has a higher version.
 */
final class Life {
    static final long NEVER = Long.MAX_VALUE;

    static final class State {
        /** Null for the absence before the first write. */
        final @Nullable Write write;

        final @Nullable Place place;
        final @Nullable Vector vector;
        final long sent;
        final long acknowledged;

        /** 0 if no reply and no answer has told it. */
        long version;

        long replaced = NEVER;

        /** The latest {@link #replaced} of this state and all before it, which ends a walk backwards. */
        private long horizon;

        private State() {
            write = null;
            place = null;
            vector = null;
            sent = -1;
            acknowledged = -1;
        }

        private State(Write write) {
            this.write = write;
            place = write.change().place();
            vector = place == null ? null : place.vector();
            sent = write.call().start();
            acknowledged = write.call().ok() ? write.call().end() : NEVER;
            boolean changedNothing = place == null && Boolean.FALSE.equals(write.existed());
            version = changedNothing ? 0 : write.version();
        }

        boolean possible(long start, long end) {
            return sent <= end && replaced >= start;
        }
    }

    final String item;
    final String layer;
    final List<State> states = new ArrayList<>(List.of(new State()));
    private final List<State> saved = new ArrayList<>();
    private final List<State> inDoubt = new ArrayList<>();

    /** With {@link #reach}, a ball around all its places. */
    private @Nullable Vector first;

    private double reach;

    Life(String item) {
        this.item = item;
        layer = Query.layerOf(item);
    }

    /** Takes a write that was saved or is in doubt. */
    State add(Write write) {
        State state = new State(write);
        states.add(state);
        if (state.vector != null) {
            first = first == null ? state.vector : first;
            reach = Math.max(reach, first.chord(state.vector));
        }
        return state;
    }

    /** Called once, when all writes and versions are in. */
    void seal() {
        states.sort(Comparator.comparingLong(state -> state.sent));
        NavigableMap<Long, Long> bySending = earliestAcknowledgements(state -> state.sent);
        NavigableMap<Long, Long> byVersion = earliestAcknowledgements(state -> state.version);
        long horizon = -1;
        for (State state : states) {
            state.replaced = Math.min(
                    above(bySending, state.acknowledged), state.version == 0 ? NEVER : above(byVersion, state.version));
            if (state.acknowledged == NEVER) {
                inDoubt.add(state);
            } else {
                horizon = Math.max(horizon, state.replaced);
                state.horizon = horizon;
                saved.add(state);
            }
        }
    }

    /** For each key, the first acknowledgement among the states with that key or a higher one. */
    private NavigableMap<Long, Long> earliestAcknowledgements(ToLongFunction<State> key) {
        NavigableMap<Long, Long> earliest = new TreeMap<>();
        states.forEach(state -> earliest.merge(key.applyAsLong(state), state.acknowledged, Math::min));
        long least = NEVER;
        for (Map.Entry<Long, Long> entry : earliest.descendingMap().entrySet()) {
            least = Math.min(least, entry.getValue());
            entry.setValue(least);
        }
        return earliest;
    }

    private static long above(NavigableMap<Long, Long> earliest, long key) {
        Map.Entry<Long, Long> next = earliest.higherEntry(key);
        return next == null ? NEVER : next.getValue();
    }

    boolean everWithin(Vector centre, double chord) {
        return first != null && first.chord(centre) <= chord + reach;
    }

    /** Every state that a call from start to end may have met. */
    List<State> during(long start, long end) {
        int low = 0;
        int high = saved.size();
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (saved.get(middle).sent <= end) {
                low = middle;
            } else {
                high = middle;
            }
        }
        List<State> possible = new ArrayList<>(2);
        for (int i = low; i >= 0 && saved.get(i).horizon >= start; i--) {
            if (saved.get(i).possible(start, end)) {
                possible.add(saved.get(i));
            }
        }
        for (State state : inDoubt) {
            if (state.possible(start, end)) {
                possible.add(state);
            }
        }
        return possible;
    }
}
