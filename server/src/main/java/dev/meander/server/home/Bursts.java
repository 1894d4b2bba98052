package dev.meander.server.home;

import java.util.HashMap;
import java.util.Map;

/**
 * Gathers the steps for all the ranges of a swamped server into bursts, which share their packets. Pacing each range is
 * not enough: a crowd's pieces start on one server, and the more of them there are, the fewer steps each call carries.
 */
final class Bursts {
    private static final long SLOW_NANOS = 150_000_000;
    /** One slow range does not make its server slow, so a prompt reply about any other counts for this long. */
    private static final long PROMPT_FOR_NANOS = 1_000_000_000L;

    private static final long MAX_GAP_NANOS = 500_000_000;
    private static final long FORGET_NANOS = 3_000_000_000L;

    private static final class Server {
        long promptNanos = Long.MIN_VALUE / 2;
        long answeredNanos;
        /** Between bursts, or 0 if steps need not wait for one. */
        long gapNanos;

        long burstNanos;
        long burstFlush = -1;
    }

    private final Map<Long, Server> servers = new HashMap<>();
    private long flushes;

    void answered(long node, long sentNanos, long nowNanos) {
        Server server = servers.computeIfAbsent(node, _ -> new Server());
        long delay = nowNanos - sentNanos;
        server.answeredNanos = nowNanos;
        server.promptNanos = delay < SLOW_NANOS ? nowNanos : server.promptNanos;
        server.gapNanos = nowNanos - server.promptNanos < PROMPT_FOR_NANOS ? 0 : Math.min(delay, MAX_GAP_NANOS);
    }

    /** Just before a flush of every range that has steps waiting. */
    void tick(long nowNanos) {
        servers.values().removeIf(server -> nowNanos - server.answeredNanos > FORGET_NANOS);
        for (Server server : servers.values()) {
            if (nowNanos - server.burstNanos >= server.gapNanos) {
                server.burstNanos = nowNanos;
                server.burstFlush = flushes;
            }
        }
    }

    boolean admits(long node) {
        Server server = servers.get(node);
        return server == null || server.gapNanos == 0 || server.burstFlush == flushes;
    }

    void flushed() {
        flushes++;
    }
}
