package dev.meander.check.judge;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.EXACT;
import static dev.meander.check.history.Promise.MOVES;
import static dev.meander.check.history.Promise.WHOLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import dev.meander.check.history.Cells;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Count;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Place;
import dev.meander.check.history.Place.Vector;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.judge.Life.State;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** An answer shows each item in a state that it may have had, and lacks none that had to be inside. */
final class AnswerRules {
    /** Distances are promised to well under this many meters. An item so near the rim may fall either way. */
    private static final double TOLERANCE = 0.001;

    private final History history;
    private final Verdicts verdicts;
    private final Map<Kind, Set<Copy>> lastOfKind = new EnumMap<>(Kind.class);

    AnswerRules(History history, Verdicts verdicts) {
        this.history = history;
        this.verdicts = verdicts;
    }

    void judge(Read read) {
        count(read);
        if (!read.call().ok()) {
            return;
        }
        Query query = read.query();
        List<Copy> rows = Arrays.stream(read.copies()).mapToObj(history::copy).toList();
        Map<String, Copy> shown = new HashMap<>();
        for (Copy copy : rows) {
            Copy twin = shown.put(copy.item(), copy);
            if (twin != null) {
                wrong(twin.place().equals(copy.place()) ? EXACT : MOVES, read, "has both " + twin + " and " + copy);
            }
            judgeShown(read, copy);
        }
        if (read.distanceError() > TOLERANCE) {
            wrong(EXACT, read, "has a distance that is off by " + read.distanceError() + " m");
        }
        if (query.kind() == Kind.NEAREST || query.kind() == Kind.SORTED) {
            judgeOrder(read, rows);
        }
        boolean full = query.limit() > 0 && rows.size() >= query.limit();
        judgeAbsent(read, shown, full ? query.centre().metersTo(rows.getLast().place()) : query.radius());
        if (read.call().role() == Role.FINAL && query.kind() != Kind.GET) {
            lastOfKind.put(query.kind(), new HashSet<>(rows));
        }
    }

    /** A count takes in every item that had to be inside, and at most those that may have been. */
    void judge(Count count) {
        Query query = count.query();
        Call call = count.call();
        if (!call.ok()) {
            return;
        }
        Vector centre = query.centre().vector();
        double inner = Place.chordOf(query.radius() - TOLERANCE);
        double outer = Place.chordOf(query.radius() + TOLERANCE);
        long least = 0;
        long most = 0;
        for (Life life : history.lives.values()) {
            if (life.everWithin(centre, outer) && inLayers(query, life.layer)) {
                List<State> possible = life.during(call.start(), call.end());
                least += allInside(possible, centre, inner) ? 1 : 0;
                most += possible.stream().anyMatch(state -> allInside(List.of(state), centre, outer)) ? 1 : 0;
            }
        }
        verdicts.count(EXACT, query.searches() ? "counts of a circle" : "counts of a layer", 1);
        verdicts.count(EXACT, "counts that only one number fits", least == most);
        if (count.items() < least || count.items() > most) {
            verdicts.violated(
                    EXACT, call.start(), query + " counted " + count.items() + ", not " + least + " to " + most);
        }
    }

    /**
     * A write in doubt may have happened or not, but the export, through the homes, and the ground must say the same.
     */
    void judgeFinalAgreement() {
        Set<Copy> exported = lastOfKind.get(Kind.EXPORT);
        Set<Copy> found = lastOfKind.get(Kind.STREAM);
        if (exported != null && found != null) {
            verdicts.exercised(DURABLE, "items in the final export", exported.size());
            Sets.symmetricDifference(exported, found)
                    .forEach(copy -> verdicts.violated(
                            MOVES, 0, "only one of the final export and the final search has " + copy));
        }
    }

    private void count(Read read) {
        Call call = read.call();
        Query query = read.query();
        boolean searched = call.ok() && query.searches();
        verdicts.count(DURABLE, "gets", call.ok() && query.kind() == Kind.GET);
        verdicts.exercised(EXACT, "searches answered", searched ? 1 : 0);
        verdicts.count(EXACT, "  through HTTP", searched && call.http());
        verdicts.count(EXACT, "  nearest N", searched && query.kind() == Kind.NEAREST);
        verdicts.count(EXACT, "  without values", searched && query.bare());
        verdicts.count(EXACT, "  streamed in several pages", searched && read.pages() > 1);
        verdicts.count(EXACT, "exports", call.ok() && query.kind() == Kind.EXPORT);
        verdicts.count(EXACT, "items in answers", read.copies().length);
        verdicts.count(EXACT, "reads that failed", !call.ok());
        verdicts.exercised(
                WHOLE,
                "searches beside a split, merge or move",
                searched && history.rebalanced(call.start(), call.end()) ? 1 : 0);
    }

