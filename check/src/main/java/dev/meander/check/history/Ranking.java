package dev.meander.check.history;

import dev.meander.check.history.Place.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What goes before the distance in a search's answer: a field, or else a route. It is written apart from the system's.
 *
 * @param order a field's name, perhaps after a minus, or empty
 * @param route if it has any vertices, the search takes only what is within the meters of it. The search's circle encloses all that.
 */
public record Ranking(String order, List<Place> route, double meters) {
    /** Passes of a route that differ by less may each count as the nearest. */
    private static final double AS_NEAR_METERS = 0.001;

    /**
     * Where an item stands.
     *
     * @param leastAlong with the most: how far along the route it is, or 0 without one
     */
    public record Standing(double rank, double leastAlong, double mostAlong, double meters) {}

    public static Ranking by(String order) {
        return new Ranking(order, List.of(), 0);
    }

    /** From the centre, and well within this distance of it. */
    public static Ranking randomRoute(String order, Place centre, double meters, RandomGenerator random) {
        Stream<Place> further =
                Stream.generate(() -> centre.scatter(meters / 2, random)).limit(random.nextInt(1, 6));
        return new Ranking(order, Stream.concat(Stream.of(centre), further).toList(), random.nextDouble(meters / 6));
    }

    public boolean hasRoute() {
        return !route.isEmpty();
    }

    public Standing standing(Place centre, Place place, Map<String, Object> fields) {
        double rank = fields.get(order.replace("-", "")) instanceof Number number
                ? (order.startsWith("-") ? -1 : 1) * number.doubleValue()
                : Double.POSITIVE_INFINITY;
        if (!hasRoute()) {
            return new Standing(rank, 0, 0, centre.metersTo(place));
        }
        record Pass(double along, double meters) {}
        List<Pass> passes = new ArrayList<>(List.of(new Pass(0, route.getFirst().metersTo(place))));
        double along = 0;
        for (int i = 1; i < route.size(); i++) {
            Vector start = route.get(i - 1).vector();
            Vector normal = start.cross(route.get(i).vector().plus(-1, start));
            double size = Math.sqrt(normal.dot(normal));
            double length = route.get(i - 1).metersTo(route.get(i));
            Vector away = place.vector().plus(-1, start);
            double foot = Place.EARTH_METERS * Math.atan2(normal.cross(start).dot(away) / size, 1 + start.dot(away));
            if (foot > 0 && foot < length) {
                passes.add(new Pass(along + foot, Place.EARTH_METERS * Math.asin(Math.abs(normal.dot(away)) / size)));
            }
            along += length;
            passes.add(new Pass(along, route.get(i).metersTo(place)));
        }
        double least = passes.stream().mapToDouble(Pass::meters).min().orElseThrow();
        passes.removeIf(pass -> pass.meters > least + AS_NEAR_METERS);
        return new Standing(rank, passes.getFirst().along, passes.getLast().along, least);
    }

    /** Whether the one comes before the other by over this many meters, if not by its field. */
    public boolean precedes(Standing one, Standing other, double margin) {
        if (order.isEmpty()) {
            return one.mostAlong < other.leastAlong - margin;
        }
        return one.rank < other.rank || (one.rank == other.rank && one.meters < other.meters - margin);
    }
}
