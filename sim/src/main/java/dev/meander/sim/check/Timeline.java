package dev.meander.sim.check;

import static java.util.stream.Collectors.joining;

import dev.meander.client.Item;
import dev.meander.sim.world.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The writes of one item in the order in which they began, after a delete that stands for the empty store. */
final class Timeline {
    final List<Change> changes = new ArrayList<>();
    private final Name name;

    /** Those that have succeeded, once it is resolved. */
    private List<Change> drops = List.of();

    /** When the cluster came to rest, and the highest version that a read had shown by then. */
    long restBegan = Long.MAX_VALUE;

    long newestSeen;

    Timeline(Name name) {
        this.name = name;
        Change nothing = new Change(0, name, null, 0, Change.Condition.NONE, Details.NONE, -2);
        nothing.end = -1;
        nothing.outcome = Change.Outcome.SAVED;
        changes.add(nothing);
    }

    void add(Change change) {
        changes.add(change);
    }

    /** Takes note that a read or a feed saw the item, with its value. */
    void observe(Item item, Object read) {
        List<Change> like = changes.stream()
                .filter(change -> change.state.mayBe(item, true))
                .toList();
        List<Change> sources = like.stream()
                .filter(change -> !change.refused() && change.version == item.version())
                .toList();
        sources = sources.isEmpty() ? like.stream().filter(Change::isHidden).toList() : sources;
        if (sources.isEmpty()) {
            String rule = like.isEmpty()
                    ? "never written"
                    : like.stream().allMatch(Change::refused) ? "refused write shows" : "write applied twice";
            throw violation(rule, item + " came back: " + read);
        }
        if (sources.size() == 1) {
            sources.getFirst().version = item.version();
        }
    }

    /** Works out the state after each write, from what is known of their order. */
    void resolve() {
        drops = changes.stream().filter(change -> change.drop && change.saved()).toList();
        List<Change> known = changes.stream()
                .filter(change -> change.version != 0)
                .sorted(Comparator.comparingLong(change -> change.version))
                .toList();
        List<State> any = new ArrayList<>();
        for (Change change : changes) {
            // What each write brings by itself, as if it came first.
            change.state = State.after(change, List.of(changes.getFirst().state));
            if (!change.refused()) {
                any.add(change.state);
            }
        }
        // A patch that is not placed may have followed anything. That takes in whatever other patches would add.
        for (Change change : changes) {
            if (change.details.patch() != null && change.version == 0) {
                change.state = State.after(change, any);
            }
        }
        Change previous = changes.getFirst();
        for (Change change : known) {
            if (change.details.patch() != null) {
                change.state = State.after(
                        change,
                        predecessors(previous, change).map(each -> each.state).toList());
            }
            previous = change;
        }
        previous = changes.getFirst();
        for (Change change : known) {
            boolean inherits = change.details.patch() != null && change.saved() && change.existed;
            change.putBy = inherits
                    ? predecessors(previous, change)
                            .filter(last -> !last.isDelete())
                            .mapToLong(last -> last.putBy)
                            .max()
                            .orElse(Long.MAX_VALUE)
                    : change.saved() ? change.end : Long.MAX_VALUE;
            previous = change;
        }
    }

    /** Whether a drop that had ended by that time has surely deleted what the change left, however it was patched. */
    private boolean isDroppedBy(long time, Change change) {
        return !change.isDelete() && drops.stream().anyMatch(drop -> drop.end < time && change.putBy < drop.begin);
    }

    /** The one before it by version, and those that nobody saw and that may have come between the two. */
    Stream<Change> predecessors(Change previous, Change change) {
        long end = change.saved() ? change.end : Long.MAX_VALUE;
        return Stream.concat(
                Stream.of(previous).filter(last -> !isDroppedBy(change.begin, last)),
                changes.stream()
                        .filter(hidden -> hidden.begin <= end
                                && (hidden.isHidden()
                                        || (hidden.drop && hidden.saved() && hidden.end >= previous.begin))));
    }

    /** The writes that a read between these times may take for the item's last. */
    List<Change> visible(long begin, long end) {
        long newestVersion = begin >= restBegan ? newestSeen : 0;
        // The delete that stands for the empty store ends before 0.
        long latestBegin = newestVersion == 0 ? Long.MIN_VALUE : 0;
        for (Change change : changes) {
            if (change.saved() && change.end < begin) {
                newestVersion = Math.max(newestVersion, change.version);
                latestBegin = Math.max(latestBegin, change.begin);
            }
        }
        List<Change> visible = new ArrayList<>();
        for (Change change : changes) {
            boolean replaced = (change.version != 0 && change.version < newestVersion)
                    || (change.saved() && change.end < latestBegin)
                    || isDroppedBy(begin, change);
            if (change.begin <= end && !change.refused() && !replaced) {
                visible.add(change);
            }
        }
        return visible;
    }

    static boolean isCopy(Item item, Change change, boolean values) {
        return change.state.mayBe(item, values) && (change.version == 0 || change.version == item.version());
    }

    Violation violation(String rule, String details) {
        return new Violation(
                rule,
                name + ": " + details
                        + changes.stream()
                                .skip(1)
                                .map(change -> "\n  " + change)
                                .collect(joining()));
    }
}
