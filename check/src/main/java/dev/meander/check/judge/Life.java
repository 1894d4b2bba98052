package dev.meander.check.judge;

import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Loss;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.history.Place.Vector;
import dev.meander.check.history.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The states that one item may have been in, and when. A state is possible from the moment that its write is sent until
 * a write that certainly follows it is acknowledged. One write follows another if it was sent after the other's
 * acknowledgement, or has a higher version.
 */
final class Life {
    static final long NEVER = Long.MAX_VALUE;

    /** How much sooner than its time an item may seem to go, since the servers count whole milliseconds on another clock. */
    private static final Duration CLOCK_GRAIN = Duration.ofMillis(20);

    static final class State {
        /** Null for an absence that no write made. */
        final @Nullable Write write;

        final @Nullable Content content;
        final @Nullable Place place;
        final @Nullable Vector vector;
        final long sent;
        final long acknowledged;

        /** 0 if no reply and no answer has told it. */
        long version;

        /** For a write in doubt: the end of the first read that showed it with that version. */
        long told = NEVER;

        long replaced = NEVER;

        /** Whether it stands for the return of an earlier state, after a loss. It may have a new version then. */
        boolean setBack;

        /** Whether it ends because it had to have expired. */
        boolean overdue;

        /** The latest {@link #replaced} of this state and all before it, which ends a walk backwards. */
        private long horizon;

        private State(@Nullable Write write, @Nullable Content content, long sent, long acknowledged) {
            this.write = write;
            this.content = content;
            this.sent = sent;
            this.acknowledged = acknowledged;
            place = content == null ? null : content.place();
            vector = place == null ? null : place.vector();
        }

        boolean possible(long start, long end) {
            return sent <= end && replaced >= start;
        }
    }

    final String item;
    final String layer;
    final List<State> states = new ArrayList<>(List.of(new State(null, null, -1, -1)));
    private final List<State> saved = new ArrayList<>();
    private final List<State> inDoubt = new ArrayList<>();

    /** With {@link #reach}, a ball around all its places. */
    private @Nullable Vector first;

    private double reach;

    private NavigableMap<Long, Long> bySending = new TreeMap<>();

    Life(String item) {
        this.item = item;
        layer = Query.layerOf(item);
    }

    /** Takes a write that was saved or is in doubt, and what it may have left. */
    void add(Write write, @Nullable Content content) {
        Call call = write.call();
        State state = new State(write, content, call.start(), call.ok() ? call.end() : NEVER);
        boolean changedNothing = content == null && Boolean.FALSE.equals(write.existed());
        state.version = changedNothing ? 0 : write.version();
        states.add(state);
        if (state.vector != null) {
            first = first == null ? state.vector : first;
            reach = Math.max(reach, first.chord(state.vector));
        }
    }

    /** Called once, when all writes and versions are in. */
    void seal() {
        states.sort(Comparator.comparingLong(state -> state.sent));
        bySending = earliestAcknowledgements(state -> state.sent);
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

    /** Once sealed: a drop that succeeds ends every state sent until then, also those of patches beside it, unless a put was beside it. */
    void dropped(Call drop) {
        boolean putBeside = states.stream()
                .anyMatch(state -> state.write != null
                        && state.content != null
                        && !state.write.change().extras().patch()
                        && state.sent <= drop.end()
                        && state.acknowledged >= drop.start());
        if (!putBeside) {
            states.stream()
                    .filter(state -> state.content != null && state.sent <= drop.end())
                    .forEach(state -> state.replaced = Math.min(state.replaced, drop.end()));
        }
    }

    /**
     * Once sealed: an item that was being written on lost ground may go back to any state that it had meanwhile, or be gone if it was moving and its old ground outlasted the loss. If it was listed as set back, it may come from a set-aside copy that lagged a little more. A write that was sent after the loss ends that.
     * Ground that survived keeps the items that it had, and takes back only those that are listed.
     */
    void setBack(Loss loss, Predicate<Place> lost) {
        List<State> meanwhile = new ArrayList<>(during(loss.since(), loss.until()));
        List<Place> places = meanwhile.stream()
                .map(state -> state.place)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        boolean written =
                meanwhile.stream().anyMatch(state -> state.write != null && loss.threatens(state.write.call()));
        boolean survived = during(loss.until(), loss.until()).stream()
                .allMatch(state -> state.place != null && !lost.test(state.place));
        if (written && !survived && places.stream().anyMatch(lost)) {
            if (places.size() > 1 && loss.ranges() != null) {
                meanwhile.add(states.getFirst());
            }
            if (loss.setBack().contains(item)) {
                meanwhile.addAll(during(loss.since() - Loss.SPREAD.toNanos(), loss.since()));
            } else {
                meanwhile.removeIf(
                        state -> state.acknowledged != NEVER && state.place != null && !lost.test(state.place));
            }
            for (State old : meanwhile) {
                allow(old.write, old.content, loss.accepted(), above(bySending, loss.until())).setBack = true;
                if (old.acknowledged == NEVER && old.version != 0 && old.told > loss.accepted()) {
                    // A write in doubt that is lost may happen anew, so this need not be its first version.
                    var _ = allow(old.write, old.content, old.sent, loss.accepted());
                }
            }
        }
    }

    /**
     * Once sealed: a state with a time to live may give way to absence when that has passed, and must before long.
     *
     * @param goneBy by when an item must be gone that is due at some time
     */
    void expire(LongUnaryOperator goneBy) {
        for (State state : List.copyOf(states)) {
            Write timer = state.content == null ? null : state.content.timer();
            if (timer == null) {
                continue;
            }
            long ttl = (long) (timer.change().extras().ttl() * 1e9);
            long earliest = Math.max(state.sent, timer.call().start() + ttl - CLOCK_GRAIN.toNanos());
            if (earliest <= state.replaced) {
                var _ = allow(null, null, earliest, state.replaced);
                if (state.acknowledged != NEVER) {
                    long due = Math.max(
                            state.acknowledged,
                            (timer.call().ok() ? timer.call().end() : state.acknowledged) + ttl);
                    state.overdue = goneBy.applyAsLong(due) < state.replaced;
                    state.replaced = Math.min(state.replaced, goneBy.applyAsLong(due));
                }
            }
        }
    }

    private State allow(@Nullable Write write, @Nullable Content content, long from, long until) {
        State state = new State(write, content, from, NEVER);
        state.replaced = until;
        if (from <= until) {
            states.add(state);
            inDoubt.add(state);
        }
        return state;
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
        List<State> possible = savedDuring(start, end);
        for (State state : inDoubt) {
            if (state.possible(start, end)) {
                possible.add(state);
            }
        }
        return possible;
    }

    /** Those of them that were acknowledged, latest first. They are much quicker to find. */
    List<State> savedDuring(long start, long end) {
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
        return possible;
    }
}
