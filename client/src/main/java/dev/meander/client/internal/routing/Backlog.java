package dev.meander.client.internal.routing;

import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The reads that wait for room in a {@link Window}. Each range has a line, and the lines take turns at each window, so a crowd
 * delays only itself. A read that has waited for some time is <em>overdue</em>. In an overload it is then shed. Otherwise
 * newer reads mostly go before it, so that the backlog of a failure does not make them late too. While any read is
 * <em>stale</em>, the newest go first among the overdue too, and their lines before the others. New reads would otherwise all
 * become overdue, and queue behind seconds of work.
 */
public final class Backlog {
    /** Windows also open as time passes. */
    private static final long TICK_NANOS = 5_000_000;

    private static final long OVERDUE_NANOS = 15_000_000;

    /** Longer than the failure of one server makes a call wait. */
    private static final long STALE_NANOS = 2_000_000_000L;

    /** If the overdue had no turns of their own, callers that ask again as soon as they are answered would starve them. */
    private static final int TURNS_PER_OVERDUE = 4;

    /** The loop reads its replies in between, so a thread that is itself behind does not fill its windows. */
    private static final int READS_PER_PASS = 16;

    /** Shedding a read of which a part is done wastes that part. */
    private static final long SHED_BEGUN_NANOS = 500_000_000;

    private static final Comparator<Place> OLDEST_FIRST =
            Comparator.<Place>comparingLong(place -> place.sinceNanos).thenComparingLong(place -> place.number);

    /** A read that can wait. */
    public interface Waiter {
        /** Tries again. It leaves its place unless it still finds no room. */
        void resume();

        /** Whether it has time until its deadline, however overloaded the servers are. */
        boolean isPatient();

        boolean hasBegun();

        /** Fails it as overloaded. */
        void shed(Route route);
    }

    /** A read's place in a line. */
    public final class Place {
        private final Line line;
        private final Waiter waiter;
        private final long sinceNanos;
        private final long number = ++places;

        private Place(Line line, Waiter waiter, long sinceNanos) {
            this.line = line;
            this.waiter = waiter;
            this.sinceNanos = sinceNanos;
        }

        public boolean isFor(Route route) {
            return line.route.range().getId() == route.range().getId();
        }

        /** Gives its line a turn at each of these. */
        public void await(List<Window> windows) {
            for (Window window : windows) {
                if (line.windows.add(window)) {
                    turns.computeIfAbsent(window, key -> new ArrayDeque<>()).add(line);
                }
            }
        }

        public void leave() {
            waiting -= line.fresh.remove(this) || line.overdue.remove(this) ? 1 : 0;
        }
    }

    private static final class Line {
        final Set<Place> fresh = new LinkedHashSet<>();
        final NavigableSet<Place> overdue = new TreeSet<>(OLDEST_FIRST);

        /** Those at which it has a turn. */
        final Set<Window> windows = new LinkedHashSet<>();

        Route route;

        Line(Route route) {
            this.route = route;
        }

        boolean isEmpty() {
            return fresh.isEmpty() && overdue.isEmpty();
        }

        /** Whether that read has left its place. */
        boolean resumeNext(boolean oldestFirst, boolean stale) {
            Set<Place> places = fresh.isEmpty() || (oldestFirst && !overdue.isEmpty()) ? overdue : fresh;
            Place next = stale && !oldestFirst && fresh.isEmpty()
                    ? overdue.last()
                    : places.iterator().next();
            next.waiter.resume();
            return !places.contains(next);
        }

        void age(long now) {
            for (Iterator<Place> each = fresh.iterator(); each.hasNext(); ) {
                Place place = each.next();
                if (now - place.sinceNanos < OVERDUE_NANOS) {
                    return;
                }
                each.remove();
                overdue.add(place);
            }
        }
    }

    private final Loop loop;
    private final Crowds crowds;
    private final OverloadDetector detector;
    private final Map<Long, Line> lines = new LinkedHashMap<>();
    private final Map<Window, ArrayDeque<Line>> turns = new LinkedHashMap<>();
    /** Those that may have room, for the next pass of the loop. */
    private final Set<Window> opened = new LinkedHashSet<>();

