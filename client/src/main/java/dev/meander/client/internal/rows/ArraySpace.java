package dev.meander.client.internal.rows;

import com.google.common.math.LongMath;
import java.lang.management.ManagementFactory;

/** How much of the heap an array takes. Collectors give a large one space of its own, in whole units. */
public final class ArraySpace {
    /** Enough for what shares an array with the rows. */
    private static final int FRAME_BYTES = 4 << 10;

    /** G1 gives an array of half a region or more whole regions, whose size is a power of two from 1 MiB. */
    private static final int LEAST_HUMONGOUS_BYTES = 512 << 10;

    /** ZGC's unit. */
    private static final int PAGE_BYTES = 2 << 20;

    private static final long MOST_SHARING_BYTES = mostSharingBytes();

    private ArraySpace() {}

    /** Asks for the collector now. A class that fails to initialize, as it may in a full heap, fails for good. */
    public static void load() {}

    public static long of(long arrayBytes) {
        long framed = arrayBytes + FRAME_BYTES;
        if (framed > MOST_SHARING_BYTES && framed < PAGE_BYTES) {
            return PAGE_BYTES;
        }
        return framed < LEAST_HUMONGOUS_BYTES ? arrayBytes : LongMath.ceilingPowerOfTwo(framed);
    }

    /**
     * ZGC lets an array share a page if it takes an eighth at most, and its largest shared pages are a 32nd of the heap,
     * rounded down to a power of two. An array of over half a page counts as a whole one with any collector.
     */
    private static long mostSharingBytes() {
        // ZGC goes by the size that was asked for, which may be just under the one that it reports.
        long heapBytes = Runtime.getRuntime().maxMemory() - 1;
        long bytes = Math.max(PAGE_BYTES, Long.highestOneBit(heapBytes / 32)) / 8;
        return bytes < PAGE_BYTES / 2 && mayBeZgc() ? bytes : Long.MAX_VALUE;
    }

    /** A runtime that was linked without that module cannot tell. */
    private static boolean mayBeZgc() {
        return ModuleLayer.boot().findModule("java.management").isEmpty()
                || ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .anyMatch(collector -> collector.getName().startsWith("ZGC"));
    }
}
