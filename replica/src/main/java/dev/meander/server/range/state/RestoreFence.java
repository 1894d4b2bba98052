package dev.meander.server.range.state;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RestoreStep;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other clients out of a restore, in one range. A restore has a number from the version clock. It <em>begins</em>
 * in every range before it loads an item. The range then answers no read that could pass part of the items for all, and
 * a home takes no other client's write or drop. A drop of {@link LayerNames#RESTORE} <em>ends</em> it, and the range never again
 * takes a request of that number, however late it comes.
 *
 * <p>The restore of one layer closes only that layer. A search of all layers then leaves it out, since it was empty before. A cluster has one
 * restore at a time.
 *
 * <p>A <em>mirror</em> is a restore that goes on until its cluster is promoted. Its writes replace items. So each of its
 * processes has a number of its own, which ends those before it. Only an odd number closes reads, and a mirror has one until its first copy is whole.
 */
public final class RestoreFence {
    private static final String UNTIL = " until `meander restore` is complete. To give the restore up, drop the layer ";

    private static final Failure NO_READS = Wire.failure(
            Failure.Code.READ_FAILED, "in_restore", "the cluster answers no reads" + UNTIL + LayerNames.RESTORE);
    private static final Failure CLOSED = Wire.failure(
            Failure.Code.UNAVAILABLE, "in_restore", "the cluster takes no writes" + UNTIL + LayerNames.RESTORE);
    private static final Failure STANDBY = Wire.failure(
            Failure.Code.UNAVAILABLE,
            "in_restore",
            "the cluster is a standby, and takes no writes until `meander promote`");
    private static final Failure COPYING = Wire.failure(
            Failure.Code.READ_FAILED,
            "in_restore",
            "the cluster is a standby, and answers no reads until its first copy is whole");
    private static final Failure ENDED = Wire.failure(
            Failure.Code.CONFLICT,
            "this restore has ended: another process has completed it, or the layer " + LayerNames.RESTORE
                    + " was dropped");

    /** The number of the restore that has begun and not ended, or 0. */
    private long open;

    /** The one layer that it is of, or empty. */
    private String layer;

    /** Restores up to this number have ended. */
    private long ended;

    public RestoreFence(RangeMeta meta) {
        open = meta.getRestoreOpen();
        layer = meta.getRestoreLayer();
        ended = meta.getRestoreEnded();
    }

    /** A restore that has begun or ended in either of two neighbours has done so in the range that they become. */
    static RangeMeta.Builder merged(RangeMeta left, RangeMeta right) {
        RestoreFence both = new RestoreFence(left);
        both.catchUp(right.getRestoreOpen(), right.getRestoreLayer(), right.getRestoreEnded());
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
    public static @Nullable Failure whyNoDrop(String layer, long restore, RangeState home) {
        if (home.restoreFence().isMirror()) {
            return restore == home.restoreFence().open ? null : STANDBY;
        }
        return home.restoreFence().closes(layer) ? home.restoreFence().noWrites() : null;
    }

    /** Why no restore can have this number, or null. No drop could end one that is ahead of the clock. */
    public static @Nullable Failure whyUnfit(long number, Services services) {
        return number > 0 && services.clock().admitsVersion(number)
                ? null
                : Wire.failure(Failure.Code.UNAVAILABLE, "the restore's number is ahead of the server's clock");
    }

    /** Whether it closes any layer to reads. */
    public boolean isRaised() {
        return open != 0 && (!isMirror() || open % 2 == 1);
    }

    public boolean isMirror() {
        return layer.equals(LayerNames.MIRROR);
    }

    /** Whether an item here may have this as its kept version. */
    public boolean mayHaveKept(long version) {
        return version < ended;
    }

    /** Empty unless the restore of one layer is under way. */
    public String onlyLayer() {
        return isMirror() ? "" : layer;
    }

    public boolean closes(String other) {
        return isRaised() && (onlyLayer().isEmpty() ? !other.equals(LayerNames.RESTORE) : layer.equals(other));
    }

    /** No layers means all. */
    public boolean closesAny(List<String> layers) {
        return isRaised() && (onlyLayer().isEmpty() || layers.isEmpty() || layers.contains(layer));
    }

    public Failure noReads() {
        return isMirror() ? COPYING : layer.isEmpty() ? NO_READS : forLayer(NO_READS, "answers no reads");
    }

    private Failure noWrites() {
        return layer.isEmpty() ? CLOSED : forLayer(CLOSED, "takes no writes");
    }

    private Failure forLayer(Failure failure, String what) {
        return failure.toBuilder()
                .setMessage("the layer " + layer + " " + what + UNTIL + LayerNames.RESTORE)
                .build();
    }

    /** Null unless the restore that it begins has ended. */
    public @Nullable Failure take(RestoreStep step) {
        endUpTo(step.getEnded());
        return step.getBegun() == 0 ? null : begin(step.getBegun(), step.getLayer());
    }

    private @Nullable Failure begin(long number, String onlyLayer) {
        if (number <= ended) {
            return ENDED;
        }
        // A restore's writes do not say what it is of.
        if (number > open || (number == open && !onlyLayer.isEmpty())) {
            open = number;
            layer = onlyLayer;
            ended = isMirror() ? number - 1 : ended;
        }
        return null;
    }

    /** For each client's write that is logged. Null if it may go on. */
    public @Nullable Failure admit(ItemName name, long restore) {
        if (restore != 0) {
            return begin(restore, "");
        }
        if (isMirror()) {
            return STANDBY;
        }
        return open != 0 && closes(name.layer()) ? noWrites() : null;
    }

    /** For a cut of version 2, which is never late. */
    public void end(long version) {
        endUpTo(Math.max(version, open));
    }

    /** Ends those that began by this version. Another may have begun since. */
    public void endUpTo(long version) {
        ended = Math.max(ended, version);
        open = open > ended ? open : 0;
        layer = open == 0 ? "" : layer;
    }

    /** Takes up what other ranges know. */
    public void catchUp(long openElsewhere, String itsLayer, long endedElsewhere) {
        var _ = begin(openElsewhere, itsLayer);
        endUpTo(endedElsewhere);
    }

    public RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return meta.setRestoreOpen(open).setRestoreLayer(layer).setRestoreEnded(ended);
    }
}
