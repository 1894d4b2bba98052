package dev.meander.check.history;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import java.util.random.RandomGenerator;

/** A position in degrees. Its distance is written apart from the system's, so that they cannot share a mistake. */
public record Place(double lat, double lon) {
    public static final double EARTH_METERS = 6_371_008.8;

    /** A point on the unit sphere. */
    public record Vector(double x, double y, double z) {
        public double chord(Vector other) {
            double dx = x - other.x;
            double dy = y - other.y;
            double dz = z - other.z;
            return Math.sqrt(dx * dx + dy * dy + dz * dz);
        }

        double dot(Vector other) {
            return x * other.x + y * other.y + z * other.z;
        }

        Vector cross(Vector other) {
            return new Vector(y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
        }

        Vector plus(double times, Vector other) {
            return new Vector(x + times * other.x, y + times * other.y, z + times * other.z);
        }

        private Place place() {
            return new Place(Math.toDegrees(Math.atan2(z, Math.hypot(x, y))), Math.toDegrees(Math.atan2(y, x)));
        }
    }

    public Vector vector() {
        double north = Math.toRadians(lat);
        double east = Math.toRadians(lon);
        return new Vector(Math.cos(north) * Math.cos(east), Math.cos(north) * Math.sin(east), Math.sin(north));
    }

    public double metersTo(Place other) {
        Vector a = vector();
        Vector b = other.vector();
        return 2 * EARTH_METERS * Math.atan2(a.chord(b), a.chord(new Vector(-b.x, -b.y, -b.z)));
    }

    /** The chord that an arc spans. Past half the globe it is longer than any real one. */
    public static double chordOf(double meters) {
        return meters > Math.PI * EARTH_METERS ? 3 : 2 * Math.sin(meters / EARTH_METERS / 2);
    }

    /** A random place within about this distance, also across a pole or the antimeridian. */
    public Place scatter(double meters, RandomGenerator random) {
        Vector step = new Vector(random.nextDouble(-1, 1), random.nextDouble(-1, 1), random.nextDouble(-1, 1));
        return vector().plus(meters / EARTH_METERS / Math.sqrt(3), step).place();
    }

    /** The place at this distance, under a quarter of the globe, and at this angle counterclockwise from east. */
    Place towards(double radians, double meters) {
        Vector east = new Place(0, lon + 90).vector();
        double step = Math.tan(meters / EARTH_METERS);
        return vector().plus(step * Math.cos(radians), east)
                .plus(step * Math.sin(radians), vector().cross(east))
                .place();
    }

    /** Its position on the curve, in the form in which ranges give their bounds. */
    public long cell() {
        return S2CellId.fromLatLng(S2LatLng.fromDegrees(lat, lon)).id() >>> 1;
    }

    public static Place ofCell(long cell) {
        S2LatLng centre = new S2CellId(cell << 1 | 1).toLatLng();
        return new Place(centre.latDegrees(), centre.lngDegrees());
    }
}
