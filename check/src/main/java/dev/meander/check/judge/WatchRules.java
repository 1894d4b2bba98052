package dev.meander.check.judge;

import static dev.meander.check.history.Promise.WATCH;

import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Crossing;
import dev.meander.check.history.Event.Given;
import dev.meander.check.history.Event.Loss;
import dev.meander.check.history.Event.Watched;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Query;
import dev.meander.check.history.WatchTerms;
import dev.meander.check.judge.Life.State;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Judges the calls of one watch. At each version of an item, its events must have it inside a zone just if that version matches. */
final class WatchRules {
    private static final double RIM_METERS = 0.001;

    private record Track(int zone, String item) {}

    private final History history;
    private final Verdicts verdicts;
    private final List<Watched> calls;
    private final WatchTerms watch;
    private final boolean fenced;
    private final List<Loss> losses;

    private final Map<Track, NavigableMap<Rank, Crossing>> tracks = new HashMap<>();

    /** A drop's version may be that of the put before it. */
    private record Rank(long version, boolean drop) implements Comparable<Rank> {
        @Override
        public int compareTo(Rank other) {
            return version != other.version ? Long.compare(version, other.version) : Boolean.compare(drop, other.drop);
        }
    }

    /** When it was first ready. */
    private long opened = Life.NEVER;

    /** It is owed every write that was acknowledged before this. */
    private long caughtUp;

    WatchRules(History history, Verdicts verdicts, List<Watched> calls) {
        this.history = history;
        this.verdicts = verdicts;
        this.calls = calls;
        this.watch = calls.getFirst().watch();
        this.fenced = !watch.fences().isEmpty();
        this.losses = history.all(Loss.class);
    }

    void judge() {
        for (Watched watched : calls) {
            Call call = watched.call();
            verdicts.count(
                    WATCH,
                    call.ok()
                            ? "calls" + (call.http() ? " over HTTP" : " in Java")
                            : "calls that failed: " + call.outcome(),
                    1);
            watched.events().forEach(event -> take(event, call));
            if (watched.ready() > 0) {
                opened = Math.min(opened, watched.ready());
                caughtUp = call.start();
            }
            if (call.outcome().equals("invalid")
                    || (call.outcome().equals(Event.CURSOR_EXPIRED)
                            && !FeedRules.mayHaveExpired(
                                    history, calls.getFirst().call().start(), call))) {
                verdicts.violated(WATCH, call.end(), "with no recovery to explain it, " + call.message());
            }
        }
        for (int zone = 0; zone < watch.zones().size(); zone++) {
            Scope outer = scope(zone, RIM_METERS);
            for (Life life : history.livesIn(watch.search().layers())) {
                if (outer.concerns(life)) {
                    judgeWrites(new Track(zone, life.item), life);
                }
            }
        }
    }

    private void take(Crossing event, Call call) {
        Given change = event.change();
        verdicts.count(WATCH, (fenced ? "fences: " : "watches: ") + event.type() + " by " + change.op(), 1);
        NavigableMap<Rank, Crossing> track =
                tracks.computeIfAbsent(new Track(event.zone(), change.item()), _ -> new TreeMap<>());
        Rank rank = new Rank(change.version(), change.op().equals("drop"));
        boolean inside = track.isEmpty()
                ? fenced && !isInsideAfter(event)
                : isInsideAfter(track.lastEntry().getValue());
        // A watch that is resumed in its listing cannot know which of the rest its caller has had.
        boolean needsNoEnter = opened == Life.NEVER
                && !call.equals(calls.getFirst().call())
                && !isInsideAfter(event)
                && track.values().stream().noneMatch(WatchRules::isInsideAfter);
        if (track.ceilingKey(rank) != null
                || (inside == event.type().equals("enter") && (fenced || !needsNoEnter))
                || (fenced && event.type().equals("update"))) {
            verdicts.violated(
                    WATCH, call.end(), event + " came after " + track.lastEntry() + " in watch " + watch.id());
        }
        track.put(rank, event);
        if (!hasHappened(event, call)) {
            verdicts.violated(WATCH, call.end(), "no write explains " + event + " in watch " + watch.id());
        }
    }

    private boolean hasHappened(Crossing event, Call call) {
        Given change = event.change();
        Life life = history.lives.get(change.item());
        if (life == null || !watch.search().takes(life.layer)) {
            return false;
        }
        Copy copy = change.copy();
        Scope zone = scope(event.zone(), copy != null ? RIM_METERS : -RIM_METERS);
        return FeedRules.sourcesOf(history, change, life, call)
                .anyMatch(state -> !change.op().equals("put") || zone.holds(state) == (copy != null));
    }

    private void judgeWrites(Track key, Life life) {
        NavigableMap<Rank, Crossing> track = tracks.getOrDefault(key, Collections.emptyNavigableMap());
        Scope inner = scope(key.zone, -RIM_METERS);
        Scope outer = scope(key.zone, RIM_METERS);
        // Fences do not say who is inside at first.
        Boolean atFirst = !fenced
                ? Boolean.FALSE
                : track.isEmpty()
                        ? null
                        : Boolean.valueOf(!isInsideAfter(track.firstEntry().getValue()));
        Map<Long, List<State>> byVersion = life.states.stream()
                .filter(state -> isOwed(state, life, track))
                .collect(Collectors.groupingBy(state -> state.version));
        for (List<State> possible : byVersion.values()) {
            boolean inside = inner.holdsAll(possible);
            if (!inside && possible.stream().anyMatch(outer::holds)) {
                continue;
            }
            State state = possible.getFirst();
            verdicts.exercised(WATCH, "versions that had to be " + (inside ? "inside" : "outside"), 1);
            atFirst = Objects.requireNonNullElse(atFirst, inside);
            Map.Entry<Rank, Crossing> last = track.floorEntry(new Rank(state.version, false));
            if (inside != (last == null ? atFirst : isInsideAfter(last.getValue()))
                    || (inside && !fenced && !track.containsKey(new Rank(state.version, false)))) {
                verdicts.violated(
                        WATCH,
                        state.acknowledged,
                        "zone " + key.zone + " of watch " + watch.id() + " does not show " + state.write);
            }
        }
    }

    private boolean isOwed(State state, Life life, NavigableMap<Rank, Crossing> track) {
        Write write = state.write;
        return write != null
                && write.call().ok()
                && state.version != 0
                && state.sent > opened
                && (state.acknowledged < caughtUp || track.ceilingKey(new Rank(state.version, false)) != null)
                && losses.stream().noneMatch(loss -> loss.threatens(write.call()))
                && !FeedRules.mayBeFolded(write, life);
    }

    private Scope scope(int zone, double margin) {
        Query shape = watch.zones().get(zone);
        return new Scope(shape, shape.radius(), margin);
    }

    private static boolean isInsideAfter(Crossing event) {
        return !event.type().equals("leave");
    }
}
