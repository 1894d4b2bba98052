package dev.meander.net;

import io.netty.util.internal.PlatformDependent;

/** The memory outside the heap, in which sockets' input and output wait. */
public final class DirectMemory {
    private DirectMemory() {}

    /** As much as the heap, unless {@code -XX:MaxDirectMemorySize} says less. */
    public static long maxBytes() {
        return Math.min(
                PlatformDependent.maxDirectMemory(), Runtime.getRuntime().maxMemory());
    }
}
