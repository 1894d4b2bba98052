package dev.meander.protocol;

import dev.meander.wire.RangeDescriptor;
import java.util.random.RandomGenerator;

/**
 * Ids are random, so that making one needs no coordinator. A replica id is its node's id followed by the generation of
 * the range when the replica was added: a node that leaves a range and comes back is a different member.
 */
public final class Ids {
    private static final int SERIAL_BITS = 23;

    /** A generation is an epoch, which only a recovery raises, followed by a count of changes in this many bits. */
    private static final int COUNT_BITS = 24;

    private Ids() {}

    public static long epochOf(long generation) {
        return generation >>> COUNT_BITS;
    }

    /** What a write names, so that no other founding of its home takes a late copy of it. */
    public static long foundingOf(RangeDescriptor home) {
        return home.getFounding() != 0 ? home.getFounding() : epochOf(home.getGeneration());
    }

    /** Of the homes that this run of a recovery founds. It is as random as the run's id, and above every epoch. */
    public static long founding(long run) {
        return 1L << 62 | run;
    }

    public static long firstGeneration(long epoch) {
        return epoch << COUNT_BITS | 1;
    }

    /** Above both. Its count is too, so a range that absorbs one of a later epoch gives out no replica id twice. */
    public static long mergedGeneration(long left, long right) {
        long counts = (1L << COUNT_BITS) - 1;
        return Math.max(left & ~counts, right & ~counts) + Math.max(left & counts, right & counts) + 1;
    }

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
