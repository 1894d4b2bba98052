package dev.meander.gateway.common;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** Tasks that wait in a line for each grant. The lines take turns, so a task waits for one task of each other grant. */
final class RoundRobin {
    private static final class Line {
        final String grant;
        final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        boolean newestNext;

        Line(String grant) {
            this.grant = grant;
        }
    }

    private final boolean fromBothEnds;
    private final Map<String, Line> lines = new HashMap<>();
    private final ArrayDeque<Line> order = new ArrayDeque<>();

    /** With {@code fromBothEnds}, a line gives its newest and its oldest task in turn, so one that comes after a flood passes it. */
    RoundRobin(boolean fromBothEnds) {
        this.fromBothEnds = fromBothEnds;
    }

    void add(String grant, Runnable task) {
        Line line = lines.computeIfAbsent(grant, Line::new);
        if (line.tasks.isEmpty()) {
            order.add(line);
        }
        line.tasks.add(task);
    }

    Runnable remove() {
        Line line = order.remove();
        line.newestNext = fromBothEnds && !line.newestNext;
        Runnable task = line.newestNext ? line.tasks.removeLast() : line.tasks.removeFirst();
        if (line.tasks.isEmpty()) {
            lines.remove(line.grant);
        } else {
            order.add(line);
        }
        return task;
    }

    boolean isEmpty() {
        return order.isEmpty();
    }

    int size(String grant) {
        Line line = lines.get(grant);
        return line == null ? 0 : line.tasks.size();
    }
}
