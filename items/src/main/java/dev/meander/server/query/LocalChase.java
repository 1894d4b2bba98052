package dev.meander.server.query;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.wire.Fetched;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of one fetch, and follows the items that have left them as far as this server's leased ranges reach.
 * In each range it goes straight to an item's last note, so neither the fetch's work nor its caller's round trips grow
 * with the number of moves. The caller pings a second replica of each range that is read, so a trail is not followed into
 * a range with a server that holds none of the keys asked for.
 */
final class LocalChase {
    /** An item that has left the key asked for. */
    private static final class Trail {
        final ItemName name;
        long cell;
        long version;

        @Nullable
        Note last;

        /** The range in which it has been caught. */
        @Nullable
        GroundState end;

        Trail(Place place) {
            name = ItemName.of(place.getName());
            cell = place.getCell();
            version = place.getVersion();
        }
    }

    private final Replicas replicas;
    private final HeldRanges ranges;
    private final List<Place> places;

    /** Made for all places when the first is found empty. */
    private @Nullable Map<Place, Trail> trails;

    /** The servers that hold the places. Filled as the trails are made. */
    private final Set<Long> holders = new HashSet<>();

    LocalChase(Replicas replicas, HeldRanges ranges, List<Place> places) {
        this.replicas = replicas;
        this.ranges = ranges;
        this.places = places;
    }

    /** For one of the places, whose key is in memory in a range that is held. */
    Fetched.Builder read(GroundState state, ItemName name, Place place) {
        Fetched.Builder fetched = state.fetch(place.getCell(), name);
        Trail trail = fetched.hasItem() ? null : trails().get(place);
        if (trail != null && trail.end != null) {
            return trail.end.fetch(trail.cell, name);
        }
        if (trail != null && trail.last != null) {
            return state.leftBehind(place, name).setNote(trail.last);
        }
        int lowered = fetched.hasItem()
                ? 0
                : requireNonNull(replicas.owning(name.groundKey(place.getCell())))
                        .descriptor()
                        .getLoweredRetentionMs();
        return lowered == 0 ? fetched : fetched.setLoweredRetentionMs(lowered);
    }

    private Map<Place, Trail> trails() {
        if (trails == null) {
            trails = new HashMap<>();
            places.stream()
                    .map(place -> leased(ItemName.of(place.getName()), place.getCell()))
                    .filter(Objects::nonNull)
                    .distinct()
                    .forEach(replica -> holders.addAll(RangeMerge.nodes(replica.descriptor())));
            Map<GroundState, List<Trail>> open = new LinkedHashMap<>();
            for (Place place : places) {
                Trail trail = new Trail(place);
                if (trails.putIfAbsent(place, trail) == null) {
                    look(trail, open);
                }
            }
            while (!open.isEmpty()) {
                open = step(open);
            }
        }
        return trails;
    }

    /** Takes each trail to its last note in the range that it is in. Returns those that go on from there. */
    private Map<GroundState, List<Trail>> step(Map<GroundState, List<Trail>> open) {
        Map<GroundState, List<Trail>> next = new LinkedHashMap<>();
        open.forEach((state, here) -> {
            Map<ItemName, Long> after = new HashMap<>();
            here.forEach(trail -> after.merge(trail.name, trail.version, Math::min));
            Map<ItemName, Note> notes = state.lastNotes(after);
            for (Trail trail : here) {
                Note note = notes.get(trail.name);
                if (note != null && note.getVersion() > trail.version) {
                    trail.last = note;
                    trail.version = note.getVersion();
                    trail.cell = note.getToCell();
                    if (!note.getDeleted()) {
                        look(trail, next);
                    }
                }
            }
        });
        return next;
    }

    /** Ends the trail at its item, or adds it to those that are open. It is lost where a read would have to wait. */
    private void look(Trail trail, Map<GroundState, List<Trail>> open) {
        Replica replica = leased(trail.name, trail.cell);
        if (replica == null || !holders.containsAll(RangeMerge.nodes(replica.descriptor()))) {
            return;
        }
        GroundState state = ranges.hold(replica);
        if (state == null || state.partAt(trail.name.groundKey(trail.cell)).index() == null) {
            return;
        }
        if (state.versionAt(trail.cell, trail.name) >= Math.max(1, trail.version)) {
            trail.end = state;
        } else {
            open.computeIfAbsent(state, _ -> new ArrayList<>()).add(trail);
        }
    }

    /** The replica that may answer for this key, if it is here. */
    @Nullable
    Replica leased(ItemName name, long cell) {
        Replica replica = Span.GROUND.contains(name.groundKey(cell)) ? replicas.owning(name.groundKey(cell)) : null;
        return replica != null && replica.kind() == RangeKind.GROUND && ranges.isLeased(replica) ? replica : null;
    }
}
