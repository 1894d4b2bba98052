package dev.meander.check.judge;

import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Write;
import dev.meander.check.judge.Life.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A record, indexed. */
final class History {
    final Map<String, Life> lives = new TreeMap<>();
    final NavigableMap<Long, Layout> layouts = new TreeMap<>();

    /** By value, the puts that were saved or are in doubt. */
    final Map<String, State> puts = new HashMap<>();

    /** By value. */
    final Map<String, Write> refused = new HashMap<>();

    private final Map<Integer, Copy> copies = new HashMap<>();
    private final List<Event> events;

    History(List<Event> events) {
        this.events = events;
        all(Layout.class).forEach(layout -> layouts.put(layout.at(), layout));
        for (Write write : all(Write.class)) {
            Life life = lives.computeIfAbsent(write.change().item(), Life::new);
            if (write.call().ok() || write.call().unknown()) {
                State state = life.add(write);
                if (state.place != null) {
                    puts.put(write.change().value(), state);
                }
            } else {
                refused.put(write.change().value(), write);
            }
        }
        for (Copy copy : all(Copy.class)) {
            copies.put(copy.number(), copy);
            State state = puts.get(copy.value());
            if (state != null && state.version == 0) {
                state.version = copy.version();
            }
        }
        lives.values().forEach(Life::seal);
    }

    <T extends Event> List<T> all(Class<T> kind) {
        return events.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    Copy copy(int number) {
        return Objects.requireNonNull(copies.get(number), "the record lacks a copy that an answer names");
    }

    /** Whether a split, merge or move came between the statuses on either side of this time. */
    boolean rebalanced(long start, long end) {
        Map.Entry<Long, Layout> before = layouts.floorEntry(start);
        Map.Entry<Long, Layout> after = layouts.ceilingEntry(end);
        return before != null && after != null && changes(before.getValue()) < changes(after.getValue());
    }

    private static long changes(Layout layout) {
        return layout.splits() + layout.merges() + layout.moves();
    }
}
