package dev.meander.client;

import static dev.meander.protocol.RequestLimits.MAX_LAYERS;

import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;

/** What to look for. Immutable. Every method throws {@link MeanderException} on bad input. */
public final class Search {

    final Area area;
    /** Distances are measured from this circle's centre. */
    final Circle centre;

    final List<String> layers;
    /** 0 for everything. */
    final int limit;

    final boolean sorted;
    final boolean values;

    private Search(Area area, Circle centre, List<String> layers, int limit, boolean sorted, boolean values) {
        this.area = area;
        this.centre = centre;
        this.layers = layers;
        this.limit = limit;
        this.sorted = sorted;
        this.values = values;
    }

    /** Everything within the radius, rim included. */
    public static Search circle(double lat, double lon, double radiusMeters) {
        try {
            Circle circle = new Circle(lat, lon, radiusMeters);
            return new Search(circle, circle, List.of(), 0, false, true);
        } catch (IllegalArgumentException e) {
            throw Checks.invalid(e);
        }
    }

    /**
     * Everything in the box, edges included. West above east crosses the antimeridian. Distances are from its middle.
     */
    public static Search box(double south, double west, double north, double east) {
        try {
            Box box = new Box(south, west, north, east);
            double lon = west + box.width() / 2;
            Circle middle = new Circle((south + north) / 2, lon > 180 ? lon - 360 : lon, 0);
            return new Search(box, middle, List.of(), 0, false, true);
        } catch (IllegalArgumentException e) {
            throw Checks.invalid(e);
        }
    }

    /** Only these layers; none means all. */
    public Search layers(String... layers) {
        return layers(List.of(layers));
    }

    public Search layers(Collection<String> layers) {
        List<String> distinct = List.copyOf(layers.size() > 1 ? new LinkedHashSet<>(layers) : layers);
        if (distinct.size() > MAX_LAYERS) {
            throw new MeanderException(ErrorCode.TOO_LARGE, "a search can name at most " + MAX_LAYERS + " layers");
        }
        distinct.forEach(Checks::layer);
        return new Search(area, centre, distinct, limit, sorted, values);
    }

    /** Only the nearest {@code limit} in the circle, sorted. */
    public Search nearest(int limit) {
        if (limit < 1) {
            throw Checks.invalid("limit must be at least 1, not " + limit);
        }
        if (area instanceof Box) {
            throw Checks.invalid("a limit needs a circle, not a box");
        }
        return new Search(area, centre, layers, limit, true, values);
    }

    /** Nearest first; ties by layer, then id, both in the order of their UTF-8 bytes. */
    public Search sorted() {
        return new Search(area, centre, layers, limit, true, values);
    }

    /** Every value in the answer is empty. */
    public Search withoutValues() {
        return new Search(area, centre, layers, limit, sorted, false);
    }

    /** Everything in a circle about the same centre. */
    Search everythingWithin(double radiusMeters) {
        Circle circle = centre.withRadius(radiusMeters);
        return new Search(circle, circle, layers, 0, sorted, values);
    }

    boolean wants(String layer) {
        return layers.isEmpty() || layers.contains(layer);
    }

    @Override
    public String toString() {
        return (limit > 0 ? "nearest " + limit + " in " : "") + area + (layers.isEmpty() ? "" : " of " + layers);
    }
}
