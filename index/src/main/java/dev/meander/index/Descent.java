package dev.meander.index;

import dev.meander.geo.Key;

/** Walks down to the blocks of several keys together, a level at a time, so that their cache misses overlap. */
final class Descent {
    private final Node[] nodes;
    private final Key[] keys;
    private int count;

    Descent(int capacity) {
        nodes = new Node[capacity];
        keys = new Key[capacity];
    }

    void add(Branch root, Key key) {
        nodes[count] = root;
        keys[count++] = key;
    }

    /** Only reads; see {@link Prefetch}. */
    void run() {
        int sum = 0;
        while (count > 0) {
            for (int i = 0; i < count; i++) {
                Branch branch = (Branch) nodes[i];
                int slot = branch.firstFrom(keys[i]);
                sum += (int) Boxes.south(branch.boxes, slot);
                nodes[i] = branch.children[slot];
            }
            for (int i = 0; i < count; i++) {
                sum += nodes[i].size;
            }
            for (int i = 0; i < count; i++) {
                sum += nodes[i] instanceof Branch branch
                        ? branch.children.length + branch.boxes.length + (int) branch.cell(0)
                        : (int) nodes[i].cell(0);
            }
            int branches = 0;
            for (int i = 0; i < count; i++) {
                sum += nodes[i].prefetch();
                if (nodes[i] instanceof Branch) {
                    nodes[branches] = nodes[i];
                    keys[branches++] = keys[i];
                }
            }
            count = branches;
        }
        Prefetch.keep(sum);
    }
}
