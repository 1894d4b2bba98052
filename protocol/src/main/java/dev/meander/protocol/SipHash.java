package dev.meander.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * SipHash-2-4 with 128 bits of output, by Aumasson and Bernstein: without the key, nobody can find two texts that share
 * a hash. Guava's has only 64 bits, and allocates for each text. One instance serves one thread.
 */
public final class SipHash {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long key0;
    private final long key1;
    private long second;

    public SipHash(long key0, long key1) {
        this.key0 = key0;
        this.key1 = key1;
    }

    /** Gives the first half of the hash, and keeps the other for {@link #second}. */
    public long first(byte[] bytes, int from, int to) {
        long v0 = key0 ^ 0x736f6d6570736575L;
        long v1 = key1 ^ 0x646f72616e646f6dL ^ 0xee;
        long v2 = key0 ^ 0x6c7967656e657261L;
        long v3 = key1 ^ 0x7465646279746573L;
        int whole = (to - from) / Long.BYTES;
        long first = 0;
        // A step is two rounds: one for each word, the last of which holds the length, then two for each half.
        for (int step = 0; step <= whole + 4; step++) {
            long word = 0;
            if (step < whole) {
                word = (long) LONG.get(bytes, from + Long.BYTES * step);
            } else if (step == whole) {
                word = IdHash.lastWord(bytes, from + Long.BYTES * whole, to) | (long) (to - from) << 56;
            } else if (step == whole + 1) {
                v2 ^= 0xee;
            } else if (step == whole + 3) {
                first = v0 ^ v1 ^ v2 ^ v3;
                v1 ^= 0xdd;
            }
            v3 ^= word;
            for (int round = 0; round < 2; round++) {
                v0 += v1;
                v2 += v3;
                v1 = Long.rotateLeft(v1, 13) ^ v0;
                v3 = Long.rotateLeft(v3, 16) ^ v2;
                v2 += v1;
                v0 = Long.rotateLeft(v0, 32) + v3;
                v1 = Long.rotateLeft(v1, 17) ^ v2;
                v3 = Long.rotateLeft(v3, 21) ^ v0;
                v2 = Long.rotateLeft(v2, 32);
            }
            v0 ^= word;
        }
        second = v0 ^ v1 ^ v2 ^ v3;
        return first;
    }

    /** The second half of the last hash. */
    public long second() {
        return second;
    }
}
