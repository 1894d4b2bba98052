package dev.meander.index;

/**
 * The loops of a search that vector instructions speed up. There are two sets, which give the same results bit for bit.
 *
 * <p>The Vector API is a hundred times slower than plain code until the optimizing compiler has been through it. So searches
 * begin with the plain set, and change over once {@link VectorWarmUp} has seen the other one outrun it.
 */
interface Kernels {
    /** Arrays of scores have this much room beyond their last entry. */
    int PADDING = 64;

    /** Where a block's points are: each is {@code y} metres north and {@code x} east, plus so many for each step. */
    final class Plane {
        float y;
        float x;
        float yStep;
        float xStep;
    }

    /** The set of the block's rows whose squared distance is at most this. It may have bits beyond them. */
    long within(byte[] points, int rows, Plane plane, float mostSquare);

    /**
     * Writes each row's distance plus {@code added}, as a float's bits, and returns the set of those that come to at most
     * {@code most}. It may go beyond the rows.
     */
    long distances(byte[] points, int rows, Plane plane, float added, int most, int[] into);

    /** The value that has this rank, from 0, among the first so many. None is negative. It may change the padding. */
    int select(int[] values, int count, int rank);
}
