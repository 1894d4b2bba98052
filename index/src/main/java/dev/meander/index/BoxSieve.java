package dev.meander.index;

import dev.meander.geo.Box;

/** A sieve for a box, whose own test of a row is cheap enough. */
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
    long select(Branch branch, int slot, long candidates) {
        return settle((Block) branch.children[slot], candidates, box::contains);
    }
}
