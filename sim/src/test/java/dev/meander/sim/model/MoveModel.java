package dev.meander.sim.model;

import static dev.meander.sim.model.Home.NOWHERE;
import static dev.meander.sim.model.Rule.ARRIVAL_COMPLETE;
import static dev.meander.sim.model.Rule.CHASE;
import static dev.meander.sim.model.Rule.CHASE_ON;
import static dev.meander.sim.model.Rule.CONFLICT_RECEIPT;
import static dev.meander.sim.model.Rule.DEPARTED_ONLY_IF_SEARCHED;
import static dev.meander.sim.model.Rule.LAST_STEP_COMPLETE;
import static dev.meander.sim.model.Rule.ONE_CHANGE_AT_A_TIME;
import static dev.meander.sim.model.Rule.RENUMBER;
import static dev.meander.sim.model.Rule.RESUME;
import static dev.meander.sim.model.Rule.RETAIN_NOTES;
import static dev.meander.sim.model.Rule.VERSION_ABOVE_STAMP;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.meander.sim.model.Home.Change;
import dev.meander.sim.model.Rule.Fault;
import dev.meander.sim.model.Slot.Answer;
import dev.meander.sim.model.Slot.Note;
import dev.meander.sim.model.State.Draft;
import dev.meander.sim.model.State.Query;
import dev.meander.sim.model.State.Site;
import dev.meander.sim.model.State.Step;
import dev.meander.sim.model.State.Turn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The move protocol for one name: all that can happen next in a state, and what must hold in it. The home's leader may
 * change at any time, and every step and watched write may come late, twice or never. Each key has a range of its own.
 */
record MoveModel(Bounds bounds, Set<Rule> rules) {
    /**
     * @param writes after the item has been put at the first key
     * @param forgettings how often a note or the receipts are forgotten, or another name's note raises a floor
     */
    record Bounds(int keys, int writes, int forgettings, Focus focus) {}

    /** What a search adds to the writes and their steps. All together would be too many states. */
    enum Focus {
        QUERY,
        /** A chase from any note, however old: the item may not have been in the query's answer when that began. */
        OLD_NOTE,
        RETRIES,
        DEPOSED_LEADER,
        FEED
    }

    /** Takes a move's name, and what it changes. */
    interface Moves extends BiConsumer<String, Consumer<Draft>> {}

    State start() {
        Change insert = new Change(1, NOWHERE, 0);
        List<Site> ground = new ArrayList<>(Collections.nCopies(bounds.keys, new Site(Slot.EMPTY, Slot.EMPTY)));
        ground.set(0, new Site(new Slot(1, null, 0), new Slot(1, null, 0)));
        return new State(
                new Home(insert, false, null, 1, 0),
                null,
                null,
                ground,
                Set.of(Step.first(insert)),
                List.of(),
                null,
                Set.of(1),
                Set.of(),
                bounds.writes,
                bounds.forgettings,
                Records.first(bounds.keys),
                null);
    }

    void moves(State now, Moves moves) {
        if (now.leader() == null || !rules.contains(ONE_CHANGE_AT_A_TIME)) {
            writes(now, moves);
        }
        leaders(now, moves);
        for (Step step : now.sent()) {
            moves.accept("a late step is applied", next -> apply(step, next));
        }
        for (int key = 0; key < bounds.keys; key++) {
            upkeep(now, key, moves);
        }
        if (bounds.focus == Focus.QUERY) {
            query(now, moves);
        } else if (bounds.focus == Focus.OLD_NOTE) {
            chaseOldNote(now, moves);
        }
    }

    /** Whether the home is idle, and any query can get its copy with one more read. */
    static boolean isAtRest(State state) {
        Query query = state.query();
        if (query == null || query.acknowledged() > 0 || state.leader() != null) {
            return state.leader() == null;
        }
        int key = state.home().last().to();
        Note lead = query.lead();
        return query.unread().contains(key) || (query.unread().isEmpty() && lead != null && lead.to() == key);
    }

    static @Nullable Fault faultOf(State state) {
        if (state.fault() != null) {
            return state.fault();
        }
        if (!Collections.disjoint(state.acknowledged(), state.replaced())) {
            return Fault.WRONG_VERSION;
        }
        if (state.records().differ()) {
            return Fault.FEED_DIFFERS;
        }
        int acknowledged = Collections.max(state.acknowledged());
        if (state.ground().stream()
                .flatMap(site -> site.readable().stream())
                .anyMatch(slot -> slot.item() != 0 && slot.item() < acknowledged)) {
            return Fault.STALE_COPY;
        }
        Change row = state.home().last();
        for (int key = 0; key < state.ground().size() && state.leader() == null; key++) {
            if (state.ground().get(key).logged().item() != (key == row.to() ? row.version() : 0)) {
                return Fault.GROUND_DIFFERS;
            }
        }
        return null;
    }

