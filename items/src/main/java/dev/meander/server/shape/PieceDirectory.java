package dev.meander.server.shape;

import java.util.function.Consumer;

/**
 * Where the pieces lie that are on the disk alone, by the hash of their names. Each takes a twentieth of what a small piece does in a
 * {@link PieceTable}. It is a hash table that is probed linearly, and in which a hash may come several times.
 */
final class PieceDirectory {
    private static final int LEAST_SLOTS = 8;

    // The numbers of one slot. No piece ends at leaf 0, which marks a free one.
    private static final int HASH = 0;
    private static final int FROM = 1;
    private static final int TO = 2;
    private static final int BYTES = 3;
    private static final int WIDTH = 4;

    /** At most three quarters are taken. */
    private long[] slots = new long[LEAST_SLOTS * WIDTH];

    private int size;
    private long pieceBytes;

    boolean isEmpty() {
        return size == 0;
    }

    /** Its own. */
    long memoryBytes() {
        return size == 0 ? 0 : (long) Long.BYTES * slots.length;
    }

    /** What its pieces would take. */
    long pieceBytes() {
        return pieceBytes;
    }

    void add(Extent piece) {
        if (4L * ++size > 3L * capacity()) {
            resize(2 * capacity());
        }
        pieceBytes += piece.bytes();
        enter(piece);
    }

    /** False if it is not listed. */
    boolean remove(Extent piece) {
        int at = start(piece.nameHash());
        while (isTaken(at) && !get(at).equals(piece)) {
            at = next(at);
        }
        if (!isTaken(at)) {
            return false;
        }
        slots[at + TO] = 0;
        // A search ends at a free slot.
        for (at = next(at); isTaken(at); at = next(at)) {
            Extent following = get(at);
            slots[at + TO] = 0;
            enter(following);
        }
        pieceBytes -= piece.bytes();
        if (8L * --size < capacity() && capacity() > LEAST_SLOTS) {
            resize(capacity() / 2);
        }
        return true;
    }

    void forEachOf(long nameHash, Consumer<Extent> action) {
        for (int at = start(nameHash); isTaken(at); at = next(at)) {
            if (slots[at + HASH] == nameHash) {
                action.accept(get(at));
            }
        }
    }

    /** Those that have any of the leaves from the first to the last. */
    void forEachOver(long first, long last, Consumer<Extent> action) {
        for (int at = 0; at < slots.length; at += WIDTH) {
            if (slots[at + TO] > first && slots[at + FROM] <= last) {
                action.accept(get(at));
            }
        }
    }

    private void resize(int capacity) {
        long[] old = slots;
        slots = new long[capacity * WIDTH];
        for (int at = 0; at < old.length; at += WIDTH) {
            if (old[at + TO] != 0) {
                System.arraycopy(old, at, slots, freeSlot(old[at + HASH]), WIDTH);
            }
        }
    }

    private void enter(Extent piece) {
        int at = freeSlot(piece.nameHash());
        slots[at + HASH] = piece.nameHash();
        slots[at + FROM] = piece.from();
        slots[at + TO] = piece.to();
        slots[at + BYTES] = piece.bytes();
    }

    private int freeSlot(long nameHash) {
        int at = start(nameHash);
        while (isTaken(at)) {
            at = next(at);
        }
        return at;
    }

    private Extent get(int at) {
        return new Extent(slots[at + HASH], slots[at + FROM], slots[at + TO], slots[at + BYTES]);
    }

    private boolean isTaken(int at) {
        return slots[at + TO] != 0;
    }

    private int capacity() {
        return slots.length / WIDTH;
    }

    /** Each size has an order of its own, or a table that is filled from a larger one would get one long run. */
    private int start(long nameHash) {
        int shift = Long.numberOfLeadingZeros(capacity() - 1L);
        return WIDTH * (int) ((Long.rotateLeft(nameHash, shift) * 0x9E3779B97F4A7C15L) >>> shift);
    }

    private int next(int at) {
        return (at + WIDTH) & (slots.length - 1);
    }
}