    private long places;
    private int replies;
    private int waiting;
    private boolean ticking;
    private boolean stale;

    Backlog(Loop loop, Crowds crowds, OverloadDetector detector) {
        this.detector = detector;
        this.loop = loop;
        this.crowds = crowds;
    }

    /** Waits for any of the windows. {@code sinceNanos} is when the read's timeout began. */
    public Place join(Route route, List<Window> windows, Waiter waiter, long sinceNanos) {
        Line line = lines.computeIfAbsent(route.range().getId(), id -> new Line(route));
        line.route = route;
        Place place = new Place(line, waiter, sinceNanos);
        (loop.nanos() - sinceNanos < OVERDUE_NANOS ? line.fresh : line.overdue).add(place);
        waiting++;
        place.await(windows);
        for (int i = 0; stale && i < windows.size(); i++) {
            ArrayDeque<Line> next = turns.get(windows.get(i));
            if (next != null && next.remove(line)) {
                next.addFirst(line);
            }
        }
        if (!ticking) {
            ticking = true;
            loop.schedule(TICK_NANOS, this::tick);
        }
        return place;
    }

    /** A reply has freed a place in this window. Now and then it goes to an overdue read, before the reply's caller can take it. */
    public void replied(Window window, long now) {
        detector.answered(1);
        if (waiting > 0) {
            if (++replies % TURNS_PER_OVERDUE == 0) {
                serve(window, 1, true, now);
            }
            serveSoon(window);
        }
    }

    private void serveSoon(Window window) {
        if (turns.containsKey(window) && opened.add(window) && opened.size() == 1) {
            loop.execute(this::serveOpened);
        }
    }

    private void serveOpened() {
        List<Window> windows = List.copyOf(opened);
        opened.clear();
        long now = loop.nanos();
        int left = READS_PER_PASS;
        List<Window> unfinished = new ArrayList<>(1);
        for (Window window : windows) {
            if (left == 0) {
                serveSoon(window);
            } else if ((left = serve(window, left, false, now)) == 0) {
                unfinished.add(window);
            }
        }
        unfinished.forEach(this::serveSoon);
    }

    /** Lets up to so many go on, and returns how many more it could have. */
    private int serve(Window window, int most, boolean oldestFirst, long now) {
        ArrayDeque<Line> next = turns.get(window);
        int left = most;
        for (int passed = 0; next != null && passed < next.size() && left > 0 && window.hasRoom(now); ) {
            Line line = stale && oldestFirst ? next.removeLast() : next.removeFirst();
            if (!line.isEmpty() && !crowds.hasRoom(line.route, now)) {
                next.add(line);
                passed++;
                continue;
            }
            line.windows.remove(window);
            // A line that can make no use of the room loses its turns here, or it would be planned again at every
            // reply.
            if (!line.isEmpty() && line.resumeNext(oldestFirst, stale)) {
                left--;
                passed = 0;
                if (line.windows.add(window)) {
                    next.add(line);
                }
            } else if (line.windows.contains(window)) {
                passed++;
            }
        }
        return left;
    }

    private void tick() {
        long now = loop.nanos();
        turns.keySet().forEach(this::serveSoon);
        boolean overloaded = detector.shedsReads(waiting, now);
        for (Line line : List.copyOf(lines.values())) {
            line.age(now);
            if (overloaded) {
                detector.shed(shed(line, now));
            } else if (crowds.hasLasted(line.route, now)) {
                shed(line, now);
            }
        }
        lines.values().removeIf(Line::isEmpty);
        stale = lines.values().stream()
                .anyMatch(line -> !line.overdue.isEmpty() && now - line.overdue.first().sinceNanos > STALE_NANOS);
        ticking = waiting > 0;
        if (ticking) {
            loop.schedule(TICK_NANOS, this::tick);
        } else {
            turns.clear();
        }
    }

    /** Returns how many it has shed. */
    private int shed(Line line, long now) {
        List<Place> late = line.overdue.stream()
                .filter(place -> !place.waiter.isPatient()
                        && (!place.waiter.hasBegun() || now - place.sinceNanos > SHED_BEGUN_NANOS))
                .toList();
        for (Place place : late) {
            place.leave();
            place.waiter.shed(line.route);
        }
        return late.size();
    }
}
