package dev.meander.check.history;

import dev.meander.check.history.Place.Vector;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A star about a centre, perhaps with a smaller one as its hole. Each edge is a great circle, and is the only one in
 * its direction from the centre, so one edge decides a point. No code of the system's or of S2's is needed for that.
 *
 * @param rings the outline and then any hole, counterclockwise, without the closing vertex
 */
public record Polygon(Place centre, List<List<Place>> rings) {
    /** Lies within this distance of the centre. */
    public static Polygon random(Place centre, double meters, RandomGenerator random) {
        List<Place> outline = star(centre, meters, random);
        return new Polygon(
                centre, random.nextBoolean() ? List.of(outline) : List.of(outline, star(centre, meters / 4, random)));
    }

    private static List<Place> star(Place centre, double meters, RandomGenerator random) {
        int corners = random.nextInt(6, 40);
        return IntStream.range(0, corners)
                .mapToObj(i -> centre.towards(
                        2 * Math.PI * (i + random.nextDouble(0.5)) / corners, meters * random.nextDouble(0.5, 0.99)))
                .toList();
    }

    /** The rings as GeoJSON has them, each ending where it began. */
    public <T> List<List<T>> closed(Function<Place, T> vertex) {
        return rings.stream()
                .map(ring -> Stream.concat(ring.stream(), Stream.of(ring.getFirst()))
                        .map(vertex)
                        .toList())
                .toList();
    }

    /** Meters from the edge that decides this point: positive inside, negative outside. */
    public double depth(Vector point) {
        double inOutline = depth(rings.getFirst(), point);
        return rings.size() == 1 ? inOutline : Math.min(inOutline, -depth(rings.getLast(), point));
    }

    private double depth(List<Place> ring, Vector point) {
        Vector sideways = point.cross(centre.vector());
        Vector from = ring.getLast().vector();
        for (Place corner : ring) {
            Vector to = corner.vector();
            if (sideways.dot(from) >= 0 && sideways.dot(to) <= 0) {
                Vector inward = from.cross(to);
                return Place.EARTH_METERS * Math.asin(inward.dot(point) / Math.sqrt(inward.dot(inward)));
            }
            from = to;
        }
        // Only the centre itself has no direction.
        return Double.POSITIVE_INFINITY;
    }
}
