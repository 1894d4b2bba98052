package dev.meander.transfer.mirror;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.HomeSurvey;
import dev.meander.client.MeanderException;
import dev.meander.client.RecordPage;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.wire.MirrorProgress;

/**
 * The cluster that is copied, for as long as what it says can be taken for a fact.
 *
 * @param epoch of the latest recovery whose losses the standby may share
 * @param accepted the number of a loss that the standby is to share: a recovery's epoch, or the {@code complete_until} that the source has gone back from
 */
record MirrorSource(AsyncClient client, long epoch, long accepted) {
    /** Of the latest recovery that this copy is known to follow. Below cluster version 6 only its cursor says so, and only of the ground. */
    static long epochOf(MirrorProgress copy) {
        if (copy.hasSourceEpoch()) {
            return copy.getSourceEpoch();
        }
        return copy.getCursor().isEmpty() ? 0 : RecordPage.epochOf(copy.getCursor());
    }

    /** What a later recovery has lost would look deleted or revoked, and the standby may have the only copy. */
    void requireNotRecovered(long seen) {
        if (seen > epoch) {
            throw loss("been recovered", seen);
        }
    }

    /** Disks that are put back raise no epoch. Only the copy's cursor shows them, and definitions come without that. */
    void requireNotPutBack(PatientCalls calls, MirrorProgress copy, Runnable then) {
        if (copy.getCursor().isEmpty()) {
            then.run();
            return;
        }
        calls.call(
                () -> client.records(Feed.ofAllLayers().after(copy.getCursor()).limit(1)),
                _ -> then.run(),
                expired -> requireOnlyGap(calls, copy, expired, then));
    }

    /** Goes on if the copy's cursor has only expired for want of history, or what the source has lost is accepted. */
    void requireOnlyGap(PatientCalls calls, MirrorProgress copy, MeanderException expired, Runnable then) {
        boolean isAccepted = accepted == copy.getCompleteUntilMs() || (accepted == epoch && epochOf(copy) < epoch);
        if (!expired.isUndone() || isAccepted || copy.getCompleteUntilMs() == 0) {
            then.run();
            return;
        }
        calls.call(client::lastRecovery, seen -> {
            requireNotRecovered(seen);
            throw loss("been put back to earlier copies of its disks", copy.getCompleteUntilMs());
        });
    }

    private static MeanderException loss(String event, long number) {
        return new MeanderException(
                ErrorCode.CONFLICT,
                "the source has " + event + ", and may have lost items, grants or policies that only the standby"
                        + " still has. Promote the standby, or back it up. To copy the source over it, run this with"
                        + " --accept-recovery " + number);
    }

    /** A standby's changes come late, and its stream does not say by how much. */
    void requireSound(HomeSurvey homes) {
        if (homes.standby()) {
            throw new MeanderException(
                    ErrorCode.CONFLICT,
                    "the source is itself a standby. Mirror from the cluster that takes the writes");
        }
        requireNotRecovered(homes.epoch());
    }
}
