package dev.meander.server.rollback;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.meander.server.base.ClusterQuorum;
import java.util.function.LongPredicate;

/**
 * The servers that keep {@link PairReporter pair reports}. A report normally goes only to a sample of the cluster, so that
 * its cost does not grow with the cluster. If too few of those answer, it goes to all.
 *
 * @param all the servers that hold replicas
 * @param fingerprint of the members of both, and never 0
 */
record Recorders(ClusterQuorum all, ClusterQuorum sample, int fingerprint) {
    /** With three zones, one zone and two more of these may be away. */
    private static final int SAMPLE = 15;

    Recorders(ClusterQuorum all) {
        this(all, all.sample(SAMPLE));
    }

    private Recorders(ClusterQuorum all, ClusterQuorum sample) {
        this(all, sample, fingerprintOf(all, sample));
    }

    private static int fingerprintOf(ClusterQuorum all, ClusterQuorum sample) {
        Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
        all.members()
                .forEach(
                        node -> hasher.putLong(node).putBoolean(sample.members().contains(node)));
        return hasher.hash().asInt() | 1;
    }

    /** Whether a report that these servers have is <em>recorded</em>. */
    boolean areEnough(LongPredicate servers) {
        return sample.isMetBy(servers) || all.isMetBy(servers);
    }
}
