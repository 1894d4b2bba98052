package dev.meander.transfer;

import dev.meander.geo.Position;
import dev.meander.geo.Winding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.locationtech.jts.algorithm.Area;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Location;

/** ArcGIS gives all the rings of a shape in one list. They are sorted out as GDAL does it: by which lies in which, since writers get their directions wrong. */
final class ArcGisRings {
    @SuppressWarnings("ArrayRecordComponent")
    private record Ring(List<Position> vertices, Coordinate[] flat, Envelope bounds, double area) {
        static Ring of(List<Position> vertices) {
            Coordinate[] flat = vertices.stream()
                    .map(vertex -> new Coordinate(vertex.lon(), vertex.lat()))
                    .toArray(Coordinate[]::new);
            return new Ring(vertices, flat, CoordinateArrays.envelope(flat), Area.ofRing(flat));
        }

        boolean holds(Ring other) {
            return bounds.covers(other.bounds)
                    && Stream.of(other.flat)
                                    .mapToInt(vertex -> PointLocation.locateInRing(vertex, flat))
                                    .filter(side -> side != Location.BOUNDARY)
                                    .findFirst()
                                    .orElse(Location.INTERIOR)
                            == Location.INTERIOR;
        }
    }

    private ArcGisRings() {}

    /** Each is an outer ring, and then its holes. Throws if a flat map cannot show which is which. */
    static List<List<List<Position>>> parts(List<List<Position>> given) {
        if (given.size() > 1 && given.stream().anyMatch(Winding::jumps)) {
            throw new IllegalArgumentException(
                    "one of several rings has an edge over the antimeridian, so holes cannot be told from parts; cut it there, as ArcGIS does");
        }
        List<Ring> largestFirst = given.stream()
                .map(Ring::of)
                .sorted(Comparator.comparingDouble(Ring::area).reversed())
                .toList();
        List<List<List<Position>>> parts = new ArrayList<>();
        IdentityHashMap<Ring, List<List<Position>>> byOuterRing = new IdentityHashMap<>();
        for (int i = 0; i < largestFirst.size(); i++) {
            Ring ring = largestFirst.get(i);
            List<List<Position>> part = largestFirst.subList(0, i).reversed().stream()
                    .filter(larger -> larger.holds(ring))
                    .findFirst()
                    .map(byOuterRing::get)
                    .orElseGet(ArrayList::new);
            if (part.isEmpty()) {
                parts.add(part);
                byOuterRing.put(ring, part);
            }
            part.add(ring.vertices);
        }
        return parts;
    }
}
