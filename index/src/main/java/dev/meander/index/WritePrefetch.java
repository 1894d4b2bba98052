package dev.meander.index;

import dev.meander.protocol.ItemName;
import java.util.Arrays;

/**
 * Brings into the cache what several writes will need, in one index or in many. It walks down to their blocks together, a
 * level at a time, so that their cache misses overlap. That pays from two writes up to a few dozen. It only reads, and no
 * other thread may change those indexes meanwhile.
 */
public final class WritePrefetch {
    private static final int CAPACITY = 32;

    private final Node[] nodes = new Node[CAPACITY];
    private final long[] cells = new long[CAPACITY];
    private final long[] hashes = new long[CAPACITY];
    private int count;

    /** For an item that moves between two cells, which may be the same. Runs by itself whenever it is full. */
    public void add(GroundIndex index, ItemName name, long from, long to) {
        Layer layer = index.layer(name.layer());
        if (layer == null) {
            return;
        }
        add(layer.root, from, name.hash());
        if (to != from) {
            add(layer.root, to, name.hash());
        }
    }

    private void add(Node root, long cell, long hash) {
        nodes[count] = root;
        cells[count] = cell;
        hashes[count++] = hash;
        if (count == CAPACITY) {
            run();
        }
    }

    /** For all that has been added, which it then forgets. */
    public void run() {
        int sum = 0;
        int added = count;
        while (count > 0) {
            for (int i = 0; i < count; i++) {
                sum += Prefetch.object(nodes[i]);
            }
            for (int i = 0; i < count; i++) {
                sum += nodes[i].prefetch();
            }
            int branches = 0;
            for (int i = 0; i < count; i++) {
                if (nodes[i] instanceof Branch branch) {
                    int slot = Math.max(0, branch.rank(cells[i], hashes[i] + 1) - 1);
                    sum += (int) Boxes.south(branch.boxes, slot);
                    nodes[branches] = branch.children[slot];
                    cells[branches] = cells[i];
                    hashes[branches++] = hashes[i];
                } else {
                    Block block = (Block) nodes[i];
                    sum += block.prefetchRow(Math.min(block.size - 1, block.rank(cells[i], 0)));
                }
            }
            count = branches;
        }
        Arrays.fill(nodes, 0, added, null);
        Prefetch.keep(sum);
    }
}
