package dev.meander.sim.check;

import dev.meander.sim.check.Change.Outcome;
import java.util.Comparator;
import java.util.List;

/** The writes of one item must have happened one at a time, in the order of their versions. */
final class WriteCheck {
    private WriteCheck() {}

    static void check(Timeline item) {
        List<Change> applied = item.changes.stream()
                .filter(change -> change.version != 0)
                .sorted(Comparator.comparingLong(change -> change.version))
                .toList();
        Change previous = item.changes.getFirst();
        Change latestBegun = previous;
        for (Change change : applied) {
            if (change.version <= previous.version || (change.saved() && change.end < latestBegun.begin)) {
                throw item.violation("versions must rise", "#" + change.tag + " is out of order");
            }
            if (!follows(item, previous, change)) {
                throw item.violation("writes in order", "#" + change.tag + " cannot follow #" + previous.tag);
            }
            previous = change;
            latestBegun = change.begin > latestBegun.begin ? change : latestBegun;
        }
        item.changes.stream().skip(1).forEach(change -> checkWithoutEffect(item, change));
    }

    private static boolean follows(Timeline item, Change previous, Change change) {
        return item.predecessors(previous, change)
                .anyMatch(last -> change.saved()
                        ? change.mayFollow(last, change.existed)
                        : change.mayFollow(last, true) || change.mayFollow(last, false));
    }

    /** A conflict, or a delete that found nothing, is a read. */
    private static void checkWithoutEffect(Timeline item, Change change) {
        boolean conflict = change.outcome == Outcome.CONFLICT;
        if (change.drop || (!conflict && !(change.saved() && change.version == 0))) {
            return;
        }
        if (!conflict && (!change.isDelete() || change.existed)) {
            throw item.violation("versions must rise", "#" + change.tag + " was saved without a version");
        }

        if (item.visible(change.begin, change.end).stream()
                .noneMatch(last -> last != change
                        && (conflict ? change.mayBeRuledOutBy(last) : last.state.mayBeAbsentBy(change.end)))) {
            throw item.violation("writes in order", "nothing explains the outcome of #" + change.tag);
        }
    }
}
