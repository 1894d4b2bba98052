package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/**
 * The polygon of GEOSEARCH BYPOLYGON, as Valkey defines it. Its edges are straight in longitude and latitude, so it never
 * crosses the antimeridian. A point is inside if an odd number of edges lie to its east, so edges may cross.
 */
record FlatPolygon(List<Point> vertices) {
    /** Every member in its bounds is tested against every edge. */
    private static final int MAX_VERTICES = 1000;

    /** More than snapping can move a point. */
    private static final double SNAP_DEGREES = 1e-5;

    static FlatPolygon read(Arguments arguments) {
        long count = arguments.integer();
        if (count < 3 || count > arguments.remaining() / 2) {
            throw invalid("GEOSEARCH BYPOLYGON must have at least 3 vertices");
        }
        if (count > MAX_VERTICES) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE, "BYPOLYGON is limited to " + MAX_VERTICES + " vertices; HTTP takes more");
        }
        return new FlatPolygon(Stream.generate(arguments::point).limit(count).toList());
    }

    /** Where distances are measured from: the direction of the vertices' sum. */
    Point centre() {
        double x = 0;
        double y = 0;
        double z = 0;
        for (Point vertex : vertices) {
            double lat = Math.toRadians(vertex.lat());
            x += Math.cos(lat) * Math.cos(Math.toRadians(vertex.lon()));
            y += Math.cos(lat) * Math.sin(Math.toRadians(vertex.lon()));
            z += Math.sin(lat);
        }
        return new Point(Math.toDegrees(Math.atan2(z, Math.hypot(x, y))), Math.toDegrees(Math.atan2(y, x)));
    }

    /** Holds every item that snaps into it. */
    Search bounds() {
        DoubleSummaryStatistics lats = vertices.stream().mapToDouble(Point::lat).summaryStatistics();
        DoubleSummaryStatistics lons = vertices.stream().mapToDouble(Point::lon).summaryStatistics();
        return Search.box(
                lats.getMin() - SNAP_DEGREES,
                Math.max(-180, lons.getMin() - SNAP_DEGREES),
                lats.getMax() + SNAP_DEGREES,
                Math.min(180, lons.getMax() + SNAP_DEGREES));
    }

    boolean contains(Point point) {
        int toTheEast = 0;
        Point from = vertices.getLast();
        for (Point to : vertices) {
            Point south = from.lat() < to.lat() ? from : to;
            Point north = from.lat() < to.lat() ? to : from;
            if (south.lat() <= point.lat() && point.lat() < north.lat()) {
                double share = (point.lat() - south.lat()) / (north.lat() - south.lat());
                toTheEast += south.lon() + share * (north.lon() - south.lon()) > point.lon() ? 1 : 0;
            }
            from = to;
        }
        return toTheEast % 2 == 1;
    }
}
