package dev.meander.index;

/**
 * Fetches memory ahead of its use. A cache miss that must finish before the next can start costs 200 ns or more, and
 * one of many under way about 10, so searches read what they will need in tight loops first. Java has no prefetch
 * instruction: these are plain reads, whose sum must go to {@link #keep} or the compiler drops them.
 */
public final class Prefetch {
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

    static void objects(Node[] nodes, long slots) {
        int sum = 0;
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            sum += object(nodes[Long.numberOfTrailingZeros(rest)]);
        }
        keep(sum);
    }

    /** What a search reads of these nodes, whose objects have been fetched. */
    static void arrays(Node[] nodes, long slots) {
        int sum = 0;
        for (long rest = slots; rest != 0; rest &= rest - 1) {
            Node child = nodes[Long.numberOfTrailingZeros(rest)];
            sum += child instanceof Block block ? lines(block.data, 0, block.cellsAt()) : ofBranch((Branch) child);
        }
        keep(sum);
    }

    /** A node may lie across two or three cache lines. */
    static int object(Node node) {
        return node.size
                + (node.summary == null ? 0 : 1)
                + (node instanceof Block block ? block.prefetchFields() : ((Branch) node).prefetchFields());
    }

    /** What a search reads of a branch. */
    static void branch(Branch branch) {
        keep(ofBranch(branch));
    }

    private static int ofBranch(Branch branch) {
        return lines(branch.boxes, Boxes.WIDTH * branch.size) + children(branch);
    }

    static int children(Branch branch) {
        int sum = branch.children[branch.size - 1] == null ? 1 : 0;
        for (int slot = 0; slot < branch.size; slot += LINE_BYTES / Long.BYTES) {
            sum += branch.children[slot] == null ? 1 : 0;
        }
        return sum;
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
        arrays(nodes, slots);
    }

    /** Of the first so many blocks. */
    static void cells(Block[] blocks, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            byte[] data = blocks[i].data;
            sum += data[0] + data[blocks[i].cellsAt()] + data[blocks[i].headsAt() - 1];
        }
        keep(sum);
    }

    static void heads(Block block, long rows) {
        int sum = 0;
        for (long rest = rows; rest != 0; rest &= rest - 1) {
            sum += block.data[block.headAt(Long.numberOfTrailingZeros(rest))];
        }
        keep(sum);
    }

    public static void keep(int sum) {
        // Any harmless effect will do. A write to a shared field would make threads contend.
        if (sum == 0x5EED_1E55) {
            Thread.onSpinWait();
        }
    }
}
