package dev.meander.client.internal.feed;

import com.google.common.primitives.ImmutableIntArray;
import dev.meander.client.WatchEvent;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.ItemName;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Turns the records of a watch's ground into enters, updates and leaves, without a table of who is inside.
 *
 * <p>A put has the new row, and the departure that follows it has the old one. A change is judged at the last of its records that
 * lies in the covering. So the events follow from the records alone, and are the same for any reader that has seen the puts which still wait.
 */
final class Crossings {
    interface Listener {
        /** The record is the put, or for a leave the removal. */
        void crossed(WatchEvent.Type type, int zone, SharedRecord record);
    }

    private record Arrival(SharedRecord put, ImmutableIntArray zones) {}

    private final WatchSpec watch;
    private final SpanSet covering;
    private final Listener listener;

    /** The puts into any zone whose departures are yet to come, oldest first. */
    private final Map<ItemName, Arrival> waiting = new LinkedHashMap<>();

    Crossings(WatchSpec watch, SpanSet covering, Listener listener) {
        this.watch = watch;
        this.covering = covering;
        this.listener = listener;
    }

    /** The time after which another reader must begin, to go on from this one. */
    long replayFrom(long time) {
        return waiting.isEmpty()
                ? time
                : waiting.values().iterator().next().put.stored.time() - 1;
    }

    /** Takes the covering's next record, whose row is in these zones. */
    void add(SharedRecord record, ImmutableIntArray zones) {
        if (record.stored.kind() != HistoryRecord.Kind.PUT) {
            removed(record, zones);
        } else if (!zones.isEmpty()) {
            Arrival arrival = new Arrival(record, zones);
            long origin = record.stored.origin();
            if (origin != HistoryRecord.NO_ORIGIN && covering.contains(new Key(origin, record.stored.hash()))) {
                waiting.put(record.name(), arrival);
            } else {
                arrived(arrival, ImmutableIntArray.of());
            }
        }
    }

    private void removed(SharedRecord record, ImmutableIntArray before) {
        Arrival arrival = waiting.isEmpty() ? null : waiting.remove(record.name());
        if (!before.isEmpty()) {
            ImmutableIntArray after = arrival != null ? arrival.zones : zonesWithoutPut(record.stored);
            before.forEach(zone -> {
                if (!has(after, zone)) {
                    listener.crossed(WatchEvent.Type.LEAVE, zone, record);
                }
            });
        }
        if (arrival != null) {
            arrived(arrival, before);
        }
    }

    /** Fences may have begun in the middle of this move. A search's {@link Listing} waits for the end of any such move within it. */
    private ImmutableIntArray zonesWithoutPut(HistoryRecord removal) {
        if (watch.search() != null || removal.kind() != HistoryRecord.Kind.DEPART) {
            return ImmutableIntArray.of();
        }
        Position to = removal.destination();
        return watch.zones().containing(to.lat(), to.lon());
    }

    private void arrived(Arrival arrival, ImmutableIntArray before) {
        arrival.zones.forEach(zone -> {
            if (!has(before, zone)) {
                listener.crossed(WatchEvent.Type.ENTER, zone, arrival.put);
            } else if (watch.search() != null) {
                listener.crossed(WatchEvent.Type.UPDATE, zone, arrival.put);
            }
        });
    }

    private static boolean has(ImmutableIntArray sorted, int zone) {
        return Collections.binarySearch(sorted.asList(), zone) >= 0;
    }
}
