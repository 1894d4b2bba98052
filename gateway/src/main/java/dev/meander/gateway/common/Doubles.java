package dev.meander.gateway.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.core.io.NumberOutput;

/**
 * Prints doubles as the shortest text that reads back the same. Nearly every coordinate and distance is from 0.001 to
 * 10 million, where the fraction fits a long and its digits come from one multiplication, in two thirds of the
 * library's time.
 */
final class Doubles {
    /** Room that {@link #write} needs, which is more than it keeps. */
    static final int MAX_BYTES = NumberOutput.MAX_DOUBLE_BYTES + Long.BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long[] TENS =
            LongStream.iterate(1, ten -> 10 * ten).limit(19).toArray();
    private static final long ZEROS = 0x3030303030303030L;
    private static final long EIGHT_DIGITS = 100_000_000;
    private static final long SIXTEEN_DIGITS = EIGHT_DIGITS * EIGHT_DIGITS;
    private static final long HIDDEN_BIT = 1L << 52;

    /** Every coordinate's whole part, and that of most distances. */
    private static final long[] SMALL_WHOLES =
            IntStream.range(0, 1000).mapToLong(Doubles::wholeText).toArray();

    private Doubles() {}

    /** Returns the end of the text. */
    static int write(double number, byte[] to, int start) {
        double size = Math.abs(number);
        if (!(size >= 1e-3 && size < 1e7)) {
            return NumberOutput.outputDouble(number, to, start);
        }
        to[start] = '-';
        int at = writeWhole((int) size, to, start + (int) (Double.doubleToRawLongBits(number) >>> 63));
        long scaled = (long) Math.rint(size * EIGHT_DIGITS);
        // Many coordinates have few decimals. With at most 15 digits, only one text reads back as the number.
        return scaled / (double) EIGHT_DIGITS == size
                ? writeEight(digits(scaled - ((int) size) * EIGHT_DIGITS), to, at)
                : writeDecimals(size, to, at);
    }

    /** Drops the zeros at the end, but keeps the first digit. */
    private static int writeEight(long digits, byte[] to, int at) {
        WORD.set(to, at, digits | ZEROS);
        return at + Long.BYTES - Long.numberOfLeadingZeros(digits | 1) / Byte.SIZE;
    }

    /** With the point. */
    private static int writeWhole(int whole, byte[] to, int at) {
        long text = whole < SMALL_WHOLES.length ? SMALL_WHOLES[whole] : wholeText(whole);
        WORD.set(to, at, text);
        return at + Long.BYTES - Long.numberOfLeadingZeros(text) / Byte.SIZE;
    }

    /** Up to seven digits and the point, the first lowest, and then zero bytes. */
    private static long wholeText(int whole) {
        long digits = digits(whole) >>> Byte.SIZE;
        int leadingZeros = Long.numberOfTrailingZeros(digits | (1L << 48)) / Byte.SIZE;
        return (digits | (ZEROS >>> Byte.SIZE) | ((long) '.' << 56)) >>> (Byte.SIZE * leadingZeros);
    }

    private static int writeDecimals(double size, byte[] to, int at) {
        int fractionBits = 52 - Math.getExponent(size);
        // 1233 / 4096 is the logarithm of 2.
        int places = ((fractionBits * 1233) >> 12) + 1;
        long decimals = decimals(size, fractionBits, places);
        return places <= 16
                ? writeSixteen(decimals * TENS[16 - places], to, at)
                : writeLonger(decimals, places, to, at);
    }

    private static int writeLonger(long decimals, int places, byte[] to, int at) {
        WORD.set(to, at, (digits(decimals / SIXTEEN_DIGITS) | ZEROS) >>> (Byte.SIZE * (24 - places)));
        int end = writeSixteen(decimals % SIXTEEN_DIGITS, to, at + places - 16);
        while (to[end - 1] == '0') {
            end--;
        }
        return end;
    }

    /** Drops the zeros at the end, but keeps the first digit. */
    private static int writeSixteen(long decimals, byte[] to, int at) {
        long first = digits(decimals / EIGHT_DIGITS);
        long second = digits(decimals % EIGHT_DIGITS);
        WORD.set(to, at, first | ZEROS);
        WORD.set(to, at + Long.BYTES, second | ZEROS);
        return second != 0
                ? at + 2 * Long.BYTES - Long.numberOfLeadingZeros(second) / Byte.SIZE
                : at + Long.BYTES - Long.numberOfLeadingZeros(first | 1) / Byte.SIZE;
    }

    /**
     * The shortest decimals that read back as this number, padded with zeros. Without the last place their steps are no
     * finer than the double's own, so at most one is near enough; if none is, the last place always serves.
     */
    private static long decimals(double size, int fractionBits, int places) {
        long scale = TENS[places - 1];
        long significand = (Double.doubleToRawLongBits(size) & (HIDDEN_BIT - 1)) | HIDDEN_BIT;
        // These three are in units of 2^-64.
        long fraction = significand << (Long.SIZE - fractionBits);
        long rest = fraction * scale;
        long tolerance = scale << (Long.SIZE - 1 - fractionBits);
        return 10 * Math.unsignedMultiplyHigh(fraction, scale) + lastDigit(rest, tolerance);
    }

    /** From 0 to 10. */
    private static long lastDigit(long rest, long tolerance) {
        long last = Math.unsignedMultiplyHigh(rest, 10);
        // Rounds half to even.
        last += ((rest * 10 - 1 + (last & 1)) & (rest * 10)) >>> 63;
        long below = rest >>> 1;
        long above = Long.MAX_VALUE - below;
        // All ones if the digit can go. Which way this falls is chance, and so no matter for a branch.
        long down = (below - (tolerance >>> 1)) >> 63;
        long up = (above - (tolerance >>> 1)) >> 63;
        return (last & ~(down | up)) | (10 & up);
    }

    /** Eight digits as the values of eight bytes, the first lowest. Each step halves every group at once. */
    private static long digits(long number) {
        long high = (number * 109_951_163) >>> 40;
        long fours = high | ((number - 10_000 * high) << 32);
        high = ((fours * 10_486) >>> 20) & 0x0000007F0000007FL;
        long twos = high | ((fours - 100 * high) << 16);
        high = ((twos * 103) >>> 10) & 0x000F000F000F000FL;
        return high | ((twos - 10 * high) << 8);
    }
}
