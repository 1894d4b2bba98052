package dev.meander.check.judge;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.EXACT;
import static dev.meander.check.history.Promise.WHOLE;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Condition;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Event.Write;
import dev.meander.check.judge.Life.State;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Every copy comes from one write that was not refused, and the outcomes of an item's writes fit one order. */
final class WriteRules {
    private final History history;
    private final Verdicts verdicts;

    WriteRules(History history, Verdicts verdicts) {
        this.history = history;
        this.verdicts = verdicts;
    }

    void judge() {
        history.all(Write.class).forEach(this::judgeOutcome);
        history.all(Copy.class).forEach(this::judgeOrigin);
        history.lives.values().forEach(this::judgeVersions);
    }

    private void judgeOutcome(Write write) {
        Change change = write.change();
        Call call = write.call();
        boolean conflict = call.outcome().equals(Event.CONFLICT);
        verdicts.count(DURABLE, "writes saved", call.ok());
        verdicts.count(DURABLE, "  through HTTP", call.ok() && call.http());
        verdicts.count(DURABLE, "  deletes", call.ok() && change.place() == null);
        verdicts.count(DURABLE, "  conditional", call.ok() && change.condition() != Condition.NONE);
        verdicts.count(
                DURABLE,
                "  of an empty value",
                call.ok() && change.place() != null && change.value().isEmpty());
        verdicts.count(DURABLE, "  rows of an import", call.ok() && call.role() == Role.IMPORT);
        verdicts.count(DURABLE, "conflicts", conflict);
        verdicts.count(DURABLE, "writes of unknown outcome", call.unknown());
        verdicts.count(WHOLE, "writes refused, which must never appear", !call.ok() && !call.unknown() && !conflict);
        if (!call.ok() && !conflict) {
            return;
        }
        Life life = Objects.requireNonNull(history.lives.get(change.item()));
        boolean explained = life.during(call.start(), call.end()).stream()
                .filter(state -> !write.equals(state.write))
                .anyMatch(state -> conflict ? mayFail(change, state) : mayPrecede(write, state));
        if (!explained) {
            verdicts.violated(DURABLE, call.start(), "no state of the item explains the outcome of " + write);
        }
    }

    private static boolean mayFail(Change change, State state) {
        return switch (change.condition()) {
            case NONE -> false;
            case ABSENT -> state.place != null;
            case PRESENT -> state.place == null;
            case VERSION -> state.place == null || state.version != change.ifVersion();
        };
    }

    private static boolean mayPrecede(Write write, State state) {
        return !mayFail(write.change(), state) && (write.existed() == null || write.existed() == (state.place != null));
    }

    private void judgeOrigin(Copy copy) {
        if (!history.origins(copy).isEmpty()) {
            return;
        }
        Write refused = history.refusalOf(copy);
        List<State> alike = history.alike(copy);
        if (refused != null) {
            verdicts.violated(WHOLE, refused.call().start(), "a refused write happened, as " + copy + ": " + refused);
        } else if (alike.isEmpty()) {
            verdicts.violated(EXACT, 0, "nobody wrote " + copy);
        } else {
            State state = alike.getLast();
            verdicts.violated(
                    DURABLE, state.sent, "one write has two versions, " + state.version + " and that of " + copy);
        }
    }

    private void judgeVersions(Life life) {
        List<State> applied = life.states.stream()
                .filter(state -> state.version != 0)
                .sorted(Comparator.comparingLong(state -> state.version))
                .toList();
        long lastSent = -1;
        long previous = 0;
        for (State state : applied) {
            Change change = Objects.requireNonNull(state.write).change();
            if (state.version == previous || state.acknowledged < lastSent) {
                verdicts.violated(DURABLE, state.sent, "versions do not rise with time at " + state.write);
            }
            if (change.condition() == Condition.VERSION && change.ifVersion() != previous) {
                verdicts.violated(DURABLE, state.sent, "version " + previous + " came just before " + state.write);
            }
            lastSent = Math.max(lastSent, state.sent);
            previous = state.version;
        }
    }
}
