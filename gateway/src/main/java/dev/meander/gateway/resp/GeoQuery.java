package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;

import dev.meander.client.Search;
import dev.meander.geo.Geo;
import org.jspecify.annotations.Nullable;

/** The arguments of GEOSEARCH or of a GEORADIUS command. */
final class GeoQuery {
    static final String NO_STORE = "Meander cannot store a search's result. Run the search, then GEOADD what it found";

    enum Order {
        NONE,
        NEAREST_FIRST,
        FARTHEST_FIRST
    }

    final String layer;

    @Nullable
    Point centre;

    @Nullable
    String member;

    /** Metres in the unit of the query and of its distances. */
    double unit = 1;

    Order order = Order.NONE;
    /** 0 for all. */
    int count;

    boolean any;
    boolean withDistance;
    boolean withHash;
    boolean withPoint;

    private double radiusMeters = -1;
    private double widthMeters = -1;
    private double heightMeters;
    private @Nullable FlatPolygon polygon;

    GeoQuery(Arguments arguments) {
        layer = arguments.key();
        boolean search = arguments.name.equals("geosearch");
        if (!search) {
            if (arguments.name.startsWith("georadiusbymember")) {
                member = arguments.member();
            } else {
                centre = arguments.point();
            }
            readRadius(arguments);
        }
        while (arguments.remaining() > 0) {
            String word = arguments.word();
            if (!(search && readShape(word, arguments))) {
                readOption(word, arguments);
            }
        }
        if (polygon != null) {
            centre = polygon.centre();
        }
        if (centre == null && member == null) {
            throw invalid("exactly one of FROMMEMBER or FROMLONLAT can be specified for GEOSEARCH");
        }
        if (radiusMeters < 0 && widthMeters < 0 && polygon == null) {
            throw invalid("exactly one of BYRADIUS and BYBOX can be specified for GEOSEARCH");
        }
        if (any && count == 0) {
            throw invalid("the ANY argument requires COUNT argument");
        }
        if (count > 0 && !any && order == Order.NONE) {
            order = Order.NEAREST_FIRST;
        }
    }

    /** An area that holds every item that snaps into the shape, with its distances from this point. */
    Search circleAround(Point from) {
        if (polygon != null) {
            return polygon.bounds().from(from.lat(), from.lon());
        }
        // Any point of a box is reached by going north or south, then across.
        double reach = radiusMeters >= 0 ? radiusMeters : widthMeters / 2 + heightMeters / 2;
        return Search.circle(from.lat(), from.lon(), radians(reach) * Geo.EARTH_RADIUS_METERS);
    }

    /** The same, but a box where that fits more tightly. */
    Search areaAround(Point from) {
        if (widthMeters < 0) {
            return circleAround(from);
        }
        double halfHeight = Math.toDegrees(radians(heightMeters / 2));
        double south = Math.max(-90, from.lat() - halfHeight);
        double north = Math.min(90, from.lat() + halfHeight);
        double narrowest = Math.cos(Math.toRadians(Math.max(-south, north)));
        double sine = Math.sin(radians(widthMeters / 2) / 2) / narrowest;
        if (sine > 0.9) {
            return Search.box(south, -180, north, 180);
        }
        double halfWidth = Math.toDegrees(2 * Math.asin(sine));
        return Search.box(
                south,
                Math.IEEEremainder(from.lon() - halfWidth, 360),
                north,
                Math.IEEEremainder(from.lon() + halfWidth, 360));
    }

    /** Redis measures a box's width at the latitude of the point. */
    boolean contains(Point from, Point point, double meters) {
        if (polygon != null) {
            return polygon.contains(point);
        }
        return radiusMeters >= 0
                ? meters <= radiusMeters
                : from.metersNorthOrSouthTo(point) <= heightMeters / 2
                        && point.metersTo(new Point(point.lat(), from.lon())) <= widthMeters / 2;
    }

    /** With a margin for snapping. */
    private static double radians(double meters) {
        return Math.min(Math.PI, (meters + Point.SNAP_METERS) / Point.EARTH_RADIUS_METERS);
    }

    private boolean readShape(String word, Arguments arguments) {
        if (polygon != null) {
            return false;
        }
        if (word.equals("bypolygon") && centre == null && member == null && radiusMeters < 0 && widthMeters < 0) {
            polygon = FlatPolygon.read(arguments);
        } else if (word.equals("frommember") && centre == null) {
            member = arguments.member();
        } else if (word.equals("fromlonlat") && member == null) {
            centre = arguments.point();
        } else if (word.equals("byradius") && widthMeters < 0) {
            readRadius(arguments);
        } else if (word.equals("bybox") && radiusMeters < 0) {
            double width = arguments.number("need numeric width");
            double height = arguments.number("need numeric height");
            if (width < 0 || height < 0) {
                throw invalid("height or width cannot be negative");
            }
            unit = arguments.unit();
            widthMeters = width * unit;
            heightMeters = height * unit;
        } else {
            return false;
        }
        return true;
    }

    private void readRadius(Arguments arguments) {
        double radius = arguments.number("need numeric radius");
        if (radius < 0) {
            throw invalid("radius cannot be negative");
        }
        unit = arguments.unit();
        radiusMeters = radius * unit;
    }

    private void readOption(String word, Arguments arguments) {
        switch (word) {
            case "withdist" -> withDistance = true;
            case "withhash" -> withHash = true;
            case "withcoord" -> withPoint = true;
            case "any" -> any = true;
            case "asc" -> order = Order.NEAREST_FIRST;
            case "desc" -> order = Order.FARTHEST_FIRST;
            case "count" -> {
                count = Math.clamp(arguments.integer(), 0, Integer.MAX_VALUE);
                if (count == 0) {
                    throw invalid("COUNT must be > 0");
                }
            }
            case "store", "storedist" -> throw invalid(NO_STORE);
            default -> throw Arguments.syntaxError();
        }
    }
}
