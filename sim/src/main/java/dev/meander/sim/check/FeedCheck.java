package dev.meander.sim.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.client.ItemChange.Op;
import dev.meander.sim.world.Violation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A feed gives each version of an item once and in order, and nothing else. */
final class FeedCheck {
    private final Following feed;
    private final Timeline item;
    private final List<ItemChange> given;

    private FeedCheck(Following feed, Timeline item, List<ItemChange> given) {
        this.feed = feed;
        this.item = item;
        this.given = given;
    }

    /** Returns how many changes the feed was owed. */
    static long check(Following feed, Map<Name, Timeline> items) {
        ListMultimap<Name, ItemChange> byName = ArrayListMultimap.create();
        for (ItemChange change : feed.changes) {
            Name name = new Name(change.layer(), change.id());
            if (change.op() == Op.DROP) {
                items.keySet().stream()
                        .filter(each -> each.layer().equals(change.layer()))
                        .forEach(each -> byName.put(each, change));
            } else if (items.containsKey(name) && feed.terms.wants(name)) {
                byName.put(name, change);
            } else {
                throw new Violation("feed: nothing else", change + " came in " + feed);
            }
        }
        long owed = 0;
        for (Map.Entry<Name, Timeline> item : items.entrySet()) {
            if (feed.terms.wants(item.getKey())) {
                FeedCheck check = new FeedCheck(feed, item.getValue(), byName.get(item.getKey()));
                check.checkEach();
                owed += check.checkNoneIsMissing();
            }
        }
        return owed;
    }

    private void checkEach() {
        ItemChange last = null;
        for (ItemChange change : given) {
            // A drop's cut may be the version of the last put.
            boolean mayEqual = last != null && change.op() == Op.DROP && last.op() != Op.DROP;
            if (last != null && change.version() < last.version() + (mayEqual ? 0 : 1)) {
                throw violation("feed: once and in order", change + " follows " + last);
            }
            if (!hasHappened(change, last)) {
                throw violation("feed: nothing else", change + " follows " + last);
            }
            last = change;
        }
    }

    private boolean hasHappened(ItemChange change, @Nullable ItemChange last) {
        Area area = feed.terms.area();
        Item put = change.item();
        if (put != null) {
            return area == null || area.mayHold(new Point(put.lat(), put.lon()));
        }
        Stream<Change> writes = item.changes.stream().filter(write -> !write.refused());
        if (change.op() == Op.DROP) {
            return writes.anyMatch(write -> write.drop);
        }
        if (last != null
                && (last.item() == null
                        || (change.op() == Op.EXPIRE && last.item().timeLeft() == null))) {
            return false;
        }
        return change.op() == Op.EXPIRE
                ? writes.noneMatch(write -> write.version == change.version())
                : writes.anyMatch(write -> write.isDelete() && (write.isHidden() || write.version == change.version()));
    }

    private long checkNoneIsMissing() {
        Set<Long> versions = given.stream()
                .filter(change -> change.op() != Op.DROP)
                .map(ItemChange::version)
                .collect(Collectors.toSet());
        long first = given.isEmpty() ? Long.MAX_VALUE : given.getFirst().version();
        long last = given.isEmpty() ? 0 : given.getLast().version();
        long owed = 0;
        for (Change write : item.changes) {
            if (isOwed(write)
                    && (write.begin > feed.opened || write.version > first)
                    && (write.end < feed.caughtUp || write.version < last)) {
                owed++;
                if (!versions.contains(write.version)) {
                    throw violation("feed: no gap", "#" + write.tag + " is missing");
                }
            }
        }
        return owed;
    }

    private boolean isOwed(Change write) {
        Area area = feed.terms.area();
        return write.saved()
                && write.unfolded
                && (write.isDelete()
                        ? write.existed && area == null
                        : area == null || write.state.places.stream().allMatch(area::mustHold));
    }

    private Violation violation(String rule, String what) {
        return item.violation(
                rule,
                what + " in " + feed + ", which gave "
                        + Lists.transform(given, change -> change.op() + " " + change.version()));
    }
}
