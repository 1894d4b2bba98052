package dev.meander.protocol;

/** A set of well-mixed hashes, unboxed. Two that differ only in the sign bit count as one. */
public final class Fingerprints {
    /** Probed linearly, and at most half full. The sign bit marks a slot as taken. */
    private long[] slots;

    private int size;

    @SuppressWarnings("UnusedVariable") // keeps the read in prefetch from being optimised away
    private long sink;

    public Fingerprints(int expected) {
        slots = new long[4 * Integer.highestOneBit(expected + 1)];
    }

    /** False if it was there already. */
    public boolean add(long hash) {
        int slot = slotOf(hash);
        if (slots[slot] != 0) {
            return false;
        }
        slots[slot] = hash | Long.MIN_VALUE;
        if (++size > slots.length / 2) {
            grow();
        }
        return true;
    }

    public boolean contains(long hash) {
        return slots[slotOf(hash)] != 0;
    }

    /** Reads where the hash would be. No branch depends on it, so several such reads wait for memory together. */
    public void prefetch(long hash) {
        sink ^= slots[(int) hash & (slots.length - 1)];
    }

    public long memoryBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long taken : old) {
            if (taken != 0) {
                slots[slotOf(taken)] = taken;
            }
        }
    }

    private int slotOf(long hash) {
        int slot = (int) hash & (slots.length - 1);
        while (slots[slot] != 0 && slots[slot] != (hash | Long.MIN_VALUE)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
