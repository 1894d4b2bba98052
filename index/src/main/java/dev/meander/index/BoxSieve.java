package dev.meander.index;

import dev.meander.geo.Box;

/** A sieve for a box. Only rows that round to the same line of their block's grid as an edge does are tested exactly. */
final class BoxSieve extends Sieve {
    private final Box box;

    BoxSieve(Box box) {
        this.box = box;
    }

    @Override
    boolean misses(double[] boxes, int slot) {
        if (Boxes.south(boxes, slot) > box.north() || Boxes.north(boxes, slot) < box.south()) {
            return true;
        }
        boolean westOfIt = Boxes.east(boxes, slot) < box.west();
        boolean eastOfIt = Boxes.west(boxes, slot) > box.east();
        return !hasOtherSpellings(boxes, slot)
                && (box.west() <= box.east() ? westOfIt || eastOfIt : westOfIt && eastOfIt);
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
    long select(Branch branch, int slot, long candidates) {
        Block block = (Block) branch.children[slot];
        if (hasOtherSpellings(branch.boxes, slot)) {
            return settle(block, candidates, box::contains);
        }
        int south = block.y(box.south());
        int north = block.y(box.north());
        int west = block.x(box.west());
        int east = block.x(box.east());
        boolean wraps = box.west() > box.east();
        long possible = 0;
        long sure = 0;
        for (int row = block.size - 1; row >= 0; row--) {
            int y = Columns.yOf(block.point(row));
            int x = Columns.xOf(block.point(row));
            int across = wraps ? Math.max(x - west, east - x) : Math.min(x - west, east - x);
            // By how many lines it is inside. Signs take the place of branches, which an edge would make unpredictable.
            int depth = Math.min(Math.min(y - south, north - y), across);
            possible = possible << 1 | ~depth >>> 31;
            sure = sure << 1 | -depth >>> 31;
        }
        return (candidates & sure) | settle(block, candidates & possible & ~sure, box::contains);
    }

    private static boolean hasOtherSpellings(double[] boxes, int slot) {
        return Boxes.south(boxes, slot) == -90
                || Boxes.north(boxes, slot) == 90
                || Boxes.west(boxes, slot) == -180
                || Boxes.east(boxes, slot) == 180;
    }
}
