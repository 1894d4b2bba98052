package dev.meander.sim.check;

import com.google.common.geometry.S2EdgeUtil;
import com.google.common.geometry.S2Point;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** The ground that a read covers. Only within a tenth of a millimetre of a rim is either answer right. */
public sealed interface Area {
    double SLACK_METERS = 1e-4;
    Box EVERYWHERE = new Box(-90, -180, 90, 180);

    boolean mayHold(Point point);

    boolean mustHold(Point point);

    record Circle(Point centre, double meters) implements Area {
        @Override
        public boolean mayHold(Point point) {
            return centre.metersTo(point) <= meters + SLACK_METERS;
        }

        @Override
        public boolean mustHold(Point point) {
            return centre.isAt(point.lat(), point.lon()) || centre.metersTo(point) <= meters - SLACK_METERS;
        }
    }

    /** Smaller than a hemisphere, with its corners in either order. */
    record Triangle(Point a, Point b, Point c) implements Area {
        @Override
        public boolean mayHold(Point point) {
            return depthMeters(point) >= -SLACK_METERS;
        }

        @Override
        public boolean mustHold(Point point) {
            return depthMeters(point) >= SLACK_METERS
                    || Stream.of(a, b, c).anyMatch(corner -> corner.isAt(point.lat(), point.lon()));
        }

        /** How far the point is on the inner side of the edge that it is least inside of. */
        private double depthMeters(Point point) {
            return Math.min(inward(a, b, c, point), Math.min(inward(b, c, a, point), inward(c, a, b, point)));
        }

        /** Its least height. */
        public double thicknessMeters() {
            return Math.min(inward(a, b, c, c), Math.min(inward(b, c, a, a), inward(c, a, b, b)));
        }

        private static double inward(Point from, Point to, Point opposite, Point point) {
            return Math.signum(side(from, to, opposite)) * side(from, to, point);
        }

        private static double side(Point from, Point to, Point point) {
            S2Point normal = S2Point.normalize(
                    S2Point.crossProd(from.vector(), to.vector().sub(from.vector())));
            return normal.dotProd(point.vector().sub(from.vector())) * Point.EARTH_METERS;
        }
    }

    /** All within the meters of a route. */
    record Route(List<Point> vertices, double meters) implements Area {
        private record Pass(double alongMeters, double meters) {}

        @Override
        public boolean mayHold(Point point) {
            return metersTo(point) <= meters + SLACK_METERS;
        }

        @Override
        public boolean mustHold(Point point) {
            return vertices.contains(point) || metersTo(point) <= meters - SLACK_METERS;
        }

        double metersTo(Point point) {
            return passes(point).stream().mapToDouble(Pass::meters).min().orElseThrow();
        }

        /** How far along the point may be said to be. */
        DoubleSummaryStatistics alongMeters(Point point) {
            double least = metersTo(point);
            return passes(point).stream()
                    .filter(pass -> pass.meters <= least + SLACK_METERS)
                    .flatMapToDouble(
                            pass -> DoubleStream.of(pass.alongMeters - SLACK_METERS, pass.alongMeters + SLACK_METERS))
                    .summaryStatistics();
        }

        private List<Pass> passes(Point point) {
            List<Pass> passes = new ArrayList<>();
            double along = 0;
            for (int i = 1; i < vertices.size(); i++) {
                S2Point start = vertices.get(i - 1).vector();
                S2Point end = vertices.get(i).vector();
                S2Point nearest = S2EdgeUtil.getClosestPoint(point.vector(), start, end);
                passes.add(new Pass(
                        along + start.angle(nearest) * Point.EARTH_METERS,
                        point.vector().angle(nearest) * Point.EARTH_METERS));
                along += start.angle(end) * Point.EARTH_METERS;
            }
            return passes;
        }
    }

    record Box(double south, double west, double north, double east) implements Area {
        /** A pole, and the antimeridian, have more than one longitude. */
        @Override
        public boolean mayHold(Point point) {
            return holds(point.lat(), point.lon())
                    || (Math.abs(point.lat()) == 90 && holds(point.lat(), west))
                    || (Math.abs(point.lon()) == 180 && holds(point.lat(), -point.lon()));
        }

        @Override
        public boolean mustHold(Point point) {
            return holds(point.lat(), point.lon());
        }

        private boolean holds(double lat, double lon) {
            return lat >= south
                    && lat <= north
                    && (west <= east ? lon >= west && lon <= east : lon >= west || lon <= east);
        }
    }
}
