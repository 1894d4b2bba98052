package dev.meander.geo;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LatLngRect;
import java.util.List;

/**
 * The positions between two parallels and two meridians, in degrees. West above east crosses the antimeridian. A
 * place with several spellings (a pole, or longitude 180 and -180) is inside if any of them is.
 */
public record Box(double south, double west, double north, double east) implements Area {
    private static final S2LatLng SLACK = S2LatLng.fromDegrees(1e-9, 1e-9);
    /** A cell's own bounding box is loose, so cells are split this many times before they count as met. */
    private static final int REFINEMENTS = 5;

    public Box {
        Geo.checkDegrees("south latitude", south, 90);
        Geo.checkDegrees("west longitude", west, 180);
        Geo.checkDegrees("north latitude", north, 90);
        Geo.checkDegrees("east longitude", east, 180);
        if (south > north) {
            throw new IllegalArgumentException("south latitude " + south + " is above north latitude " + north);
        }
    }

    /** A map's view, whose longitudes may go past 180 into other copies of the world. */
    public static Box wrapped(double south, double west, double north, double east) {
        return east - west >= 360 && Double.isFinite(east - west)
                ? new Box(south, -180, north, 180)
                : new Box(south, wrap(west), north, wrap(east));
    }

    /** Exact, and leaves 180 and -180 as they are. */
    private static double wrap(double lon) {
        return Math.IEEEremainder(lon, 360);
    }

    /** Degrees from the west edge eastward to the east edge. */
    public double width() {
        return east - west + (west > east ? 360 : 0);
    }

    @Override
    public boolean contains(double lat, double lon) {
        return lat >= south
                && lat <= north
                && (spans(lon) || Math.abs(lat) == 90 || (Math.abs(lon) == 180 && spans(-lon)));
    }

    private boolean spans(double lon) {
        return west <= east ? lon >= west && lon <= east : lon >= west || lon <= east;
    }

    @Override
    public List<Span> covering() {
        if (north - south > 1 || width() > 1) {
            return Coverings.of(rect());
        }
        double lat = (south + north) / 2;
        double lon = Math.IEEEremainder(west + width() / 2, 360);
        double toCorner =
                Math.max(Geo.distanceMeters(lat, lon, south, west), Geo.distanceMeters(lat, lon, north, west));
        return new Circle(lat, lon, toCorner).covering();
    }

    @Override
    public boolean meets(Span span) {
        return Coverings.meets(covering(), span, rect()::mayIntersect, REFINEMENTS);
    }

    private S2LatLngRect rect() {
        // S2 reads 180 to -180 as empty and treats -180 as 180, so grow the box from its middle instead.
        S2LatLng middle = S2LatLng.fromDegrees((south + north) / 2, Math.IEEEremainder(west + width() / 2, 360));
        return S2LatLngRect.fromCenterSize(middle, S2LatLng.fromDegrees(north - south, width()))
                .expanded(SLACK)
                .polarClosure();
    }
}
