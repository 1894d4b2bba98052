package dev.meander.bench.check;

import dev.meander.bench.traffic.State;
import org.jspecify.annotations.Nullable;

/**
 * What one write made of an item.
 *
 * @param state null for a delete
 * @param savedNanos when it was acknowledged, or {@link #NEVER} if its outcome is unknown
 */
record Version(@Nullable State state, long sentNanos, long savedNanos) {
    static final long NEVER = Long.MAX_VALUE;
}
