package dev.meander.index;

import dev.meander.geo.Key;
import java.util.List;

/** Walks down to the centres of several waiting searches together, so that their cache misses overlap. */
public final class Lookahead {
    private final Node[] nodes = new Node[48];
    private final Key[] keys = new Key[16];
    private int count;

    public void add(GroundIndex index, List<String> layers, Key centre) {
        for (Layer layer : index.layers(layers)) {
            if (count < keys.length) {
                nodes[count] = layer.root;
                keys[count++] = centre;
            }
        }
    }

    public void run() {
        Node[] blocks = new Node[nodes.length];
        int found = 0;
        while (count > 0) {
            int deeper = 0;
            for (int i = 0; i < count; i++) {
                Branch branch = (Branch) nodes[i];
                int slot = branch.firstFrom(keys[i]);
                if (!branch.hasBlocks) {
                    nodes[deeper] = branch.children[slot];
                    keys[deeper++] = keys[i];
                    continue;
                }
                for (int near = Math.max(0, slot - 1); near < Math.min(branch.size, slot + 2); near++) {
                    blocks[found++] = branch.children[near];
                }
            }
            count = deeper;
            Prefetch.nodes(nodes, RowSets.first(count), 0, false);
            int sum = 0;
            for (int i = 0; i < count; i++) {
                sum += nodes[i].prefetch();
            }
            Prefetch.keep(sum);
        }
        Prefetch.nodes(blocks, RowSets.first(found), 0, true);
    }
}
