package dev.meander.gateway.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.LongStream;
import tools.jackson.core.io.NumberOutput;

/**
 * Prints doubles as the shortest text that reads back the same. Nearly every coordinate and distance is from 1 to 10 million,
 * where the fraction fits a long and its digits come from one multiplication; the library takes three times as long.
 */
final class Doubles {
    /** Room that {@link #write} needs, which is more than it keeps. */
    static final int MAX_BYTES = NumberOutput.MAX_DOUBLE_BYTES + Long.BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long[] TENS =
            LongStream.iterate(1, ten -> 10 * ten).limit(16).toArray();
    private static final long ZEROS = 0x3030303030303030L;
    private static final long EIGHT_DIGITS = 100_000_000;

    private Doubles() {}

    /** Returns the end of the text. */
    static int write(double number, byte[] to, int start) {
        double size = Math.abs(number);
        if (!(size >= 1 && size < 1e7)) {
            return NumberOutput.outputDouble(number, to, start);
        }
        to[start] = '-';
        int at = start + (number < 0 ? 1 : 0);
        long whole = digits((long) size);
        int leadingZeros = Long.numberOfTrailingZeros(whole) / Byte.SIZE;
        WORD.set(to, at, (whole | ZEROS) >>> Byte.SIZE * leadingZeros);
        at += Long.BYTES - leadingZeros;
        to[at++] = '.';

        long decimals = sixteenDecimals(size);
        long first = digits(decimals / EIGHT_DIGITS);
        long second = digits(decimals % EIGHT_DIGITS);
        WORD.set(to, at, first | ZEROS);
        WORD.set(to, at + Long.BYTES, second | ZEROS);
        return second != 0
                ? at + 2 * Long.BYTES - Long.numberOfLeadingZeros(second) / Byte.SIZE
                : at + Long.BYTES - Long.numberOfLeadingZeros(first | 1) / Byte.SIZE;
    }

    /**
     * The shortest decimals that read back as this number, padded with zeros. They are first taken in steps no finer
     * than the double's own, so at most one is near enough; if none is, one more place always serves.
     */
    private static long sixteenDecimals(double size) {
        int fractionBits = 52 - Math.getExponent(size);
        // 1233 / 4096 is the logarithm of 2.
        int places = fractionBits * 1233 >> 12;
        // These three are in units of 2^-64.
        long fraction = Double.doubleToRawLongBits(size) << Long.SIZE - fractionBits;
        long rest = fraction * TENS[places];
        long tolerance = TENS[places] << Long.SIZE - 1 - fractionBits;

        long coarse = Math.unsignedMultiplyHigh(fraction, TENS[places]);
        long last = Math.unsignedMultiplyHigh(rest, 10);
        // Rounds half to even.
        last += (rest * 10 - 1 + (last & 1) >>> 63) & (rest * 10 >>> 63);
        long below = rest >>> 1;
        long above = Long.MAX_VALUE - below;
        last = below < tolerance >>> 1 ? 0 : last;
        last = above < tolerance >>> 1 ? 10 : last;
        return (10 * coarse + last) * TENS[15 - places];
    }

    /** Eight digits as the values of eight bytes, the first lowest. Each step halves every group at once. */
    private static long digits(long number) {
        long high = number * 109_951_163 >>> 40;
        long fours = high | number - 10_000 * high << 32;
        high = fours * 10_486 >>> 20 & 0x0000007F0000007FL;
        long twos = high | fours - 100 * high << 16;
        high = twos * 103 >>> 10 & 0x000F000F000F000FL;
        return high | twos - 10 * high << 8;
    }
}
