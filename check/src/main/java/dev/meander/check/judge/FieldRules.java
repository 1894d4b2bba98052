package dev.meander.check.judge;

import static dev.meander.check.history.Promise.BY_FIELD;

import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Found;
import dev.meander.check.history.Where;
import dev.meander.check.judge.Life.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A lookup by field has each item that has its value in all the states that it may have met, and only in one that does. */
final class FieldRules {
    private final History history;
    private final Verdicts verdicts;

    FieldRules(History history, Verdicts verdicts) {
        this.history = history;
        this.verdicts = verdicts;
    }

    void judge(Found found) {
        verdicts.count(
                BY_FIELD, "lookups that failed, or had no index", !found.call().ok());
        if (!found.call().ok()) {
            return;
        }
        verdicts.count(BY_FIELD, "lookups answered", 1);
        verdicts.count(BY_FIELD, "  through HTTP", found.call().http());
        Map<String, Copy> unexplained = new HashMap<>();
        found.copies().forEach(copy -> unexplained.put(copy.item(), copy));
        if (unexplained.size() < found.copies().size()) {
            wrong(found, "has an item twice");
        }
        for (Life life : history.livesIn(List.of(found.layer()))) {
            List<State> possible =
                    life.during(found.call().start(), found.call().end());
            Copy copy = unexplained.get(life.item);
            boolean owed = !possible.isEmpty() && possible.stream().allMatch(state -> matches(state, found));
            verdicts.exercised(BY_FIELD, "items that had to be found", owed ? 1 : 0);
            verdicts.count(BY_FIELD, "  while they were being changed", owed && possible.size() > 1);
            if (copy == null && owed) {
                wrong(found, "lacks " + life.item);
            } else if (copy != null
                    && possible.stream().anyMatch(state -> matches(state, found) && shows(state, copy))) {
                unexplained.remove(life.item);
            }
        }
        unexplained.values().forEach(copy -> wrong(found, "has " + copy + ", which was not so then"));
    }

    private static boolean matches(State state, Found found) {
        return state.content != null && Where.allHold(List.of(found.where()), state.content.fields());
    }

    private static boolean shows(State state, Copy copy) {
        return state.content != null
                && state.content.value().equals(copy.value())
                && state.content.fields().equals(copy.fields())
                && state.content.place().equals(copy.place());
    }

    private void wrong(Found found, String how) {
        verdicts.violated(BY_FIELD, found.call().start(), "the lookup of " + found.where() + " " + how);
    }
}
