package dev.meander.index;

import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * It uses only what AVX2 and NEON have as well as AVX-512: no masked loads, no compression, and no change of a lane's
 * size. No vector crosses a call, where the compiler would have to put it on the heap. For one thread.
 */
final class VectorKernels implements Kernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final int LANES = INTS.length();

    /** After so many guesses, every other one halves the interval, which ends any input within 70. */
    private static final int FREE_GUESSES = 6;

    // Of the last count: the nearest values on either side of its limit.
    private int below;
    private int above;

    @Override
    public long within(byte[] points, int rows, Plane plane, float mostSquare) {
        long set = 0;
        for (int row = 0; row < rows; row += LANES) {
            IntVector point =
                    ByteVector.fromArray(BYTES, points, Integer.BYTES * row).reinterpretAsInts();
            FloatVector y = ((FloatVector) point.lanewise(LSHR, Character.SIZE).convert(I2F, 0))
                    .mul(plane.yStep)
                    .add(plane.y);
            FloatVector x = ((FloatVector) point.and(Character.MAX_VALUE).convert(I2F, 0))
                    .mul(plane.xStep)
                    .add(plane.x);
            set |= y.mul(y).add(x.mul(x)).compare(LE, mostSquare).toLong() << row;
        }
        return set;
    }

    @Override
    public long distances(byte[] points, int rows, Plane plane, float added, int most, int[] into) {
        long set = 0;
        for (int row = 0; row < rows; row += LANES) {
            IntVector point =
                    ByteVector.fromArray(BYTES, points, Integer.BYTES * row).reinterpretAsInts();
            FloatVector y = ((FloatVector) point.lanewise(LSHR, Character.SIZE).convert(I2F, 0))
                    .mul(plane.yStep)
                    .add(plane.y);
            FloatVector x = ((FloatVector) point.and(Character.MAX_VALUE).convert(I2F, 0))
                    .mul(plane.xStep)
                    .add(plane.x);
            IntVector bits = y.mul(y).add(x.mul(x)).sqrt().add(added).reinterpretAsInts();
            bits.intoArray(into, row);
            set |= bits.compare(LE, most).toLong() << row;
        }
        return set;
    }

    /** Counts the values up to a guess, again and again. It takes them for distances, whose squares are spread evenly. */
    @Override
    public int select(int[] values, int count, int rank) {
        Arrays.fill(values, count, count + LANES, Integer.MAX_VALUE);
        int upTo = countUpTo(values, count, Integer.MAX_VALUE - 1);
        int high = below;
        int low = 0;
        int before = 0;
        for (int guesses = 0; upTo > rank + 1 && low < high; guesses++) {
            float from = Float.intBitsToFloat(low);
            float to = Float.intBitsToFloat(high);
            float share = (rank + 1f - before) / (upTo - before + 1);
            int even = Float.floatToRawIntBits((float) Math.sqrt(from * from + (to * to - from * from) * share));
            int guess = guesses > FREE_GUESSES && guesses % 2 == 0 ? (low + high) >>> 1 : even;
            int counted = countUpTo(values, count, Math.clamp(guess, low, high - 1));
            if (counted > rank) {
                upTo = counted;
                high = below;
            } else {
                before = counted;
                low = above;
            }
        }
        return high;
    }

    private int countUpTo(int[] values, int count, int most) {
        int counted = 0;
        IntVector lower = IntVector.zero(INTS);
        IntVector higher = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int at = 0; at < count; at += LANES) {
            IntVector some = IntVector.fromArray(INTS, values, at);
            VectorMask<Integer> in = some.compare(LE, most);
            counted += in.trueCount();
            lower = lower.blend(lower.max(some), in);
            higher = higher.min(some).blend(higher, in);
        }
        below = lower.reduceLanes(MAX);
        above = higher.reduceLanes(MIN);
        return counted;
    }
}