    private void judgeShown(Read read, Copy copy) {
        Query query = read.query();
        boolean wanted = query.kind() == Kind.GET
                ? query.item().equals(copy.item())
                : inLayers(query, Query.layerOf(copy.item()));
        if (!wanted || query.centre().metersTo(copy.place()) > query.radius() + TOLERANCE) {
            wrong(EXACT, read, "has what was not asked for: " + copy);
        }
        List<State> origins = history.origins(copy);
        if (origins.isEmpty()) {
            return;
        }
        if (query.bare() ? !copy.value().isEmpty() : origins.stream().noneMatch(state -> hasValueOf(copy, state))) {
            wrong(EXACT, read, "has the wrong value in " + copy);
        }
        if (origins.stream()
                .noneMatch(
                        state -> state.possible(read.call().start(), read.call().end()))) {
            State state = origins.getFirst();
            String when = state.sent > read.call().end()
                    ? "was not yet written"
                    : "had been replaced for " + (read.call().start() - state.replaced) / 1000 + " us";
            wrong(MOVES, read, "has " + copy + ", which " + when);
        }
    }

    private static boolean hasValueOf(Copy copy, State state) {
        return Objects.requireNonNull(state.write).change().value().equals(copy.value());
    }

    private void judgeOrder(Read read, List<Copy> rows) {
        Query query = read.query();
        if (query.limit() > 0 && rows.size() > query.limit()) {
            wrong(EXACT, read, "has " + rows.size() + " items");
        }
        for (int i = 1; i < rows.size(); i++) {
            Copy a = rows.get(i - 1);
            Copy b = rows.get(i);
            // The run's layers are of one length, so whole names sort as layer, then id.
            boolean ordered = a.place().equals(b.place())
                    ? Arrays.compareUnsigned(a.item().getBytes(UTF_8), b.item().getBytes(UTF_8)) <= 0
                    : query.centre().metersTo(a.place()) <= query.centre().metersTo(b.place()) + TOLERANCE;
            if (!ordered) {
                wrong(EXACT, read, "has " + a + " before " + b);
            }
        }
    }

    private void judgeAbsent(Read read, Map<String, Copy> shown, double radius) {
        Query query = read.query();
        Vector centre = query.centre().vector();
        double chord = Place.chordOf(radius - TOLERANCE);
        Collection<Life> lives = query.kind() == Kind.GET
                ? Stream.ofNullable(history.lives.get(query.item())).toList()
                : history.lives.values();
        for (Life life : lives) {
            if (!life.everWithin(centre, chord) || !inLayers(query, life.layer)) {
                continue;
            }
            List<State> possible = life.during(read.call().start(), read.call().end());
            if (possible.isEmpty() || !allInside(possible, centre, chord)) {
                continue;
            }
            if (possible.size() > 1 && query.searches()) {
                countMove(read, possible);
            }
            if (!shown.containsKey(life.item)) {
                wrong(possible.size() > 1 ? MOVES : EXACT, read, "lacks " + possible.getFirst().write);
            }
        }
    }

    private static boolean allInside(List<State> states, Vector centre, double chord) {
        for (State state : states) {
            if (state.vector == null || state.vector.chord(centre) > chord) {
                return false;
            }
        }
        return true;
    }

    private void countMove(Read read, List<State> possible) {
        State to = possible.get(0);
        State from = possible.get(1);
        if (from.acknowledged == Life.NEVER) {
            return;
        }
        verdicts.exercised(MOVES, "items that moved within a circle while it was searched", 1);
        Map.Entry<Long, Layout> layout = history.layouts.floorEntry(read.call().start());
        verdicts.count(
                MOVES,
                "  between ranges with no server in common",
                layout != null
                        && Collections.disjoint(holders(layout.getValue(), from), holders(layout.getValue(), to)));
    }

    private static Set<String> holders(Layout layout, State state) {
        return layout.holders(List.of(Cells.at(Objects.requireNonNull(state.place))));
    }

    private static boolean inLayers(Query query, String layer) {
        return query.layers().isEmpty() || query.layers().contains(layer);
    }

    /** What a get or a final read gets wrong is lost, rather than missed. */
    private void wrong(Promise promise, Read read, String how) {
        Call call = read.call();
        boolean lost = call.role() == Role.FINAL || read.query().kind() == Kind.GET;
        String text = read.query() + " " + how;
        verdicts.violated(lost ? DURABLE : promise, call.start(), text);
        if (history.rebalanced(call.start(), call.end())) {
            verdicts.violated(WHOLE, call.start(), "beside a split, merge or move, " + text);
        }
    }
}
