package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.geometry.S2;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AreaTest {
    private final Places places = new Places(2);

    @Test
    void aCircleFindsAPositionExactlyOnItsRim() {
        for (int i = 0; i < 100_000; i++) {
            Position centre = places.any();
            Position rim = places.any();
            if (i % 2 == 0) {
                centre = places.away(rim, places.meters());
            }
            double meters = Geo.distanceMeters(centre.lat(), centre.lon(), rim.lat(), rim.lon());
            Circle circle = new Circle(centre.lat(), centre.lon(), meters);
            assertFinds(circle, rim);
            assertTrue(circle.minDistanceMeters(places.spanWith(places.key(rim))) <= meters, circle::toString);
            assertFalse(i % 10 < 2 && circle.surrounds(places.spanWith(places.key(rim))), circle::toString);
            assertFalse(i % 10 < 2 && circle.surrounds(Span.of(places.key(rim))), circle::toString);
            assertTrue(circle.minDistanceMeters(rim.lat(), rim.lon(), rim.lat(), rim.lon()) <= meters);
        }
    }

    @Test
    void theDistanceToASpanIsThatOfItsNearestCellAndDecidesMeeting() {
        int apart = 0;
        for (int i = 0; i < 20_000; i++) {
            Position centre = places.any();
            Span span = places.spanWith(places.key(places.away(centre, places.meters())));
            double nearest = Double.POSITIVE_INFINITY;
            for (S2CellId cell : Cells.of(span)) {
                double radians = new S2Cell(cell)
                        .getDistance(Places.point(centre))
                        .toAngle()
                        .radians();
                nearest = Math.min(nearest, radians * Geo.EARTH_RADIUS_METERS);
            }
            Circle circle = new Circle(centre.lat(), centre.lon(), nearest);
            double tolerance = 1e-3 + 1e-7 * nearest;
            assertEquals(nearest, circle.minDistanceMeters(span), tolerance);
            if (nearest > tolerance) {
                apart++;
                assertFalse(circle.withRadius(nearest - tolerance).meets(span));
                assertTrue(circle.withRadius(nearest + tolerance).meets(span));
            }
        }
        assertThat(apart).isGreaterThan(5000);
    }

    @Test
    void aQuarterOfTheGlobeFromAWholeEdgeIsNoSpecialCase() {
        for (int lat = -90; lat <= 90; lat += 45) {
            for (int lon = -180; lon <= 180; lon += 45) {
                for (S2CellId face : S2CellId.FACE_CELLS) {
                    Position middle = Cells.centre(face);
                    Circle circle = new Circle(lat, lon, 0);
                    assertThat(circle.minDistanceMeters(Cells.span(face)))
                            .isBetween(0.0, circle.distanceMeters(middle.lat(), middle.lon()));
                }
            }
        }
    }

    @Test
    void aCircleWithinItsClearanceStaysInTheSpan() {
        int clear = 0;
        for (int i = 0; i < 100_000; i++) {
            Position centre = places.any();
            Span span = places.spanWith(places.key(centre));
            Circle circle = new Circle(centre.lat(), centre.lon(), 0);
            double clearance = circle.clearanceMeters(span);
            if (clearance > 0) {
                clear++;
                assertFalse(circle.withRadius(clearance).meets(new Span(Key.FIRST, span.start())));
                assertFalse(circle.withRadius(clearance).meets(new Span(span.end(), Key.END)));
            }
        }
        assertThat(clear).isGreaterThan(10_000);
    }

    @Test
    void theDistanceToABoxBoundsEveryPositionInIt() {
        for (int i = 0; i < 100_000; i++) {
            Position a = places.any();
            Position b = places.away(a, places.meters());
            Position centre = places.away(a, places.meters());
            Circle circle = new Circle(centre.lat(), centre.lon(), i % 2 * 3e7);
            double bound = circle.minDistanceMeters(
                    Math.min(a.lat(), b.lat()),
                    Math.min(a.lon(), b.lon()),
                    Math.max(a.lat(), b.lat()),
                    Math.max(a.lon(), b.lon()));
            assertTrue(bound <= circle.distanceMeters(a.lat(), a.lon()));
            assertTrue(bound <= circle.distanceMeters(a.lat(), (a.lon() + b.lon()) / 2));
            assertTrue(bound <= circle.distanceMeters((a.lat() + b.lat()) / 2, b.lon()));
        }
    }

    @Test
    void aBoxFindsItsCornersAndEdges() {
        for (int i = 0; i < 5000; i++) {
            Position a = places.any();
            Position b = i % 2 == 0 ? places.any() : places.away(a, places.meters());
            Box box = new Box(Math.min(a.lat(), b.lat()), a.lon(), Math.max(a.lat(), b.lat()), b.lon());
            double lon = Math.IEEEremainder(a.lon() + box.width() * places.random.nextDouble(), 360);
            for (Position at : List.of(a, b, new Position(a.lat(), b.lon()), new Position(b.lat(), a.lon()))) {
                assertFinds(box, at);
            }
            if (box.width() > 1e-9) {
                assertFinds(box, new Position(a.lat(), lon));
                assertFinds(box, new Position((a.lat() + b.lat()) / 2, lon));
            }
        }
    }

    @Test
    void aBoxHoldsEverySpellingOfItsPlaces() {
        assertFinds(new Box(0, 170, 10, 180), new Position(5, -180));
        assertFinds(new Box(80, 10, 90, 20), new Position(90, -100));
        assertFinds(new Box(-90, -180, 90, 180), new Position(3, 0));
        assertFalse(new Box(0, 170, 10, -170).contains(5, 0));
        assertFalse(new Box(0, 180, 10, -180).contains(5, 0));
    }

    @Test
    void aBoxDropsGroundThatOnlyItsCoveringTouches() {
        Box thin = new Box(48.85, 2.30, 48.851, 2.40);
        Span north = Cells.span(Cells.leaf(Geo.cell(48.87, 2.35)).parent(14));
        assertTrue(new SpanSet(thin.covering()).covers(north));
        assertFalse(thin.meets(north));
    }

    @Test
    void theGridStaysNearTheSizeOfTheCircle() {
        for (int i = 0; i < 20_000; i++) {
            Position centre = places.any();
            double meters = Math.pow(10, places.random.nextDouble(0, 5.9));
            double steradians = 0;
            for (Span span : new Circle(centre.lat(), centre.lon(), meters).covering()) {
                steradians += Cells.of(span).stream()
                        .mapToDouble(id -> new S2Cell(id).exactArea())
                        .sum();
            }
            assertThat(steradians / (Math.PI * Math.pow(meters / Geo.EARTH_RADIUS_METERS, 2)))
                    .isBetween(0.99, 12.0);
        }
    }

    @Test
    void aPolygonsQuickCoveringHoldsItsCornersAndItsMiddleAnywhere() {
        for (int i = 0; i < 2000; i++) {
            Position middle = places.any();
            S2Point axis = Geo.point(middle.lat(), middle.lon());
            S2Point aside = S2Point.mul(S2.ortho(axis), Math.pow(10, places.random.nextDouble(-7, -3)));
            List<Position> ring = new ArrayList<>();
            for (int corner = 0; corner < 5; corner++) {
                S2LatLng at = new S2LatLng(S2Point.add(axis, aside.rotate(axis, corner * 2 * Math.PI / 5)));
                ring.add(new Position(at.latDegrees(), at.lngDegrees()));
            }
            Polygon polygon = new Polygon(List.of(List.of(ring)));
            SpanSet covering = new SpanSet(polygon.quickCovering(key -> Span.GROUND));
            ring.add(middle);
            for (Position at : ring) {
                assertTrue(!polygon.contains(at.lat(), at.lon()) || covering.contains(places.key(at)), at::toString);
            }
        }
    }

    @Test
    void noAreaMeetsHomesOrAnEmptySpan() {
        Key key = new Key(Geo.cell(1, 2), 5);
        for (Area area : List.of(new Circle(1, 2, 3e7), new Box(-90, -180, 90, 180))) {
            assertEquals(List.of(Span.GROUND), area.covering());
            assertFalse(area.meets(Span.HOMES));
            assertFalse(area.meets(new Span(key, key)));
        }
    }

    private void assertFinds(Area area, Position at) {
        String where = area + " at " + at;
        Key key = places.key(at);
        SpanSet covering = new SpanSet(area.covering());
        assertEquals(covering.spans(), area.covering(), where);
        assertTrue(area.contains(at.lat(), at.lon()), where);
        assertTrue(covering.contains(key), where);
        assertTrue(area.meets(places.spanWith(key)), where);
    }
}
