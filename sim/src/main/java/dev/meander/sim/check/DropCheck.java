package dev.meander.sim.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.meander.client.Hit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A drop has one cut for all items of its layer, and the layer takes no write until no read finds what it has deleted.
 *
 * <p>No client learns a cut. But a write that finds its item gone, with only a drop to explain that, shows a cut between
 * the item's last version and its own. One that finds the item shows that there is none between the two.
 */
final class DropCheck {
    /** A drop has deleted what {@code before} left, as {@code after} has found. */
    private record Deletion(Timeline item, Change before, Change after) {}

    private final List<Deletion> deletions = new ArrayList<>();
    private final RangeSet<Long> uncut = TreeRangeSet.create();

    /** @param items all of one layer */
    static void check(List<Timeline> items, List<Read> reads) {
        DropCheck check = new DropCheck();
        items.forEach(check::add);
        check.deletions.forEach(deletion -> check.judge(deletion, reads));
    }

    private void add(Timeline item) {
        List<Change> applied = item.changes.stream()
                .filter(change -> change.version != 0)
                .sorted(Comparator.comparingLong(change -> change.version))
                .toList();
        long firstHidden = item.changes.stream()
                .filter(change -> change.isHidden() && !change.drop)
                .mapToLong(change -> change.begin)
                .min()
                .orElse(Long.MAX_VALUE);
        for (int i = 1; i < applied.size(); i++) {
            Change before = applied.get(i - 1);
            Change after = applied.get(i);
            boolean adjacent = after.saved() && after.end < firstHidden;
            if (adjacent && after.existed) {
                uncut.add(Range.closedOpen(before.version, after.version));
            } else if (adjacent && !before.state.mayBeAbsentBy(after.end)) {
                deletions.add(new Deletion(item, before, after));
            }
        }
    }

    private void judge(Deletion deletion, List<Read> reads) {
        Change before = deletion.before;
        Change after = deletion.after;
        if (uncut.encloses(Range.closedOpen(before.version, after.version))) {
            throw deletion.item.violation(
                    "one cut",
                    "#" + before.tag + " was dropped, but other items outlasted each version up to #" + after.tag);
        }
        for (Read read : reads) {
            for (Hit hit : read.begin() > after.end ? read.hits() : List.<Hit>of()) {
                if (hit.item().layer().equals(before.name.layer()) && hit.item().version() <= before.version) {
                    throw deletion.item.violation(
                            "one cut",
                            hit.item() + " came back after #" + after.tag + " had followed its drop: " + read);
                }
            }
        }
    }
}
