package dev.meander.protocol;

import java.util.random.RandomGenerator;

/**
 * Ids are random, so that making one needs no coordinator. A replica id is its node's id followed by the generation of
 * the range when the replica was added: a node that leaves a range and comes back is a different member.
 */
public final class Ids {
    private static final int SERIAL_BITS = 23;

    private Ids() {}

    public static long newNode(RandomGenerator random) {
        return random.nextLong(1, 1L << (63 - SERIAL_BITS));
    }

    /** Small enough to be exact as a JSON number. */
    public static long newRange(RandomGenerator random) {
        return random.nextLong(1L << 16, 1L << 53);
    }

    public static long replica(long node, long generation) {
        return node << SERIAL_BITS | (generation & ((1L << SERIAL_BITS) - 1));
    }

    public static long nodeOf(long replica) {
        return replica >>> SERIAL_BITS;
    }
}
