package dev.meander.sim.check;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A put with {@code inside} or {@code outside}, and no other condition, has looked up its place at some time during its call. */
final class ZoneCheck {
    private ZoneCheck() {}

    static void check(Collection<Timeline> items) {
        for (Timeline item : items) {
            for (Change put : item.changes) {
                Shaping zones = put.details.shaping();
                if (!zones.hasZones()) {
                    continue;
                }
                boolean mayHold = zones.inside().stream().allMatch(layer -> mayBeIn(layer, put, items))
                        && zones.outside().stream().noneMatch(layer -> mustBeIn(layer, put, items));
                boolean mustHold = zones.inside().stream().allMatch(layer -> mustBeIn(layer, put, items))
                        && zones.outside().stream().noneMatch(layer -> mayBeIn(layer, put, items));
                if (put.saved() ? !mayHold : put.outcome == Change.Outcome.CONFLICT && mustHold) {
                    throw item.violation("inside and outside", "no state of the shapes explains #" + put.tag);
                }
            }
        }
    }

    private static boolean mayBeIn(String layer, Change put, Collection<Timeline> items) {
        return states(layer, put, items)
                .flatMap(List::stream)
                .anyMatch(shape -> shape.state.mayContain(requireNonNull(put.place)));
    }

    private static boolean mustBeIn(String layer, Change put, Collection<Timeline> items) {
        return states(layer, put, items)
                .anyMatch(states -> states.stream()
                        .allMatch(shape -> !shape.state.mayBeAbsentBy(put.end)
                                && shape.state.mustContain(requireNonNull(put.place))));
    }

    /** For each item of the layer, those that the put may have met. */
    private static Stream<List<Change>> states(String layer, Change put, Collection<Timeline> items) {
        return items.stream()
                .filter(item -> item.changes.getFirst().name.layer().equals(layer))
                .map(item -> item.visible(put.begin, put.end));
    }
}
