package dev.meander.sim.check;

import static java.util.stream.Collectors.joining;

import dev.meander.client.Item;
import dev.meander.sim.world.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The writes of one item in the order in which they began, after a delete that stands for the empty store. */
final class Timeline {
    final List<Change> changes = new ArrayList<>();
    private final Name name;

    Timeline(Name name) {
        this.name = name;
        Change nothing = new Change(0, name, null, 0, Change.Condition.NONE, -2);
        nothing.end = -1;
        nothing.outcome = Change.Outcome.SAVED;
        changes.add(nothing);
    }

    void add(Change change) {
        changes.add(change);
    }

    /** Takes note that a read saw the item. */
    void observe(Item item, Read read) {
        if (!read.question().values()) {
            return;
        }
        Change source = changes.stream()
                .filter(change -> isCopy(item, change, true))
                .findAny()
                .orElseThrow(() -> violation("never written", item + " came back: " + read));
        if (source.refused()) {
            throw violation("refused write shows", item + " came back: " + read);
        }
        if (source.version != 0 && source.version != item.version()) {
            throw violation("write applied twice", "#" + source.tag + " also came back as " + item + ": " + read);
        }
        source.version = item.version();
    }

    /** The writes that a read between these times may take for the item's last. */
    List<Change> visible(long begin, long end) {
        long newestVersion = 0;
        long latestBegin = Long.MIN_VALUE;
        for (Change change : changes) {
            if (change.saved() && change.end < begin) {
                newestVersion = Math.max(newestVersion, change.version);
                latestBegin = Math.max(latestBegin, change.begin);
            }
        }
        List<Change> visible = new ArrayList<>();
        for (Change change : changes) {
            boolean replaced = (change.version != 0 && change.version < newestVersion)
                    || (change.saved() && change.end < latestBegin);
            if (change.begin <= end && !change.refused() && !replaced) {
                visible.add(change);
            }
        }
        return visible;
    }

    /** Without values, only the place and the version tell writes apart. */
    static boolean isCopy(Item item, Change change, boolean values) {
        if (change.place == null || !change.place.isAt(item.lat(), item.lon())) {
            return false;
        }
        return values
                ? Arrays.equals(item.value(), change.value())
                : item.value().length == 0 && (change.version == 0 || change.version == item.version());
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
