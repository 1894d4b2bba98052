package dev.meander.index;

/**
 * Brings into the cache the blocks at the centres of several searches. It walks down to them together, a level at a time, so that
 * their cache misses overlap. It only reads and every loop is bounded, so it needs no lock; but it may throw if it meets a write.
 */
public final class SearchPrefetch {
    public static final int CAPACITY = 12;

    /** Of the blocks next to the centre's on the curve, so many on each side are fetched too. */
    private static final int NEIGHBOURS = Integer.getInteger("nb", 1);

    private SearchPrefetch() {}

    /** For the first so many searches, each in one layer of an index. It overwrites the cells. */
    public static void run(GroundIndex[] indexes, String[] layers, long[] cells, int searches) {
        int sum = 0;
        for (int i = 0; i < searches; i++) {
            sum += indexes[i].prefetchLayers();
        }
        Branch[] branches = new Branch[searches];
        int count = 0;
        for (int i = 0; i < searches; i++) {
            Layer layer = indexes[i].layerOfFew(layers[i]);
            if (layer != null) {
                branches[count] = layer.root;
                cells[count++] = cells[i];
            }
        }
        Branch[] leaves = new Branch[count];
        long[] near = new long[count];
        int[] slots = new int[count];
        int found = 0;
        while (count > 0) {
            for (int i = 0; i < count; i++) {
                sum += branches[i].prefetchArrays();
            }
            for (int i = 0; i < count; i++) {
                sum += branches[i].prefetchForSearch();
            }
            for (int i = 0; i < count; i++) {
                slots[i] = branches[i].slotNear(cells[i]);
            }
            for (int i = 0; i < count; i++) {
                sum += branches[i].children[slots[i]].size;
            }
            int deeper = 0;
            for (int i = 0; i < count; i++) {
                Branch branch = branches[i];
                if (branch.hasBlocks) {
                    leaves[found] = branch;
                    near[found++] = RowSets.range(
                            Math.max(0, slots[i] - NEIGHBOURS), Math.min(branch.size, slots[i] + NEIGHBOURS + 1));
                } else {
                    branches[deeper] = (Branch) branch.children[slots[i]];
                    cells[deeper++] = cells[i];
                }
            }
            count = deeper;
        }
        for (int i = 0; i < found; i++) {
            Prefetch.objects(leaves[i].children, near[i]);
        }
        for (int i = 0; i < found; i++) {
            Prefetch.arrays(leaves[i].children, near[i]);
        }
        Prefetch.keep(sum);
    }
}
