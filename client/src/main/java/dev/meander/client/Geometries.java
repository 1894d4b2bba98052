package dev.meander.client;

import dev.meander.client.internal.call.Checks;
import dev.meander.geo.Geometry;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import java.util.List;

/** Makes the outlines of shapes, which are read as {@link Search#polygon} reads its own. Throws {@link MeanderException} on bad input. */
public final class Geometries {
    private Geometries() {}

    /** The outer ring, and then the holes. */
    public static Geometry polygon(List<List<Position>> rings) {
        return of(List.of(rings), false);
    }

    /** The union of these. They may have 32,000 vertices in all. */
    public static Geometry polygons(List<List<List<Position>>> parts) {
        return of(parts, true);
    }

    /** As {@link #polygons}, or else as {@link #polygon} of the only part. */
    public static Geometry of(List<List<List<Position>>> parts, boolean multiple) {
        checkSize(parts);
        return Checks.valid(
                () -> multiple || parts.size() != 1 ? Geometry.polygons(parts) : Geometry.polygon(parts.get(0)));
    }

    static void checkSize(List<List<List<Position>>> parts) {
        int vertices = Checks.valid(() -> Polygon.vertices(parts));
        if (vertices > Polygon.MAX_VERTICES) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE,
                    "the polygon has " + vertices + " vertices, over the limit of " + Polygon.MAX_VERTICES);
        }
    }
}
