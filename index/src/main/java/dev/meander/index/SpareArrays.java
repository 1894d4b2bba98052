package dev.meander.index;

/**
 * The arrays that one thread's blocks have outgrown, by size, for other blocks to grow into. Blocks can then keep
 * little spare room, and yet writes leave the collector almost nothing new to copy and promote.
 */
final class SpareArrays {
    /** About three usual rows. Half of it saves 3 or 4 bytes an item, but moves a growing block at most inserts. */
    static final int STEP = 512;

    private static final int SIZES = Block.MAX_BYTES / STEP;
    /** Of each size, which is 17 MB in all if every size is in use. */
    private static final int KEPT = 64;

    private static final ThreadLocal<SpareArrays> OWN = ThreadLocal.withInitial(SpareArrays::new);

    private final byte[][] arrays = new byte[SIZES * KEPT][];
    private final int[] counts = new int[SIZES];

    private SpareArrays() {}

    /** An array of at least this length, with any content. Its length does not depend on what is spare. */
    static byte[] take(int bytes) {
        if (bytes > Block.MAX_BYTES) {
            return new byte[bytes];
        }
        SpareArrays own = OWN.get();
        int size = (bytes - 1) / STEP;
        if (own.counts[size] == 0) {
            return new byte[(size + 1) * STEP];
        }
        int slot = size * KEPT + --own.counts[size];
        byte[] array = own.arrays[slot];
        // Left there, it would outlive its range.
        own.arrays[slot] = null;
        return array;
    }

    /** Takes back an array that nothing refers to any more. */
    static void give(byte[] array) {
        SpareArrays own = OWN.get();
        int size = array.length / STEP - 1;
        if (size >= 0 && array.length <= Block.MAX_BYTES && own.counts[size] < KEPT) {
            own.arrays[size * KEPT + own.counts[size]++] = array;
        }
    }

    /** Lets a block lose a row or two and gain them again without moving. */
    static boolean isTooLarge(byte[] array, int used) {
        return array.length - used >= STEP + STEP / 2;
    }
}