    private void writes(State now, Moves moves) {
        Home home = now.home();
        if (now.stamps().stream().anyMatch(stamp -> home.isNew(stamp, rules))) {
            moves.accept("a retry is taken for a new write", next -> next.fault = Fault.JUDGED_TWICE);
        }
        if (now.writesLeft() == 0) {
            return;
        }
        // A query promises nothing of an item that is deleted under it.
        boolean deletes = home.last().to() != NOWHERE && now.query() == null;
        for (int to : IntStream.range(deletes ? NOWHERE : 0, bounds.keys).toArray()) {
            moves.accept("the home logs a write", next -> log(next, to, home.highest() + 1));
            for (int stamp : newStamps(now)) {
                moves.accept("the home logs a watched write", next -> {
                    log(next, to, versionFor(home, stamp));
                    next.home = next.home.withReceipt(stamp, versionFor(home, stamp));
                    next.stamps.add(stamp);
                });
            }
        }
        for (int stamp : newStamps(now)) {
            moves.accept("a watched write fails its condition", next -> {
                next.writesLeft--;
                next.home = rules.contains(CONFLICT_RECEIPT) ? home.withReceipt(stamp, versionFor(home, stamp)) : home;
                next.stamps.add(stamp);
            });
        }
    }

    /** A client's stamps rise. These are the lowest that the home takes, and one that is ahead of its versions. */
    private List<Integer> newStamps(State now) {
        int lowest = Math.max(
                now.home().forgotten(),
                now.stamps().isEmpty() ? 0 : now.stamps().getLast() + 1);
        return bounds.focus == Focus.RETRIES
                ? List.of(lowest, Math.max(lowest, now.home().highest()) + 1)
                : List.of();
    }

    private int versionFor(Home home, int stamp) {
        return Math.max(home.highest(), rules.contains(VERSION_ABOVE_STAMP) ? stamp : 0) + 1;
    }

    private static void log(Draft next, int to, int version) {
        next.writesLeft--;
        next.home = next.home.move(to, version);
        next.leader = next.send(Step.first(next.home.last()));
    }

    private void leaders(State now, Moves moves) {
        Turn leader = now.leader();
        Turn deposed = now.deposed();
        if (leader != null && mayGoOn(now, leader)) {
            moves.accept("the leader's step goes on", next -> next.leader = goOn(leader, true, next));
        }
        if (deposed != null && mayGoOn(now, deposed)) {
            moves.accept("the deposed leader's step goes on", next -> next.deposed = goOn(deposed, false, next));
        }
        if (leader == null) {
            moves.accept("the home logs the change as done", next -> next.home = next.home.done());
        }
        moves.accept("the home gets a new leader", next -> {
            next.deposed = bounds.focus == Focus.DEPOSED_LEADER ? leader : null;
            next.leader =
                    next.home.pending() && rules.contains(RESUME) ? next.send(Step.first(next.home.last())) : null;
        });
        if (bounds.focus == Focus.RETRIES && now.forgettingsLeft() > 0) {
            moves.accept("the home forgets its receipts", next -> {
                next.forgettingsLeft--;
                next.home = next.home.forgetReceipts();
            });
        }
    }

    /** The ground applies a step at any time, but holds its answer back until the entry is complete. */
    private boolean mayGoOn(State now, Turn turn) {
        return turn.answer() == null
                || now.ground().get(turn.step().key()).isComplete()
                || !rules.contains(turn.step().isLast() ? LAST_STEP_COMPLETE : ARRIVAL_COMPLETE);
    }

    /** Returns what that leader waits for next. */
    private @Nullable Turn goOn(Turn turn, boolean leads, Draft next) {
        Step step = turn.step();
        Answer answer = turn.answer();
        if (answer == null) {
            return new Turn(step, apply(step, next));
        }
        if (answer == Answer.TAKEN) {
            if (bounds.focus == Focus.FEED) {
                next.records = next.records.answered(step);
            }
            if (!step.isLast()) {
                return next.send(new Step(step.change(), false));
            }
            next.acknowledged.add(step.change().version());
            return null;
        }
        if (leads && answer == Answer.BELOW_FLOOR && rules.contains(RENUMBER)) {
            next.replaced.add(step.change().version());
            next.home =
                    next.home.renumberAbove(next.ground.get(step.key()).logged().floor());
            return next.send(Step.first(next.home.last()));
        }
        return leads ? new Turn(step, null) : null;
    }

    private Answer apply(Step step, Draft next) {
        Slot slot = next.ground.get(step.key()).logged();
        Change change = step.change();
        Slot.Stepped stepped = step.arrive()
                ? slot.arrive(change.version(), rules)
                : slot.depart(new Note(change.version(), change.to(), next.query != null, slot.item()), rules);
        next.log(step.key(), stepped.slot());
        boolean changed = stepped.slot().item() != slot.item();
        if (bounds.focus == Focus.FEED && (changed || !rules.contains(Rule.RECORD_ONLY_CHANGES))) {
            next.records = next.records.add(step, rules.contains(Rule.STEPS_CARRY_TIME));
        }
        return stepped.answer();
    }

