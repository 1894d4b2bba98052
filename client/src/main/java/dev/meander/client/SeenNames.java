package dev.meander.client;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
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

    private static final long ODD = 0x9E3779B97F4A7C15L;

    private final HashFunction second;
    private final Segment[] segments = new Segment[SEGMENTS];
    private final Map<String, Long> salts = new HashMap<>();

    SeenNames(int seed, int expected) {
        second = Hashing.murmur3_32_fixed(seed);
        for (int i = 0; i < SEGMENTS; i++) {
            segments[i] = new Segment(8 + expected / (SEGMENTS / 2));
        }
    }

    /** Keeps the same id in two layers apart. */
    long salt(String layer) {
        return salts.computeIfAbsent(layer, key -> salts.size() * ODD);
    }

    /** False if the name was there already. */
    boolean add(long salt, byte[] bytes, int idOffset, int idBytes) {
        int more = second.hashBytes(bytes, idOffset, idBytes).asInt();
        return segments[more >>> 28].add(fingerprint(salt, bytes, idOffset, idBytes), (short) more);
    }

    boolean contains(long salt, byte[] bytes, int idOffset, int idBytes) {
        int more = second.hashBytes(bytes, idOffset, idBytes).asInt();
        Segment segment = segments[more >>> 28];
        return segment.prints[segment.slot(fingerprint(salt, bytes, idOffset, idBytes), (short) more)] != 0;
    }

    long bytes() {
        long slots = 0;
        for (Segment segment : segments) {
            slots += segment.prints.length;
        }
        return slots * (Long.BYTES + Short.BYTES);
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
            int slot = (int) (((print >>> 32) * prints.length) >>> 32);
            while (prints[slot] != 0 && (prints[slot] != print || extras[slot] != extra)) {
                slot = slot + 1 == prints.length ? 0 : slot + 1;
            }
            return slot;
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
