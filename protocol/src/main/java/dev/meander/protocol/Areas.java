package dev.meander.protocol;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Corridor;
import dev.meander.geo.Polygon;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.QueryRequestOrBuilder;
import dev.meander.wire.WireBox;

/** Between an area and the fields of a query that describe it. */
public final class Areas {
    /** Checking and indexing a polygon costs more than most searches, and each page of an answer sends it again. */
    private static final Cache<ByteString, Polygon> POLYGONS = cache(2 << 20);

    /** Likewise, but only for large ones. This holds one of the largest, in up to 12 MB. */
    private static final Cache<ByteString, Corridor> ROUTES = cache(640 << 10);

    /** A polygon of up to this size, in any form, takes a few milliseconds to build at worst. */
    public static final int SMALL_POLYGON_BYTES = 1024;

    /** A route of up to this size takes under a millisecond, or a few if it is tangled. */
    public static final int SMALL_ROUTE_BYTES = 64 << 10;

    private Areas() {}

    private static <T> Cache<ByteString, T> cache(int encodedBytes) {
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(encodedBytes)
                .<ByteString, T>weigher((encoded, shape) -> 256 + encoded.size())
                .build();
    }

    public static QueryRequest.Builder write(Area area, QueryRequest.Builder request) {
        if (area instanceof Circle circle) {
            return request.setLat(circle.lat()).setLon(circle.lon()).setRadiusM(circle.radiusMeters());
        }
        if (area instanceof ClippedCircle clipped) {
            return write(clipped.circle(), write(clipped.shape(), request));
        }
        if (area instanceof Box box) {
            return request.setBox(WireBox.newBuilder()
                    .setSouth(box.south())
                    .setWest(box.west())
                    .setNorth(box.north())
                    .setEast(box.east()));
        }
        if (area instanceof Corridor corridor) {
            return request.setCorridor(UnsafeByteOperations.unsafeWrap(corridor.encoded()));
        }
        Polygon polygon = (Polygon) area;
        // A server of 0.4.0 joins the cuts only if it is told to.
        return request.setPolygon(UnsafeByteOperations.unsafeWrap(polygon.encoded()))
                .setJoinCuts(true)
                .setLargeUncutRing(polygon.hasLargeUncutRing());
    }

    /** False if {@link #read} would have to build a large polygon or corridor, which may take too long for a loop. */
    public static boolean isQuickToRead(QueryRequestOrBuilder request) {
        if (request.hasCorridor()) {
            return request.getCorridor().size() <= SMALL_ROUTE_BYTES;
        }
        return request.getPolygon().size() <= SMALL_POLYGON_BYTES
                || POLYGONS.getIfPresent(request.getPolygon()) != null;
    }

    /** Throws {@link IllegalArgumentException} if the request has no valid area. */
    public static Area read(QueryRequestOrBuilder request) {
        WireBox box = request.getBox();
        Area shape = switch (request.getShapeCase()) {
            case BOX -> new Box(box.getSouth(), box.getWest(), box.getNorth(), box.getEast());
            case POLYGON -> polygon(request.getPolygon());
            case CORRIDOR -> corridor(request.getCorridor());
            case SHAPE_NOT_SET -> null;
        };

        if (shape != null && !request.hasRadiusM()) {
            return shape;
        }
        Circle circle = new Circle(request.getLat(), request.getLon(), request.getRadiusM());
        return shape == null ? circle : new ClippedCircle(circle, shape);
    }

    private static Corridor corridor(ByteString bytes) {
        boolean large = bytes.size() > SMALL_ROUTE_BYTES;
        Corridor corridor = large ? ROUTES.getIfPresent(bytes) : null;
        if (corridor == null) {
            corridor = Corridor.decode(bytes.asReadOnlyByteBuffer());
            if (large) {
                ROUTES.put(UnsafeByteOperations.unsafeWrap(corridor.encoded()), corridor);
            }
        }
        return corridor;
    }

    private static Polygon polygon(ByteString bytes) {
        Polygon polygon = POLYGONS.getIfPresent(bytes);
        if (polygon == null) {
            polygon = Polygon.decode(bytes.toByteArray());
            // The request's own bytes would keep its whole frame.
            POLYGONS.put(UnsafeByteOperations.unsafeWrap(polygon.encoded()), polygon);
        }
        return polygon;
    }
}
