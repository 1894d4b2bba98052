package dev.meander.server.home;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Write;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore's writes and all others apart, in one home. A restore has a number from the version clock. Its first
 * write here <em>opens</em> it, and the home then takes no other client's. A drop of {@link LayerNames#RESTORE}
 * <em>ends</em> it, and the home never again takes a write of that number, however late it comes.
 */
public final class RestoreFence {
    private static final Failure CLOSED = Wire.failure(
            Failure.Code.UNAVAILABLE,
            "in_restore",
            "the cluster takes no writes until `meander restore` is complete. To give the restore up, drop the layer "
                    + LayerNames.RESTORE);
    private static final Failure ENDED = Wire.failure(
            Failure.Code.CONFLICT,
            "this restore has ended: another process has completed it, or the layer " + LayerNames.RESTORE
                    + " was dropped");

    /** The number of the restore that is open, or 0. */
    private long open;

    /** Restores up to this number have ended. */
    private long ended;

    RestoreFence(RangeMeta meta) {
        open = meta.getRestoreOpen();
        ended = meta.getRestoreEnded();
    }

    /** Why the write must not be logged, or null. */
    static @Nullable Failure whyNotLogged(Write write, Services services) {
        if (write.getRestore() == 0) {
            return null;
        }
        return write.getRestore() > 0 && services.clock().admitsVersion(write.getRestore())
                ? null
                : Wire.failure(Failure.Code.UNAVAILABLE, "the restore's number is ahead of the server's clock");
    }

    /** For each client's write that is logged. Null if it may go on. */
    @Nullable
    Failure admit(ItemName name, Write write) {
        if (write.getRestore() == 0) {
            return open == 0 || name.layer().equals(LayerNames.RESTORE) ? null : CLOSED;
        }
        if (write.getRestore() <= ended) {
            return ENDED;
        }
        open = Math.max(open, write.getRestore());
        return null;
    }

    /** For a cut of version 2, which is never late. */
    void end(long version) {
        endUpTo(Math.max(version, open));
    }

    /** Ends those that began by this version. Another may have begun since. */
    void endUpTo(long version) {
        ended = Math.max(ended, version);
        open = open > ended ? open : 0;
    }

    /** For a revived home: takes up what the others know. */
    void catchUp(long openElsewhere, long endedElsewhere) {
        open = Math.max(open, openElsewhere);
        endUpTo(endedElsewhere);
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return meta.setRestoreOpen(open).setRestoreEnded(ended);
    }
}
