package dev.meander.client.internal;

import org.jspecify.annotations.Nullable;

/**
 * Memory that is set aside for failing calls. If the calls themselves have filled the heap, none comes free until they
 * have failed, and that takes a little.
 */
final class HeapReserve {
    /** G1 gives out memory by the region, and an array of this size has one of its own. */
    private static final int BYTES =
            (int) Math.min(16 << 20, Math.max(512 << 10, Runtime.getRuntime().maxMemory() / 2048));

    private static volatile byte @Nullable [] reserve;

    private HeapReserve() {}

    static void fill() {
        try {
            if (reserve == null) {
                reserve = new byte[BYTES];
            }
        } catch (OutOfMemoryError stillFull) {
            // Calls may need less than this, so they go on without it.
        }
    }

    static void spend() {
        reserve = null;
    }
}
