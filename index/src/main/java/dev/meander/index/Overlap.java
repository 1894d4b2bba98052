package dev.meander.index;

import dev.meander.protocol.Fingerprints;
import java.util.function.LongPredicate;

/** Finds out whether two trees of one layer may hold the same name, by the hashes of their ids. */
final class Overlap {
    private Overlap() {}

    static boolean between(Node one, Node other) {
        if (one.count() > other.count()) {
            return between(other, one);
        }
        Fingerprints ids = new Fingerprints(Math.toIntExact(one.count()));
        anyHash(one, hash -> {
            ids.add(hash);
            return false;
        });
        return anyHash(other, ids::contains);
    }

    private static boolean anyHash(Node node, LongPredicate test) {
        for (int i = 0; i < node.size; i++) {
            boolean found = switch (node) {
                case Branch branch -> anyHash(branch.children[i], test);
                case Block block -> test.test(block.idHash(i));
            };
            if (found) {
                return true;
            }
        }
        return false;
    }
}
