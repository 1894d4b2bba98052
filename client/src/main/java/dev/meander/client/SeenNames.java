package dev.meander.client;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The names that a query has delivered, in 12.5 to 15.6 bytes each. It keeps 84 bits of two unrelated hashes, so that
 * the chance of mistaking any name of a 100-million-item answer for another is below one in a billion.
 */
final class SeenNames {
    private static final HashFunction FIRST = Hashing.farmHashFingerprint64();
    /** Growing one segment at a time keeps each pause, and the memory held twice, small. */
    private static final int SEGMENTS = 16;

    private static final int GROUP = 64;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private final HashFunction second;
    private final Segment[] segments = new Segment[SEGMENTS];
    private final Map<String, Long> salts = new HashMap<>();
    private final long[] groupPrints = new long[GROUP];
    private final int[] groupExtras = new int[GROUP];

    /** Never read: it only keeps the compiler from dropping the loads that warm the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    SeenNames(int seed, int expected) {
        second = Hashing.murmur3_32_fixed(seed);
        for (int i = 0; i < SEGMENTS; i++) {
            segments[i] = new Segment(8 + expected / (SEGMENTS / 2));
        }
    }

    /** Adds every name of the chunk, and gives the positions of the rows whose names were there already. */
    BitSet addAll(Chunk chunk) {
        BitSet repeats = new BitSet(0);
        long salt = salt(chunk.layer);
        byte[] rows = chunk.rows;
        int at = chunk.start;
        for (int first = 0; first < chunk.count; first += GROUP) {
            int size = Math.min(GROUP, chunk.count - first);
            for (int i = 0; i < size; i++, at += Rows.size(rows, at)) {
                groupPrints[i] = fingerprint(salt, rows, at + Rows.HEADER_BYTES, Rows.idBytes(rows, at));
                groupExtras[i] = second.hashBytes(rows, at + Rows.HEADER_BYTES, Rows.idBytes(rows, at))
                        .asInt();
            }
            // With no branch between them, a group's cache misses overlap instead of coming one after another.
            long sum = 0;
            for (int i = 0; i < size; i++) {
                sum += segment(groupExtras[i]).touch(groupPrints[i]);
            }
            touched += sum;
            for (int i = 0; i < size; i++) {
                if (!segment(groupExtras[i]).add(groupPrints[i], (short) groupExtras[i])) {
                    repeats.set(first + i);
                }
            }
        }
        return repeats;
    }

    boolean contains(ItemName name) {
        int idBytes = name.bytes().length - name.idOffset();
        int extra = second.hashBytes(name.bytes(), name.idOffset(), idBytes).asInt();
        long print = fingerprint(salt(name.layer()), name.bytes(), name.idOffset(), idBytes);
        Segment segment = segment(extra);
        return segment.prints[segment.slot(print, (short) extra)] != 0;
    }

    long bytes() {
        long slots = 0;
        for (Segment segment : segments) {
            slots += segment.prints.length;
        }
        return slots * (Long.BYTES + Short.BYTES);
    }

    private Segment segment(int extra) {
        return segments[extra >>> 28];
    }

    /** Keeps the same id in two layers apart. */
    private long salt(String layer) {
        return salts.computeIfAbsent(layer, key -> salts.size() * ODD);
    }

    /** Never 0, which marks an empty slot. */
    private static long fingerprint(long salt, byte[] bytes, int idOffset, int idBytes) {
        long print = FIRST.hashBytes(bytes, idOffset, idBytes).asLong() + salt;
        return print == 0 ? 1 : print;
    }

    /** Linear probing. Slots follow the order of the fingerprints, so growing reads and writes in sequence. */
    private static final class Segment {
        long[] prints;
        short[] extras;
        int size;

        Segment(int slots) {
            prints = new long[slots];
            extras = new short[slots];
        }

        boolean add(long print, short extra) {
            int slot = slot(print, extra);
            if (prints[slot] != 0) {
                return false;
            }
            prints[slot] = print;
            extras[slot] = extra;
            if (++size * 5L > prints.length * 4L) {
                grow();
            }
            return true;
        }

        /** Where the entry is, or the empty slot where it belongs. */
        int slot(long print, short extra) {
            int slot = home(print);
            while (prints[slot] != 0 && (prints[slot] != print || extras[slot] != extra)) {
                slot = slot + 1 == prints.length ? 0 : slot + 1;
            }
            return slot;
        }

        long touch(long print) {
            int slot = home(print);
            return prints[slot] + prints[Math.min(slot + 7, prints.length - 1)] + extras[slot];
        }

        private int home(long print) {
            return (int) (((print >>> 32) * prints.length) >>> 32);
        }

        private void grow() {
            long[] oldPrints = prints;
            short[] oldExtras = extras;
            // Small tables double: their bytes do not matter, and their time does.
            int slots = oldPrints.length + (oldPrints.length < 16_384 ? oldPrints.length : oldPrints.length / 4);
            prints = new long[slots];
            extras = new short[slots];
            for (int i = 0; i < oldPrints.length; i++) {
                if (oldPrints[i] != 0) {
                    int slot = slot(oldPrints[i], oldExtras[i]);
                    prints[slot] = oldPrints[i];
                    extras[slot] = oldExtras[i];
                }
            }
        }
    }
}
