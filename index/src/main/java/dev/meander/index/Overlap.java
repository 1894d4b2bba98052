package dev.meander.index;

import dev.meander.protocol.ItemName;
import java.util.function.LongPredicate;

/** Finds out whether two trees of one layer may hold the same name, by the hashes of their ids. */
final class Overlap {
    /** Open addressing. The sign bit marks a slot as taken. */
    private final long[] slots;

    private final byte[] scratch = new byte[ItemName.MAX_ID_BYTES];

    private Overlap(long rows) {
        slots = new long[4 * Integer.highestOneBit(Math.toIntExact(rows + 1))];
    }

    static boolean between(Node one, Node other) {
        if (one.count() > other.count()) {
            return between(other, one);
        }
        Overlap set = new Overlap(one.count());
        set.anyHash(one, hash -> {
            set.slots[set.slotOf(hash)] = hash | Long.MIN_VALUE;
            return false;
        });
        return set.anyHash(other, hash -> set.slots[set.slotOf(hash)] != 0);
    }

    private int slotOf(long hash) {
        int slot = (int) hash & (slots.length - 1);
        while (slots[slot] != 0 && slots[slot] != (hash | Long.MIN_VALUE)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private boolean anyHash(Node node, LongPredicate test) {
        for (int i = 0; i < node.size; i++) {
            boolean found = switch (node) {
                case Branch branch -> anyHash(branch.children[i], test);
                case Block block -> test.test(block.idHash(i, scratch));
            };
            if (found) {
                return true;
            }
        }
        return false;
    }
}
