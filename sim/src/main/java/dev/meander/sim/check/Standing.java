package dev.meander.sim.check;

import static java.util.Objects.requireNonNull;

import dev.meander.client.Item;
import java.util.Optional;

/**
 * Where an item stands in a search with an order or a route.
 *
 * @param leastRank with the greatest: its field's number, or how far along it is. Along a route, several passes may be as near.
 */
record Standing(double leastRank, double greatestRank, double meters, Point place, Name name) {
    static Standing of(Read.Question question, Item item) {
        return of(
                question,
                Name.of(item),
                new Point(item.lat(), item.lon()),
                Optional.ofNullable(item.fields().get(question.terms().orderField())));
    }

    static Standing of(Read.Question question, Name name, Point place, Optional<Object> field) {
        String order = question.terms().order();
        double meters = question.area() instanceof Area.Route route
                ? route.metersTo(place)
                : requireNonNull(question.centre()).metersTo(place);
        if (order.isEmpty()) {
            var passes = ((Area.Route) question.area()).alongMeters(place);
            return new Standing(passes.getMin(), passes.getMax(), meters, place, name);
        }
        double rank = field.orElse("") instanceof Number number
                ? (order.startsWith("-") ? -1 : 1) * number.doubleValue()
                : Double.POSITIVE_INFINITY;
        return new Standing(rank, rank, meters, place, name);
    }

    /** Whether an answer must list it before the other. */
    boolean precedes(Standing other) {
        return isTied(other) ? Name.ORDER.compare(name, other.name) < 0 : isAhead(other);
    }

    /** Whether a limit that takes the other must take it too. Of a pile, it takes the lowest keys. */
    boolean outranks(Standing other) {
        return isTied(other) ? name.stored().hash() < other.name.stored().hash() : isAhead(other);
    }

    private boolean isTied(Standing other) {
        return place.isAt(other.place.lat(), other.place.lon()) && leastRank == other.leastRank;
    }

    private boolean isAhead(Standing other) {
        return greatestRank < other.leastRank
                || (greatestRank == other.leastRank && meters < other.meters - Area.SLACK_METERS);
    }
}
