package dev.meander.check.judge;

import static dev.meander.check.history.Promise.EXACT;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.judge.Life.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a limit cuts through the items on one point, the choice among them is the same whatever the ranges and servers:
 * if one answer takes an item and leaves out another, no answer does the reverse.
 */
final class TieRules {
    /** The items that were ever on one point. A set of them is a set of positions in {@code lives}. */
    private static final class Pile {
        final List<Life> lives;
        final Map<String, Integer> positions = new HashMap<>();

        /** For each item, those that it has been preferred to. */
        final List<BitSet> beaten = new ArrayList<>();

        Pile(List<Life> lives) {
            this.lives = lives;
            for (Life life : lives) {
                positions.put(life.item, beaten.size());
                beaten.add(new BitSet());
            }
        }
    }

    private final History history;
    private final Verdicts verdicts;
    private final Map<Place, Pile> piles = new HashMap<>();

    TieRules(History history, Verdicts verdicts) {
        this.history = history;
        this.verdicts = verdicts;
        SetMultimap<Place, Life> visitors = LinkedHashMultimap.create(16, 1);
        for (Life life : history.lives.values()) {
            life.states.stream().filter(state -> state.place != null).forEach(state -> visitors.put(state.place, life));
        }
        visitors.asMap().forEach((place, lives) -> {
            if (lives.size() > 1) {
                piles.put(place, new Pile(List.copyOf(lives)));
            }
        });
    }

    void judge(Read read) {
        Query query = read.query();
        // Under an order, the items on one point are not all tied.
        if (query.limit() == 0
                || !read.call().ok()
                || (query.ranking() != null && !query.ranking().order().isEmpty())) {
            return;
        }
        List<Copy> rows = Arrays.stream(read.copies()).mapToObj(history::copy).toList();
        int end = 0;
        for (List<Copy> page : Lists.partition(rows, query.limit())) {
            end += page.size();
            Place point = page.getLast().place();
            Pile pile = piles.get(point);
            if (page.size() == query.limit() && pile != null) {
                BitSet leftOut = present(read, pile, point);
                leftOut.andNot(among(pile, rows.subList(0, end)));
                List<Copy> tied =
                        page.stream().filter(row -> row.place().equals(point)).toList();
                judgeChoice(read, pile, among(pile, tied), leftOut);
            }
        }
    }

    private static BitSet among(Pile pile, List<Copy> rows) {
        BitSet items = new BitSet();
        for (Copy row : rows) {
            Integer position = pile.positions.get(row.item());
            if (position != null) {
                items.set(position);
            }
        }
        return items;
    }

    /** Those that were asked for, and on the point throughout. Over several pages they must not have changed at all. */
    private static BitSet present(Read read, Pile pile, Place point) {
        Query query = read.query();
        Scope scope = new Scope(query, query.radius(), AnswerRules.TOLERANCE);
        BitSet items = new BitSet();
        for (int i = 0; i < pile.lives.size(); i++) {
            Life life = pile.lives.get(i);
            List<State> possible = life.during(read.call().start(), read.call().end());
            items.set(
                    i,
                    query.takes(life.layer)
                            && (query.kind() != Kind.PAGED || possible.size() == 1)
                            && scope.holdsAll(possible)
                            && possible.stream().allMatch(state -> point.equals(state.place)));
        }
        return items;
    }

    private void judgeChoice(Read read, Pile pile, BitSet taken, BitSet leftOut) {
        verdicts.count(EXACT, "limits that cut through a tie", !leftOut.isEmpty());
        leftOut.stream()
                .filter(loser -> pile.beaten.get(loser).intersects(taken))
                .findFirst()
                .ifPresentOrElse(
                        loser -> verdicts.violated(
                                EXACT,
                                read.call().start(),
                                read.query() + " leaves out " + pile.lives.get(loser).item
                                        + " for a tied item that an earlier answer left out for it"),
                        () -> taken.stream()
                                .forEach(winner -> pile.beaten.get(winner).or(leftOut)));
    }
}
