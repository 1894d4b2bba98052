package dev.meander.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A seeded hash for finding repeated ids, never stored or sent. It folds the two halves of a 128-bit product for every
 * 16 bytes, which takes a few nanoseconds where Guava's seeded hashes take tens and allocate.
 */
public final class IdHash {
    private static final long ODD = 0x9E3779B97F4A7C15L;
    private static final long OTHER_ODD = 0xD6E8FEB86659FD93L;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long key;
    private final long start;
    private final long perByte;

    public IdHash(long seed) {
        key = fold(seed ^ OTHER_ODD, ODD);
        start = fold(key ^ ODD, OTHER_ODD);
        perByte = fold(start ^ OTHER_ODD, ODD) | 1;
    }

    public long of(byte[] bytes, int from, int to) {
        long state = start + perByte * (to - from);
        int at = from;
        for (; to - at > 2 * Long.BYTES; at += 2 * Long.BYTES) {
            state = fold(word(bytes, at) ^ key, word(bytes, at + Long.BYTES) ^ state);
        }
        long first = 0;
        long last = 0;
        if (to - at >= Long.BYTES) {
            first = word(bytes, at);
            last = word(bytes, to - Long.BYTES);
        } else {
            for (; at < to; at++) {
                first = first << 8 | (bytes[at] & 0xFF);
            }
        }
        return fold(fold(first ^ key, last ^ state), ODD);
    }

    private static long word(byte[] bytes, int at) {
        return (long) LONG.get(bytes, at);
    }

    private static long fold(long a, long b) {
        return (a * b) ^ Math.multiplyHigh(a, b);
    }
}
