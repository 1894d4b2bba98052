package dev.meander.server.home.write;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Admits writes with request keys only while every replica has memory for their receipts. The last eighth of it is for layers that have
 * used little, so that one caller cannot shut all others out.
 */
final class KeyRoom {
    private static final int MAX_LAYERS = 10_000;

    private final long maxBytes;
    private final long retentionNanos;

    /** Of all its homes when they were last counted, and of the writes admitted since. */
    private long bytes;

    /** What the leaders here have admitted, in this stretch of one retention and in the one before. */
    private Map<String, Long> recent = new HashMap<>();

    private Map<String, Long> earlier = Map.of();
    private long recentSinceNanos;

    KeyRoom(long maxBytes, long retentionNanos) {
        this.maxBytes = maxBytes;
        this.retentionNanos = retentionNanos;
    }

    void setHeld(long heldBytes, long nowNanos) {
        bytes = heldBytes;
        if (nowNanos - recentSinceNanos > retentionNanos) {
            recentSinceNanos = nowNanos;
            earlier = recent;
            recent = new HashMap<>();
        }
    }

    double shareOf(long someBytes) {
        return (double) someBytes / maxBytes;
    }

    /** False if there is no room, here or where the home's {@code fullest} other replica has that share taken. The layers of a grant count as one. */
    boolean take(String layer, Set<String> granted, long more, double fullest) {
        long after = Math.max(bytes, (long) (fullest * maxBytes)) + more;
        if (after > maxBytes || (after > maxBytes / 8 * 7 && !hasUsedLittle(layer, granted))) {
            return false;
        }
        bytes += more;
        if (recent.size() < MAX_LAYERS) {
            recent.merge(layer, more, Long::sum);
        }
        return true;
    }

    private boolean hasUsedLittle(String layer, Set<String> granted) {
        long used = (granted.isEmpty() ? Set.of(layer) : granted)
                .stream()
                        .mapToLong(each -> recent.getOrDefault(each, 0L) + earlier.getOrDefault(each, 0L))
                        .sum();
        return recent.size() < MAX_LAYERS && used <= maxBytes / 256;
    }
}
