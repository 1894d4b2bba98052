package dev.meander.server.base;

import dev.meander.protocol.Protocol;
import dev.meander.protocol.Versions;
import org.jspecify.annotations.Nullable;

/**
 * The version of {@link Protocol#SERVERS} that the cluster uses, as far as this server knows. It only rises, and the
 * control range's leader raises it only when every server has the new one. Whatever a version adds may be sent, logged
 * or saved once {@link #current} has reached it, and not before.
 *
 * <p>Every message between servers, every batch of the log and every checkpoint carries the version of its writer, and
 * the reader looks at that first. So a build that is too old stops before it has read anything that it would get wrong.
 */
public final class ClusterVersion {
    /** This build cannot run on the folder. Nothing in it has been changed. */
    public static final class UnfitBuildException extends IllegalArgumentException {
        UnfitBuildException(String message) {
            super(message);
        }
    }

    public final Versions known;
    private volatile int current;
    private int saved;

    /**
     * {@code saved} is the folder's version, which counts only if the folder is in a cluster. A folder of a version that
     * this build no longer speaks is raised to the oldest that it does, since what any release has saved stays readable.
     * That needs no check of the other servers: one that lacks the raised version can open no link to this one.
     */
    public ClusterVersion(Versions known, boolean inCluster, int saved) {
        this.known = known;
        current = Math.max(known.oldest(), inCluster ? saved : 0);
        String unfit = whyUnfit(known, "this data folder", current);
        if (unfit != null) {
            throw new UnfitBuildException(unfit);
        }
    }

    /** Null if a build that knows these versions can run where this one is used. Otherwise, for the operator, why not. */
    public static @Nullable String whyUnfit(Versions known, String place, int used) {
        if (known.has(used)) {
            return null;
        }
        return place + " is at cluster version " + used + ", and this release has only " + known + "; "
                + (used > known.newest()
                        ? "start this server with a later release"
                        : "first run `meander upgrade` on the release before this one");
    }

    /** From any thread. */
    public int current() {
        return current;
    }

    /** Takes up a version that the cluster has reached. If this build lacks it, says why the server must stop. */
    public @Nullable String learn(int version) {
        String unfit = version > current ? whyUnfit(known, "the cluster", version) : null;
        if (version > current && unfit == null) {
            current = version;
        }
        return unfit;
    }

    /** The version that a checkpoint holds, so that the folder refuses older builds; 0 before the first. */
    public int saved() {
        return saved;
    }

    public void setSaved(int version) {
        saved = version;
    }
}
