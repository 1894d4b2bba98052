package dev.meander.server.reconfig;

import dev.meander.protocol.Wire;
import dev.meander.wire.Barrier;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * What a descriptor says of the barrier for disk snapshots. The package {@code barrier} has the argument.
 *
 * <pre>
 * home:    OVER → PAUSED → MARKED → OVER
 * ground:  OVER → MARKED → OVER
 * </pre>
 */
public final class Barriers {
    private static final Failure PAUSED = Wire.failure(
            Failure.Code.UNAVAILABLE,
            "in_snapshot",
            "writes are paused while snapshots of the servers' disks are taken; see `meander status`");

    private Barriers() {}

    public static boolean isInForce(RangeDescriptor range) {
        return range.getBarrier().getPhase() != Barrier.Phase.OVER;
    }

    /** The id of the barrier whose mark the range has, or 0. */
    public static long markOf(RangeDescriptor range) {
        return range.getBarrier().getPhase() == Barrier.Phase.MARKED
                ? range.getBarrier().getId()
                : 0;
    }

    /** Rises when a barrier begins in the range, and when it ends. It is odd in between. */
    public static long stageOf(RangeDescriptor range) {
        return 2 * range.getBarrier().getId() - (isInForce(range) ? 1 : 0);
    }

    /** Why no new write or drop may begin in the range, or null. */
    public static @Nullable Failure whyPaused(RangeDescriptor range) {
        return isInForce(range) ? PAUSED : null;
    }
}
