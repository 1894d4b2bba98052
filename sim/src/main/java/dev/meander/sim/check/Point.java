package dev.meander.sim.check;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import dev.meander.geo.Geo;

/** A position in degrees, and the same as a unit vector. */
public record Point(double lat, double lon, S2Point vector) {
    public static final double EARTH_METERS = 6_371_008.8;

    public Point(double lat, double lon) {
        this(lat, lon, S2LatLng.fromDegrees(lat, lon).toPoint());
    }

    public double metersTo(Point other) {
        return vector.angle(other.vector) * EARTH_METERS;
    }

    public boolean isAt(double otherLat, double otherLon) {
        return lat == otherLat && lon == otherLon;
    }

    /** The cell of its ground key, for aiming splits and faults. No check of an answer rests on it. */
    public long cell() {
        return Geo.cell(lat, lon);
    }

    @Override
    public String toString() {
        return lat + "," + lon;
    }
}
