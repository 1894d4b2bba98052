package dev.meander.transfer.mirror;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.HomeSurvey;
import dev.meander.client.MeanderException;

/**
 * The cluster that is copied, for as long as what it says can be taken for a fact.
 *
 * @param epoch of the latest recovery whose losses the standby may share
 */
record MirrorSource(AsyncClient client, long epoch) {
    /** What a later recovery has lost would look deleted or revoked, and the standby may have the only copy. */
    void requireNotRecovered(long seen) {
        if (seen > epoch) {
            throw new MeanderException(
                    ErrorCode.CONFLICT,
                    "the source has been recovered, and may have lost items, grants or policies that only the standby"
                            + " still has. Promote the standby, or back it up. To copy the source over it, run this with"
                            + " --accept-recovery " + seen);
        }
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
