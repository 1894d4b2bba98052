package dev.meander.check.judge;

import static dev.meander.check.history.Promise.DURABLE;
import static dev.meander.check.history.Promise.EXACT;
import static dev.meander.check.history.Promise.WHOLE;

import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Condition;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Drop;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Where;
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
        history.unexplained.forEach(write ->
                verdicts.violated(DURABLE, write.call().start(), "the writes of lower versions do not allow " + write));
        history.all(Drop.class)
                .forEach(drop ->
                        verdicts.count(DURABLE, "layers dropped", drop.call().ok()));
        for (Life life : history.lives.values()) {
            verdicts.count(
                    EXACT,
                    "items that had to expire by a certain time",
                    life.states.stream().filter(state -> state.overdue).count());
        }
    }

    private void judgeOutcome(Write write) {
        Change change = write.change();
        Call call = write.call();
        boolean missing = call.outcome().equals(Event.NOT_FOUND);
        boolean conflict = missing || call.outcome().equals(Event.CONFLICT);
        verdicts.count(DURABLE, "writes saved", call.ok());
        verdicts.count(DURABLE, "  through HTTP", call.ok() && call.http());
        verdicts.count(DURABLE, "  deletes", call.ok() && change.deletes());
        verdicts.count(DURABLE, "  patches", call.ok() && change.extras().patch());
        verdicts.count(
                DURABLE,
                "  with a condition on fields",
                call.ok() && !change.extras().where().isEmpty());
        verdicts.count(
                DURABLE, "  with a time to live", call.ok() && change.extras().ttl() > 0);
        verdicts.count(
                DURABLE,
                "  with a request key",
                call.ok() && !change.extras().key().isEmpty());
        verdicts.count(DURABLE, "  conditional", call.ok() && change.condition() != Condition.NONE);
        verdicts.count(
                DURABLE,
                "  of an empty value",
                call.ok()
                        && !change.deletes()
                        && !change.extras().patch()
                        && change.value().isEmpty());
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
                .anyMatch(state -> missing
                        ? change.extras().patch() && state.content == null
                        : conflict ? !holds(change, state, false) : mayPrecede(write, state));
        if (!explained) {
            verdicts.violated(DURABLE, call.start(), "no state of the item explains the outcome of " + write);
        }
    }

    /** @param anyVersion whether the state may have whichever version is asked for */
    private static boolean holds(Change change, State state, boolean anyVersion) {
        List<Where> where = change.extras().where();
        Content content = state.content;
        return (content == null ? where.isEmpty() : Where.allHold(where, content.fields()))
                && switch (change.condition()) {
                    case NONE -> true;
                    case ABSENT -> content == null;
                    case PRESENT -> content != null;
                    case VERSION -> content != null && (anyVersion || state.version == change.ifVersion());
                };
    }

    private static boolean mayPrecede(Write write, State state) {
        boolean exists = state.content != null;
        return holds(write.change(), state, state.setBack)
                && (exists || !write.change().extras().patch())
                && (write.existed() == null || write.existed() == exists);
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
        Write last = null;
        for (State state : applied) {
            Write write = Objects.requireNonNull(state.write);
            if (write.equals(last)) {
                continue;
            }
            last = write;
            Change change = write.change();
            if (state.version == previous || state.acknowledged < lastSent) {
                verdicts.violated(DURABLE, state.sent, "versions do not rise with time at " + state.write);
            }
            if (change.condition() == Condition.VERSION
                    && change.ifVersion() != previous
                    && life.during(state.sent, write.call().end()).stream().noneMatch(other -> other.setBack)) {
                verdicts.violated(DURABLE, state.sent, "version " + previous + " came just before " + state.write);
            }
            lastSent = Math.max(lastSent, state.sent);
            previous = state.version;
        }
    }
}
