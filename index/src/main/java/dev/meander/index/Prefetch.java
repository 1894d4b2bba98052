package dev.meander.index;

/**
 * Fetches memory ahead of its use. A cache miss that must finish before the next can start costs 200 ns or more, and
 * one of many under way about 10, so searches read what they will need in tight loops first. Java has no prefetch
 * instruction: these are plain reads, whose sum must go to {@link #keep} or the compiler drops them.
 */
final class Prefetch {
    private static final int LINE_BYTES = 64;

    private Prefetch() {}

    static int lines(byte[] array, int from, int to) {
        int sum = from < to ? array[to - 1] : 0;
        for (int i = from; i < to; i += LINE_BYTES) {
            sum += array[i];
        }
        return sum;
    }

    static int lines(long[] array, int length) {
        int sum = 0;
        for (int i = 0; i < length; i += LINE_BYTES / Long.BYTES) {
            sum += (int) array[i];
        }
        return sum;
    }

    static int lines(double[] array, int length) {
        int sum = 0;
        for (int i = 0; i < length; i += LINE_BYTES / Double.BYTES) {
            sum += (int) Double.doubleToRawLongBits(array[i]);
        }
        return sum;
    }

    /**
     * What a search reads of these nodes: first the objects, then the heads of their arrays, then the rest.
     *
     * @param unread those of which, if they are blocks, only the objects are wanted
     */
    static void nodes(Node[] nodes, long slots, long unread) {
        int sum = 0;
        long read = slots;
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            Node child = nodes[Long.numberOfTrailingZeros(rest)];
            sum += child.size;
            read &= child instanceof Block ? ~unread : -1L;
        }
        for (long rest = read; rest != 0; rest &= rest - 1) {
            Node child = nodes[Long.numberOfTrailingZeros(rest)];
            sum += child instanceof Block block
                    ? block.data[0]
                    : ((Branch) child).boxes.length + ((Branch) child).children.length;
        }
        for (long rest = read; rest != 0; rest &= rest - 1) {
            Node child = nodes[Long.numberOfTrailingZeros(rest)];
            sum += child instanceof Block block
                    ? lines(block.data, 0, block.cellsAt())
                    : lines(((Branch) child).boxes, Boxes.WIDTH * child.size);
        }
        keep(sum);
    }

    /** What a search reads of a branch. */
    static void branch(Branch branch) {
        keep(lines(branch.boxes, Boxes.WIDTH * branch.size) + branch.children.length);
    }

    /** What a filter reads of these nodes, whose objects have been fetched. */
    static void attributes(Node[] nodes, long slots) {
        int sum = 0;
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            Node child = nodes[Long.numberOfTrailingZeros(rest)];
            long[] words = child instanceof Block block ? block.sketch : child.summary;
            sum += words == null ? 0 : words.length;
        }
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            Node child = nodes[Long.numberOfTrailingZeros(rest)];
            sum += child instanceof Block block && block.sketch != null ? lines(block.sketch, block.sketch.length) : 0;
        }
        keep(sum);
    }

    /** The points and starts of those of the first so many blocks that have any of these rows. */
    static void positions(Node[] nodes, long[] rows, int count) {
        long slots = 0;
        for (int slot = 0; slot < count; slot++) {
            slots |= (rows[slot] | -rows[slot]) >>> 63 << slot;
        }
        nodes(nodes, slots, 0);
    }

    static void heads(Block block, long rows) {
        int sum = 0;
        for (long rest = rows; rest != 0; rest &= rest - 1) {
            sum += block.data[block.headAt(Long.numberOfTrailingZeros(rest))];
        }
        keep(sum);
    }

    static void keep(int sum) {
        // Any harmless effect will do. A write to a shared field would make threads contend.
        if (sum == 0x5EED_1E55) {
            Thread.onSpinWait();
        }
    }
}
