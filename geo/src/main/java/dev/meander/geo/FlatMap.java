package dev.meander.geo;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Reads a ring as a flat map of longitudes and latitudes shows it, which is how RFC 7946 and GDAL write shapes.
 *
 * <p>The map and the globe disagree about a <em>long</em> edge, one that spans over 180 degrees of longitude. The globe's
 * great circle goes the short way, over the antimeridian, and the map's line goes the long way. A ring that was cut or
 * clipped to the map means the line, and any other ring means the great circle. The same goes for an edge of just 180
 * degrees, whose great circle crosses a pole.
 */
final class FlatMap {
    /** A micrometre. A vertex this near the map's border is on it. */
    private static final double SHORT_OF_BORDER = 1e-11;

    /** 11 cm. So is one that rounding has put up to this far beyond. */
    private static final double BEYOND_BORDER = 1e-6;

    /** Great circles between such vertices stay within 1.3 m of a parallel. */
    private static final int VERTICES_PER_DEGREE = 10;

    /** More could not be followed within the limit on vertices. */
    private static final int MAX_LONG_EDGES = Polygon.MAX_VERTICES / (180 * VERTICES_PER_DEGREE);

    private FlatMap() {}

    /** How many vertices {@link #followed} adds. */
    static int addedVertices(List<Position> ring) {
        return linesToFollow(ring).stream().map(i -> edge(ring, i).pieces() - 1).sum();
    }

    /** The ring, with vertices along each edge that means the map's line. */
    static List<Position> followed(List<Position> ring) {
        BitSet lines = linesToFollow(ring);
        List<Position> followed = new ArrayList<>();
        for (int i = 0; i < ring.size(); i++) {
            followed.add(ring.get(i));
            if (lines.get(i)) {
                Edge edge = edge(ring, i);
                for (int piece = 1; piece < edge.pieces(); piece++) {
                    followed.add(edge.after(piece));
                }
            }
        }
        return followed;
    }

    /**
     * The ring's vertices, with those at the border exactly on it. Only the map says which meridian an edge from pole to
     * pole takes, so that gets a vertex on the equator.
     */
    static List<Position> snapped(List<Position> ring) {
        List<Position> snapped = new ArrayList<>();
        for (int i = 0; i < ring.size(); i++) {
            Edge edge = edge(ring, i);
            Geo.checkPosition(edge.from.lat(), edge.from.lon());
            snapped.add(edge.from);
            if (Math.abs(edge.to.lat() - edge.from.lat()) == 180 && edge.east() == 0) {
                snapped.add(new Position(0, edge.from.lon()));
            }
        }
        return snapped;
    }

    /**
     * In steradians, of the side that the map shows inside the ring, whose edges are great circles. It is positive if that
     * side is on the left, and NaN if an edge jumps the antimeridian, so that the map shows no side.
     */
    static double area(List<Position> ring) {
        double area = 0;
        for (int i = 0; i < ring.size(); i++) {
            area -= edge(ring, i).areaToEquator();
        }
        return area;
    }

    /** The edges that mean the map's line, each by the number of its first vertex. */
    private static BitSet linesToFollow(List<Position> ring) {
        BitSet longEdges = new BitSet();
        BitSet lines = new BitSet();
        boolean west = false;
        boolean east = false;
        boolean pole = false;
        boolean fullTurn = false;
        for (int i = 0; i < ring.size(); i++) {
            Edge edge = edge(ring, i);
            longEdges.set(i, edge.isLong());
            lines.set(i, edge.isLong() || edge.isHalfTurn());
            west |= edge.runsAlong(-180);
            east |= edge.runsAlong(180);
            pole |= edge.runsAlongPole();
            fullTurn |= Math.abs(edge.east()) == 360;
        }
        if (lines.isEmpty()
                || !(west || east || fullTurn || (pole && longEdges.isEmpty()))
                || lines.stream().limit(MAX_LONG_EDGES + 1).anyMatch(i -> meetsAnotherEdge(ring, i))) {
            return new BitSet();
        }
        if (west != east && !fullTurn && !longEdges.isEmpty()) {
            Edge edge = edge(ring, longEdges.nextSetBit(0));
            throw new IllegalArgumentException(
                    "the edge from longitude " + edge.from.lon() + " to " + edge.to.lon()
                            + " could go either way round the globe; add a vertex on the way that is meant, or cut it at the antimeridian");
        }
        return lines;
    }

