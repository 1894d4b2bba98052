package dev.meander.bench.peers;

import dev.meander.bench.world.World;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Made-up zones in the bench's cities. Most are car parks and squares, of 20 to 200 m and 4 to 24 vertices. One in twenty is a district, of 0.3 to 1.5 km and up to
 * 300 vertices. One in five hundred is a service area, of 3 to 20 km and up to 5,000.
 */
record Zones(World world, int spacing) {
    static final String LAYER = "zones";

    /** A zone lies at every so-manyth item of a world that is as crowded as ever. */
    Zones(int count, int spacing) {
        this(new World(1, Math.max(1000, (long) count * spacing)), spacing);
    }

    /** One closed ring, which wavers about its middle. */
    List<List<Position>> rings(int zone) {
        SplittableRandom random = new SplittableRandom(zone);
        int kind = random.nextInt(500);
        double meters = kind == 0
                ? between(3000, 20_000, random)
                : kind <= 25 ? between(300, 1500, random) : between(20, 200, random);
        int vertices = (int)
                (kind == 0
                        ? between(500, 5000, random)
                        : kind <= 25 ? between(30, 300, random) : between(4, 25, random));
        Position middle = world.position((long) zone * spacing);
        List<Position> ring = new ArrayList<>();
        double step = Math.min(0.3, 2 / Math.sqrt(vertices) / 3);
        double reach = 0.75;
        for (int i = 0; i < vertices; i++) {
            reach = Math.clamp(reach + random.nextDouble(-step, step), 0.5, 1);
            double bearing = 2 * Math.PI * (i + random.nextDouble(0.5)) / vertices;
            ring.add(World.offset(middle, meters * reach * Math.cos(bearing), meters * reach * Math.sin(bearing)));
        }
        ring.add(ring.getFirst());
        return List.of(ring);
    }

    /** Within 200 m of the middle of one of the first so many zones. */
    Position place(int zones, SplittableRandom random) {
        return World.offset(
                world.position((long) random.nextInt(zones) * spacing),
                random.nextDouble(-140, 140),
                random.nextDouble(-140, 140));
    }

    private static double between(double low, double high, SplittableRandom random) {
        return low * Math.pow(high / low, random.nextDouble());
    }
}
