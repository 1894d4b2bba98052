package dev.meander.check.judge;

import static dev.meander.check.history.Promise.LOCAL;
import static dev.meander.check.history.Promise.MOVES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Route;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A search's covering stays near its circle, and every server that it contacted held some of that ground. */
final class RouteRules {
    /** How long a client may go on asking a former owner. */
    private static final long STALE_MAP = SECONDS.toNanos(10);

    /** How much later than a client the status may learn of a new owner. */
    private static final long STALE_STATUS = SECONDS.toNanos(3);

    /** With statuses further apart than this, an owner could come and go unseen. */
    private static final long MAX_GAP = SECONDS.toNanos(2);

    private final History history;
    private final Verdicts verdicts;

    /** At each status, how many more moves it counted than it and the one before it show. */
    private final NavigableMap<Long, Long> unseenMoves = new TreeMap<>();

    RouteRules(History history, Verdicts verdicts) {
        this.history = history;
        this.verdicts = verdicts;
        List<Layout> current =
                history.layouts.values().stream().filter(Layout::current).toList();
        if (!current.isEmpty()) {
            unseenMoves.put(current.getFirst().at(), current.getFirst().moves());
        }
        for (int i = 1; i < current.size(); i++) {
            unseenMoves.put(current.get(i).at(), unseenMoves(current.get(i - 1), current.get(i)));
        }
    }

    private static long unseenMoves(Layout before, Layout after) {
        long unseen = after.moves() - before.moves();
        for (int i = 0; i < after.ranges().size() && unseen > 0; i++) {
            Range range = after.ranges().get(i);
            Set<String> arrived = new HashSet<>(range.replicas());
            before.meeting(List.of(range.cells()))
                    .forEach(earlier -> earlier.replicas().forEach(arrived::remove));
            unseen -= arrived.size();
        }
        return Math.max(0, unseen);
    }

    /** How far from the centre a covering may go. A few square cells around a circle stay well within this. */
    static double reach(double radius) {
        return 8 * radius + 20;
    }

    void judge(Read read) {
        Route route = read.route();
        if (route == null) {
            return;
        }
        verdicts.count(MOVES, "moving items that a search had to chase", route.chases());
        Query query = read.query();
        long start = read.call().start();
        for (Cells cells : route.covering()) {
            double far = Math.max(
                    query.centre().metersTo(Place.ofCell(cells.first())),
                    query.centre().metersTo(Place.ofCell(cells.last())));
            if (far > reach(query.radius())) {
                verdicts.violated(LOCAL, start, query + " has a covering that goes " + far + " m from its centre");
            }
        }
        long from = Math.max(0, start - STALE_MAP);
        long to = read.call().end() + STALE_STATUS;
        Collection<Layout> layouts = history.layouts.subMap(from, to).values();
        if (!unbroken(layouts, from, to)) {
            return;
        }
        Set<String> strangers = new HashSet<>(route.servers());
        Layout latest = history.layouts.headMap(to, false).lastEntry().getValue();
        Set<String> holders = latest.holders(route.covering());
        strangers.removeAll(holders);
        for (Layout layout : layouts) {
            if (!strangers.isEmpty()) {
                strangers.removeAll(layout.holders(route.covering()));
            }
        }
        if (!strangers.isEmpty() && strangers.size() <= unseenMovesAround(read.call())) {
            verdicts.count(LOCAL, "searches left out, as an owner may have come and gone between two statuses", 1);
            return;
        }
        boolean couldStray = !holders.containsAll(latest.holders(List.of(new Cells(0, Long.MAX_VALUE))));
        verdicts.exercised(LOCAL, "searches traced, with some server off limits", couldStray ? 1 : 0);
        verdicts.count(
                LOCAL,
                "  that contacted one server and its witness",
                couldStray && route.servers().size() <= 2);
        if (!strangers.isEmpty()) {
            verdicts.violated(
                    LOCAL,
                    start,
                    query + " contacted " + strangers + " after " + route.chases() + " chases, but " + holders
                            + " hold its ground");
        }
    }

    /** From the status before the call to the one after it. A map may also be from before the first status of all. */
    private long unseenMovesAround(Call call) {
        long after = Objects.requireNonNullElse(unseenMoves.ceilingKey(call.end()), call.end());
        Map.Entry<Long, Long> first = unseenMoves.firstEntry();
        long beforeRecord = first != null && first.getKey() < call.start() && first.getKey() > call.start() - STALE_MAP
                ? first.getValue()
                : 0;
        return beforeRecord
                + unseenMoves.subMap(call.start(), true, after, true).values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }

    private static boolean unbroken(Collection<Layout> layouts, long from, long to) {
        long last = from;
        for (Layout layout : layouts) {
            if (layout.current() && layout.at() - last <= MAX_GAP) {
                last = layout.at();
            }
        }
        return to - last <= MAX_GAP;
    }
}
