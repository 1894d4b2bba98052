package dev.meander.client.internal.feed;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.HistoryRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The watches of one reader, by the ground that each covers. */
final class Audience {
    private static final int CELLS_PER_WATCH = 6;

    /** Cells of about 150 m. Each level in use costs every record a look-up. */
    private static final int FINEST_LEVEL = 16;

    /** With more spans than this, a round asks for one span in each range, from the first key that is watched to the last. */
    private static final int MAX_EXACT_SPANS = 256;

    private final Set<Subscription> members = new LinkedHashSet<>();
    private final SetMultimap<Long, Subscription> byCell = LinkedHashMultimap.create();

    /** The lowest set bits of those cells' ids, which tell their levels. */
    private long levels;

    /** Also that of so many watches which have left. */
    private SpanSet covering = new SpanSet();

    private int departed;
    private @Nullable List<Subscription> listed;
    private @Nullable List<Span> ground;
    private boolean joined;

    void add(Subscription member) {
        members.add(member);
        for (long cell : cellsOf(member)) {
            byCell.put(cell, member);
            levels |= Long.lowestOneBit(cell);
        }
        member.watch.covering().forEach(covering::add);
        listed = null;
        ground = null;
    }

    void remove(Subscription member) {
        members.remove(member);
        for (long cell : cellsOf(member)) {
            byCell.remove(cell, member);
        }
        departed++;
        listed = null;
    }

    /** As they are now. */
    List<Subscription> members() {
        if (listed == null) {
            listed = List.copyOf(members);
        }
        return listed;
    }

    /** What to read. It lies in no range of the map that nobody watches, or did until lately. */
    List<Span> ground(ClusterMap map) {
        if (departed > members.size() / 8) {
            covering = new SpanSet(members.stream()
                    .flatMap(member -> member.watch.covering().stream())
                    .sorted(Comparator.comparing(Span::start))
                    .toList());
            departed = 0;
            ground = null;
        }
        if (ground == null || (joined && !ground.stream().allMatch(span -> isInOneRange(span, map)))) {
            List<Span> spans = covering.spans();
            joined = spans.size() > MAX_EXACT_SPANS;
            ground = joined ? oneInEachRange(spans, map) : spans;
        }
        return ground;
    }

    /** Puts the record of an item in the inbox of each watch that is due to get it, and adds those to the set. Returns how many. */
    int deal(HistoryRecord record, long nowMillis, Set<Subscription> receivers) {
        Key key = record.key();
        long leaf = Cells.leaf(key.cell()).id();
        SharedRecord shared = null;
        int dealt = 0;
        for (long left = levels; left != 0; left &= left - 1) {
            for (Subscription member : byCell.get(Cells.parent(leaf, Long.lowestOneBit(left)))) {
                if (record.time() > member.time() && member.covering.contains(key)) {
                    shared = shared == null ? new SharedRecord(record, nowMillis) : shared;
                    if (member.inbox.isEmpty()) {
                        receivers.add(member);
                    }
                    member.inbox.add(shared);
                    dealt++;
                }
            }
        }
        return dealt;
    }

    private static boolean isInOneRange(Span span, ClusterMap map) {
        return !endOfRange(span, map).isBefore(span.end());
    }

    private static Key endOfRange(Span span, ClusterMap map) {
        Route route = map.route(span.start());
        return route == null ? span.end() : route.span().end();
    }

    private static List<Span> oneInEachRange(List<Span> spans, ClusterMap map) {
        List<Span> joined = new ArrayList<>();
        Key rangeEnd = Key.FIRST;
        for (Span span : spans) {
            for (Span rest = span; !rest.isEmpty(); rest = new Span(rangeEnd, span.end())) {
                Key start = rest.start();
                if (start.isBefore(rangeEnd)) {
                    start = joined.remove(joined.size() - 1).start();
                } else {
                    rangeEnd = endOfRange(rest, map);
                }
                joined.add(new Span(start, Key.min(rangeEnd, span.end())));
            }
        }
        return joined;
    }

    private static long[] cellsOf(Subscription member) {
        return Cells.around(member.watch.covering(), CELLS_PER_WATCH, FINEST_LEVEL);
    }
}
