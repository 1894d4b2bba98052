package dev.meander.bench.world;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** Values of 60 bytes to 1 KB with a mean of about 132: pieces of one stretch of random text. */
final class Values {
    private static final int MIN_BYTES = 60;
    static final int MAX_BYTES = 1024;
    // Larger than a compressor's window, so stored values do not shrink by matching each other.
    private static final int STARTS = 1 << 22;
    private static final byte[] TEXT = new byte[STARTS + MAX_BYTES];

    static {
        byte[] letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789".getBytes(US_ASCII);
        for (int i = 0; i < TEXT.length; i++) {
            TEXT[i] = letters[(int) (Noise.upper(Noise.of(0, i)) * letters.length)];
        }
    }

    private Values() {}

    /** {@code bytes} is 0 for a size drawn from the bits. */
    static byte[] of(long bits, int bytes) {
        double draw = Noise.upper(bits);
        double extra = draw < 0.95 ? draw / 0.95 * 96 : 96 + (draw - 0.95) / 0.05 * (MAX_BYTES - MIN_BYTES - 96);
        int start = (int) bits & (STARTS - 1);
        return Arrays.copyOfRange(TEXT, start, start + (bytes > 0 ? bytes : MIN_BYTES + (int) extra));
    }
}
