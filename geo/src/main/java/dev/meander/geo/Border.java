package dev.meander.geo;

import com.google.common.geometry.S2Point;

/**
 * The great circle of one edge, as a straight line across a small box. Positions that are surely on the same side of the
 * borders of all edges near the box are all inside the polygon or all outside it, since the way between them crosses no edge.
 *
 * @param lat of the box's middle
 * @param lon of the box's middle
 * @param height of the box's middle above the edge's plane, on a sphere of radius 1
 * @param perLat what a degree to the north adds to that
 * @param perLon what a degree to the east adds
 * @param doubt a position in the box is surely on its side if its height is farther from 0 than this
 */
public record Border(double lat, double lon, double height, double perLat, double perLon, double doubt) {
    /** Of the plane through this point with this unit normal. {@code margin} is the least height that is off the edge. */
    static Border of(S2Point on, S2Point normal, double margin, double south, double west, double north, double east) {
        double lat = (south + north) / 2;
        double lon = (west + east) / 2;
        double cosLat = Degrees.cos(lat);
        double sinLat = Degrees.sin(lat);
        double cosLon = Degrees.cos(lon);
        double sinLon = Degrees.sin(lon);
        S2Point middle = new S2Point(cosLat * cosLon, cosLat * sinLon, sinLat);
        S2Point northward = new S2Point(-sinLat * cosLon, -sinLat * sinLon, cosLat);
        S2Point eastward = new S2Point(-cosLat * sinLon, cosLat * cosLon, 0);
        // No second derivative of the height, by latitude and longitude in radians, is above 1.
        double curving = Geo.square(Math.toRadians(north - south + east - west) / 2) / 2;
        return new Border(
                lat,
                lon,
                S2Point.sub(middle, on).dotProd(normal),
                Math.toRadians(northward.dotProd(normal)),
                Math.toRadians(eastward.dotProd(normal)),
                curving + margin);
    }

    /** Right to within the {@link #doubt}. */
    public double heightAt(double atLat, double atLon) {
        return height + (atLat - lat) * perLat + (atLon - lon) * perLon;
    }
}
