package dev.meander.sim.check;

import com.google.common.collect.Sets;
import dev.meander.client.Item;
import dev.meander.geo.Geometry;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an item may be like after one write. A put leaves no doubt. A patch builds on the write before it, and where
 * writes of unknown outcome may have come between, each part of the item has several possible values.
 */
final class State {
    private boolean deleted;

    /** None after a delete. */
    final Set<Point> places = new HashSet<>();

    /** The writes whose values it may have; empty for no value. */
    private final Set<Optional<Change>> values = new HashSet<>();

    /** Empty for none. */
    private final Set<Optional<Shaping.Outline>> outlines = new HashSet<>();

    /** By name; empty where it may lack the field. */
    private final Map<String, Set<Optional<Object>>> fields = new HashMap<>();

    /** The times to live that it may have been given, in milliseconds; 0 for none. */
    private final Set<Long> ttls = new HashSet<>();

    /** It cannot have expired before this. */
    private long expiry = Long.MAX_VALUE;

    /** The state after the change, if it comes right after any of those states. */
    static State after(Change change, List<State> before) {
        State state = new State();
        state.deleted = change.isDelete();
        Details.Patch patch = change.details.patch();
        List<State> kept = patch == null ? List.of() : before;
        boolean anew = patch == null
                || (patch.inserts() && before.stream().anyMatch(old -> old.mayBeAbsentBy(change.doneBy())));
        if (change.place != null) {
            state.places.add(change.place);
        } else {
            kept.forEach(old -> state.places.addAll(old.places));
        }
        if (patch == null || !patch.keepsValue()) {
            state.values.add(Optional.of(change));
        } else {
            inherit(state.values, kept, old -> old.values, anew, Optional.empty());
        }
        Shaping shaping = change.details.shaping();
        if (shaping.outline() != null || shaping.removes()) {
            state.outlines.add(Optional.ofNullable(shaping.outline()));
        } else {
            inherit(state.outlines, kept, old -> old.outlines, anew, Optional.empty());
        }
        if (change.details.ttlMillis() > 0) {
            state.ttls.add(change.details.ttlMillis());
            state.expiry = change.begin + change.details.leastLifeNanos();
        } else {
            kept.forEach(old -> state.expiry = Math.min(state.expiry, old.expiry));
            inherit(state.ttls, kept, old -> old.ttls, anew, 0L);
        }
        for (String name : Change.FIELDS) {
            Set<Optional<Object>> held = state.field(name);
            Optional<Object> given = change.details.fields().get(name);
            if (change.details.fields().containsKey(name)) {
                held.add(given);
            } else {
                inherit(held, kept, old -> old.field(name), anew, Optional.empty());
            }
        }
        return state;
    }

    boolean mayBeAbsentBy(long time) {
        return deleted || (expiry <= time && ttls.stream().anyMatch(Details::isFleeting));
    }

    boolean mayExist() {
        return !places.isEmpty();
    }

    boolean mayContain(Point point) {
        return outlines.stream().flatMap(Optional::stream).anyMatch(outline -> outline.mayHold(point));
    }

    boolean mustContain(Point point) {
        return outlines.stream()
                .allMatch(
                        outline -> outline.filter(each -> each.mustHold(point)).isPresent());
    }

    boolean mayHave(@Nullable Geometry geometry) {
        return outlines.stream()
                .anyMatch(outline -> outline.map(Shaping.Outline::geometry).equals(Optional.ofNullable(geometry)));
    }

    boolean mayMeet(List<Clause> where) {
        return where.isEmpty() || verdicts(where).anyMatch(met -> met);
    }

    boolean mustMeet(List<Clause> where) {
        return where.isEmpty() || verdicts(where).allMatch(met -> met);
    }

    /** For each combination of the values that its fields may have. */
    private Stream<Boolean> verdicts(List<Clause> where) {
        return Sets.cartesianProduct(Change.FIELDS.stream().map(this::field).toList()).stream()
                .map(held ->
                        where.stream().allMatch(clause -> clause.holds(name -> held.get(Change.FIELDS.indexOf(name)))));
    }

    boolean mayBe(Item item, boolean withValue) {
        return places.stream().anyMatch(place -> place.isAt(item.lat(), item.lon()))
                && (withValue
                        ? values.stream()
                                .anyMatch(source -> Arrays.equals(
                                        item.value(), source.map(Change::value).orElse(new byte[0])))
                        : item.value().length == 0)
                && (item.geometry() == null || mayHave(item.geometry()))
                && ttls.stream().anyMatch(ttl -> mayLeave(ttl, item.timeLeft()))
                && Change.FIELDS.containsAll(item.fields().keySet())
                && Change.FIELDS.stream()
                        .allMatch(name -> field(name)
                                .contains(Optional.ofNullable(item.fields().get(name))));
    }

    private static boolean mayLeave(long ttlMillis, @Nullable Duration left) {
        return left == null
                ? ttlMillis == 0
                : ttlMillis > 0 && Details.isFleeting(ttlMillis) == Details.isFleeting(left.toMillis());
    }

    Set<Optional<Object>> field(String name) {
        return fields.computeIfAbsent(name, _ -> new HashSet<>());
    }

    private static <T> void inherit(Set<T> part, List<State> kept, Function<State, Set<T>> of, boolean anew, T fresh) {
        kept.stream().filter(old -> !old.deleted).forEach(old -> part.addAll(of.apply(old)));
        if (anew) {
            part.add(fresh);
        }
    }
}
