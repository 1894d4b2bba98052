package dev.meander.bench.check;

import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.traffic.State;
import dev.meander.bench.traffic.Workload;
import dev.meander.bench.world.World;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A finished run's writes, by item and by place. It uses neither the store's versions nor its cells. */
public final class History {
    private record Place(double lat, double lon, long item) {}

    private final Workload workload;
    private final Map<Long, List<Version>> versions = new HashMap<>();
    // Wherever a write put an item, from south to north.
    private final double[] lats;
    private final double[] lons;
    private final long[] items;

    public History(Workload workload, List<WriteLog> logs) {
        this.workload = workload;
        List<Place> places = new ArrayList<>();
        for (WriteLog log : logs) {
            log.forEach((version, item) -> {
                versions.computeIfAbsent(item, _ -> new ArrayList<>(2)).add(version);
                State state = version.state();
                if (state != null) {
                    places.add(new Place(state.lat(), state.lon(), item));
                }
            });
        }
        places.sort(Comparator.comparingDouble(Place::lat));
        lats = places.stream().mapToDouble(Place::lat).toArray();
        lons = places.stream().mapToDouble(Place::lon).toArray();
        items = places.stream().mapToLong(Place::item).toArray();
    }

    /** Searches around up to {@code count} of the written places, evenly spread over them. */
    public List<Query> probes(int count) {
        List<Query> probes = new ArrayList<>();
        for (int i = 0; i < items.length; i += Math.ceilDiv(items.length, count)) {
            probes.add(new Query(0, new Position(lats[i], lons[i]), 200, workload.layer(items[i]), 200, false));
        }
        return probes;
    }

    public LongStream changedItems() {
        return versions.keySet().stream().mapToLong(Long::longValue);
    }

    /**
     * The states in which a query that ran between two moments may see an item; empty if the record cannot tell. A write
     * is ruled out only if it was saved before the sending of another that was saved before the query began.
     */
    Optional<List<Version>> possible(long item, long beganNanos, long endedNanos) {
        List<Version> all = versions.getOrDefault(item, List.of());
        long settled = Long.MIN_VALUE;
        for (Version version : all) {
            if (version.savedNanos() < beganNanos) {
                settled = Math.max(settled, version.sentNanos());
            }
        }
        List<Version> possible = new ArrayList<>(2);
        if (settled == Long.MIN_VALUE) {
            if (!workload.knowsInitialState(item)) {
                return Optional.empty();
            }
            possible.add(new Version(workload.initial(item), settled, settled));
        }
        for (Version version : all) {
            if (version.savedNanos() >= settled && version.sentNanos() <= endedNanos) {
                possible.add(version);
            }
        }
        return Optional.of(possible);
    }

    /** Visits at least the items that a write ever put within the circle, some more than once. */
    void forEachAround(Position centre, double radiusMeters, LongConsumer visitor) {
        double latReach = World.latitudeReach(radiusMeters);
        double lonReach = World.longitudeReach(centre.lat(), radiusMeters);
        // The reach has a margin, so it does not matter which of several equal latitudes is found.
        int found = Arrays.binarySearch(lats, centre.lat() - latReach);
        for (int i = found >= 0 ? found : -found - 1; i < lats.length && lats[i] <= centre.lat() + latReach; i++) {
            double apart = Math.abs(lons[i] - centre.lon());
            if (apart <= lonReach || 360 - apart <= lonReach) {
                visitor.accept(items[i]);
            }
        }
    }
}
