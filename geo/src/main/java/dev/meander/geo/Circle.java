package dev.meander.geo;

import static dev.meander.geo.Geo.square;

import com.google.common.geometry.S2Cap;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2Point;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All positions within a great-circle distance of a centre. Immutable. */
public final class Circle implements Vicinity {
    /** Up to here a chord is within a metre of its arc. */
    private static final double SERIES_METERS = 100_000;

    /** So many levels down, a cell's bounding cap adds little to its size. */
    private static final int REFINEMENTS = 3;

    private static final double SIXTH = 1.0 / 6;
    private static final double TWELFTH = 1.0 / 12;

    private final double lat;
    private final double lon;
    private final double radiusMeters;
    private final double cosLat;
    private final S2Point centre;
    // A race only computes the same immutable list twice.
    private @Nullable List<Span> covering;
    /** Negative until it is needed. */
    private volatile long cell = -1;

    public Circle(double lat, double lon, double radiusMeters) {
        Geo.checkPosition(lat, lon);
        Geo.checkRadius(radiusMeters);
        this.lat = lat;
        this.lon = lon;
        this.radiusMeters = radiusMeters;
        this.cosLat = Degrees.cos(lat);
        this.centre = Geo.point(lat, lon);
    }

    private Circle(Circle concentric, double radiusMeters) {
        Geo.checkRadius(radiusMeters);
        this.lat = concentric.lat;
        this.lon = concentric.lon;
        this.radiusMeters = radiusMeters;
        this.cosLat = concentric.cosLat;
        this.centre = concentric.centre;
    }

    public double lat() {
        return lat;
    }

    public double lon() {
        return lon;
    }

    public double radiusMeters() {
        return radiusMeters;
    }

    @Override
    public Circle circle() {
        return this;
    }

    @Override
    public Circle withRadius(double meters) {
        return meters == radiusMeters ? this : new Circle(this, meters);
    }

    /** The leaf cell of the centre. */
    public long cell() {
        if (cell < 0) {
            cell = S2CellId.fromPoint(centre).id() >>> 1;
        }
        return cell;
    }

    /** Exactly {@link Geo#distanceMeters} from the centre. */
    public double distanceMeters(double toLat, double toLon) {
        return Geo.greatCircle(lat, toLat, cosLat * Degrees.cos(toLat), toLon - lon);
    }

    @Override
    public boolean contains(double atLat, double atLon) {
        // No way between two latitudes is shorter than the meridian, which rules out most points at little cost.
        return Math.toRadians(Math.abs(atLat - lat)) * Geo.EARTH_RADIUS_METERS <= radiusMeters + slack(radiusMeters)
                && distanceMeters(atLat, atLon) <= radiusMeters;
    }

    @Override
    public List<Span> covering() {
        List<Span> spans = covering;
        if (spans == null) {
            spans = Coverings.ofCap(centre, (radiusMeters + slack(radiusMeters)) / Geo.EARTH_RADIUS_METERS);
            covering = spans;
        }
        return spans;
    }

    @Override
    public boolean meets(Span span) {
        LeafRun leaves = LeafRun.of(span);
        if (leaves.contains(cell())) {
            return true;
        }
        return Coverings.meets(covering(), span, cell -> minDistance(cell) <= radiusMeters, 0);
    }

    /**
     * No position in the span is nearer to the centre than this, whatever the radius. It falls short by at most a
     * millimetre and one part in ten million. Infinite for a span with no ground.
     */
    public double minDistanceMeters(Span span) {
        LeafRun leaves = LeafRun.of(span);
        return leaves.contains(cell()) ? 0 : leaves.min(this::minDistance);
    }

    /**
     * No position in the box, which must not cross the antimeridian, is nearer than this. Tight for small boxes in the
     * circle.
     */
    public double minDistanceMeters(double south, double west, double north, double east) {
        double latGap = positive(Math.abs((south + north) / 2 - lat) - (north - south) / 2);
        double lonGap = positive(Degrees.apart((west + east) / 2, lon) - (east - west) / 2);
        double poleward = Math.copySign((Math.abs(south + north) + north - south) / 2, south + north);
        // The chord, with each sine and cosine cut off at a term of its series that leaves it too small.
        double y = square(Math.toRadians(latGap));
        double x = square(Math.toRadians(lonGap));
        double shift = Math.toRadians(poleward - lat);
        double cos = positive(cosLat - centre.getZ() * shift - square(shift) * (cosLat / 2 + Math.abs(shift) * SIXTH));
        double meters =
                Geo.EARTH_RADIUS_METERS * Math.sqrt(y * (1 - y * TWELFTH) + cosLat * cos * x * (1 - x * TWELFTH));
        if (meters > SERIES_METERS && meters <= radiusMeters) {
            meters = Geo.leastArcMeters(
                    square(Degrees.sin(latGap / 2)) + cosLat * Degrees.cos(poleward) * square(Degrees.sin(lonGap / 2)));
        }
        return meters - slack(meters);
    }

    /** True only if every position of the span's keys is inside, and none on the edge. */
    public boolean surrounds(Span span) {
        return !LeafRun.of(span).anyCell(cell -> maxDistance(cell) >= radiusMeters, REFINEMENTS);
    }

    /** A radius that certainly keeps a circle about this centre inside the span. Cheap and not tight; may be 0. */
    public double clearanceMeters(Span span) {
        long leaf = cell();
        long from = span.start().cell() + (span.start().hash() == 0 ? 0 : 1);
        long to = span.end().cell();
        if (leaf < from || leaf >= to) {
            return 0;
        }
        // The largest cell around the centre that holds neither the leaf before the span nor the leaf after it.
        int differing =
                63 - Math.max(Long.numberOfLeadingZeros(leaf ^ (from - 1)), Long.numberOfLeadingZeros(leaf ^ to));
        S2Cell inside = new S2Cell(Cells.leaf(leaf).parent(Math.max(0, S2CellId.MAX_LEVEL - differing / 2)));
        double meters = CellDistance.toBorder(centre, inside);
        return Math.max(0, meters - 4 * slack(meters));
    }

    private double minDistance(S2Cell cell) {
        double meters = CellDistance.toCell(centre, cell);
        return Math.max(0, meters - slack(meters));
    }

    /** By way of the cell's bounding cap. */
    private double maxDistance(S2Cell cell) {
        S2Cap bound = cell.getCapBound();
        double meters = (centre.angle(bound.axis()) + bound.angle().radians()) * Geo.EARTH_RADIUS_METERS;
        return meters + slack(meters);
    }

    /** Without a branch. */
    private static double positive(double x) {
        return (x + Math.abs(x)) / 2;
    }

    /** More than any rounding error in a bound. Chords are worst at the antipode, where they lose about 0.3 m. */
    private static double slack(double meters) {
        return 1e-4 + 5e-8 * meters;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Circle circle
                && Double.compare(lat, circle.lat) == 0
                && Double.compare(lon, circle.lon) == 0
                && Double.compare(radiusMeters, circle.radiusMeters) == 0;
    }

    @Override
    public int hashCode() {
        return Objects.hash(lat, lon, radiusMeters);
    }

    @Override
    public String toString() {
        return radiusMeters + " m around " + lat + ", " + lon;
    }
}
