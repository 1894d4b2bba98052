package dev.meander.index;

import dev.meander.geo.ClippedCircle;

/** A sieve for what is in both a circle and a shape. */
final class ClippedSieve extends Sieve {
    private final Sieve circle;
    private final Sieve shape;

    ClippedSieve(ClippedCircle area, Kernels kernels) {
        circle = Sieve.of(area.circle(), kernels);
        shape = Sieve.of(area.shape(), kernels);
    }

    @Override
    boolean misses(double[] boxes, int slot) {
        return circle.misses(boxes, slot) || shape.misses(boxes, slot);
    }

    @Override
    boolean holds(double[] boxes, int slot) {
        return circle.holds(boxes, slot) && shape.holds(boxes, slot);
    }

    @Override
    long select(Branch branch, int slot, long candidates) {
        return shape.select(branch, slot, circle.select(branch, slot, candidates));
    }

    @Override
    int work() {
        return shape.work();
    }
}
