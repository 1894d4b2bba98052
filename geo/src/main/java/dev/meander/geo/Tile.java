package dev.meander.geo;

import com.google.common.primitives.Doubles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;

/**
 * A tile of web maps, in the Web Mercator projection, counted from the north-west. Each position is in exactly one tile of a zoom: a tile has its
 * north and west edges, the last column also longitude 180, and the first and last rows reach to the poles.
 */
public record Tile(int zoom, int x, int y) {
    public static final int MAX_ZOOM = 30;

    public Tile {
        checkZoom(zoom);
        if ((x | y) >>> zoom != 0) {
            throw new IllegalArgumentException("at zoom " + zoom + ", a tile's x and y are from 0 to " + last(zoom));
        }
    }

    @CanIgnoreReturnValue
    public static int checkZoom(int zoom) {
        if (zoom < 0 || zoom > MAX_ZOOM) {
            throw new IllegalArgumentException("a zoom is from 0 to " + MAX_ZOOM + ", not " + zoom);
        }
        return zoom;
    }

    /** The projection may round a position across an edge, so the edges decide. They are the same on every machine. */
    public static Tile of(int zoom, double lat, double lon) {
        Tile near = near(zoom, lat, lon);
        Box box = near.box();
        int x = near.x + (lon < box.west() ? -1 : lon >= box.east() ? 1 : 0);
        int y = near.y + (lat > box.north() ? -1 : lat <= box.south() ? 1 : 0);
        return new Tile(zoom, Math.min(x, last(zoom)), Math.min(y, last(zoom)));
    }

    /** Quicker than {@link #of}, but may give the neighbour of a position that is on an edge. */
    static Tile near(int zoom, double lat, double lon) {
        return new Tile(zoom, index(zoom, eastward(lon)), index(zoom, southward(lat)));
    }

    /** With all four edges. */
    public Box box() {
        return new Box(northEdge(y + 1), westEdge(x), northEdge(y), westEdge(x + 1));
    }

    /** Whether the other is this tile or a part of it. */
    public boolean contains(Tile other) {
        int levels = other.zoom - zoom;
        return levels >= 0 && other.x >> levels == x && other.y >> levels == y;
    }

    /** From 0 at its west edge to 1 at its east edge. */
    public double across(double lon) {
        return Math.scalb(eastward(lon), zoom) - x;
    }

    /** From 0 at its north edge to 1 at its south edge. */
    public double down(double lat) {
        return Math.scalb(southward(lat), zoom) - y;
    }

    private double westEdge(int column) {
        return Math.scalb(360.0 * column, -zoom) - 180;
    }

    private double northEdge(int row) {
        if (row == 0 || row > last(zoom)) {
            return row == 0 ? 90 : -90;
        }
        return Math.toDegrees(StrictMath.atan(StrictMath.sinh(Math.PI * (1 - Math.scalb(2.0 * row, -zoom)))));
    }

    private static double eastward(double lon) {
        return (lon + 180) / 360;
    }

    private static double southward(double lat) {
        double sine = Math.sin(Math.toRadians(lat));
        return Doubles.constrainToRange(0.5 - Math.log((1 + sine) / (1 - sine)) / (4 * Math.PI), 0, 1);
    }

    private static int index(int zoom, double share) {
        return Math.min((int) (share * (1 << zoom)), last(zoom));
    }

    private static int last(int zoom) {
        return (1 << zoom) - 1;
    }
}
