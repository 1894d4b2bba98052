package dev.meander.bench.watch;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.meander.bench.world.World;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Circles where the world's items are, so that downtown many overlap. A plain grid, which shares no code with the fences' index, says which hold a position. */
final class Zones {
    record Zone(int number, Position centre, double meters) {}

    private record Square(long row, long column) {}

    final List<Zone> all;
    private final double mostMeters;
    private final double side;
    private final ListMultimap<Square, Zone> byCentre;

    Zones(World world, int count, double mostMeters) {
        RandomGenerator random = new SplittableRandom(world.seed());
        this.mostMeters = mostMeters;
        this.side = 2 * World.latitudeReach(mostMeters);
        this.all = IntStream.range(0, count)
                .mapToObj(number -> new Zone(
                        number,
                        World.offset(
                                world.position(random.nextLong(world.items())),
                                random.nextDouble(-100, 100),
                                random.nextDouble(-100, 100)),
                        mostMeters * random.nextDouble(0.2, 1)))
                .toList();
        this.byCentre = Multimaps.index(all, zone -> new Square(step(zone.centre.lat()), step(zone.centre.lon())));
    }

    Set<Integer> holding(Position at) {
        double north = World.latitudeReach(mostMeters);
        double east = World.longitudeReach(at.lat(), mostMeters);
        Set<Integer> found = new HashSet<>();
        for (long row = step(at.lat() - north); row <= step(at.lat() + north); row++) {
            for (long column = step(at.lon() - east); column <= step(at.lon() + east); column++) {
                for (Zone zone : byCentre.get(new Square(row, column))) {
                    if (Geo.distanceMeters(zone.centre.lat(), zone.centre.lon(), at.lat(), at.lon()) <= zone.meters) {
                        found.add(zone.number);
                    }
                }
            }
        }
        return found;
    }

    String geoJson() {
        return all.stream()
                .map(zone -> "{\"type\":\"Feature\",\"id\":" + zone.number + ",\"properties\":{\"radius_m\":"
                        + zone.meters + "},\"geometry\":{\"type\":\"Point\",\"coordinates\":[" + zone.centre.lon() + ","
                        + zone.centre.lat() + "]}}")
                .collect(Collectors.joining(",", "{\"type\":\"FeatureCollection\",\"features\":[", "]}"));
    }

    private long step(double degrees) {
        return (long) Math.floor(degrees / side);
    }
}
