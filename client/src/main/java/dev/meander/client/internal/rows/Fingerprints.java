package dev.meander.client.internal.rows;

import dev.meander.protocol.IdHash;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import java.util.Arrays;
import java.util.List;

/** Rules out that one reply has a name twice, which is rare, in a fifth of the time that {@link SeenNames} would take. */
public final class Fingerprints {
    /** Room for the rows of a sole reply of the usual size. */
    private static final int KEPT_SLOTS = 1 << 17;

    private static final int BATCH = 64;

    /** A new table for each reply would be memory that is not in the cache. */
    private static final ThreadLocal<Fingerprints> OWN = ThreadLocal.withInitial(Fingerprints::new);

    private final long[] hashes = new long[BATCH];
    private int[] kept = {};

    private Fingerprints() {}

    /** May wrongly say no. */
    public static boolean areDistinct(List<Chunk> chunks) {
        return OWN.get().enterAll(chunks);
    }

    private boolean enterAll(List<Chunk> chunks) {
        int slots = 4 * Integer.highestOneBit(1 + Chunk.count(chunks) * 3 / 2);
        int[] table = slots <= kept.length ? kept : new int[slots];
        kept = slots <= KEPT_SLOTS ? table : kept;
        Arrays.fill(table, 0, slots, 0);
        for (Chunk chunk : chunks) {
            byte[] layerBytes = chunk.layerBytes();
            long layer = 2 * IdHash.of(layerBytes, 0, layerBytes.length);
            RowGroup first = chunk.rows();
            first.next();
            int head = first.headAt();
            for (int left = chunk.count; left > 0; left -= BATCH) {
                // In two loops, so that a wrong guess about a slot throws away no hashing.
                int count = Math.min(BATCH, left);
                head = hash(chunk.bytes, head, count, layer);
                if (!enter(table, slots - 1, count)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns where the next head starts. */
    private int hash(byte[] bytes, int firstHead, int count, long layer) {
        int head = firstHead;
        for (int row = 0; row < count; row++) {
            int end = head + Rows.headBytes(bytes, head);
            hashes[row] = IdHash.of(bytes, head + Rows.HEADER_BYTES, end) + layer;
            head = end;
        }
        return head;
    }

    private boolean enter(int[] table, int mask, int count) {
        for (int row = 0; row < count; row++) {
            int print = (int) hashes[row] | 1;
            int slot = (int) (hashes[row] >>> 32) & mask;
            for (; table[slot] != 0; slot = (slot + 1) & mask) {
                if (table[slot] == print) {
                    return false;
                }
            }
            table[slot] = print;
        }
        return true;
    }
}
