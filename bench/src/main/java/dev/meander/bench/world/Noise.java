package dev.meander.bench.world;

/** Random numbers that are a function of their arguments, so any item can be made without the ones before it. */
public final class Noise {
    private Noise() {}

    /** One step of SplitMix64. */
    public static long of(long seed, long number) {
        long z = seed + (number + 1) * 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }

    /** From 0 to just under 1, out of the upper half of the bits. */
    static double upper(long bits) {
        return (bits >>> 32) * 0x1p-32;
    }

    static double lower(long bits) {
        return upper(bits << 32);
    }
}
