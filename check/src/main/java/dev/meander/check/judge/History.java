package dev.meander.check.judge;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.meander.check.history.Cells;
import dev.meander.check.history.Change;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Calm;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Drop;
import dev.meander.check.history.Event.Layout;
import dev.meander.check.history.Event.Loss;
import dev.meander.check.history.Event.Range;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.judge.Life.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record, indexed. */
final class History {
    /** An item is gone this long after its time, if the cluster is healthy meanwhile. */
    private static final long EXPIRY_DELAY = Duration.ofSeconds(5).toNanos();

    /** Saved patches that the writes before them do not allow. */
    final List<Write> unexplained = new ArrayList<>();

    final Map<String, Life> lives = new TreeMap<>();
    final NavigableMap<Long, Layout> layouts = new TreeMap<>();

    /** What a copy tells of the put that made it: the value, or without one only the item and the place. */
    private record Mark(String item, Place place, String value) {
        static Mark of(Copy copy) {
            return new Mark(copy.item(), copy.place(), copy.value());
        }

        static List<Mark> of(String item, Content content) {
            return Stream.of(content.value(), "")
                    .distinct()
                    .map(value -> new Mark(item, content.place(), value))
                    .toList();
        }
    }

    /** Those that were saved or are in doubt. */
    private final ListMultimap<Mark, State> puts = ArrayListMultimap.create(16, 1);

    private final Map<Mark, Write> refused = new HashMap<>();

    private final Map<Integer, Copy> copies = new HashMap<>();
    private final List<Event> events;
    private final ListMultimap<String, Life> byLayer;

    History(List<Event> events) {
        this.events = events;
        all(Layout.class).forEach(layout -> layouts.put(layout.at(), layout));
        List<Loss> losses = all(Loss.class);
        List<Drop> drops = all(Drop.class);
        Set<String> patched = new HashSet<>();
        Multimaps.index(all(Write.class), write -> write.change().item())
                .asMap()
                .forEach((item, writes) -> {
                    if (writes.stream()
                            .anyMatch(write -> write.change().extras().patch())) {
                        patched.add(item);
                    }
                    lives.put(item, life(item, List.copyOf(writes), patched.contains(item), losses));
                });
        byLayer = Multimaps.index(lives.values(), life -> life.layer);
        index();
        Map<Integer, Long> firstShown = new HashMap<>();
        for (Read read : losses.isEmpty() ? List.<Read>of() : all(Read.class)) {
            Arrays.stream(read.copies())
                    .forEach(number -> firstShown.merge(number, read.call().end(), Math::min));
        }
        for (Copy copy : all(Copy.class)) {
            copies.put(copy.number(), copy);
            // Patches pass a value on, so there it does not name one write.
            if (copy.version() != Copy.NO_VERSION && !copy.value().isEmpty() && !patched.contains(copy.item())) {
                for (State state : origins(copy)) {
                    state.version = copy.version();
                    state.told = Math.min(state.told, firstShown.getOrDefault(copy.number(), Life.NEVER));
                }
            }
        }
        for (Life life : lives.values()) {
            List<Drop> own = drops.stream()
                    .filter(drop -> drop.layer().equals(life.layer))
                    .toList();
            own.forEach(drop -> life.add(new Write(Change.of(life.item, null, ""), drop.call(), 0, null), null));
            life.seal();
            own.stream().map(Drop::call).filter(Event.Call::ok).forEach(life::dropped);
        }
        for (Loss loss : losses) {
            Predicate<Place> lost = lostGround(loss);
            lives.values().forEach(life -> life.setBack(loss, lost));
        }
        List<Calm> calms = all(Calm.class);
        lives.values().forEach(life -> life.expire(due -> goneBy(due, calms)));
        index();
    }

    private Life life(String item, List<Write> writes, boolean patched, List<Loss> losses) {
        Life life = new Life(item);
        List<Write> stored = new ArrayList<>();
        for (Write write : writes) {
            Change change = write.change();
            boolean possible = write.call().ok() || write.call().unknown();
            if (possible && change.deletes()) {
                life.add(write, null);
            } else if (possible) {
                stored.add(write);
            } else if (change.place() != null && !change.extras().patch()) {
                Mark.of(item, Content.ofPut(write)).forEach(mark -> refused.put(mark, write));
            }
        }
        Patches patches = patched ? new Patches(stored, losses) : null;
        for (Write write : stored) {
            Set<Content> contents = patches == null ? Set.of(Content.ofPut(write)) : patches.after(write);
            contents.forEach(content -> life.add(write, content));
            if (contents.isEmpty() && write.call().ok()) {
                unexplained.add(write);
            }
        }
        return life;
    }

    private void index() {
        puts.clear();
        for (Life life : lives.values()) {
            for (State state : life.states) {
                if (state.content != null) {
                    Mark.of(life.item, state.content).forEach(mark -> puts.put(mark, state));
                }
            }
        }
    }

    /** The ground of the named ranges, as the statuses around the loss show it. */
    private Predicate<Place> lostGround(Loss loss) {
        List<Long> named = loss.ranges();
        if (named == null) {
            return _ -> true;
        }
        long from = Objects.requireNonNullElse(layouts.floorKey(loss.since()), 0L);
        List<Cells> ground = layouts.subMap(from, loss.accepted()).values().stream()
                .flatMap(layout -> layout.ranges().stream())
                .filter(range -> named.contains(range.id()))
                .map(Range::cells)
                .distinct()
                .toList();
        return place -> ground.stream().anyMatch(Cells.at(place)::meets);
    }

    private static long goneBy(long due, List<Calm> calms) {
        return calms.stream()
                .filter(calm -> Math.max(due, calm.start()) + EXPIRY_DELAY <= calm.end())
                .mapToLong(calm -> Math.max(due, calm.start()) + EXPIRY_DELAY)
                .min()
                .orElse(Life.NEVER);
    }

    <T extends Event> List<T> all(Class<T> kind) {
        return events.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** No layers stand for all. */
    Iterable<Life> livesIn(List<String> layers) {
        return layers.isEmpty() ? lives.values() : Iterables.concat(Lists.transform(layers, byLayer::get));
    }

    Copy copy(int number) {
        return Objects.requireNonNull(copies.get(number), "the record lacks a copy that an answer names");
    }

    /** The states that this copy may show: those of its version, or else those whose version is not known. */
    List<State> origins(Copy copy) {
        List<State> alike = alike(copy);
        if (copy.version() == Copy.NO_VERSION) {
            return alike;
        }
        long version = alike.stream().anyMatch(state -> state.version == copy.version()) ? copy.version() : 0;
        return alike.stream()
                .filter(state -> state.version == version || state.setBack)
                .toList();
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
