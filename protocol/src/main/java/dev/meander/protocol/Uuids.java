package dev.meander.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Keeps a UUID in 16 bytes in place of its 36 characters. Only the lower-case form counts as one, so packing changes no
 * id. Each word holds eight digits in its bytes' low halves and eight in the high ones, and so needs no shuffling.
 */
public final class Uuids {
    public static final int TEXT_BYTES = 36;
    public static final int PACKED_BYTES = 16;
    public static final int SAVED_BYTES = TEXT_BYTES - PACKED_BYTES;

    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final long LOW_HALVES = 0xF * EACH_BYTE;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Uuids() {}

    /** Whether these bytes end with a UUID. */
    public static boolean ends(byte[] text, int from, int to) {
        int at = to - TEXT_BYTES;
        return at >= from
                && text[at + 8] == '-'
                && text[at + 13] == '-'
                && text[at + 18] == '-'
                && text[at + 23] == '-'
                && isHex(word(text, at))
                && isHex(aroundDash(text, at + 9))
                && isHex(aroundDash(text, at + 19))
                && isHex(word(text, at + 28));
    }

    public static void pack(byte[] text, int at, byte[] packed, int packedAt) {
        LONG.set(packed, packedAt, firstWord(text, at));
        LONG.set(packed, packedAt + Long.BYTES, secondWord(text, at));
    }

    public static void unpack(byte[] packed, int packedAt, byte[] text, int at) {
        long first = word(packed, packedAt);
        long second = word(packed, packedAt + Long.BYTES);
        LONG.set(text, at, characters(first));
        putDashed(text, at + 8, characters(first >>> 4));
        putDashed(text, at + 18, characters(second));
        LONG.set(text, at + 28, characters(second >>> 4));
    }

    /** The text must be a UUID. */
    public static boolean matches(byte[] packed, int packedAt, byte[] text, int at) {
        return word(packed, packedAt) == firstWord(text, at)
                && word(packed, packedAt + Long.BYTES) == secondWord(text, at);
    }

    private static long firstWord(byte[] text, int at) {
        return digits(word(text, at)) | digits(aroundDash(text, at + 9)) << 4;
    }

    private static long secondWord(byte[] text, int at) {
        return digits(aroundDash(text, at + 19)) | digits(word(text, at + 28)) << 4;
    }

    private static boolean isHex(long characters) {
        return characters(digits(characters)) == characters;
    }

    private static long digits(long characters) {
        long letters = (characters >>> 6) & EACH_BYTE;
        return ((characters & LOW_HALVES) + 9 * letters) & LOW_HALVES;
    }

    /** Of the digits in the bytes' low halves. */
    private static long characters(long word) {
        long digits = word & LOW_HALVES;
        long letters = ((digits + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
        return digits + '0' * EACH_BYTE + ('a' - '9' - 1) * letters;
    }

    private static long word(byte[] bytes, int at) {
        return (long) LONG.get(bytes, at);
    }

    /** Reads {@code xxxx-xxxx}. */
    private static long aroundDash(byte[] text, int at) {
        return Integer.toUnsignedLong((int) INT.get(text, at)) | (long) (int) INT.get(text, at + 5) << Integer.SIZE;
    }

    /** Writes {@code -xxxx-xxxx}. */
    private static void putDashed(byte[] text, int at, long characters) {
        text[at] = '-';
        INT.set(text, at + 1, (int) characters);
        text[at + 5] = '-';
        INT.set(text, at + 6, (int) (characters >>> Integer.SIZE));
    }
}
