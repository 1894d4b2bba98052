package dev.meander.index;

import java.util.Arrays;

/**
 * Brings into the cache what several searches will read first: the branches above their centres, and the blocks nearest to
 * those. It takes all of them a level down at a time, so that their cache misses overlap. It only reads, and no thread may
 * change those indexes meanwhile.
 */
public final class SearchPrefetch {
    /** The answers of more would push the last one's lines out of the cache again. */
    public static final int CAPACITY = 8;

    /** About what a search for the nearest few dozen reads. */
    private static final int BLOCKS_EACH = 3;

    private final Node[] branches = new Node[CAPACITY];
    private final double[] lats = new double[CAPACITY];
    private final double[] lons = new double[CAPACITY];
    private final Node[] blocks = new Node[CAPACITY * BLOCKS_EACH];
    private int count;
    private int blockCount;

    /** At most {@link #CAPACITY} before each {@link #run}. */
    public void add(GroundIndex index, String layer, double lat, double lon) {
        Layer found = index.layer(layer);
        if (found != null) {
            branches[count] = found.root;
            lats[count] = lat;
            lons[count++] = lon;
        }
    }

    /** For all that has been added, which it then forgets. */
    public void run() {
        while (count > 0) {
            Prefetch.objects(branches, RowSets.first(count));
            Prefetch.arrays(branches, RowSets.first(count));
            int left = 0;
            for (int i = 0; i < count; i++) {
                Branch branch = (Branch) branches[i];
                long nearest = nearestChildren(branch, lats[i], lons[i]);
                if (branch.hasBlocks) {
                    for (int rank = 0; rank < Math.min(BLOCKS_EACH, branch.size); rank++) {
                        blocks[blockCount++] = branch.children[(byte) (nearest >>> (Byte.SIZE * rank))];
                    }
                } else {
                    branches[left] = branch.children[(byte) nearest];
                    lats[left] = lats[i];
                    lons[left++] = lons[i];
                }
            }
            count = left;
        }
        Prefetch.objects(blocks, RowSets.first(blockCount));
        Prefetch.arrays(blocks, RowSets.first(blockCount));
        blockCount = 0;
        Arrays.fill(branches, null);
        Arrays.fill(blocks, null);
    }

    /** The slots of the three whose boxes are nearest, a byte each, the nearest lowest. A rough measure does for a guess. */
    private static long nearestChildren(Branch branch, double lat, double lon) {
        double[] boxes = branch.boxes;
        long first = Long.MAX_VALUE;
        long second = Long.MAX_VALUE;
        long third = Long.MAX_VALUE;
        for (int slot = 0; slot < branch.size; slot++) {
            double outside = Math.abs(lat - Boxes.south(boxes, slot))
                    + Math.abs(lat - Boxes.north(boxes, slot))
                    + Math.abs(lon - Boxes.west(boxes, slot))
                    + Math.abs(lon - Boxes.east(boxes, slot))
                    - 0.875 * (Boxes.north(boxes, slot) - Boxes.south(boxes, slot) + Boxes.east(boxes, slot) - Boxes.west(boxes, slot));
            long entry = (Double.doubleToRawLongBits(outside) & (Long.MAX_VALUE << Byte.SIZE) & Long.MAX_VALUE) | slot;
            third = Math.min(third, Math.max(second, entry));
            second = Math.min(second, Math.max(first, entry));
            first = Math.min(first, entry);
        }
        return (first & 0xFF) | (second & 0xFF) << Byte.SIZE | (third & 0xFF) << 2 * Byte.SIZE;
    }
}