    /** Other than by sharing a vertex with its two neighbours. */
    private static boolean meetsAnotherEdge(List<Position> ring, int first) {
        Edge line = edge(ring, first);
        List<Edge> others = new ArrayList<>();
        for (int i = 1; i < ring.size(); i++) {
            Edge other = edge(ring, (first + i) % ring.size());
            if (other.east() != 0 || other.from.lat() != other.to.lat()) {
                others.add(other);
            }
        }
        return others.size() > 2
                && others.subList(1, others.size() - 1).stream().anyMatch(line::meets);
    }

    private static Edge edge(List<Position> ring, int first) {
        return new Edge(snapped(ring.get(first)), snapped(ring.get((first + 1) % ring.size())));
    }

    private static Position snapped(Position vertex) {
        return new Position(snapped(vertex.lat(), 90), snapped(vertex.lon(), 180));
    }

    private static double snapped(double degrees, int border) {
        double beyond = Math.abs(degrees) - border;
        return beyond >= -SHORT_OF_BORDER && beyond <= BEYOND_BORDER ? Math.copySign(border, degrees) : degrees;
    }

    private record Edge(Position from, Position to) {
        double east() {
            return to.lon() - from.lon();
        }

        /** 0 unless an end is at a pole. Such an edge runs along the meridian of its other end. */
        private double poleLat() {
            return Math.abs(from.lat()) == 90 ? from.lat() : Math.abs(to.lat()) == 90 ? to.lat() : 0;
        }

        boolean isLong() {
            return Math.abs(east()) > 180 && Math.abs(east()) <= 360 && poleLat() == 0;
        }

        boolean isHalfTurn() {
            return Math.abs(east()) == 180 && poleLat() == 0;
        }

        boolean runsAlongPole() {
            return poleLat() != 0 && from.lat() == to.lat() && east() != 0;
        }

        boolean runsAlong(double meridian) {
            return from.lon() == meridian && to.lon() == meridian && from.lat() != to.lat();
        }

        int pieces() {
            return (int) Math.ceil(Math.abs(east()) * VERTICES_PER_DEGREE);
        }

        Position after(int pieces) {
            return new Position(
                    from.lat() + (to.lat() - from.lat()) * pieces / pieces(),
                    (from.lon() * (pieces() - pieces) + to.lon() * pieces) / pieces());
        }

        /** Positive for an edge that goes east in the northern hemisphere. */
        double areaToEquator() {
            if (poleLat() != 0) {
                return Math.toRadians(east()) * Math.signum(poleLat());
            }
            double one = Degrees.sin(from.lat() / 2) / Degrees.cos(from.lat() / 2);
            double other = Degrees.sin(to.lat() / 2) / Degrees.cos(to.lat() / 2);
            return isLong()
                    ? Double.NaN
                    : 2
                            * StrictMath.atan2(
                                    Degrees.sin(east() / 2) * (one + other),
                                    Degrees.cos(east() / 2) * (1 + one * other));
        }

        /** As lines on the map. */
        boolean meets(Edge other) {
            return side(other.from) * side(other.to) <= 0
                    && other.side(from) * other.side(to) <= 0
                    && Math.max(from.lon(), to.lon()) >= Math.min(other.from.lon(), other.to.lon())
                    && Math.min(from.lon(), to.lon()) <= Math.max(other.from.lon(), other.to.lon());
        }

        private double side(Position point) {
            return Math.signum(
                    east() * (point.lat() - from.lat()) - (to.lat() - from.lat()) * (point.lon() - from.lon()));
        }
    }
}
