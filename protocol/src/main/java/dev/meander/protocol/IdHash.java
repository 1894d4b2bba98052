package dev.meander.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/**
 * A quick hash of an id or a layer, for tables in which a collision costs only time: equal hashes never prove equal
 * names. It is NH, the universal hash of UMAC, so any two texts collide under at most one key in 2^32, however they were
 * chosen. Each process draws its own key, and never stores or sends a hash.
 */
public final class IdHash {
    private static final long ODD = 0x9E3779B97F4A7C15L;
    private static final long LOW = 0xFFFFFFFFL;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** One word for the length, and one for each word of the longest id. */
    private static final long[] KEY =
            new SecureRandom().longs(1 + ItemName.MAX_ID_BYTES / Long.BYTES).toArray();

    private IdHash() {}

    public static long of(byte[] bytes, int from, int to) {
        long sum = KEY[0] * (to - from);
        int key = 1;
        int at = from;
        for (; to - at > Long.BYTES; at += Long.BYTES) {
            sum += product((long) LONG.get(bytes, at), KEY[key++]);
        }
        sum += product(lastWord(bytes, at, to), KEY[key]);
        // Tables use a few bits, so each must depend on all of the sum. These steps lose nothing.
        sum = (sum ^ sum >>> 32) * ODD;
        return sum ^ sum >>> 29;
    }

    /** Up to eight bytes as a little-endian number. */
    public static long lastWord(byte[] bytes, int from, int to) {
        if (to >= Long.BYTES) {
            // In two halves, because a shift by 64 would shift nothing.
            int half = 32 - 4 * (to - from);
            return (long) LONG.get(bytes, to - Long.BYTES) >>> half >>> half;
        }
        long word = 0;
        for (int at = to - 1; at >= from; at--) {
            word = word << 8 | (bytes[at] & 0xFF);
        }
        return word;
    }

    private static long product(long word, long key) {
        return ((word + key) & LOW) * (((word >>> 32) + (key >>> 32)) & LOW);
    }
}
