package dev.meander.sim.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.meander.client.Item;
import dev.meander.client.ItemChange.Op;
import dev.meander.client.WatchEvent;
import dev.meander.sim.world.Violation;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** At each version of an item, the events of a watch have it inside a zone just if that version matches. */
final class WatchCheck {
    private final Watching watch;
    private final Area zone;
    private final Timeline item;
    private final List<WatchEvent> given;
    private final List<Clause> where;
    private final boolean ofFences;

    private WatchCheck(Watching watch, Area zone, Timeline item, List<WatchEvent> given) {
        this.watch = watch;
        this.zone = zone;
        this.item = item;
        this.given = given;
        this.where = watch.terms.search().terms().where();
        this.ofFences = !watch.terms.fences().isEmpty();
    }

    /** Returns how many writes the watch had to show inside. */
    static long check(Watching watch, Map<Name, Timeline> items) {
        ListMultimap<List<Object>, WatchEvent> byZoneAndName = ArrayListMultimap.create();
        for (WatchEvent event : watch.events) {
            Name name = new Name(event.layer(), event.id());
            if (!items.containsKey(name) || !watch.terms.search().concerns(name)) {
                throw new Violation("watch: nothing else", event + " came in " + watch);
            }
            byZoneAndName.put(List.of(event.fence() == null ? 0 : Integer.parseInt(event.fence()), name), event);
        }
        long owed = 0;
        for (int zone = 0; zone < watch.terms.zones().size(); zone++) {
            for (Map.Entry<Name, Timeline> item : items.entrySet()) {
                if (watch.terms.search().concerns(item.getKey())) {
                    WatchCheck check = new WatchCheck(
                            watch,
                            watch.terms.zones().get(zone),
                            item.getValue(),
                            byZoneAndName.get(List.of(zone, item.getKey())));
                    check.checkEach();
                    owed += check.checkEachWrite();
                }
            }
        }
        return owed;
    }

    private void checkEach() {
        WatchEvent last = null;
        for (WatchEvent event : given) {
            boolean inside = watch.unlistedLeaves.contains(event)
                    || (last == null
                            ? ofFences && event.type() == WatchEvent.Type.LEAVE
                            : last.type() != WatchEvent.Type.LEAVE);
            if (inside == (event.type() == WatchEvent.Type.ENTER)
                    || (last != null && !isAfter(event, last.version()))) {
                throw violation("watch: once and in order", event + " follows " + last);
            }
            Item put = event.item();
            if ((ofFences && event.type() == WatchEvent.Type.UPDATE)
                    || (put != null
                            && !(zone.mayHold(new Point(put.lat(), put.lon())) && ReadCheck.meets(put, where)))) {
                throw violation("watch: nothing else", event + " came");
            }
            last = event;
        }
    }

    private long checkEachWrite() {
        // Fences do not say who is inside at first.
        Boolean atFirst = !ofFences
                ? Boolean.FALSE
                : given.isEmpty() ? null : Boolean.valueOf(given.getFirst().type() == WatchEvent.Type.LEAVE);
        long owed = 0;
        for (Change write : item.changes) {
            boolean inside = mustMatch(write);
            if (!isOwed(write) || (!inside && mayMatch(write))) {
                continue;
            }
            owed += inside ? 1 : 0;
            atFirst = Objects.requireNonNullElse(atFirst, inside);
            WatchEvent last = Streams.findLast(given.stream().filter(event -> !isAfter(event, write.version)))
                    .orElse(null);
            if (inside != (last == null ? atFirst : last.type() != WatchEvent.Type.LEAVE)
                    || (inside && !ofFences && (last == null || last.version() != write.version))) {
                throw violation(
                        inside ? "watch: no visit is missed" : "watch: no leave is missed",
                        "#" + write.tag + " does not show");
            }
        }
        return owed;
    }

    /** A drop's cut may be the version of the last put. */
    private static boolean isAfter(WatchEvent event, long version) {
        return event.version() > version || (event.version() == version && event.cause() == Op.DROP);
    }

    private boolean isOwed(Change write) {
        return write.saved()
                && write.unfolded
                && (write.existed || !write.isDelete())
                && write.begin > watch.opened
                && (write.end < watch.caughtUp
                        || (!given.isEmpty() && write.version <= given.getLast().version()));
    }

    private boolean mustMatch(Change write) {
        return !write.isDelete()
                && write.state.mustMeet(where)
                && write.state.places.stream().allMatch(zone::mustHold);
    }

    private boolean mayMatch(Change write) {
        return write.state.mayMeet(where) && write.state.places.stream().anyMatch(zone::mayHold);
    }

    private Violation violation(String rule, String what) {
        return item.violation(
                rule,
                what + " in " + zone + " of " + watch + ", which gave "
                        + Lists.transform(given, event -> event.type() + " " + event.version()));
    }
}
