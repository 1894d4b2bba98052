package dev.meander.gateway.common;

import dev.meander.net.Strangers;
import dev.meander.net.TlsHandler;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all connections of one gateway draw on. When memory runs short it is taken from stalled connections, and only
 * then refused: first to large requests, and half as much later to small ones. Safe for any thread.
 */
public final class Limits {
    /** Leaves room for other callers beside the most watches that there can be. */
    private static final int MAX_CONNECTIONS = 20_000;

    /** Connections past the limit that are heard at once, only to be told so. */
    private static final int MAX_SURPLUS = 256;

    /** Never refused, so that probes and errors always get through. */
    static final int TINY_BYTES = 2 << 10;
    /** Takes in any answer that is not streamed. */
    static final int SMALL_BYTES = 192 << 10;

    public final WaitingPages waitingPages;

    final AtomicInteger connections = new AtomicInteger();
    final AtomicLong heldBytes = new AtomicLong();
    final AtomicLong evictions = new AtomicLong();
    final long maxHeldBytes;
    final int maxConnections;
    final Strangers surplus = new Strangers(MAX_SURPLUS);

    /** What each stalled connection holds, the earliest to stall first. Guarded by itself. */
    private final Map<Connection, Long> stalled = new LinkedHashMap<>();

    /** {@code maxHeldBytes} bounds the requests being read and the answers waiting to be sent, together. */
    public Limits(long maxHeldBytes, boolean tls) {
        this.maxConnections = (int) Math.min(MAX_CONNECTIONS, tls ? TlsHandler.fitting() : MAX_CONNECTIONS);
        this.maxHeldBytes = maxHeldBytes;
        this.waitingPages = new WaitingPages(maxHeldBytes / 4);
    }

    /**
     * Whether there is room for so many more bytes, counting those of the connections that it evicts for them.
     *
     * @param total what the asker would then hold
     */
    boolean makeRoom(long bytes, long total) {
        long excess = heldBytes.get() + bytes - maxHeldBytes;
        if (excess <= 0) {
            return true;
        }
        excess -= evict(excess);
        return excess <= 0 || total <= TINY_BYTES || (total <= SMALL_BYTES && excess <= maxHeldBytes / 2);
    }

    /** Whether so much input may be kept in a {@link CallerLine}. That leaves half of the room to requests that have begun. */
    boolean mayWait(long bytes) {
        return bytes <= TINY_BYTES || heldBytes.get() + bytes <= maxHeldBytes / 2;
    }

    boolean isCrowded() {
        return connections.get() > maxConnections * 9 / 10;
    }

    void setStalled(Connection connection, long bytes) {
        synchronized (stalled) {
            stalled.put(connection, bytes);
        }
    }

    void clearStalled(Connection connection) {
        synchronized (stalled) {
            stalled.remove(connection);
        }
    }

    /** Returns the bytes that will be free once each victim's loop has had a turn. */
    private long evict(long wanted) {
        long freed = 0;
        synchronized (stalled) {
            for (Iterator<Map.Entry<Connection, Long>> it = stalled.entrySet().iterator();
                    freed < wanted && it.hasNext(); ) {
                Map.Entry<Connection, Long> victim = it.next();
                freed += victim.getValue();
                victim.getKey().worker.loop().execute(victim.getKey()::evict);
                it.remove();
            }
        }
        return freed;
    }
}
