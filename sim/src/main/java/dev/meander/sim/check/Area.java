package dev.meander.sim.check;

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
