package dev.meander.check.judge;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.meander.check.history.Change;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.judge.Life.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record, indexed. */
final class History {
    final Map<String, Life> lives = new TreeMap<>();
    final NavigableMap<Long, Layout> layouts = new TreeMap<>();

    /** What a copy tells of the put that made it: the value, or without one only the item and the place. */
    private record Mark(String item, Place place, String value) {
        static Mark of(Copy copy) {
            return new Mark(copy.item(), copy.place(), copy.value());
        }

        static List<Mark> of(Change put) {
            Place place = put.place();
            return place == null
                    ? List.of()
                    : Stream.of(put.value(), "")
                            .distinct()
                            .map(value -> new Mark(put.item(), place, value))
                            .toList();
        }
    }

    /** Those that were saved or are in doubt. */
    private final ListMultimap<Mark, State> puts = ArrayListMultimap.create(16, 1);

    private final Map<Mark, Write> refused = new HashMap<>();

    private final Map<Integer, Copy> copies = new HashMap<>();
    private final List<Event> events;

    History(List<Event> events) {
        this.events = events;
        all(Layout.class).forEach(layout -> layouts.put(layout.at(), layout));
        for (Write write : all(Write.class)) {
            Life life = lives.computeIfAbsent(write.change().item(), Life::new);
            if (write.call().ok() || write.call().unknown()) {
                State state = life.add(write);
                Mark.of(write.change()).forEach(mark -> puts.put(mark, state));
            } else {
                Mark.of(write.change()).forEach(mark -> refused.put(mark, write));
            }
        }
        for (Copy copy : all(Copy.class)) {
            copies.put(copy.number(), copy);
            if (!copy.value().isEmpty()) {
                origins(copy).forEach(state -> state.version = copy.version());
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

    /** The puts that may have made this copy. There are several only if it has no value and they are all in doubt. */
    List<State> origins(Copy copy) {
        List<State> alike = alike(copy);
        for (State state : alike) {
            if (state.version == copy.version()) {
                return List.of(state);
            }
        }
        return alike.stream().filter(state -> state.version == 0).toList();
    }

    /** The puts that fit the copy but for its version. */
    List<State> alike(Copy copy) {
        return puts.get(Mark.of(copy));
    }

    @Nullable
    Write refusalOf(Copy copy) {
        return refused.get(Mark.of(copy));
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
