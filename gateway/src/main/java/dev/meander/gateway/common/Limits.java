package dev.meander.gateway.common;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What all connections of one gateway draw on. Safe for any thread. */
public final class Limits {
    static final int MAX_CONNECTIONS = 10_000;

    final AtomicInteger connections = new AtomicInteger();
    final AtomicLong heldBytes = new AtomicLong();
    final long maxHeldBytes;

    /** {@code maxHeldBytes} bounds the requests being read and the answers waiting to be sent, together. */
    public Limits(long maxHeldBytes) {
        this.maxHeldBytes = maxHeldBytes;
    }
}
