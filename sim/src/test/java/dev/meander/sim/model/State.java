package dev.meander.sim.model;

import dev.meander.sim.model.Home.Change;
import dev.meander.sim.model.Rule.Fault;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One state of the model.
 *
 * @param leader what the home's leader is doing, if anything
 * @param deposed likewise for a former leader that has not heard of its successor, and can log nothing
 * @param sent every step so far. Any of them may be delivered again at any time.
 * @param stamps those of the watched client's writes, any of which may come again at any time
 * @param acknowledged versions
 * @param replaced the versions that floors have made the home give up
 */
record State(
        Home home,
        @Nullable Turn leader,
        @Nullable Turn deposed,
        List<Site> ground,
        Set<Step> sent,
        List<Integer> stamps,
        @Nullable Query query,
        Set<Integer> acknowledged,
        Set<Integer> replaced,
        int writesLeft,
        int forgettingsLeft,
        Records records,
        @Nullable Fault fault) {

    /** A key with a range of its own: as its log has it, and at the leased replica that is furthest behind. */
    record Site(Slot logged, Slot complete) {
        boolean isComplete() {
            return logged.equals(complete);
        }

        List<Slot> readable() {
            return List.of(logged, complete);
        }
    }

    record Step(Change change, boolean arrive) {
        static Step first(Change change) {
            return new Step(change, change.to() != Home.NOWHERE);
        }

        int key() {
            return arrive ? change.to() : change.from();
        }

        boolean isLast() {
            return !arrive || change.from() == Home.NOWHERE;
        }
    }

    /** A step that a leader waits for, and the ground's answer once that has applied it. */
    record Turn(Step step, Slot.@Nullable Answer answer) {}

    /**
     * A query over all keys that has no copy yet, and the newest note that it has seen.
     *
     * @param searched the keys at which its chase has found a note
     * @param acknowledged the newest version that was acknowledged when it began
     */
    record Query(Set<Integer> unread, Slot.@Nullable Note lead, Set<Integer> searched, int acknowledged) {
        Query(Set<Integer> unread, Slot.@Nullable Note lead) {
            this(unread, lead, Set.of(), 0);
        }
    }

    /** The next state, while it is being made. */
    static final class Draft {
        Home home;

        @Nullable
        Turn leader;

        @Nullable
        Turn deposed;

        final List<Site> ground;
        final Set<Step> sent;
        final List<Integer> stamps;

        @Nullable
        Query query;

        final Set<Integer> acknowledged;
        final Set<Integer> replaced;
        int writesLeft;
        int forgettingsLeft;
        Records records;

        @Nullable
        Fault fault;

        private Draft(State from) {
            home = from.home;
            leader = from.leader;
            deposed = from.deposed;
            ground = new ArrayList<>(from.ground);
            sent = new HashSet<>(from.sent);
            stamps = new ArrayList<>(from.stamps);
            query = from.query;
            acknowledged = new HashSet<>(from.acknowledged);
            replaced = new HashSet<>(from.replaced);
            writesLeft = from.writesLeft;
            forgettingsLeft = from.forgettingsLeft;
            records = from.records;
        }

        /** Applies an entry, which is not yet complete. */
        void log(int key, Slot slot) {
            ground.set(key, new Site(slot, ground.get(key).complete));
        }

        Turn send(Step step) {
            sent.add(step);
            return new Turn(step, null);
        }
    }

    State then(Consumer<Draft> change) {
        Draft next = new Draft(this);
        change.accept(next);
        return new State(
                next.home,
                next.leader,
                next.deposed,
                List.copyOf(next.ground),
                Set.copyOf(next.sent),
                List.copyOf(next.stamps),
                next.query,
                Set.copyOf(next.acknowledged),
                Set.copyOf(next.replaced),
                next.writesLeft,
                next.forgettingsLeft,
                next.records,
                next.fault);
    }
}
