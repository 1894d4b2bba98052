package dev.meander.server.range.state;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RestoreStep;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other clients out of a restore, in one range. A restore has a number from the version clock. It <em>begins</em>
 * in every range before it loads an item. The range then answers no read that could pass part of the items for all, and
 * a home takes no other client's write or drop. A drop of {@link LayerNames#RESTORE} <em>ends</em> it, and the range never again
 * takes a request of that number, however late it comes.
 */
public final class RestoreFence {
    private static final String UNTIL = " until `meander restore` is complete. To give the restore up, drop the layer ";

    public static final Failure NO_READS = Wire.failure(
            Failure.Code.READ_FAILED, "in_restore", "the cluster answers no reads" + UNTIL + LayerNames.RESTORE);
    private static final Failure CLOSED = Wire.failure(
            Failure.Code.UNAVAILABLE, "in_restore", "the cluster takes no writes" + UNTIL + LayerNames.RESTORE);
    private static final Failure ENDED = Wire.failure(
            Failure.Code.CONFLICT,
            "this restore has ended: another process has completed it, or the layer " + LayerNames.RESTORE
                    + " was dropped");

    /** The number of the restore that has begun and not ended, or 0. */
    private long open;

    /** Restores up to this number have ended. */
    private long ended;

    public RestoreFence(RangeMeta meta) {
        open = meta.getRestoreOpen();
        ended = meta.getRestoreEnded();
    }

    /** A restore that has begun or ended in either of two neighbours has done so in the range that they become. */
    static RangeMeta.Builder merged(RangeMeta left, RangeMeta right) {
        RestoreFence both = new RestoreFence(left);
        both.catchUp(right.getRestoreOpen(), right.getRestoreEnded());
        return both.describe(RangeMeta.newBuilder());
    }

    /** Why the write must not be logged in this home, or null. A restore needs its own layer's item in order to resume. */
    public static @Nullable Failure whyNotLogged(ItemName name, WriteRecord write, RangeState home, Services services) {
        if (write.restore() != 0) {
            return whyUnfit(write.restore(), services);
        }
        return write.change().isDeletion() && home.isInRestore() && name.layer().equals(LayerNames.RESTORE)
                ? CLOSED
                : null;
    }

    /** Why this home must begin no drop of the layer, or null. It would delete items that the restore has counted as loaded. */
    public static @Nullable Failure whyNoDrop(String layer, RangeState home) {
        return home.isInRestore() && !layer.equals(LayerNames.RESTORE) ? CLOSED : null;
    }

    /** Why no restore can have this number, or null. No drop could end one that is ahead of the clock. */
    public static @Nullable Failure whyUnfit(long number, Services services) {
        return number > 0 && services.clock().admitsVersion(number)
                ? null
                : Wire.failure(Failure.Code.UNAVAILABLE, "the restore's number is ahead of the server's clock");
    }

    public boolean isRaised() {
        return open != 0;
    }

    /** Null unless the restore that it begins has ended. */
    public @Nullable Failure take(RestoreStep step) {
        endUpTo(step.getEnded());
        return step.getBegun() == 0 ? null : begin(step.getBegun());
    }

    private @Nullable Failure begin(long number) {
        if (number <= ended) {
            return ENDED;
        }
        open = Math.max(open, number);
        return null;
    }

    /** For each client's write that is logged. Null if it may go on. */
    public @Nullable Failure admit(ItemName name, long restore) {
        if (restore != 0) {
            return begin(restore);
        }
        return open == 0 || name.layer().equals(LayerNames.RESTORE) ? null : CLOSED;
    }

    /** For a cut of version 2, which is never late. */
    public void end(long version) {
        endUpTo(Math.max(version, open));
    }

    /** Ends those that began by this version. Another may have begun since. */
    public void endUpTo(long version) {
        ended = Math.max(ended, version);
        open = open > ended ? open : 0;
    }

    /** Takes up what other ranges know. */
    public void catchUp(long openElsewhere, long endedElsewhere) {
        open = Math.max(open, openElsewhere);
        endUpTo(endedElsewhere);
    }

    public RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return meta.setRestoreOpen(open).setRestoreEnded(ended);
    }
}
