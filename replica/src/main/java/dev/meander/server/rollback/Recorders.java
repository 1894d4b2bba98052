package dev.meander.server.rollback;

import dev.meander.server.base.ClusterQuorum;
import java.util.function.LongPredicate;

/**
 * The servers that keep {@link PairReporter pair reports}. A report normally goes only to a sample of the cluster, so that
 * its cost does not grow with the cluster. If too few of those answer, it goes to all.
 *
 * @param all the servers that hold replicas
 */
record Recorders(ClusterQuorum all, ClusterQuorum sample) {
    /** With three zones, one zone and two more of these may be away. */
    private static final int SAMPLE = 15;

    Recorders(ClusterQuorum all) {
        this(all, all.sample(SAMPLE));
    }

    /** Whether a report that these servers have is <em>recorded</em>. */
    boolean areEnough(LongPredicate servers) {
        return sample.isMetBy(servers) || all.isMetBy(servers);
    }
}
