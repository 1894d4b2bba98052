package dev.meander.sim.check;

import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a write has to do with shapes.
 *
 * @param outline the item's new one, if any
 * @param removes whether a patch takes the outline away
 * @param inside the layers that its {@code inside} names
 */
public record Shaping(@Nullable Outline outline, boolean removes, List<String> inside, List<String> outside) {
    public static final Shaping NONE = new Shaping(null, false, List.of(), List.of());

    /** The union of triangles, which may overlap. */
    public record Outline(List<Area.Triangle> triangles, Geometry geometry) {
        public static Outline of(List<Area.Triangle> triangles) {
            return new Outline(
                    triangles,
                    Geometry.polygons(triangles.stream()
                            .map(each -> List.of(Stream.of(each.a(), each.b(), each.c())
                                    .map(corner -> new Position(corner.lat(), corner.lon()))
                                    .toList()))
                            .toList()));
        }

        boolean mayHold(Point point) {
            return triangles.stream().anyMatch(triangle -> triangle.mayHold(point));
        }

        boolean mustHold(Point point) {
            return triangles.stream().anyMatch(triangle -> triangle.mustHold(point));
        }
    }

    boolean hasZones() {
        return !inside.isEmpty() || !outside.isEmpty();
    }
}
