package dev.meander.server.range.state;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RestoreStep;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other clients out of a restore, in one range. A restore has a number from the version clock. It <em>begins</em>
 * in every range before it loads an item. The range then answers no read that could pass part of the items for all, and
 * a home takes no other client's write or drop. A drop of {@link LayerNames#RESTORE} <em>ends</em> it.
 *
 * <p>Every write, drop, policy and index of a restore carries its number, and takes effect only if that is the open one when its entry is
 * applied. So none can come too late, and none raises a fence.
 *
 * <p>The restore of one layer closes only that layer. A search of all layers then leaves it out, since it was empty before. So the homes
 * close before the ground, and open after it.
 *
 * <p>A cluster has one restore at a time. One that has only claimed it gives way to the next. Before one loads, it ends all lower numbers. From
 * then on no other can replace or end it, so that a part never passes for the whole, even if its record is lost.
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

    private static final Failure NOT_OPEN =
            Wire.failure(Failure.Code.CONFLICT, "this restore is not the open one, as after a recovery of the cluster");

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

    /** Why this home must begin no drop of the layer for the restore of this number, or for another client if that is 0. Or null. */
    public @Nullable Failure whyNoDrop(String dropped, long restore) {
        if (restore == 0) {
            return whyNoWrite(dropped);
        }
        // A claim that is taken back may never have begun.
        boolean ofClaim = dropped.equals(LayerNames.RESTORE) && restore > ended && restore != open;
        return ofClaim ? (isLoading() ? occupied() : null) : whyNotOpen(restore);
    }

    /** Why an entry with this number must have no effect, or null. 0 is any other client's. */
    public @Nullable Failure whyNotOpen(long restore) {
        return restore == 0 || restore == open ? null : restore <= ended ? ENDED : NOT_OPEN;
    }

    private @Nullable Failure whyNoWrite(String other) {
        return isMirror() ? STANDBY : closes(other) ? noWrites() : null;
    }

    /** A mirror always is. */
    private boolean isLoading() {
        return open != 0 && ended == open - 1;
    }

    private Failure occupied() {
        return isMirror() ? STANDBY : Wire.failure(Failure.Code.CONFLICT, LayerNames.lostRestore(layer));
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

    /** Null unless the restore that it begins has ended, or must yield. */
    public @Nullable Failure take(RestoreStep step) {
        boolean takesOver = isMirror() && step.getLayer().equals(LayerNames.MIRROR);
        if (step.getYields() && step.getBegun() > open && isLoading() && !takesOver) {
            return occupied();
        }
        endUpTo(step.getEnded());
        return step.getBegun() == 0 ? null : begin(step.getBegun(), step.getLayer());
    }

    private @Nullable Failure begin(long number, String onlyLayer) {
        if (number <= ended) {
            return ENDED;
        }
        // Up to version 5 a restore's write may have begun it, and did not say what it is of.
        if (number > open || (number == open && !onlyLayer.isEmpty())) {
            open = number;
            layer = onlyLayer;
            ended = isMirror() ? number - 1 : ended;
        }
        return null;
    }

    /** For each client's write that is logged. Null if it may go on. */
    public @Nullable Failure admit(ItemName name, long restore, HomeBatch entry) {
        if (restore != 0) {
            return entry.getChecksRestores() ? whyNotOpen(restore) : begin(restore, "");
        }
        return open == 0 ? null : whyNoWrite(name.layer());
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
