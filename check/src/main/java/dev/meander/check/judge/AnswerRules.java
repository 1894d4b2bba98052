package dev.meander.check.judge;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.EXACT;
import static dev.meander.check.history.Promise.MOVES;
import static dev.meander.check.history.Promise.WHOLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.meander.check.history.Cells;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Count;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Ranking;
import dev.meander.check.judge.Life.State;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** An answer shows each item in a state that it may have had, and lacks none that had to be inside. */
final class AnswerRules {
    /** Distances are promised to well under this many meters. An item so near the rim may fall either way. */
    static final double TOLERANCE = 0.001;

    /** From a backup's end until its restore has been read. The check's patience ends a restore sooner. */
    private static final Duration RESTORED_WITHIN = Duration.ofMinutes(5);

    private final History history;
    private final Verdicts verdicts;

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
        Scope outer = new Scope(query, query.radius(), TOLERANCE);
        for (int i = 0; i < rows.size(); i++) {
            Copy copy = rows.get(i);
            Copy twin = shown.put(copy.item(), copy);
            if (twin != null && !mayRepeat(read, rows, i)) {
                wrong(twin.place().equals(copy.place()) ? EXACT : MOVES, read, "has both " + twin + " and " + copy);
            }
            judgeShown(read, copy, outer);
        }
        if (read.distanceError() > TOLERANCE) {
            wrong(EXACT, read, "has a distance that is off by " + read.distanceError() + " m");
        }
        if (query.limit() > 0 || query.kind() == Kind.SORTED) {
            judgeOrder(read, rows);
        }
        boolean full = query.kind() == Kind.NEAREST && rows.size() >= query.limit();
        boolean shrinks = full && query.ranking() == null;
        Scope inner = new Scope(
                query, shrinks ? query.centre().metersTo(rows.getLast().place()) : query.radius(), -TOLERANCE);
        judgeAbsent(read, shown, full && !shrinks ? inner.before(standing(query, rows.getLast())) : inner);
    }

    private static Ranking.Standing standing(Query query, Copy copy) {
        return Objects.requireNonNull(query.ranking()).standing(query.centre(), copy.place(), copy.fields());
    }

    /** A count takes in every item that had to be inside, and at most those that may have been. */
    void judge(Count count) {
        Query query = count.query();
        Call call = count.call();
        if (!call.ok()) {
            return;
        }
        Scope inner = new Scope(query, query.radius(), -TOLERANCE);
        Scope outer = new Scope(query, query.radius(), TOLERANCE);
        long least = 0;
        long most = 0;
        for (Life life : history.livesIn(query.layers())) {
            if (outer.concerns(life)) {
                List<State> possible = life.during(call.start(), call.end());
                least += inner.holdsAll(possible) ? 1 : 0;
                most += possible.stream().anyMatch(outer::holds) ? 1 : 0;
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
     * A write in doubt may have happened or not, but the export and the search must say the same.
     */
    void judgeFinalAgreement() {
        Map<Kind, Set<Copy>> lastOfKind = new EnumMap<>(Kind.class);
        for (Read read : history.all(Read.class)) {
            if (read.call().ok() && read.call().role() == Role.FINAL) {
                lastOfKind.put(
                        read.query().kind(),
                        Arrays.stream(read.copies()).mapToObj(history::copy).collect(toSet()));
            }
        }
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
        verdicts.count(
                EXACT, "  streamed in several pages", searched && query.kind() == Kind.STREAM && read.pages() > 1);
        verdicts.count(EXACT, "  with conditions", searched && !query.where().isEmpty());
        verdicts.count(EXACT, "  in a polygon", searched && query.polygon() != null);
        verdicts.count(
                EXACT,
                "  by a field",
                searched && query.ranking() != null && !query.ranking().order().isEmpty());
        verdicts.count(
                EXACT,
                "  along a route",
                searched && query.ranking() != null && query.ranking().hasRoute());
        verdicts.count(EXACT, "  page by page", searched && query.kind() == Kind.PAGED);
        verdicts.count(EXACT, "exports", call.ok() && query.kind() == Kind.EXPORT);
        verdicts.count(DURABLE, "backups restored and read", call.ok() && query.kind() == Kind.BACKUP);
        verdicts.count(EXACT, "items in answers", read.copies().length);
        verdicts.count(EXACT, "reads that failed", !call.ok());
        verdicts.exercised(
                WHOLE,
                "searches beside a split, merge or move",
                searched && history.rebalanced(call.start(), call.end()) ? 1 : 0);
    }

    private void judgeShown(Read read, Copy copy, Scope scope) {
        Query query = read.query();
        Call call = read.call();
        List<State> origins = history.origins(copy);
        if (origins.isEmpty()) {
            return;
        }
        List<State> fitting = origins.stream()
                .filter(state -> shows(copy, state, query.bare()))
                .toList();
        if (fitting.isEmpty()) {
            wrong(
                    EXACT,
                    read,
                    "has the wrong value, fields or expiry in " + copy + ", for " + origins.getFirst().content);
            return;
        }
        boolean wanted =
                query.kind() == Kind.GET ? query.item().equals(copy.item()) : query.takes(Query.layerOf(copy.item()));
        if (!wanted || !scope.holds(fitting.getFirst())) {
            wrong(EXACT, read, "has what was not asked for: " + copy);
        }
        List<State> possible = fitting.stream()
                .filter(state -> state.possible(call.start(), call.end()))
                .toList();
        if (possible.isEmpty()) {
            State state = fitting.getFirst();
            String when = state.sent > call.end()
                    ? "was not yet written"
                    : "had been " + (state.overdue ? "overdue" : "replaced") + " for "
                            + (call.start() - state.replaced) / 1000 + " us";
            wrong(MOVES, read, "has " + copy + ", which " + when);
        } else if (possible.getFirst().setBack) {
            verdicts.count(DURABLE, "items in answers that an announced loss had set back", 1);
        }
    }

    private static boolean shows(Copy copy, State state, boolean bare) {
        Content content = Objects.requireNonNull(state.content);
        return copy.value().equals(bare ? "" : content.value())
                && copy.fields().equals(content.fields())
                && copy.expires() == (content.timer() != null);
    }

    /** Only an item that changed may come twice, and then only on two pages. */
    private boolean mayRepeat(Read read, List<Copy> rows, int row) {
        String item = rows.get(row).item();
        Life life = history.lives.get(item);
        return read.query().kind() == Kind.PAGED
                && life != null
                && life.during(read.call().start(), read.call().end()).size() > 1
                && rows.subList(row - row % read.query().limit(), row).stream()
                        .noneMatch(earlier -> earlier.item().equals(item));
    }

    private void judgeOrder(Read read, List<Copy> rows) {
        Query query = read.query();
        if (query.limit() > 0 && rows.size() > query.limit() * read.pages()) {
            wrong(EXACT, read, "has " + rows.size() + " items");
        }
        for (int i = 1; i < rows.size(); i++) {
            Copy a = rows.get(i - 1);
            Copy b = rows.get(i);

            // Where a limit cuts through a tie, any of the tied items may come before the cut.
            boolean cut = query.kind() == Kind.PAGED && i % query.limit() == 0;
            Ranking ranking = query.ranking();
            boolean tied = a.place().equals(b.place())
                    && (ranking == null
                            || standing(query, a).rank() == standing(query, b).rank());
            boolean ordered = (tied && !cut)
                    ? Arrays.compareUnsigned(byLayerAndId(a), byLayerAndId(b)) <= 0
                    : ranking != null
                            ? !ranking.precedes(standing(query, b), standing(query, a), TOLERANCE)
                            : query.centre().metersTo(a.place())
                                    <= query.centre().metersTo(b.place()) + TOLERANCE;
            if (!ordered) {
                wrong(EXACT, read, "has " + a + " before " + b);
            }
        }
    }

    private static byte[] byLayerAndId(Copy copy) {
        return (Query.layerOf(copy.item()) + "\0" + Query.idOf(copy.item())).getBytes(UTF_8);
    }

    private void judgeAbsent(Read read, Map<String, Copy> shown, Scope scope) {
        Query query = read.query();
        Iterable<Life> lives = query.kind() == Kind.GET
                ? Stream.ofNullable(history.lives.get(query.item())).toList()
                : history.livesIn(query.layers());
        for (Life life : lives) {
            if (!scope.concerns(life)) {
                continue;
            }
            List<State> saved =
                    life.savedDuring(read.call().start(), read.call().end());
            if (!scope.holdsAll(saved)) {
                continue;
            }
            if (!shown.containsKey(life.item)) {
                List<State> possible =
                        life.during(read.call().start(), read.call().end());
                if (scope.holdsAll(possible) && !mayLack(read, possible)) {
                    wrong(possible.size() > 1 ? MOVES : EXACT, read, "lacks " + possible.getFirst().write);
                }
            } else if (saved.size() > 1
                    && query.searches()
                    && query.kind() != Kind.PAGED
                    && scope.holdsAll(
                            life.during(read.call().start(), read.call().end()))) {
                countMove(read, saved);
            }
        }
    }

    /** Pages may pass over an item that changes, and one that was restored may have expired since. */
    private static boolean mayLack(Read read, List<State> possible) {
        return switch (read.query().kind()) {
            case PAGED -> possible.size() > 1;
            case BACKUP ->
                possible.stream()
                        .map(state -> Objects.requireNonNull(state.content).timer())
                        .anyMatch(timer -> timer != null
                                && timer.call().start()
                                                + timer.change().extras().ttl() * 1e9
                                        < read.call().end() + RESTORED_WITHIN.toNanos());
            default -> false;
        };
    }

    private void countMove(Read read, List<State> possible) {
        State to = possible.get(0);
        State from = possible.get(1);
        if (Objects.equals(from.place, to.place)) {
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

    /** What a get, a backup or a final read gets wrong is lost, rather than missed. */
    private void wrong(Promise promise, Read read, String how) {
        Call call = read.call();
        boolean lost = call.role() == Role.FINAL
                || read.query().kind() == Kind.GET
                || read.query().kind() == Kind.BACKUP;
        String text = read.query() + " " + how;
        verdicts.violated(lost ? DURABLE : promise, call.start(), text);
        if (history.rebalanced(call.start(), call.end())) {
            verdicts.violated(WHOLE, call.start(), "beside a split, merge or move, " + text);
        }
    }
}