    private void upkeep(State now, int key, Moves moves) {
        Site site = now.ground().get(key);
        Slot slot = site.logged();
        moves.accept("a range's entries become complete", next -> next.ground.set(key, new Site(slot, slot)));
        if (now.forgettingsLeft() == 0) {
            return;
        }
        Note note = slot.note();
        if (note != null && note.equals(site.complete().note()) && !(note.young() && rules.contains(RETAIN_NOTES))) {
            moves.accept("a note is forgotten", next -> {
                next.forgettingsLeft--;
                next.log(key, slot.withoutNote());
            });
        }
        moves.accept("another name's note raises a floor", next -> {
            next.forgettingsLeft--;
            next.log(key, slot.withFloor(now.home().highest()));
        });
    }

    private void query(State now, Moves moves) {
        Query query = now.query();
        if (query == null) {
            if (now.leader() == null
                    ? now.home().last().to() != NOWHERE
                    : isMove(now.home().last())) {
                moves.accept("a query begins", this::beginQuery);
            }
            return;
        }
        Note lead = query.lead();
        for (int key : query.unread()) {
            for (Slot slot : now.ground().get(key).readable()) {
                // A query that gets a copy has kept its promise, so that run is of no further interest.
                if (slot.item() == 0) {
                    moves.accept("the query reads a key", next -> read(query, key, slot, next));
                }
            }
        }
        if (query.unread().isEmpty() && lead != null) {
            now.ground().get(lead.to()).readable().forEach(slot -> chase(lead, slot, moves));
        }
    }

    /** Such a query need not find the item, but any copy that it takes must be new enough. */
    private void chaseOldNote(State now, Moves moves) {
        Query query = now.query();
        if (query == null) {
            int acknowledged = Collections.max(now.acknowledged());
            now.ground().stream()
                    .flatMap(site -> site.readable().stream())
                    .map(Slot::note)
                    .filter(note -> note != null && note.to() != NOWHERE)
                    .forEach(note -> moves.accept(
                            "a chase begins", next -> next.query = new Query(Set.of(), note, Set.of(), acknowledged)));
            return;
        }
        Note lead = Objects.requireNonNull(query.lead());
        for (Slot slot : now.ground().get(lead.to()).readable()) {
            Note note = slot.note();
            if (slot.item() >= lead.version() || note == null || note.version() <= lead.version()) {
                continue;
            }
            boolean trusted = query.searched().contains(lead.to()) || !rules.contains(DEPARTED_ONLY_IF_SEARCHED);
            if (trusted && note.row() >= lead.version() && note.row() < query.acknowledged()) {
                moves.accept("the chase takes the row that has left", next -> next.fault = Fault.STALE_COPY);
            }
            if (note.to() != NOWHERE) {
                Set<Integer> searched = Set.copyOf(Sets.union(query.searched(), Set.of(lead.to())));
                moves.accept(
                        "the chase finds a note",
                        next -> next.query = new Query(Set.of(), note, searched, query.acknowledged()));
            }
        }
    }

    private static boolean isMove(Change change) {
        return change.from() != NOWHERE && change.to() != NOWHERE;
    }

    private void beginQuery(Draft next) {
        next.query = new Query(IntStream.range(0, bounds.keys).boxed().collect(toSet()), null);
        next.ground.replaceAll(
                site -> Objects.equals(site.logged().note(), site.complete().note())
                        ? site
                        : new Site(site.logged().withYoungNote(), site.complete()));
    }

    private void read(Query query, int key, Slot slot, Draft next) {
        Note note = slot.note();
        Note lead = query.lead();
        boolean leadsOn = note != null && note.young() && (lead == null || note.version() > lead.version());
        search(Sets.difference(query.unread(), Set.of(key)), leadsOn && rules.contains(CHASE) ? note : lead, next);
    }

    /** At a replica that has neither the item, nor a note, nor a floor to explain that, the query waits. */
    private void chase(Note lead, Slot slot, Moves moves) {
        Note note = slot.note();
        if (slot.item() >= lead.version()) {
            return;
        }
        if (note != null && note.version() >= lead.version()) {
            moves.accept(
                    "the chase finds a note", next -> search(Set.of(), rules.contains(CHASE_ON) ? note : null, next));
        } else if (slot.floor() >= lead.version()) {
            moves.accept("the chase finds only a floor", next -> search(Set.of(), null, next));
        }
    }

    private static void search(Set<Integer> unread, @Nullable Note lead, Draft next) {
        next.query = new Query(Set.copyOf(unread), lead);
        if (unread.isEmpty() && (lead == null || lead.to() == NOWHERE)) {
            next.fault = Fault.QUERY_MISSES;
        }
    }
}
