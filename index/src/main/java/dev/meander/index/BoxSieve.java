package dev.meander.index;

import dev.meander.geo.Box;

/** A sieve for a box. Rows within two column units of an edge are in doubt, and so are those at a pole. */
final class BoxSieve extends Sieve {
    private static final int SLACK = 2;
    private static final int POLE = Block.units(90);

    private final Box box;
    private final int south;
    private final int north;
    private final int west;
    private final long width;

    BoxSieve(Box box) {
        super(box);
        this.box = box;
        south = Block.units(box.south());
        north = Block.units(box.north());
        west = Block.units(box.west());
        width = Math.round(box.width() * Block.UNITS_PER_DEGREE);
    }

    @Override
    boolean misses(double[] boxes, int slot) {
        if (Boxes.south(boxes, slot) > box.north() || Boxes.north(boxes, slot) < box.south()) {
            return true;
        }
        boolean westOfIt = Boxes.east(boxes, slot) < box.west();
        boolean eastOfIt = Boxes.west(boxes, slot) > box.east();
        boolean hasOtherSpellings = Boxes.south(boxes, slot) == -90
                || Boxes.north(boxes, slot) == 90
                || Boxes.west(boxes, slot) == -180
                || Boxes.east(boxes, slot) == 180;
        return !hasOtherSpellings && (box.west() <= box.east() ? westOfIt || eastOfIt : westOfIt && eastOfIt);
    }

    @Override
    boolean holds(double[] boxes, int slot) {
        boolean pastWest = Boxes.west(boxes, slot) >= box.west();
        boolean beforeEast = Boxes.east(boxes, slot) <= box.east();
        return Boxes.south(boxes, slot) >= box.south()
                && Boxes.north(boxes, slot) <= box.north()
                && (box.west() <= box.east() ? pastWest && beforeEast : pastWest || beforeEast);
    }

    @Override
    long select(Block block, long candidates) {
        long inside = 0;
        long doubtful = 0;
        for (int row = 0; row < block.size; row++) {
            int lat = block.columns[row];
            long eastward = Integer.toUnsignedLong(block.columns[block.stride + row] - west + SLACK) - SLACK;
            if (lat > south && lat < north && eastward > SLACK && eastward < width - SLACK) {
                inside |= 1L << row;
            } else if (lat >= south && lat <= north && (eastward <= width + SLACK || Math.abs(lat) == POLE)) {
                doubtful |= 1L << row;
            }
        }
        return (candidates & inside) | settle(block, candidates & doubtful);
    }
}
