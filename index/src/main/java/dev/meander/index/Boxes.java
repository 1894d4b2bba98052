package dev.meander.index;

/**
 * Bounding boxes in exact degrees, four doubles to a slot. None wraps: the antimeridian runs along the edges of the
 * largest cells, so the curve seldom crosses it.
 */
final class Boxes {
    static final int WIDTH = 4;

    private Boxes() {}

    static double[] create(int slots) {
        return new double[WIDTH * slots];
    }

    static double south(double[] boxes, int slot) {
        return boxes[WIDTH * slot];
    }

    static double west(double[] boxes, int slot) {
        return boxes[WIDTH * slot + 1];
    }

    static double north(double[] boxes, int slot) {
        return boxes[WIDTH * slot + 2];
    }

    static double east(double[] boxes, int slot) {
        return boxes[WIDTH * slot + 3];
    }

    static void clear(double[] boxes, int slot) {
        boxes[WIDTH * slot] = Double.POSITIVE_INFINITY;
        boxes[WIDTH * slot + 1] = Double.POSITIVE_INFINITY;
        boxes[WIDTH * slot + 2] = Double.NEGATIVE_INFINITY;
        boxes[WIDTH * slot + 3] = Double.NEGATIVE_INFINITY;
    }

    static void include(double[] boxes, int slot, double lat, double lon) {
        if (lat < south(boxes, slot)) {
            boxes[WIDTH * slot] = lat;
        }
        if (lon < west(boxes, slot)) {
            boxes[WIDTH * slot + 1] = lon;
        }
        if (lat > north(boxes, slot)) {
            boxes[WIDTH * slot + 2] = lat;
        }
        if (lon > east(boxes, slot)) {
            boxes[WIDTH * slot + 3] = lon;
        }
    }

    /** Whether everything in the box is on one exact position. */
    static boolean isPoint(double[] boxes, int slot) {
        return south(boxes, slot) == north(boxes, slot) && west(boxes, slot) == east(boxes, slot);
    }

    static boolean areSamePoint(double[] boxes, int a, int b) {
        return isPoint(boxes, a)
                && isPoint(boxes, b)
                && south(boxes, a) == south(boxes, b)
                && west(boxes, a) == west(boxes, b);
    }

    /** Whether the box may be smaller without one of its items at this position. */
    static boolean mayShrink(double[] boxes, int slot, double lat, double lon) {
        return (lat == south(boxes, slot)
                        || lon == west(boxes, slot)
                        || lat == north(boxes, slot)
                        || lon == east(boxes, slot))
                && !isPoint(boxes, slot);
    }
}
