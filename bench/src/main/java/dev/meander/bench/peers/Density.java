package dev.meander.bench.peers;

import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.World;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A map of how dense the loaded items are. Redis reads a whole circle to find its nearest N, so this gives it a small one. */
final class Density {
    private static final int ENOUGH_ITEMS = 40;
    private static final double METERS_PER_DEGREE = Math.toRadians(Geo.EARTH_RADIUS_METERS);

    /** A square of one layer, in a grid whose rows are so many degrees apart. */
    record Square(String layer, int row, int column) {
        /** Makes it about square in the cities' latitudes. */
        static final double WIDTH = 1.5;

        static Square of(String layer, double lat, double lon, double degrees) {
            return new Square(layer, (int) ((lat + 90) / degrees), (int) ((lon + 180) / degrees / WIDTH));
        }
    }

    private record Grid(double degrees, Map<Square, Integer> counts) {}

    private final List<Grid> grids;

    Density(World world) {
        grids = Stream.of(0.0005, 0.002, 0.008, 0.032)
                .parallel()
                .map(degrees -> count(world, degrees))
                .toList();
    }

    private static Grid count(World world, double degrees) {
        Map<Square, Integer> counts = new HashMap<>();
        for (long item = 0; item < world.items(); item++) {
            Position at = world.position(item);
            counts.merge(Square.of(world.layers().of(item), at.lat(), at.lon(), degrees), 1, Integer::sum);
        }
        return new Grid(degrees, counts);
    }

    /** By the finest grid that has enough items in the nine squares around. */
    double perSquareMeter(String layer, Position at) {
        int count = 0;
        double side = 0;
        for (int level = 0; level < grids.size() && count < ENOUGH_ITEMS; level++) {
            Grid grid = grids.get(level);
            Square middle = Square.of(layer, at.lat(), at.lon(), grid.degrees);
            count = 0;
            for (int i = 0; i < 9; i++) {
                count += grid.counts.getOrDefault(
                        new Square(layer, middle.row + i / 3 - 1, middle.column + i % 3 - 1), 0);
            }
            side = 3 * grid.degrees * METERS_PER_DEGREE;
        }
        return Math.max(1, count) / (side * side * Square.WIDTH * Math.cos(Math.toRadians(at.lat())));
    }

    /** For the nearest N, one that should hold half as many again. */
    double firstRadius(Query query) {
        if (query.limit() == 0 || query.layer() == null) {
            return query.radiusMeters();
        }
        double area = 1.5 * query.limit() / perSquareMeter(query.layer(), query.centre());
        return Math.min(query.radiusMeters(), Math.sqrt(area / Math.PI));
    }
}
