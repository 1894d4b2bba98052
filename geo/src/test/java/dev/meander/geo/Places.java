package dev.meander.geo;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import java.util.SplittableRandom;

/** Seeded positions that favour poles, the antimeridian, cube seams and cell corners. */
final class Places {
    private static final double CUBE_CORNER = Math.toDegrees(Math.atan(Math.sqrt(0.5)));
    private static final double[] LATS = {90, -90, 0, 45, -45, CUBE_CORNER, -CUBE_CORNER};

    final SplittableRandom random;

    Places(long seed) {
        random = new SplittableRandom(seed);
    }

    Position any() {
        double lat = random.nextBoolean() ? LATS[random.nextInt(LATS.length)] : random.nextDouble(-90, 90);
        double lon = random.nextBoolean() ? 45 * random.nextInt(-4, 5) : random.nextDouble(-180, 180);
        Position spot = new Position(lat, lon);
        return switch (random.nextInt(3)) {
            case 0 -> spot;
            case 1 -> away(spot, meters());
            default -> Cells.corners(around(spot)).get(random.nextInt(4));
        };
    }

    /** From a tenth of a millimetre to the antipode, with both ends favoured. */
    double meters() {
        double meters = Math.min(Geo.MAX_DISTANCE_METERS, Math.pow(10, random.nextDouble(-4, 7.4)));
        return switch (random.nextInt(12)) {
            case 0 -> 0;
            case 1 -> Geo.MAX_DISTANCE_METERS - meters;
            default -> meters;
        };
    }

    Position away(Position from, double meters) {
        S2Point start = point(from);
        S2Point east = start.ortho();
        double bearing = random.nextDouble(2 * Math.PI);
        S2Point heading = east.mul(Math.cos(bearing)).add(start.crossProd(east).mul(Math.sin(bearing)));
        double angle = meters / Geo.EARTH_RADIUS_METERS;
        S2LatLng end = new S2LatLng(start.mul(Math.cos(angle)).add(heading.mul(Math.sin(angle))));
        return new Position(end.latDegrees(), end.lngDegrees());
    }

    S2CellId around(Position position) {
        return Cells.leaf(Geo.cell(position.lat(), position.lon())).parent(random.nextInt(31));
    }

    Key key(Position position) {
        return new Key(Geo.cell(position.lat(), position.lon()), random.nextLong(Long.MAX_VALUE));
    }

    /** A span of any size that holds the key, often with an end in the key's own cell. */
    Span spanWith(Key key) {
        long before = Math.max(0, key.cell() - reach());
        long after = key.cell() + reach();
        return new Span(new Key(before, key.hash()), new Key(after, key.hash() + 1));
    }

    static S2Point point(Position position) {
        return S2LatLng.fromDegrees(position.lat(), position.lon()).toPoint();
    }

    private long reach() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong(1L << random.nextInt(61));
    }
}
