package dev.meander.client;

import java.util.Collection;
import java.util.List;

/** What to look for. Immutable. Every method throws {@link MeanderException} on bad input. */
public final class Search {
    static final int MAX_LAYERS = 1024;

    /** Degrees, edges included. */
    record Edges(double south, double west, double north, double east) {}

    private final double lat;
    private final double lon;
    private final double radiusMeters;
    private final @org.jspecify.annotations.Nullable Edges box;
    private List<String> layers = List.of();
    private int limit;
    private boolean sorted;
    private boolean values = true;

    private Search(double lat, double lon, double radiusMeters, @org.jspecify.annotations.Nullable Edges box) {
        this.lat = lat;
        this.lon = lon;
        this.radiusMeters = radiusMeters;
        this.box = box;
    }

    /** Everything within the radius, rim included. */
    public static Search circle(double lat, double lon, double radiusMeters) {
        Checks.position(lat, lon);
        return new Search(lat, lon, radiusMeters, null);
    }

    /** Everything in the box, edges included. West above east crosses the antimeridian. Distances are from its middle. */
    public static Search box(double south, double west, double north, double east) {
        return new Search(0, 0, 0, new Edges(south, west, north, east));
    }

    /** Only these layers; none means all. */
    public Search layers(String... layers) {
        return layers(List.of(layers));
    }

    public Search layers(Collection<String> layers) {
        this.layers = List.copyOf(layers);
        return this;
    }

    /** Only the nearest {@code limit}, sorted. */
    public Search nearest(int limit) {
        this.limit = limit;
        return this;
    }

    /** Nearest first; ties by layer, then id. */
    public Search sorted() {
        sorted = true;
        return this;
    }

    /** Every value in the answer is empty. */
    public Search withoutValues() {
        values = false;
        return this;
    }
}
